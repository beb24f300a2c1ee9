// The end of the log, found without trusting any one server.

import { isRejected, listUnexplainedStubs } from "./bodies.js";
import { hashBytes } from "./bytes.js";
import { formatCursor, getEpoch, requireEpoch } from "./continuity.js";
import { ApiError, hasReason, requireCondition } from "./errors.js";
import { type Federation, parseTransitions } from "./federation.js";
import { CERTIFICATE, type Certificate, type Entry, type Receipt } from "./formats.js";
import { MAX_LARGE_JSON_BYTES, parseReply } from "./http.js";
import { ATTEMPT_TIMEOUT_MS, computeRetryDelay, HEDGE_DELAY_MS, INACTIVITY_TIMEOUT_MS, POLL_TIMEOUT_MS, RETRY_DELAY_MS } from "./policy.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { createSharedController, sleepFor } from "./timers.js";
import { parseIncludedEntry, parseReceipt, verifyOrderInSteps, verifyReceiptInSteps } from "./verify.js";

const MAX_PROVEN_ORDER_COUNT = 8;
/** The JSON of an order with its proof has up to 25 KiB. */
const MAX_ORDER_REPLY_BYTES = (MAX_PROVEN_ORDER_COUNT + 1) * (32 << 10);

/** The limit on the retries of one server's failed requests in one query. */
const MAX_RETRY_COUNT = 4;

const EMPTY_CHECKPOINT = { commit_index: 0, log_size: 0, log_root: hashBytes(new Uint8Array()) };

