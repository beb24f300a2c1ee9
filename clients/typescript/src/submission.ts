// The submission of events that fit one request: concurrent requests to a growing number of servers, of which the first receipt wins.

import { dropRejectedBody } from "./bodies.js";
import { countEventBytes, encodeEvents, type Frame, FrameDecoder, type IdentifiedEvent, verifyGroupInSteps } from "./bulk.js";
import { ApiError, hasReason, requireCondition } from "./errors.js";
import { computeEventId } from "./event.js";
import type { Federation } from "./federation.js";
import type { EventEntry, Receipt, SignedEvent } from "./formats.js";
import { MAX_JSON_BYTES, parseReply, type RequestOptions } from "./http.js";
import { ATTEMPT_TIMEOUT_MS, BULK_BYTES, computeRetryDelay, HEDGE_STEP_COUNT, MIN_BYTES_PER_MS, RETRY_DELAY_MS } from "./policy.js";
import { fetchCheckpoint, type PositionTracker } from "./position.js";
import { PrunedLogReader } from "./pruned.js";
import type { ServerList } from "./servers.js";
import { runSteps, timeSlicer } from "./steps.js";
import { createSharedController, sleepFor } from "./timers.js";
import { verifyAbsenceStatement } from "./verify.js";

/** The server's limit on the event IDs of one statement of absence. */
const MAX_ABSENCE_ID_COUNT = 64;
/** The limit on the open requests for statements of absence to one server. */
const MAX_OPEN_STATEMENT_COUNT = 8;
/** A larger event takes the bulk form. JSON has better error messages, but doubles the body, and its receipt repeats it. */
const MAX_JSON_EVENT_BYTES = 1024;
/** The bytes that one event can add to a bulk reply: a frame with a certificate and an audit path. */
const MAX_OUTCOME_BYTES = 4 << 10;
/** The limit on each hedge after `f + 1` servers have the event, because each server may propose a duplicate. */
const MAX_LATE_HEDGE_SIZE = 8;

export type SubmitOutcome =
  /** The event has a position, and the receipt is verified. The entry's verdict may be a rejection. */
  | { outcome: "saved"; receipt: Receipt<EventEntry> }
  /** `f + 1` servers have signed that the log has reached the expiry position without the event, or the verified log shows that: sign it anew. */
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

/** A browser does not tell a refused connection from one that broke after the request, so only a reply is a refusal. */
const isRefusal = (error: unknown): error is ApiError => error instanceof ApiError && (error.code !== undefined || [401, 403].includes(error.status));

/** What the requests so far have shown about one event. */
interface EventProgress extends IdentifiedEvent {
  callbacks: ((outcome: SubmitOutcome) => void)[];
  /** The requests that may have admitted the event. */
  unansweredRequestCount: number;
  /** The servers whose answer will not change. */
  finalUrls: Set<string>;
  /** The epoch and configuration in which each member index has signed the event's expiry. */
  witnessScopes: Map<number, string>;
  /** The refusals by servers that have pruned the positions that the event can have. */
  prunedRefusalCount: number;
  error?: Error;
}

/** The state of the requests to one server. */
interface Attempt {
  url: string;
  /** The size that this server has been measured to receive within half an attempt timeout. */
  measuredBytes: number;
}

const sumBytes = (events: IdentifiedEvent[]) => events.reduce((sum, { event }) => sum + countEventBytes(event), 0);

