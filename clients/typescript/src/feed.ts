// Reads pages by the policy of docs/clients.md. A server whose page is mostly new is asked again at once. After each hedge
// delay without such a page that is full, further servers are asked in turn, up to `f + 1` at a time. If they only divide a slow link,
// one of them continues, with a hedge delay that fits the link. A server whose pages are slow but not overdue races another from time to time.

import { createWithheldError, listWithheldStubs, StubSenders } from "./bodies.js";
import { ByteReader } from "./codec.js";
import { type DeliveredLog, isEpochStart } from "./continuity.js";
import { ApiError, hasReason, RetiredSignersError } from "./errors.js";
import type { Federation } from "./federation.js";
import { type Certificate, type Entry, PAGE_HEADER } from "./formats.js";
import { MAX_JSON_BYTES, type Reply } from "./http.js";
import { LinkMeter } from "./link.js";
import type { ComputeRoot } from "./merkle.js";
import { computeRetryDelay, HEDGE_DELAY_MS, INACTIVITY_TIMEOUT_MS, INITIAL_TRANSFER_BYTES, RETRY_DELAY_MS } from "./policy.js";
import type { PositionTracker } from "./position.js";
import type { ServerList } from "./servers.js";
import { timeSlicer } from "./steps.js";
import { createSharedController, sleepFor } from "./timers.js";
import { type Page, verifyPageInSteps } from "./verify.js";

/** The time for which a server holds a request at the end of the log. */
const FEED_WAIT_MS = 2000;
/** The server's limit on `limit`. */
const MAX_PAGE_ENTRY_COUNT = 10_000;
/** The limit on `max_bytes`. It holds 10,000 votes, and is below a server's own limit. */
export const MAX_PAGE_BYTES = 2 << 20;

interface PageRequest {
  firstPosition: number;
  maxBytes: number;
  controller: AbortController;
  startTime: number;
  receivedBytes: number;
  /** Whether the server's chain has been fetched for the stubs of this page. */
  hasUpdatedPolicy?: boolean;
  result?: { reply: Reply; endTime: number } | { error: unknown };
}

/** The feed's state for one server. */
interface ServerSlot {
  url: string;
  request?: PageRequest;
  /** The size that this server's full pages have reached, or 0. */
  pageBytes: number;
  consecutiveFailureCount: number;
  /** The end of its backoff. */
  retryTime: number;
}