/** Knows the newest checkpoint that a certificate has proved. No server can forge it, or replace it by an older one. */
export class PositionTracker {
  private verifiedCheckpoint?: Certificate["checkpoint"];
  /** Whether a poll of all servers has had the reply of a `current` one. */
  private hasPolled = false;
  private sharedEpochPoll?: Promise<void>;
  private query?: Promise<number>;
  private readonly unresponsiveDeadlines = new Map<string, number>();
  /** The servers that have failed all retries, and every request since. They get no retry, so they add no delay. */
  private readonly failingUrls = new Set<string>();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
  ) {}

  /** A transition that has arrived since the verification can show that retired keys have signed it. */
  private get checkpoint(): typeof EMPTY_CHECKPOINT {
    return this.verifiedCheckpoint && this.federation.hasExpectedSigners(this.verifiedCheckpoint) ? this.verifiedCheckpoint : EMPTY_CHECKPOINT;
  }

  /** Asks all servers: `f + 1` replies of `current` servers include a recent one. Concurrent calls share one query. */
  fetchPosition(): Promise<number> {
    // An open query may fail before this caller has had its own time, so the caller then joins the next one too.
    return this.query?.catch(() => this.joinQuery()) ?? this.joinQuery();
  }

  private joinQuery(): Promise<number> {
    return (this.query ??= this.queryServers().finally(() => (this.query = undefined)));
  }

  /** Records `certificate`, which is verified only if it changes the position or the epoch. Throws if a later epoch is known. */
  *recordCertificate(certificate: Certificate): Steps<void> {
    const { checkpoint } = certificate;
    const isNewer = () => (checkpoint.commit_index - this.checkpoint.commit_index || checkpoint.log_size - this.checkpoint.log_size) > 0;
    if (this.isLaterEpoch(certificate) || (isNewer() && checkpoint.log_size !== this.checkpoint.log_size)) {
      yield* this.federation.verifyCertificateInSteps(certificate);
      if (isNewer()) this.verifiedCheckpoint = { ...checkpoint };
    }
    this.checkEpoch(certificate);
  }

  /** Like `recordCertificate`, but ignores a certificate of the known epoch, and so saves its pairing check. */
  async recordEpoch(certificate: Certificate, signal: AbortSignal): Promise<void> {
    if (this.isLaterEpoch(certificate)) await timeSlicer.runSteps(this.recordCertificate(certificate), signal);
    this.checkEpoch(certificate);
  }

  /** Throws if a later epoch than that of `certificate` is known, which may have voided its entries. */
  checkEpoch({ checkpoint }: Certificate): void {
    requireEpoch(checkpoint, this.getKnownEpoch());
  }

  private isLaterEpoch({ checkpoint }: Certificate): boolean {
    return getEpoch(checkpoint) > this.getKnownEpoch();
  }

  getKnownEpoch(): number {
    return getEpoch(this.checkpoint);
  }

  getKnownCursor(): string {
    return formatCursor(this.federation, { position: this.checkpoint.log_size, epoch: this.getKnownEpoch(), logRoot: this.checkpoint.log_root });
  }

  getKnownPosition(): number {
    return this.checkpoint.log_size;
  }

  /** Throws unless the signers of `certificate` are known, or are in the chain of configurations of its server. */
  async checkCommittee(url: string, certificate: Certificate, signal: AbortSignal): Promise<void> {
    // Only the whole chain reveals a conflict with a known transition.
    for (const number of new Set([this.federation.configurationNumber, 0])) {
      try {
        return this.federation.checkCommittee(certificate);
      } catch (error) {
        // The last check names the usual cause, which is a wrong genesis.
        if (hasReason(error, "committee_digest")) await this.downloadChain(url, number, signal).catch(() => undefined);
      }
    }
    this.federation.checkCommittee(certificate);
  }

  /** Verifies the JSON of a receipt, if necessary with the chain of its server. Its body may be withheld. */
  async verifyReceipt(url: string, json: unknown, signal: AbortSignal, isUrgent = false): Promise<Receipt> {
    const verify = () => timeSlicer.runSteps(verifyReceiptInSteps(this.federation, json), signal, { isUrgent });
    return verify().catch((error: unknown) => {
      if (!hasReason(error, "committee_digest")) throw error;
      return this.checkCommittee(url, parseReceipt(json).certificate, signal).then(verify);
    });
  }

  /** Asks a server for the changes of parameters and the orders that explain its stubs. After a failure they count as withheld. */
  async updateBodyPolicy(url: string, entries: Entry[], signal: AbortSignal): Promise<void> {
    const stubs = listUnexplainedStubs(this.federation, entries).sort((left, right) => left.position - right.position);
    if (stubs.some(isRejected)) await this.downloadChain(url, this.federation.configurationNumber, signal).catch(() => undefined);
    await this.downloadOrders(url, stubs, signal).catch(() => undefined);
  }

  /** Verifies the orders of one server that name the ascending `candidates`. */
  private async downloadOrders(url: string, candidates: Entry[], signal: AbortSignal): Promise<void> {
    const stubs = listUnexplainedStubs(this.federation, candidates);
    if (stubs.length === 0) return;
    const [from, to] = [stubs[0]!.position, stubs.at(-1)!.position];
    const reply = parseReply((await this.servers.sendRequest(url, `/v1/proofs/orders?from=${from}&to=${to}`, { signal, maxBytes: MAX_ORDER_REPLY_BYTES })).body);
    if (!Array.isArray(reply.orders) || reply.orders.length === 0) return;
    const [orders, certificate] = [reply.orders.slice(0, MAX_PROVEN_ORDER_COUNT).map(parseIncludedEntry), CERTIFICATE.parse(reply.certificate, "certificate")];
    // The chain has the grace period.
    if (orders.some(({ entry }) => "verdict" in entry && entry.verdict === "approved")) await this.downloadChain(url, this.federation.configurationNumber, signal);
    await this.checkCommittee(url, certificate, signal);
    for (const order of orders) await timeSlicer.runSteps(verifyOrderInSteps(this.federation, order, certificate), signal);
    const next = Number(reply.next);
    if (next > from) await this.downloadOrders(url, stubs.filter(({ position }) => position >= next), signal);
  }

  /** Imports the transitions of one server that follow configuration `number`. */
  private async downloadChain(url: string, number: number, signal: AbortSignal): Promise<void> {
    const reply = parseReply((await this.servers.sendRequest(url, `/v1/configurations?after=${number}`, { signal, maxBytes: MAX_LARGE_JSON_BYTES })).body);
    const transitions = parseTransitions(reply);
    for (const transition of transitions) {
      requireCondition(transition.change.number === ++number, "configuration_number", `expected the transition to configuration ${number}`);
      await timeSlicer.runSteps(this.federation.addTransitionInSteps(transition), signal);
    }
    if (transitions.length > 0 && number < Number(reply.configuration_number)) await this.downloadChain(url, number, signal);
  }

  /** Precedes the use of a receipt or statement whose label has `state`. It polls all servers if this client never has, or if that server may have missed a resume. */
  async confirmEpoch(state: string | undefined): Promise<void> {
    if (this.hasPolled && state !== "no_quorum" && state !== "halted") return;
    await (this.sharedEpochPoll ??= this.refreshEpoch(createSharedController().signal).finally(() => (this.sharedEpochPoll = undefined)));
  }

  /** Asks all servers for their checkpoints, so that no single one can conceal a later epoch. It ignores their failures. */
  async refreshEpoch(callerSignal: AbortSignal): Promise<void> {
    const { urls } = this.servers;
    if (urls.length === 1) return;
    const controller = createSharedController();
    const { signal } = controller;
    let currentCount = 0;
    const askServer = async (url: string) => {
      const { certificate, isCurrent } = await fetchCheckpoint(this.servers, url, signal);
      await this.checkCommittee(url, certificate, signal);
      await timeSlicer.runSteps(this.recordCertificate(certificate), callerSignal, { isUrgent: true });
      this.hasPolled ||= isCurrent;
      if (isCurrent && ++currentCount > this.federation.maxFaultyCount) controller.abort();
    };
    void sleepFor(POLL_TIMEOUT_MS, AbortSignal.any([signal, callerSignal])).then(() => controller.abort());
    // One transient error of an honest server must not leave only the reply of a liar.
    await Promise.allSettled(urls.map((url) => askServer(url).catch(() => sleepFor(RETRY_DELAY_MS, signal).then(() => askServer(url)))));
    controller.abort();
  }

  private async queryServers(): Promise<number> {
    const { urls } = this.servers;
    const controller = createSharedController();
    const { signal } = controller;
    const retryDeadline = performance.now() + POLL_TIMEOUT_MS;
    const [pendingUrls, currentUrls] = [new Set(urls), new Set<string>()];
    const errors = new Map<string, unknown>();
    let [isOptionalTimeoutOver, hasPreferredFailed] = [false, false];
    const isResponsive = (url: string) => performance.now() >= (this.unresponsiveDeadlines.get(url) ?? 0);
    const checkCompletion = () => {
      const isComplete =
        currentUrls.size > this.federation.maxFaultyCount
          ? isOptionalTimeoutOver || hasPreferredFailed || !pendingUrls.has(urls[0]!)
          : isOptionalTimeoutOver && ![...pendingUrls].some(isResponsive);
      if (isComplete) controller.abort();
    };
    const limitFurtherReplies = async () => {
      await sleepFor(HEDGE_DELAY_MS, signal);
      isOptionalTimeoutOver = true;
      checkCompletion();
      await sleepFor(POLL_TIMEOUT_MS - HEDGE_DELAY_MS, signal);
      controller.abort();
    };
    const pollServer = async (url: string) => {
      let fallbackTime: number | undefined;
      while (!(await this.readPosition(url, signal))) {
        errors.set(url, new ApiError(503, "unavailable", `${url} is not in state current`));
        if (currentUrls.size > 0) return false;
        // A server that was paused needs time to learn that it is behind.
        fallbackTime ??= performance.now() + ATTEMPT_TIMEOUT_MS;
        if (performance.now() >= fallbackTime) return this.readLivePosition(url, signal);
        await sleepFor(RETRY_DELAY_MS, signal);
      }
      return true;
    };
    // Without a retry, one transient error of an honest server would leave only a liar's stale position.
    const pollWithRetries = async (url: string) => {
      for (let retryCount = 0; ; retryCount++) {
        try {
          const isCurrent = await pollServer(url);
          this.failingUrls.delete(url);
          return isCurrent;
        } catch (error) {
          if (retryCount === MAX_RETRY_COUNT) this.failingUrls.add(url);
          if (this.failingUrls.has(url) || performance.now() >= retryDeadline - RETRY_DELAY_MS) throw error;
          if (url === urls[0]) hasPreferredFailed = true;
          checkCompletion();
          await sleepFor(computeRetryDelay(error), signal);
          if (signal.aborted) throw error;
        }
      }
    };
    const askServer = async (url: string) => {
      try {
        if (!(await pollWithRetries(url))) return;
        if (currentUrls.add(url).size === 1) void limitFurtherReplies();
        this.unresponsiveDeadlines.delete(url);
      } catch (error) {
        errors.set(url, error);
        const hasTimedOut = performance.now() >= retryDeadline - RETRY_DELAY_MS;
        if (hasTimedOut) this.unresponsiveDeadlines.set(url, performance.now() + 2 * INACTIVITY_TIMEOUT_MS);
      } finally {
        pendingUrls.delete(url);
        checkCompletion();
      }
    };
    // A DNS lookup has no inactivity timeout.
    void sleepFor(2 * INACTIVITY_TIMEOUT_MS, signal).then(() => controller.abort(new Error(`no reply within ${2 * INACTIVITY_TIMEOUT_MS} ms`)));
    await Promise.all(urls.map(askServer));
    controller.abort();
    for (const error of errors.values()) if (hasReason(error, "conflict")) throw error;
    if (currentUrls.size === 0) {
      const [firstError] = errors.values();
      throw new AggregateError(errors.values(), `no current server gave a certificate of this federation: ${String(firstError)}`);
    }
    urls.filter((url) => !currentUrls.has(url)).forEach((url) => this.servers.demoteServer(url));
    this.hasPolled = true;
    return this.checkpoint.log_size;
  }

  /** Like `readPosition`, for a server that takes part in the live rounds. On a very slow network none is `current`. */
  private async readLivePosition(url: string, signal: AbortSignal): Promise<boolean> {
    const status = await this.fetchStatus(url, signal).catch(() => undefined);
    const isLive = status?.state === "catching_up" && status.is_accepting_events === true && status.catch_up_target === null;
    // The checkpoint must not be older than the status, because a download may have ended in between.
    return (await this.readPosition(url, signal)) || isLive;
  }

  /** Records the checkpoint of one server, and returns whether the server is `current`. */
  private async readPosition(url: string, signal: AbortSignal): Promise<boolean> {
    try {
      const { certificate, isCurrent } = await fetchCheckpoint(this.servers, url, signal);
      await this.checkCommittee(url, certificate, signal);
      await timeSlicer.runSteps(this.recordCertificate(certificate));
      return isCurrent;
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) throw error;
      // A server has no certificate before the first commit, but a wrong path gives the same error.
      const status = await this.fetchStatus(url, signal);
      return status.state === "current" && status.committed_position === 0;
    }
  }

  /** Returns a server's unverified status. Throws if it names another federation. */
  async fetchStatus(url: string, signal: AbortSignal) {
    const status = parseReply((await this.servers.sendRequest(url, "/v1/status", { signal })).body);
    if (status.federation_id !== this.federation.id) throw new Error(`${url} belongs to another federation`);
    return status;
  }
}

/** Returns a server's unverified certificate. */
export async function fetchCheckpoint(servers: ServerList, url: string, signal: AbortSignal) {
  const { body, isCurrent } = await servers.sendRequest(url, "/v1/checkpoint", { signal });
  return { certificate: CERTIFICATE.parse(parseReply(body).certificate, "certificate"), isCurrent };
}
