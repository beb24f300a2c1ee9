// Reads pages from one server, and changes to another that proves a longer log than the first delivers.

import { ByteReader } from "./codec.js";
import { type DeliveredLog, isEpochStart } from "./continuity.js";
import { ApiError, VerificationError } from "./errors.js";
import type { Federation } from "./federation.js";
import { type Certificate, type Entry, PAGE_HEADER } from "./formats.js";
import { MAX_JSON_BYTES, type Reply, REPLY_TIMEOUT_MS } from "./http.js";
import type { ComputeRoot } from "./merkle.js";
import { fetchCheckpoint, type PositionTracker } from "./position.js";
import type { ServerList } from "./servers.js";
import { timeSlicer } from "./steps.js";
import { computeRetryDelay, createSharedController, RETRY_DELAY_MS, sleepFor } from "./timers.js";
import { verifyPageInSteps } from "./verify.js";
import { TimeoutError } from "./transport.js";

const FEED_WAIT_MS = 2000;
/** The interval at which `f` other servers are asked for their checkpoints. */
const PROBE_INTERVAL_MS = 1500;
/** The time that the preferred server gets to deliver an entry that another server has proved. */
const MAX_LAG_MS = 1500;
/** The time for the body of the preferred server's page of several entries, if no other server proves them. */
const MAX_TRANSFER_MS = PROBE_INTERVAL_MS + MAX_LAG_MS;
/** The body that has received the most bytes is not cancelled while its rate predicts at most this duration. */
const MAX_LEADING_TRANSFER_MS = 20_000;
/** The longest use of a server whose pages are full while the feed is behind. */
const ROTATION_INTERVAL_MS = 30_000;
/** Each page costs one certificate check, so pages grow while they are full and their bodies arrive within this time. */
const PAGE_GROWTH_TIMEOUT_MS = 750;
const INITIAL_PAGE_ENTRY_COUNT = 1000;
const MAX_PAGE_ENTRY_COUNT = 10_000;
/** The hedged requests of one change of server together ask for this fraction of a page. */
const HEDGE_PAGE_FRACTION = 1 / 4;
/** A page had the link to itself if all others together received at most this fraction of its bytes meanwhile. */
const MAX_SHARED_FRACTION = 1 / 16;
/** The time without hedged requests after they have filled the link. */
const HEDGE_PAUSE_MS = 30_000;
/** The limit on the reply timeout of a server, which doubles each time that a page request exceeds it. */
const MAX_REPLY_TIMEOUT_MS = 40_000;
/** A page has at most 4 MiB of entries. */
const MAX_PAGE_BYTES = 8 << 20;
const MAX_ENTRY_BYTES = 17 << 10;
const PAGE_HEADERS = { Accept: "application/vnd.rampart.entries.v1" };

/** Times are values of `FeedReader.readClock`. */
interface PageRequest {
  firstPosition: number;
  limit: number;
  /** Whether it is a request beside that to the preferred server. Its page never makes its server preferred. */
  isHedge: boolean;
  controller: AbortController;
  startTime: number;
  /** The value of `FeedReader.receivedByteCount` at `startTime`. */
  earlierByteCount: number;
  headersTime?: number;
  /** The body so far. */
  bytes?: Uint8Array;
  contentLength?: number;
  result?: { reply: Reply; transferMs: number } | { error: unknown };
}

const countReceivedBytes = ({ bytes }: PageRequest) => bytes?.length ?? 0;

/** Returns the unverified size of a page from its first bytes, or `Infinity` if they hold no page header. */
function readPageSize(bytes: Uint8Array): number {
  const reader = new ByteReader(bytes.subarray(0, MAX_JSON_BYTES));
  try {
    return PAGE_HEADER.decode(reader).entries_length + reader.offset;
  } catch {
    return Infinity;
  }
}

