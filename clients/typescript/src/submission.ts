// One call of `submitEvent`: concurrent requests to a growing number of servers, of which the first receipt wins.

import { getEpoch } from "./continuity.js";
import { ApiError, requireCondition } from "./errors.js";
import { computeEventId } from "./event.js";
import type { Federation } from "./federation.js";
import type { EventEntry, Receipt, SignedEvent } from "./formats.js";
import { parseReply, type Reply } from "./http.js";
import { fetchCheckpoint, type PositionTracker } from "./position.js";
import type { ServerList } from "./servers.js";
import { runSteps, timeSlicer } from "./steps.js";
import { computeRetryDelay, createSharedController, MAX_RETRY_DELAY_MS, RETRY_DELAY_MS, sleepFor } from "./timers.js";
import { verifyAbsenceStatement, verifyReceiptInSteps } from "./verify.js";

const SUBMIT_WAIT_MS = 5000;
/** The time after which further servers get the event. A healthy federation saves it sooner, and so gets no duplicate. */
const HEDGE_DELAY_MS = 5000;
/** The limit on each hedge after `f + 1` servers have the event, because each server may propose a duplicate. */
const MAX_LATE_HEDGE_SIZE = 8;
/** The length of a body in hex from which the client's uplink is a plausible cause of a late reply. */
const LARGE_BODY_LENGTH = 8192;

export type SubmitOutcome =
  /** The event has a position, and the receipt is verified. The entry's verdict may be a rejection. */
  | { outcome: "saved"; receipt: Receipt<EventEntry> }
  /** `f + 1` servers have signed that the log has reached the expiry position without the event: sign it anew. */
  | { outcome: "expired" }
  /** Every request of this call was refused. An earlier call may still save the event. */
  | { outcome: "refused"; error: Error }
  /** The event may still be saved. Submit the same event again, and never sign it anew. */
  | { outcome: "unknown"; error: Error };

/** Returns the number of further servers that a submission asks after `delayCount` delays. */
export function computeHedgeSize(delayCount: number, maxFaultyCount: number): number {
  if (delayCount === 0) return 1;
  return Math.max(1, delayCount === 1 ? maxFaultyCount : Math.min(MAX_LATE_HEDGE_SIZE, maxFaultyCount));
}

/** Returns whether a reply is from a server that may have missed a resume. */
const mayBeOutdated = ({ state }: Reply) => state === "no_quorum" || state === "halted";