export class FeedReader {
  /** Whether the last page has reached the end of a `current` server's log, and of every verified certificate. */
  isCaughtUp = false;
  private readonly controller = createSharedController();
  private readonly slots: ServerSlot[];
  private readonly stubSenders: StubSenders;
  private readonly linkMeter = new LinkMeter();
  private nextSlotIndex = 0;
  private hedgeTime?: number;
  /** Ends the current sleep of `readPage`. */
  private wakeController = new AbortController();
  private position: number;
  /** The poll of all servers that precedes the first delivery. */
  private epochPoll?: Promise<void>;
  /** The error that has ended the feed. */
  private finalError?: Error;
  /** The last error of each server that has failed since the last valid page. */
  private readonly failures = new Map<string, unknown>();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly log: DeliveredLog,
    private readonly lastPosition: number,
    private readonly onError?: (error: Error, url: string) => void,
  ) {
    this.position = log.firstPosition;
    this.stubSenders = new StubSenders(federation, servers.urls.length);
    this.slots = servers.urls.map((url) => ({ url, pageBytes: 0, consecutiveFailureCount: 0, retryTime: 0 }));
  }

  closeRequests(): void {
    this.controller.abort();
    this.wakeController.abort();
    this.cancelRequests(Infinity);
  }

  /** Returns the next verified entries, none if the feed has caught up without any, or undefined at its end. */
  async readPage(): Promise<Entry[] | undefined> {
    const { signal } = this.controller;
    while (!signal.aborted && this.position <= this.lastPosition) {
      this.epochPoll ??= this.positionTracker.refreshEpoch(signal);
      // A reply that has waited for a slow consumer is not overdue.
      const slot = this.slots.find(({ request }) => request?.result);
      if (slot) {
        const wasCaughtUp = this.isCaughtUp;
        const entries = await this.applyReply(slot).catch((error: unknown) => this.recordFailure(slot, error as Error));
        if (entries && (entries.length > 0 || (this.isCaughtUp && !wasCaughtUp))) return entries;
      } else {
        this.wakeController = new AbortController();
        await sleepFor(this.startDueRequests() - performance.now(), this.wakeController.signal);
      }
    }
    if (this.finalError) throw this.finalError;
    return undefined;
  }

  /** Asks further servers if `hedgeTime` has passed, and returns the next `hedgeTime`. */
  private startDueRequests(): number {
    const [now, { slots }] = [performance.now(), this];
    if (this.hedgeTime !== undefined && now < this.hedgeTime) return this.hedgeTime;
    const overdueTime = this.measureLink(now);
    if (overdueTime !== undefined) return (this.hedgeTime = overdueTime);
    const maxOpenCount = this.hedgeTime === undefined ? 1 : Math.min(slots.length, Math.max(2, this.federation.maxFaultyCount + 1));
    let openCount = slots.filter(({ request }) => request).length;
    for (let slot; openCount < maxOpenCount && (slot = this.selectIdleSlot(now)); ) {
      const isHedge = openCount++ > 0;
      const maxBytes = Math.max(slot.pageBytes, Math.ceil(INITIAL_TRANSFER_BYTES / (isHedge ? maxOpenCount : 1)));
      // The certificate of one entry shows whether the other servers withhold more.
      this.requestPage(slot, isHedge && !this.hasBacklog() ? 1 : maxBytes);
    }
    return (this.hedgeTime = now + HEDGE_DELAY_MS);
  }

  /** Returns the next server in turn that has neither a request nor a backoff. */
  private selectIdleSlot(now: number): ServerSlot | undefined {
    for (let visitCount = 0; visitCount < this.slots.length; visitCount++) {
      const slot = this.slots[this.nextSlotIndex++ % this.slots.length]!;
      if (!slot.request && now >= slot.retryTime) return slot;
    }
    return undefined;
  }

  /** Precedes each hedge. Once the link is measured, it cancels all requests but that of the most complete page, and returns the time at which that is overdue. */
  private measureLink(now: number): number | undefined {
    // A hedge is late after a slow consumer.
    const isPunctual = now - (this.hedgeTime ?? -Infinity) < HEDGE_DELAY_MS;
    if (!isPunctual || !this.hasBacklog() || this.slots.length === 1) return void this.linkMeter.cancelMeasurement();
    if (!this.linkMeter.recordHedge(now)) return undefined;
    const computeFraction = ({ request }: ServerSlot) => (request ? request.receivedBytes / request.maxBytes : 0);
    const [keptSlot, ...otherSlots] = this.slots.filter(({ request }) => request).sort((left, right) => computeFraction(right) - computeFraction(left));
    if (!keptSlot || computeFraction(keptSlot) === 0) return undefined;
    // A page without a byte so far can be queued behind the others.
    for (const slot of otherSlots) {
      slot.request!.controller.abort();
      slot.request = undefined;
    }
    return now + this.linkMeter.computeHedgeDelay(now, keptSlot.request!.maxBytes);
  }

  private hasBacklog(): boolean {
    return this.position <= this.positionTracker.getKnownPosition();
  }

  private requestPage(slot: ServerSlot, maxBytes: number): void {
    const limit = Math.min(MAX_PAGE_ENTRY_COUNT, this.lastPosition - this.position + 1);
    if (limit < 1) return;
    // The first reply tells at once whether the feed starts at the end of the log.
    const waitMs = this.hedgeTime === undefined ? 0 : FEED_WAIT_MS;
    const request: PageRequest = { firstPosition: this.position, maxBytes, controller: new AbortController(), startTime: performance.now(), receivedBytes: 0 };
    const headers = { Accept: "application/vnd.rampart.entries.v1" };
    const onBodyProgress = ({ length }: Uint8Array) => {
      this.linkMeter.receivedBytes += length - request.receivedBytes;
      request.receivedBytes = length;
    };
    // The proof and the entry that reaches `maxBytes` fit `MAX_JSON_BYTES`.
    const options = { signal: request.controller.signal, headers, waitMs, maxBytes: maxBytes + MAX_JSON_BYTES, onBodyProgress };
    const fetchPage = async () => {
      const reply = await this.servers.sendRequest(slot.url, `/v1/entries?from=${this.position}&limit=${limit}&max_bytes=${maxBytes}&wait_ms=${waitMs}`, options);
      const { certificate } = PAGE_HEADER.decode(new ByteReader(reply.body));
      if (certificate) await this.positionTracker.checkCommittee(slot.url, certificate, options.signal);
      return reply;
    };
    this.awaitReply(slot, request, fetchPage());
  }

  /** Keeps `request` open until `pendingReply` settles. Every wait for one server goes through here, so none delays the replies of others. */
  private awaitReply(slot: ServerSlot, request: PageRequest, pendingReply: Promise<Reply>): void {
    slot.request = request;
    request.result = undefined;
    void pendingReply
      .then((reply) => (request.result = { reply, endTime: performance.now() }), (error: unknown) => (request.result = { error }))
      .then(() => this.wakeController.abort());
  }

  /** Cancels the requests of up to `maxBytes`, and resets the page sizes of their servers. */
  private cancelRequests(maxBytes: number): void {
    for (const slot of this.slots) {
      if (!slot.request || slot.request.maxBytes > maxBytes) continue;
      slot.request.controller.abort();
      [slot.request, slot.pageBytes] = [undefined, 0];
    }
  }

  /** Returns the new verified entries of the finished request of `slot`. */
  private async applyReply(slot: ServerSlot): Promise<Entry[]> {
    const request = slot.request!;
    const [{ firstPosition, maxBytes, startTime }, result] = [request, request.result!];
    const previousHedgeTime = this.hedgeTime!;
    slot.request = undefined;
    if (!this.slots.some((other) => other.request)) this.hedgeTime = Math.min(previousHedgeTime, startTime + RETRY_DELAY_MS);
    if ("error" in result) throw result.error;
    const { body, bodyDurationMs, state, isCurrent } = result.reply;
    const page = await this.verifyPage(request, body);
    if (!request.hasUpdatedPolicy && listWithheldStubs(this.federation, page.entries).length > 0) {
      request.hasUpdatedPolicy = true;
      this.awaitReply(slot, request, this.positionTracker.updateBodyPolicy(slot.url, page.entries, request.controller.signal).then(() => result.reply));
      return [];
    }
    // A page ends before the first body that other servers may have.
    this.stubSenders.removeBefore(this.position);
    const stub = this.stubSenders.findUnconfirmedStub(slot.url, page.entries.slice(this.position - firstPosition));
    if (stub?.position === this.position) throw createWithheldError(stub);
    if (stub) page.entries.length = stub.position - firstPosition;
    const boundedEntries = page.entries.slice(0, this.lastPosition - firstPosition + 1);
    const entries = boundedEntries.slice(this.position - firstPosition);
    this.log.recordPage({ ...page, entries: boundedEntries });
    this.position += entries.length;
    if (entries.length > 0 || !this.isCaughtUp) this.isCaughtUp = isCurrent && !this.hasBacklog();
    if (state && !isCurrent && page.byteCount === 0) throw new ApiError(503, "unavailable", `${slot.url} is ${state}, so its log may be incomplete`);
    this.failures.clear();
    slot.consecutiveFailureCount = 0;
    const isFull = !stub && (page.byteCount >= maxBytes || page.entries.length >= MAX_PAGE_ENTRY_COUNT);
    const isSlow = bodyDurationMs >= 2 * HEDGE_DELAY_MS;
    // A page that outlasts the hedge delay is also requested from other servers.
    const growthFactor = bodyDurationMs < HEDGE_DELAY_MS / 2 ? 2 : 1;
    if (isFull) slot.pageBytes = isSlow ? maxBytes >> 1 : Math.min(MAX_PAGE_BYTES, Math.max(slot.pageBytes, growthFactor * maxBytes));
    // Of two servers with overlapping pages, at most one continues.
    if (2 * entries.length <= page.entries.length) return entries;
    // No hedged request has overtaken this page, so they only share a slow link.
    if (isFull && isSlow) this.cancelRequests(maxBytes);
    this.linkMeter.recordEntries();
    if (isFull && !isSlow) this.linkMeter.cancelMeasurement();
    const [now, nextBytes] = [performance.now(), Math.max(INITIAL_TRANSFER_BYTES, slot.pageBytes)];
    this.hedgeTime = isFull ? now + this.linkMeter.computeHedgeDelay(now, nextBytes) : Math.min(previousHedgeTime, now + HEDGE_DELAY_MS);
    this.requestPage(slot, nextBytes);
    const rivalSlot = isFull && this.hasBacklog() && this.linkMeter.recordFullPage(result.endTime - startTime) && this.selectIdleSlot(now);
    if (rivalSlot) this.requestPage(rivalSlot, nextBytes);
    return entries;
  }

  /** Returns a page that extends the delivered log. It omits entries that can change nothing, which saves a pairing check for each server. */
  private async verifyPage({ firstPosition, maxBytes }: PageRequest, body: Uint8Array): Promise<Page & { byteCount: number }> {
    const [{ signal }, { federation, positionTracker }] = [this.controller, this];
    const { certificate, entries_length: byteCount } = PAGE_HEADER.decode(new ByteReader(body));
    const logSize = certificate?.checkpoint.log_size ?? Infinity;
    const isObsolete = firstPosition < this.position && (logSize < this.position || (maxBytes === 1 && this.hasBacklog()));
    const page: Page = isObsolete ? { entries: [], certificate } : await timeSlicer.runSteps(verifyPageInSteps(federation, body, firstPosition), signal);
    if (certificate && this.log.isStartCertificate(certificate)) await timeSlicer.runSteps(federation.verifyCertificateInSteps(certificate), signal);
    await this.epochPoll;
    if (certificate) await this.checkContinuity(certificate, page.computeRoot);
    if (certificate && page.computeRoot) await timeSlicer.runSteps(positionTracker.recordCertificate(certificate), signal);
    signal.throwIfAborted();
    return { ...page, byteCount };
  }

  /** Starts a server's backoff. Without `onError`, it warns once when all servers have failed in a row. A wrong genesis ends the feed. */
  private recordFailure(slot: ServerSlot, error: Error): undefined {
    if (this.controller.signal.aborted) return;
    if (hasReason(error, "conflict")) throw this.positionTracker.findRollback(this.log) ?? error;
    // Only a new poll withdraws a claim of later signers.
    if (error instanceof RetiredSignersError) this.positionTracker.startConfirmation();
    // Each forged certificate costs a pairing check.
    const delayMs = hasReason(error, "certificate_signature") ? INACTIVITY_TIMEOUT_MS : computeRetryDelay(error, ++slot.consecutiveFailureCount);
    [slot.retryTime, slot.pageBytes] = [performance.now() + delayMs, 0];
    const isFirstFailure = !this.failures.has(slot.url);
    const errors = [...this.failures.set(slot.url, error).values()];
    const foreignCount = errors.filter((failure) => hasReason(failure, "committee_digest")).length;
    // Among `f + 1` servers, or all listed ones, one is correct.
    if (this.position === this.log.firstPosition && foreignCount > Math.min(this.federation.maxFaultyCount, this.slots.length - 1)) throw error;
    if (this.onError) this.onError(error, slot.url);
    else if (isFirstFailure && errors.length === this.slots.length) console.warn(`rampart-client: the feed retries after ${slot.url}: ${JSON.stringify(error.message)}`);
  }

  /** Throws unless `certificate` is of the latest known epoch and consistent with the delivered log. A proven rollback ends the feed. */
  private async checkContinuity(certificate: Certificate, computeRoot?: ComputeRoot): Promise<void> {
    const { signal } = this.controller;
    await this.positionTracker.recordEpoch(certificate, signal);
    const conflict = this.log.findConflict(certificate, computeRoot);
    if (!conflict) return;
    // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
    if (isEpochStart(certificate.checkpoint)) throw new Error(`the server's log differs before position ${this.position}`);
    await timeSlicer.runSteps(this.federation.verifyCertificateInSteps(certificate), signal);
    // A later epoch may have restored the delivered entries.
    await this.positionTracker.refreshEpoch(signal);
    signal.throwIfAborted();
    this.positionTracker.checkEpoch(certificate);
    this.finalError = conflict;
    this.closeRequests();
  }
}