export class FeedReader {
  private readonly controller = createSharedController();
  private limit = INITIAL_PAGE_ENTRY_COUNT;
  /** For each server, its first certificate that covers `position`. It is verified only if it causes a change. */
  private readonly offers = new Map<string, { certificate: Certificate; time: number }>();
  /** The servers that have an open probe, or have sent a false certificate. */
  private readonly excludedProbeUrls = new Set<string>();
  private readonly requests = new Map<string, PageRequest>();
  /** The servers that get a hedged request as soon as they have no open probe. */
  private hedgeUrls = new Set<string>();
  /** The servers whose body for a single entry has taken `MAX_LAG_MS`, since the last pause of hedged requests began. */
  private readonly slowUrls = new Set<string>();
  /** The reply timeouts that exceed the default. */
  private readonly replyTimeouts = new Map<string, number>();
  /** The servers whose page request a probe has restarted, with no fast page or failed probe since. Their pages are slow, not lost. */
  private readonly restartedUrls = new Set<string>();
  private nextHedgeTime = 0;
  /** The highest unverified log size of any probe, or -1 before the first reply. */
  private probedLogSize = -1;
  /** The last value of `position` at which a probe reported that the log ends before it. */
  private logEndPosition?: number;
  private probeCount = 0;
  /** The bytes that all page requests have received. */
  private receivedByteCount = 0;
  private nextProbeTime = 0;
  private changeTime = 0;
  /** The time of the last change of server, or of the last page that was full and fast. */
  private progressTime = 0;
  private pauseStartTime = performance.now();
  private pausedMs = this.pauseStartTime;
  /** Ends the current sleep of `waitForPage`. */
  private wakeController = new AbortController();
  private position: number;
  /** The poll of all servers that precedes the first delivery. */
  private epochPoll?: Promise<void>;
  /** The error that has ended the feed. */
  private finalError?: Error;
  /** The last error of each server that has failed since the last useful page. */
  private readonly failures = new Map<string, unknown>();
  /** For each server, the value of `performance.now` at which its `Retry-After` ends. */
  private readonly retryTimes = new Map<string, number>();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly log: DeliveredLog,
    private readonly onError?: (error: Error, url: string) => void,
  ) {
    this.position = log.firstPosition;
  }

  closeRequests(): void {
    this.controller.abort();
    this.wakeController.abort();
    this.cancelRequests(() => true);
  }

  private cancelRequests(isObsolete: (request: PageRequest) => boolean): void {
    for (const [url, request] of this.requests) {
      if (!isObsolete(request)) continue;
      request.controller.abort();
      this.requests.delete(url);
    }
  }

  /** Returns the next verified entries, or none after `closeRequests`. */
  async readEntries(): Promise<Entry[]> {
    this.pausedMs += performance.now() - this.pauseStartTime;
    try {
      this.epochPoll ??= this.positionTracker.refreshEpoch(this.controller.signal);
      const entries = await this.waitForPage();
      if (this.finalError) throw this.finalError;
      this.cancelRequests(({ firstPosition, limit }) => firstPosition + limit <= this.position);
      for (const [url, { certificate }] of this.offers) {
        if (certificate.checkpoint.log_size < this.position) this.offers.delete(url);
      }
      return entries;
    } finally {
      this.pauseStartTime = performance.now();
    }
  }

  /** Returns the time spent in `readEntries`, so that a slow consumer does not count against a server. */
  private readClock(): number {
    return performance.now() - this.pausedMs;
  }

  /** A request for one entry stays open after a change of server, so a slow link completes one of them. */
  private async waitForPage(): Promise<Entry[]> {
    const { requests } = this;
    let nextRequestTime = 0;
    while (!this.controller.signal.aborted) {
      this.wakeController = new AbortController();
      for (const [url, request] of requests) {
        if (!request.result) continue;
        requests.delete(url);
        const entries = await this.processResult(url, request, request.result);
        if (entries.length === 0) continue;
        // Hedged requests stay open, or a liar's short page would cancel that of an honest server.
        const nextLimit = this.computeNextHedgeLimit(url, request, entries);
        if (!request.isHedge) this.cancelRequests(({ isHedge }) => !isHedge);
        this.position += entries.length;
        if (nextLimit > 0 && !this.controller.signal.aborted) this.requestPage(url, { limit: nextLimit, isHedge: true });
        return entries;
      }
      this.detectSlowLink();
      await this.handleOverdueRequests();
      if (this.controller.signal.aborted) break;
      const url = this.servers.urls[0]!;
      if (!requests.has(url) && this.readClock() >= nextRequestTime && performance.now() >= (this.retryTimes.get(url) ?? 0)) {
        this.requestPage(url, { limit: this.limit, isHedge: false });
        // Servers that fail at once must not cause a busy loop.
        nextRequestTime = this.readClock() + RETRY_DELAY_MS;
      }
      this.sendHedgedRequests();
      if (this.readClock() >= this.nextProbeTime) this.probeServers();
      await sleepFor(RETRY_DELAY_MS, this.wakeController.signal);
    }
    return [];
  }

  /** Returns the limit of a further request to a server that has delivered a full page in place of the preferred one, or 0. */
  private computeNextHedgeLimit(url: string, request: PageRequest, newEntries: Entry[]): number {
    const { firstPosition, limit, isHedge } = request;
    if (url === this.servers.urls[0] || this.position + newEntries.length < firstPosition + limit) return 0;
    const otherByteCount = this.receivedByteCount - request.earlierByteCount - countReceivedBytes(request);
    if (otherByteCount > MAX_SHARED_FRACTION * countReceivedBytes(request)) return 0;
    // The pages must grow, or a near liar's small ones could make every request to the preferred server obsolete.
    return isHedge ? Math.min(2 * limit, MAX_PAGE_ENTRY_COUNT) : Math.ceil(limit * HEDGE_PAGE_FRACTION);
  }

  private isBodyOverdue({ headersTime = Infinity, result }: PageRequest, timeoutMs: number): boolean {
    return !result && this.readClock() >= headersTime + timeoutMs;
  }

  /** Returns whether `request` has received the most bytes, and its rate completes it within `MAX_LEADING_TRANSFER_MS`. */
  private isLeadingTransferOnTime(request: PageRequest): boolean {
    const { bytes, contentLength } = request;
    if (!bytes || [...this.requests.values()].some((other) => countReceivedBytes(other) > bytes.length)) return false;
    const receivedFraction = Math.min(1, bytes.length / (contentLength ?? readPageSize(bytes)));
    return !this.isBodyOverdue(request, receivedFraction * MAX_LEADING_TRANSFER_MS);
  }

  /** Pauses hedged requests once `f + 1` servers, or all listed ones, have been slow. One of them is correct, so the link is the cause. */
  private detectSlowLink(): void {
    for (const [url, request] of this.requests) {
      if (request.limit === 1 && this.isBodyOverdue(request, MAX_LAG_MS)) this.slowUrls.add(url);
    }
    if (this.slowUrls.size <= this.countHedgeServers()) return;
    this.slowUrls.clear();
    this.nextHedgeTime = this.readClock() + HEDGE_PAUSE_MS;
  }

  /** Leaves a lagging server, and cancels pages that are too large for the link. The timeouts are constant, so no liar can raise them. */
  private async handleOverdueRequests(): Promise<void> {
    const isOversized = (request: PageRequest, timeoutMs: number) =>
      request.limit > 1 && this.isBodyOverdue(request, timeoutMs) && !this.isLeadingTransferOnTime(request);
    const url = this.servers.urls[0]!;
    const openRequest = this.requests.get(url);
    const isChangeDue = !openRequest || this.readClock() >= openRequest.startTime + MAX_LAG_MS;
    let isAbandoned = isChangeDue && (await this.replaceLaggingServer());
    // At the end of the log, a slow body is no evidence about the page size.
    const hasOtherOffer = [...this.offers.keys()].some((otherUrl) => otherUrl !== url);
    const isAtLogEnd = this.logEndPosition === this.position && !hasOtherOffer;
    if (!isAbandoned && !isAtLogEnd && openRequest && isOversized(openRequest, MAX_TRANSFER_MS)) {
      // A successor without an offer may be frozen, so the smaller page is then requested from the same server.
      if (hasOtherOffer) this.replaceServer(url);
      isAbandoned = true;
    }
    if (isAbandoned && openRequest?.headersTime !== undefined) this.limit = Math.ceil(this.limit / 4);
    this.cancelRequests((request) => (isAbandoned || request !== openRequest) && isOversized(request, MAX_LAG_MS));
  }

  private countHedgeServers(): number {
    return Math.min(this.federation.maxFaultyCount, this.servers.urls.length - 1);
  }

  private sendHedgedRequests(): void {
    const serverCount = this.countHedgeServers();
    const limit = Math.min(Math.ceil((this.limit * HEDGE_PAGE_FRACTION) / serverCount), this.probedLogSize - this.position + 1);
    if (this.offers.size === 0 || this.readClock() < this.nextHedgeTime) this.hedgeUrls.clear();
    for (const url of this.hedgeUrls) {
      if (this.excludedProbeUrls.has(url)) continue;
      this.hedgeUrls.delete(url);
      if (!this.requests.has(url)) this.requestPage(url, { limit, isHedge: true });
    }
  }

  private requestPage(url: string, { limit, isHedge }: Pick<PageRequest, "limit" | "isHedge">): void {
    const controller = new AbortController();
    const request: PageRequest = { firstPosition: this.position, limit, isHedge, controller, startTime: this.readClock(), earlierByteCount: this.receivedByteCount };
    this.requests.set(url, request);
    void this.servers.sendRequest(url, `/v1/entries?from=${this.position}&limit=${limit}&wait_ms=${FEED_WAIT_MS}`, {
      signal: controller.signal,
      headers: PAGE_HEADERS,
      waitMs: FEED_WAIT_MS,
      replyTimeoutMs: this.replyTimeouts.get(url),
      maxBytes: Math.min(MAX_PAGE_BYTES, MAX_JSON_BYTES + limit * MAX_ENTRY_BYTES),
      onHeaders: () => (request.headersTime = this.readClock()),
      onBodyProgress: (bytes, contentLength) => {
        this.receivedByteCount += bytes.length - countReceivedBytes(request);
        Object.assign(request, { bytes, contentLength });
      },
    })
      .then(
        (reply) => (request.result = { reply, transferMs: this.readClock() - request.headersTime! }),
        (error: unknown) => (request.result = { error }),
      )
      .then(() => this.wakeController.abort());
  }

  /** Returns the new verified entries of a finished request. */
  private async processResult(url: string, { firstPosition, limit, isHedge, startTime }: PageRequest, result: NonNullable<PageRequest["result"]>) {
    const { signal } = this.controller;
    try {
      if ("error" in result) throw result.error;
      const { body, state, isCurrent } = result.reply;
      if (this.readClock() < startTime + REPLY_TIMEOUT_MS) {
        this.replyTimeouts.delete(url);
        this.restartedUrls.delete(url);
      }
      const page = await timeSlicer.runSteps(verifyPageInSteps(this.federation, body, firstPosition), signal);
      const { entries, certificate, computeRoot } = page;
      if (certificate && this.log.isStartCertificate(certificate)) await timeSlicer.runSteps(this.federation.verifyCertificateInSteps(certificate), signal);
      const pollStartTime = performance.now();
      await this.epochPoll;
      // The wait for other servers must not count against this one.
      this.pausedMs += performance.now() - pollStartTime;
      if (certificate) await this.checkContinuity(certificate, computeRoot);
      signal.throwIfAborted();
      this.log.recordPage(page);
      // A change of server during this request has reduced `this.limit`, but the link has carried the page.
      if (!isHedge) this.limit = Math.max(this.limit, Math.min(limit, 2 * entries.length));
      if (!isHedge && entries.length === limit && result.transferMs < PAGE_GROWTH_TIMEOUT_MS) {
        this.limit = Math.min(2 * limit, MAX_PAGE_ENTRY_COUNT);
        this.progressTime = Math.min(this.readClock(), this.changeTime + ROTATION_INTERVAL_MS);
      }
      if (state && !isCurrent && entries.length === 0) throw new ApiError(503, "unavailable", `${url} is ${state}, so its log may be incomplete`);
      this.failures.clear();
      if (!isCurrent) this.replaceServer(url);
      return entries.slice(this.position - firstPosition);
    } catch (error) {
      if (signal.aborted) return [];
      if (error instanceof TimeoutError) this.raiseReplyTimeout(url);
      this.replaceServer(url);
      if (error instanceof ApiError) this.retryTimes.set(url, performance.now() + computeRetryDelay(error));
      this.reportFailure(url, error as Error);
      return [];
    }
  }

  /** Without `onError`, it warns once when all servers have failed in a row. A wrong genesis ends the feed. */
  private reportFailure(url: string, error: Error): void {
    const isFirstFailure = !this.failures.has(url);
    const errors = [...this.failures.set(url, error).values()];
    const isForeign = (failure: unknown) => failure instanceof VerificationError && failure.reason === "committee_digest";
    // Among `f + 1` servers, or all listed ones, one is correct.
    if (this.position === this.log.firstPosition && errors.filter(isForeign).length > this.countHedgeServers()) throw error;
    if (this.onError) this.onError(error, url);
    else if (isFirstFailure && errors.length === this.servers.urls.length) console.warn(`rampart-client: the feed retries after ${url}: ${JSON.stringify(error.message)}`);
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

  private raiseReplyTimeout(url: string): void {
    this.replyTimeouts.set(url, Math.min(2 * (this.replyTimeouts.get(url) ?? REPLY_TIMEOUT_MS), MAX_REPLY_TIMEOUT_MS));
  }

  /** Demotes `url`. Its successor is the least recently used server that offers the next entry, if any does. */
  private replaceServer(url: string): void {
    const isPreferred = url === this.servers.urls[0];
    this.offers.delete(url);
    this.servers.demoteServer(url);
    if (!isPreferred) return;
    this.servers.promoteServer(this.servers.urls.find((otherUrl) => this.offers.has(otherUrl)) ?? this.servers.urls[0]!);
    this.changeTime = this.progressTime = this.readClock();
    // The successor may withhold an overdue entry too, so `f` further servers are asked for it.
    if ([...this.offers.values()].some(({ time }) => this.changeTime >= time + MAX_LAG_MS)) {
      this.hedgeUrls = new Set(this.servers.urls.slice(1, -1).slice(0, this.federation.maxFaultyCount));
    }
  }

  /** Returns whether the preferred server was replaced. */
  private async replaceLaggingServer(): Promise<boolean> {
    const preferredUrl = this.servers.urls[0]!;
    for (const [url, { certificate, time }] of this.offers) {
      if (url === preferredUrl || this.readClock() < Math.max(time, this.progressTime) + MAX_LAG_MS) continue;
      try {
        await timeSlicer.runSteps(this.federation.verifyCertificateInSteps(certificate));
        this.replaceServer(preferredUrl);
        return true;
      } catch {
        this.offers.delete(url);
        this.excludedProbeUrls.add(url);
      }
    }
    return false;
  }

  /** Asks `f` other servers in rotation. If the preferred server is faulty, one of them is not. */
  private probeServers(): void {
    this.nextProbeTime = this.readClock() + PROBE_INTERVAL_MS;
    const urls = this.servers.urls.slice(1).filter((url) => !this.excludedProbeUrls.has(url));
    const serverCount = Math.min(urls.length, Math.max(1, this.federation.maxFaultyCount));
    for (let index = 0; index < serverCount; index++) void this.probeServer(urls[this.probeCount++ % urls.length]!);
    // An outage raises the reply timeout as a slow link does, and a probe shows its end.
    const preferredUrl = this.servers.urls[0]!;
    if (this.hasLateHeaders(preferredUrl) && !this.excludedProbeUrls.has(preferredUrl)) void this.probeServer(preferredUrl);
  }

  /** Returns whether the request to `url` has had no headers for the default timeout, and is open because of a raised one. */
  private hasLateHeaders(url: string): boolean {
    const request = this.requests.get(url);
    if (!request || request.result || request.headersTime !== undefined) return false;
    return this.replyTimeouts.has(url) && this.readClock() >= request.startTime + FEED_WAIT_MS + REPLY_TIMEOUT_MS;
  }

  private async probeServer(url: string): Promise<void> {
    this.excludedProbeUrls.add(url);
    try {
      const { certificate } = await fetchCheckpoint(this.servers, url, this.controller.signal);
      await this.checkContinuity(certificate);
      if (this.hasLateHeaders(url) && !this.restartedUrls.has(url)) {
        this.restartedUrls.add(url);
        this.raiseReplyTimeout(url);
        this.cancelRequests((request) => request === this.requests.get(url));
      }
      this.probedLogSize = Math.max(this.probedLogSize, certificate.checkpoint.log_size);
      if (certificate.checkpoint.log_size === this.position - 1) this.logEndPosition = this.position;
      const isNewOffer = certificate.checkpoint.log_size >= this.position && !this.offers.has(url);
      if (isNewOffer) this.offers.set(url, { certificate, time: this.readClock() });
    } catch (error) {
      this.offers.delete(url);
      this.restartedUrls.delete(url);
      // Each further probe of this server could cost another pairing check.
      if (error instanceof VerificationError && error.reason === "certificate_signature") return;
    }
    this.excludedProbeUrls.delete(url);
  }
}