export class Submission {
  private readonly controller = createSharedController();
  private readonly signal = this.controller.signal;
  private readonly unusedUrls: string[];
  /** The servers that may still give a receipt. */
  private readonly activeUrls = new Set<string>();
  /** The servers with an open submission. */
  private readonly pendingUrls = new Set<string>();
  /** The epoch of each server that has signed the event's expiry, by committee index. */
  private readonly witnessEpochs = new Map<number, number>();
  /** The servers that have sent a receipt. */
  private readonly receiptUrls = new Set<string>();
  private mayBeAdmitted = false;
  private receipt?: Receipt<EventEntry>;
  private error?: Error;
  /** Resolves when the check of the latest unverified receipt has ended. */
  private receiptCheck?: Promise<unknown>;

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly event: SignedEvent,
    private readonly deadline: number,
  ) {
    this.unusedUrls = [...servers.urls];
  }

  /** `timeoutMs` is the duration that ends at `deadline`. */
  async waitForOutcome(timeoutMs: number): Promise<SubmitOutcome> {
    void this.hedgeRequests(Math.min(HEDGE_DELAY_MS, timeoutMs / 4));
    await sleepFor(this.deadline - performance.now(), this.signal);
    this.controller.abort();
    if (this.receipt) return { outcome: "saved", receipt: this.receipt };
    this.pendingUrls.forEach((url) => this.servers.demoteServer(url));
    if (this.hasExpiryQuorum()) return { outcome: "expired" };
    const error = this.error ?? new Error(`no receipt within ${timeoutMs} ms`);
    return { outcome: this.mayBeAdmitted || this.pendingUrls.size > 0 ? "unknown" : "refused", error };
  }

  private hasExpiryQuorum(): boolean {
    const knownEpoch = this.positionTracker.getKnownEpoch();
    return [...this.witnessEpochs.values()].filter((epoch) => epoch === knownEpoch).length > this.federation.maxFaultyCount;
  }

  private async hedgeRequests(delayMs: number): Promise<void> {
    // A large event may still be on a slow uplink, where `f` copies would starve it, so its first delay is twice as long.
    const firstDelayMs = this.event.body.length >= LARGE_BODY_LENGTH ? 2 * delayMs : delayMs;
    for (let delayCount = 0; !this.signal.aborted && this.unusedUrls.length > 0; delayCount++) {
      this.addServers(computeHedgeSize(delayCount, this.federation.maxFaultyCount));
      await sleepFor(delayCount === 0 ? firstDelayMs : delayMs, this.signal);
      // The client's own queue is no evidence of a slow server.
      await this.receiptCheck;
    }
  }

  private addServers(serverCount: number): void {
    for (const url of this.unusedUrls.splice(0, serverCount)) void this.submitToServer(url);
  }

  /** Repeats the request until the server's answer is final. Its first failure adds another server. */
  private async submitToServer(url: string): Promise<void> {
    this.activeUrls.add(url);
    for (let failureCount = 0; !this.signal.aborted; ) {
      let retryDelayMs: number | undefined = RETRY_DELAY_MS;
      try {
        await this.postEvent(url);
      } catch (error) {
        if (this.signal.aborted) return;
        this.servers.demoteServer(url);
        if (failureCount++ === 0) this.addServers(1);
        retryDelayMs = await this.recordFailure(url, error as Error);
      }
      // A request that the deadline interrupts would turn `refused` into `unknown`.
      if (retryDelayMs === undefined || performance.now() + retryDelayMs + RETRY_DELAY_MS >= this.deadline) break;
      await sleepFor(retryDelayMs, this.signal);
    }
    this.activeUrls.delete(url);
    if (this.activeUrls.size === 0) this.addServers(1);
    if (this.activeUrls.size === 0) this.controller.abort();
  }

  private async postEvent(url: string): Promise<void> {
    const { federation, event, signal } = this;
    const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(event) };
    this.pendingUrls.add(url);
    try {
      const reply = await this.servers.sendRequest(url, `/v1/events?wait_ms=${SUBMIT_WAIT_MS}`, { ...request, waitMs: SUBMIT_WAIT_MS, signal });
      this.mayBeAdmitted = true;
      if (reply.status === 202) return;
      // Behind the checks of unsent events, the receipt of a saved one would time out. A liar's repeated receipts must not starve those checks.
      const isUrgent = !this.receiptUrls.has(url);
      this.receiptUrls.add(url);
      const verification = timeSlicer.runSteps(verifyReceiptInSteps(federation, parseReply(reply.body).receipt), signal, { isUrgent });
      this.receiptCheck = verification.catch(() => undefined);
      const receipt = await verification;
      requireCondition(receipt.entry.id === computeEventId(federation, event), "id", "the receipt is for another entry");
      if (mayBeOutdated(reply)) await this.positionTracker.refreshEpoch(signal);
      signal.throwIfAborted();
      runSteps(this.positionTracker.recordCertificate(receipt.certificate));
      this.receipt = receipt as Receipt<EventEntry>;
      this.servers.promoteServer(url);
      this.controller.abort();
    } finally {
      if (!signal.aborted) this.pendingUrls.delete(url);
    }
  }

  /** Returns the delay before the next request to `url`, or undefined if there is none. */
  private async recordFailure(url: string, error: Error): Promise<number | undefined> {
    this.error = error;
    if (!(error instanceof ApiError) || (error.code === undefined && error.status !== 401 && error.status !== 403)) {
      // A browser does not tell a refused connection from one that broke after the request.
      this.mayBeAdmitted = true;
      return computeRetryDelay(error);
    }
    if (error.status === 410) return this.recordExpiry(url).then(() => undefined, () => MAX_RETRY_DELAY_MS);
    if ([400, 401, 403, 413].includes(error.status)) return undefined;
    return computeRetryDelay(error);
  }

  /** Counts the signer of the server's statement as a witness, if it covers the expiry position. Throws if the request fails. */
  private async recordExpiry(url: string): Promise<void> {
    const { federation, event, signal } = this;
    const id = computeEventId(federation, event);
    // A statement names no epoch, so the server's earlier checkpoint gives a lower bound.
    const epoch = await this.fetchEpoch(url).catch(() => 0);
    const reply = await this.servers.sendRequest(url, `/v1/proofs/absence?ids=${id}`, { signal });
    if (mayBeOutdated(reply)) await this.positionTracker.refreshEpoch(signal);
    // An invalid statement is the server's final answer.
    const statement = await timeSlicer.runStep(() => verifyAbsenceStatement(federation, parseReply(reply.body), id), signal).catch(() => undefined);
    if (statement && statement.logSize >= event.expiry_position) this.witnessEpochs.set(statement.serverIndex, epoch);
    if (this.hasExpiryQuorum()) this.controller.abort();
  }

  private async fetchEpoch(url: string): Promise<number> {
    const { certificate } = await fetchCheckpoint(this.servers, url, this.signal);
    await this.positionTracker.recordEpoch(certificate, this.signal);
    return getEpoch(certificate.checkpoint);
  }
}