export class Submission {
  private readonly controller = createSharedController();
  private readonly signal = this.controller.signal;
  /** The events without an outcome, by ID. */
  private readonly openEvents = new Map<string, EventProgress>();
  private byteCount = 0;
  private deadline = 0;
  private unusedUrls: string[] = [];
  /** The servers that the current hedge has yet to add. */
  private scheduledServerCount = 0;
  /** The servers that may still give a receipt. */
  private readonly activeUrls = new Set<string>();
  /** The servers that have failed a request. */
  private readonly failedUrls = new Set<string>();
  /** Resolves when the check of the latest unverified receipt has ended. */
  private receiptCheck?: Promise<unknown>;
  private onUpload?: () => void;
  /** When a server had first received a whole bulk request. */
  private uploadTime?: number;
  private prunedSearch?: Promise<void>;

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly timeoutMs: number,
  ) {}

  /** Returns whether `event` fits the request. */
  canAddEvent(event: SignedEvent): boolean {
    return this.byteCount + countEventBytes(event) <= BULK_BYTES;
  }

  /** Adds a verified event before `start`, and returns its outcome. */
  addEvent(event: SignedEvent): Promise<SubmitOutcome> {
    const id = computeEventId(this.federation, event);
    const progress: EventProgress = this.openEvents.get(id) ?? { id, event, callbacks: [], unansweredRequestCount: 0, finalUrls: new Set(), witnessScopes: new Map(), prunedRefusalCount: 0 };
    this.openEvents.set(id, progress);
    this.byteCount += countEventBytes(event);
    return new Promise((resolve) => progress.callbacks.push(resolve));
  }

  /** Submits until `deadline`. Resolves once the uplink is free: a server has received a bulk request, or all events have an outcome. */
  start(deadline: number): Promise<void> {
    [this.deadline, this.unusedUrls] = [deadline, [...this.servers.urls]];
    return new Promise((resolve) => void this.submitUntilDeadline().then((this.onUpload = resolve)));
  }

  private async submitUntilDeadline(): Promise<void> {
    const isSent = performance.now() < this.deadline;
    if (isSent) void this.hedgeRequests(Math.min(ATTEMPT_TIMEOUT_MS, this.timeoutMs / 4));
    await sleepFor(this.deadline - performance.now(), this.signal);
    this.controller.abort();
    if (this.openEvents.size > 0) this.activeUrls.forEach((url) => this.servers.demoteServer(url));
    const timeoutError = new Error(`${isSent ? "no receipt within" : "the event was still queued in the client after"} ${this.timeoutMs} ms`);
    for (const progress of this.openEvents.values()) {
      const isRefused = isSent && progress.unansweredRequestCount === 0 && progress.prunedRefusalCount === 0;
      this.finishEvent(progress, { outcome: isRefused ? "refused" : "unknown", error: progress.error ?? timeoutError });
    }
  }

  private finishEvent({ id, callbacks }: EventProgress, outcome: SubmitOutcome): void {
    if (this.openEvents.delete(id)) callbacks.forEach((resolve) => resolve(outcome));
    if (this.openEvents.size === 0) this.controller.abort();
  }

  private async hedgeRequests(delayMs: number): Promise<void> {
    // Copies would starve a request that is still on a slow uplink.
    const uploadDelayMs = Math.min(delayMs, this.byteCount / MIN_BYTES_PER_MS);
    for (let delayCount = 0; !this.signal.aborted && this.unusedUrls.length > 0; delayCount++) {
      void this.addServersGradually(computeHedgeSize(delayCount, this.federation.maxFaultyCount), delayMs / HEDGE_STEP_COUNT);
      await sleepFor(delayCount === 0 ? delayMs + uploadDelayMs : delayMs, this.signal);
      const remainingMs = (this.uploadTime ?? -Infinity) + uploadDelayMs - performance.now();
      if (delayCount === 0 && remainingMs > 0) await sleepFor(remainingMs, this.signal);
      // The client's own queue is no evidence of a slow server.
      await this.receiptCheck;
    }
  }

  /** Adds one server at once, and twice as many as before after each `stepMs`, up to `serverCount` in all. */
  private async addServersGradually(serverCount: number, stepMs: number): Promise<void> {
    this.scheduledServerCount = Math.min(serverCount, this.unusedUrls.length);
    for (let stepSize = 1; this.scheduledServerCount > 0 && !this.signal.aborted; stepSize *= 2) {
      const addedCount = Math.min(stepSize, this.scheduledServerCount);
      this.scheduledServerCount -= addedCount;
      this.addServers(addedCount);
      if (this.scheduledServerCount > 0) await sleepFor(stepMs, this.signal);
    }
  }

  private addServers(serverCount: number): void {
    const urls = this.unusedUrls.splice(0, serverCount);
    urls.forEach((url) => this.activeUrls.add(url));
    for (const url of urls) void this.submitToServer(url);
  }

  /** Repeats the request until the server's answers are final. Its first failure adds another server. */
  private async submitToServer(url: string): Promise<void> {
    const listEvents = () => [...this.openEvents.values()].filter(({ finalUrls }) => !finalUrls.has(url));
    const attempt = { url, measuredBytes: 0 };
    // Events that another member has called expired need no upload, unless this server has saved them.
    const expiredEvents = listEvents().filter(({ witnessScopes }) => witnessScopes.size > 0);
    if (expiredEvents.length > MAX_ABSENCE_ID_COUNT) await this.recordExpiries(url, expiredEvents, false).catch(() => undefined);
    for (let failureCount = 0; !this.signal.aborted && listEvents().length > 0; ) {
      const errors = await this.postEvents(attempt, listEvents());
      if (this.signal.aborted) return;
      const [error] = errors.values();
      if (error) {
        this.failedUrls.add(url);
        this.servers.demoteServer(url);
        const isFirstFailure = failureCount++ === 0;
        const hasManyExpired = [...errors.values()].filter((other) => isRefusal(other) && other.status === 410).length > MAX_ABSENCE_ID_COUNT;
        if (isFirstFailure && !hasManyExpired) this.addServers(1);
        await this.recordFailures(url, errors).catch(() => undefined);
        // After this server's statements, the other witnesses need only the IDs.
        if (isFirstFailure && hasManyExpired) this.addServers(Math.max(1, this.federation.maxFaultyCount + 1 - this.activeUrls.size));
      }
      const retryDelayMs = error ? computeRetryDelay(error, failureCount) : RETRY_DELAY_MS;
      // A request that the deadline interrupts would turn `refused` into `unknown`.
      if (listEvents().length === 0 || performance.now() + retryDelayMs + RETRY_DELAY_MS >= this.deadline) break;
      await sleepFor(retryDelayMs, this.signal);
    }
    this.activeUrls.delete(url);
    if (this.activeUrls.size === 0 && !this.signal.aborted) this.addServers(1);
    if (this.activeUrls.size === 0) this.controller.abort();
  }

  /** Sends one request with as many of `openEvents` as fit its share of the uplink. Records its receipts, and returns the error of each event that has failed. */
  private async postEvents(attempt: Attempt, openEvents: EventProgress[]): Promise<Map<EventProgress, Error>> {
    const errors = new Map<EventProgress, Error>();
    let remainingBytes = Math.max(attempt.measuredBytes, BULK_BYTES / (this.activeUrls.size + this.scheduledServerCount));
    // Concurrent requests start with different events.
    const events = openEvents
      .sort((left, right) => left.unansweredRequestCount - right.unansweredRequestCount)
      .filter(({ event }, index) => (remainingBytes -= countEventBytes(event)) >= 0 || index === 0);
    events.forEach((progress) => progress.unansweredRequestCount++);
    try {
      await (events.length === 1 && sumBytes(events) <= MAX_JSON_EVENT_BYTES ? this.postJson(attempt.url, events[0]!) : this.postBulk(attempt, events, errors));
    } catch (error) {
      for (const progress of events) if (!errors.has(progress)) errors.set(progress, error as Error);
    }
    return errors;
  }

  private sendPost(url: string, mediaType: string, options: Partial<RequestOptions>) {
    const request = { method: "POST", headers: { "Content-Type": mediaType }, waitMs: ATTEMPT_TIMEOUT_MS, signal: this.signal };
    return this.servers.sendRequest(url, `/v1/events?wait_ms=${ATTEMPT_TIMEOUT_MS}`, { ...request, ...options });
  }

  private async postJson(url: string, { id, event }: EventProgress): Promise<void> {
    const requestTime = this.positionTracker.startConfirmation();
    const { status, state, body } = await this.sendPost(url, "application/json", { body: JSON.stringify(event) });
    if (status === 202) return;
    await this.recordReceipts(url, requestTime, state, async (isUrgent) => {
      const receipt = await this.positionTracker.verifyReceipt(url, parseReply(body).receipt, this.signal, isUrgent);
      requireCondition(receipt.entry.id === id, "id", "the receipt is for another entry");
      return [this.restoreBody(receipt, event)];
    });
  }

  /** Returns the receipt of `event` with its body. The ID covers that, so a stub in the reply needs no further check. */
  private restoreBody({ entry, proof, certificate }: Receipt, event: SignedEvent): Receipt<EventEntry> {
    const logged = entry as EventEntry;
    return { entry: dropRejectedBody(this.federation, { ...logged, event: { ...event, signature: logged.event.signature } }), proof, certificate };
  }

  /** Decides the outcomes of the events that the servers have twice refused as pruned. */
  private async searchPrunedEvents(): Promise<void> {
    const reader = new PrunedLogReader(this.federation, this.servers, this.positionTracker, this.signal);
    const listEvents = () => [...this.openEvents.values()].filter(({ prunedRefusalCount }) => prunedRefusalCount > 1);
    const searchWindow = async (events: EventProgress[]) => {
      for await (const entries of reader.readWindow(events[0]!.event.expiry_position)) {
        for (const entry of entries.filter(({ id }) => this.openEvents.has(id))) {
          const [progress, receipt] = [this.openEvents.get(entry.id), await reader.fetchReceipt(entry)];
          if (!receipt) throw new Error(`no server proves position ${entry.position}`);
          if (progress) this.finishEvent(progress, { outcome: "saved", receipt: this.restoreBody(receipt, progress.event) });
        }
        if (!events.some(({ id }) => this.openEvents.has(id))) return;
      }
      events.forEach((progress) => this.finishEvent(progress, { outcome: "expired" }));
    };
    for (let events; !this.signal.aborted && (events = listEvents()).length > 0; ) {
      const expiryPosition = events[0]!.event.expiry_position;
      await searchWindow(events.filter(({ event }) => event.expiry_position === expiryPosition)).catch(() => sleepFor(RETRY_DELAY_MS, this.signal));
    }
  }

  private async postBulk(attempt: Attempt, events: EventProgress[], errors: Map<EventProgress, Error>): Promise<void> {
    const [{ federation, signal }, { url }, decoder, startTime] = [this, attempt, new FrameDecoder(events.length), performance.now()];
    let requestTime = startTime;
    const recordFrame = async ({ state, eventIndexes, group, error }: Frame) => {
      if (error) eventIndexes.forEach((index) => errors.set(events[index]!, error));
      if (!group) return;
      await this.recordReceipts(url, requestTime, state, async (isUrgent) => {
        await this.positionTracker.checkCommittee(url, group.certificate, signal);
        return timeSlicer.runSteps(verifyGroupInSteps(federation, group, events), signal, { isUrgent });
      });
    };
    let frameChecks = Promise.resolve();
    const onBodyProgress = (body: Uint8Array) => {
      for (let frame; (frame = decoder.decodeNext(body)); ) frameChecks = frameChecks.then(recordFrame.bind(undefined, frame));
      // The end of the request reports a failed check.
      frameChecks.catch(() => undefined);
    };
    const onHeaders = () => {
      // The poll then overlaps the commit, and does not share the uplink with the upload.
      requestTime = this.positionTracker.startConfirmation();
      if (!this.failedUrls.has(url)) this.servers.promoteServer(url);
      this.uploadTime ??= performance.now();
      attempt.measuredBytes = (sumBytes(events) * ATTEMPT_TIMEOUT_MS) / 2 / (performance.now() - startTime);
      if (events.length >= this.openEvents.size) this.onUpload?.();
    };
    const [body, maxBytes] = [encodeEvents(events.map(({ event }) => event)), MAX_JSON_BYTES + MAX_OUTCOME_BYTES * events.length];
    await this.sendPost(url, "application/vnd.rampart.events.v1", { body, maxBytes, onHeaders, onBodyProgress }).finally(() => frameChecks);
    requireCondition(decoder.openIndexes.size === 0, "malformed", `${decoder.openIndexes.size} events have no outcome`);
  }

  /** Ends the events whose receipts, which share one certificate, `verify` returns. */
  private async recordReceipts(url: string, requestTime: number, state: string | undefined, verify: (isUrgent: boolean) => Promise<Receipt<EventEntry>[]>): Promise<void> {
    // Behind the checks of unsent events, the receipt of a saved one would time out. A liar's repeated receipts must not starve those checks.
    const verification = verify(!this.failedUrls.has(url));
    // A download of the chain is the server's delay, and not that of the client's queue.
    this.receiptCheck = Promise.race([verification.catch(() => undefined), timeSlicer.runStep(() => undefined)]);
    // The refusal of a request for the chain is no refusal of the events.
    const receipts = await verification.catch((cause: unknown) => {
      throw isRefusal(cause) ? new Error(`${url} has sent a receipt, but not the chain that verifies it: ${cause.message}`, { cause }) : cause;
    });
    await this.confirmEpoch(requestTime, state);
    runSteps(this.positionTracker.recordCertificate(receipts[0]!.certificate));
    this.servers.promoteServer(url);
    for (const receipt of receipts) {
      const progress = this.openEvents.get(receipt.entry.id);
      if (progress) this.finishEvent(progress, { outcome: "saved", receipt });
    }
  }

  private async confirmEpoch(requestTime: number, state: string | undefined): Promise<void> {
    const isConfirmed = await Promise.race([this.positionTracker.confirmEpoch(requestTime, state).then(() => true), sleepFor(this.timeoutMs / 3, this.signal)]);
    // A short timeout shortens the wait for silent servers, but not that for a chain.
    if (!isConfirmed) await this.positionTracker.waitForChains(this.signal);
    this.signal.throwIfAborted();
  }

  /** Records the errors of one request. Throws if a request for the proof of an expiry fails. */
  private async recordFailures(url: string, errors: Map<EventProgress, Error>): Promise<void> {
    const [expiredEvents, prunedEvents]: [EventProgress[], EventProgress[]] = [[], []];
    for (const [progress, error] of errors) {
      progress.error = error;
      if (hasReason(error, "conflict")) this.controller.abort();
      if (!isRefusal(error)) continue;
      progress.unansweredRequestCount--;
      if (error.status === 410) expiredEvents.push(progress);
      if ([400, 401, 403, 413].includes(error.status)) progress.finalUrls.add(url);
      if (error.code === "history_pruned") prunedEvents.push(progress);
    }
    if (prunedEvents.length > 0) void this.recordPrunedEvents(prunedEvents);
    if (expiredEvents.length > 0) await this.recordExpiries(url, expiredEvents, true);
  }

  /** Starts the search of the log after an event's second refusal. */
  private async recordPrunedEvents(events: EventProgress[]): Promise<void> {
    // A liar cannot cause a search for an event that the other servers could still save.
    const isOverdue = ({ event }: EventProgress) => this.servers.urls.length === 1 || event.expiry_position <= this.positionTracker.getKnownPosition();
    if (!events.every(isOverdue)) await this.positionTracker.refreshEpoch(this.signal);
    events.filter(isOverdue).forEach((progress) => progress.prunedRefusalCount++);
    this.prunedSearch ??= this.searchPrunedEvents().finally(() => (this.prunedSearch = undefined));
  }

  /** Requests the statements of one server for `events`. Throws if a request fails. */
  private async recordExpiries(url: string, events: EventProgress[], isUploaded: boolean): Promise<void> {
    const { certificate } = await fetchCheckpoint(this.servers, url, this.signal);
    await this.positionTracker.checkCommittee(url, certificate, this.signal);
    await timeSlicer.runSteps(this.positionTracker.recordCertificate(certificate), this.signal);
    const requestStatements = async () => {
      while (events.length > 0) await this.recordExpiry(url, events.splice(0, MAX_ABSENCE_ID_COUNT), isUploaded);
    };
    await Promise.all(Array.from({ length: MAX_OPEN_STATEMENT_COUNT }, requestStatements));
  }

  /** Counts the signer of the server's statement as a witness of those `events` whose expiry position it covers. */
  private async recordExpiry(url: string, events: EventProgress[], isUploaded: boolean): Promise<void> {
    const [{ federation, positionTracker, signal }, ids] = [this, events.map(({ id }) => id)];
    const from = Math.max(1, Math.min(...events.map(({ event }) => event.expiry_position)) - federation.genesis.parameters.replay_window);
    const formatScope = (epoch: number) => `${epoch}/${federation.configurationNumber}`;
    const requestTime = positionTracker.startConfirmation();
    const reply = await this.servers.sendRequest(url, `/v1/proofs/absence?ids=${ids.join()}&from=${from}`, { signal });
    await this.confirmEpoch(requestTime, reply.state);
    const verifyStatement = () => {
      const verified = verifyAbsenceStatement(federation, parseReply(reply.body), from, ids);
      return { ...verified, scope: formatScope(verified.epoch) };
    };
    // An invalid statement is the server's final answer.
    const statement = await timeSlicer.runStep(verifyStatement, signal).catch(() => undefined);
    const knownScope = formatScope(positionTracker.getKnownEpoch());
    for (const progress of events) {
      if (isUploaded) progress.finalUrls.add(url);
      // Retired members can sign statements, so a certificate must reach the expiry too.
      if (!statement || Math.min(statement.logSize, positionTracker.getKnownPosition()) < progress.event.expiry_position) continue;
      progress.finalUrls.add(url);
      const witnessCount = [...progress.witnessScopes.set(statement.serverIndex, statement.scope).values()].filter((other) => other === knownScope).length;
      if (witnessCount > federation.maxFaultyCount) this.finishEvent(progress, { outcome: "expired" });
    }
  }
}
