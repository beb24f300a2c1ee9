// Reads pages from one server, and changes to another that proves a longer log than the first delivers.

import type { Federation } from "./federation.js";
import type { Certificate, Entry } from "./formats.js";
import { MAX_JSON_BYTES, type Reply, REPLY_TIMEOUT_MS, sendRequest } from "./http.js";
import { fetchCheckpoint } from "./position.js";
import type { ServerList } from "./servers.js";
import { timeSlicer } from "./steps.js";
import { createSharedController, RETRY_DELAY_MS, sleepFor } from "./timers.js";
import { verifyPageInSteps } from "./verify.js";

const FEED_WAIT_MS = 2000;
/** The bounds of `FeedReader.lagTimeoutMs`. */
const MIN_LAG_TIMEOUT_MS = 1500;
const MAX_LAG_TIMEOUT_MS = 60_000;
/** The ratio of the lag timeout to the duration of a fast page. Each page costs one certificate check, so full, fast pages grow. */
const LAG_TIMEOUT_RATIO = 3;
/** The ratio of the time between two rounds of hedged requests to the duration of one, while pages arrive. */
const HEDGE_INTERVAL_RATIO = 4;
const MAX_PROBE_BACKOFF_MS = 20_000;
/** The longest use of a server whose pages are full while the feed is behind. */
const ROTATION_INTERVAL_MS = 30_000;
const INITIAL_PAGE_ENTRY_COUNT = 1000;
const MAX_PAGE_ENTRY_COUNT = 10_000;
/** The hedged requests of one change of server together ask for this fraction of a page. */
const HEDGE_PAGE_FRACTION = 1 / 4;
/** Fast hedged requests for fewer entries than this in all are repeated at twice the size. */
const HEDGE_ENTRY_COUNT = INITIAL_PAGE_ENTRY_COUNT * HEDGE_PAGE_FRACTION;
/** The limit on the duration of a fast hedged request at twice its size. */
const FAST_HEDGE_TIMEOUT_MS = 1000;
/** A page has at most 4 MiB of entries. */
const MAX_PAGE_BYTES = 8 << 20;
const MAX_ENTRY_BYTES = 17 << 10;
const PAGE_HEADERS = { Accept: "application/vnd.rampart.entries.v1" };

/** Times are values of `FeedReader.readClock`. */
interface PageRequest {
  firstPosition: number;
  limit: number;
  /** Whether it is a small request beside that to the preferred server. Its page never makes its server preferred. */
  isHedge: boolean;
  controller: AbortController;
  startTime: number;
  headersTime?: number;
  result?: { reply: Reply; endTime: number } | { error: unknown };
}

export class FeedReader {
  private readonly controller = createSharedController();
  private limit = INITIAL_PAGE_ENTRY_COUNT;
  /**
   * The time that the preferred server gets to deliver an entry that another server has proved, the time for the body of a
   * page of several entries, and the probe interval. It doubles while transfers are too slow, and any page lowers it to
   * `LAG_TIMEOUT_RATIO` times its duration. Hedged requests reach a correct server, so only a slow link keeps it high.
   */
  private lagTimeoutMs = MIN_LAG_TIMEOUT_MS;
  /** Whether hedged requests were sent after the last page. */
  private isHedging = false;
  /** Before this time, only an overdue request causes a change of server. */
  private nextRotationTime = 0;
  /** For each server, its first certificate that covers `position`. It is verified only if it causes a change. */
  private readonly offers = new Map<string, { certificate: Certificate; time: number }>();
  /** The servers that have an open probe, or have sent a false certificate. */
  private readonly excludedProbeUrls = new Set<string>();
  /**
   * For each server whose last probe was slow, twice its duration, and the time until which no probe follows. Otherwise `f` probes
   * would fill a slow link and time out for ever. Any fast reply shows that the link is not the cause, and clears it.
   */
  private readonly slowProbes = new Map<string, { backoffMs: number; retryTime: number }>();
  private readonly requests = new Map<string, PageRequest>();
  /** The servers that get a hedged request as soon as they have no open probe. */
  private hedgeUrls = new Set<string>();
  private hedgeLimit = 1;
  /** The highest unverified log size of any probe. */
  private probedLogSize = 0;
  private probeCount = 0;
  private nextProbeTime = 0;
  private changeTime = 0;
  /** The time of the last change of server, or of the last page that was full and fast. */
  private progressTime = 0;
  private pauseStartTime = performance.now();
  private pausedMs = this.pauseStartTime;
  /** Ends the current sleep of `waitForPage`. */
  private wakeController = new AbortController();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private position: number,
    private readonly onError?: (error: Error, url: string) => void,
  ) {}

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
      const entries = await this.waitForPage();
      this.position += entries.length;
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
        if (!request.isHedge) this.cancelRequests(({ isHedge }) => !isHedge);
        return entries;
      }
      await this.handleOverdueRequests();
      if (this.controller.signal.aborted) break;
      const url = this.servers.urls[0]!;
      if (!requests.has(url) && this.readClock() >= nextRequestTime) {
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

  /** Leaves a lagging server, and cancels pages that are too large for the link. */
  private async handleOverdueRequests(): Promise<void> {
    const isOverdue = (time?: number) => time !== undefined && this.readClock() >= time + this.lagTimeoutMs;
    const preferredRequest = this.requests.get(this.servers.urls[0]!);
    const isChangeDue = preferredRequest ? isOverdue(preferredRequest.startTime) : this.readClock() >= this.nextRotationTime;
    const hasChanged = isChangeDue && (await this.replaceLaggingServer());
    const transfers = [...this.requests.values()].filter(({ headersTime, result }) => headersTime !== undefined && !result);
    const isChangeDuringTransfer = hasChanged && preferredRequest !== undefined && transfers.length > 0;
    if (!isChangeDuringTransfer && !transfers.some(({ limit, headersTime }) => limit > 1 && isOverdue(headersTime))) return;
    // Entries differ in size by a factor of 100, so no larger page is known to fit the link.
    this.limit = this.hedgeLimit = 1;
    this.cancelRequests(({ limit, result }) => limit > 1 && !result);
    // The cancelled requests may include the only one to a correct server.
    if (transfers.some(({ isHedge, limit }) => isHedge && limit > 1)) this.scheduleHedgedRequests(1);
    // A server must not extend its own timeout while another offers the entry.
    if (hasChanged || this.offers.size === 0) this.doubleLagTimeout();
  }

  private doubleLagTimeout(): void {
    this.lagTimeoutMs = Math.min(2 * this.lagTimeoutMs, MAX_LAG_TIMEOUT_MS);
  }

  /** Adapts the page size and the timeouts to a verified page of `entryCount` entries that ended at `endTime`. */
  private recordPage({ firstPosition, limit, isHedge, startTime, headersTime }: PageRequest, entryCount: number, endTime: number): void {
    if (isHedge && firstPosition + entryCount <= this.position) return;
    const [isFull, transferMs] = [entryCount === limit, endTime - headersTime!];
    // The headers of a short page may have waited for the next entry.
    const durationMs = isFull ? endTime - startTime : transferMs;
    this.lagTimeoutMs = Math.max(MIN_LAG_TIMEOUT_MS, Math.min(this.lagTimeoutMs, LAG_TIMEOUT_RATIO * durationMs));
    if (endTime - startTime < MIN_LAG_TIMEOUT_MS / LAG_TIMEOUT_RATIO) this.slowProbes.clear();
    this.nextProbeTime = Math.min(this.nextProbeTime, endTime + this.lagTimeoutMs);
    if (this.isHedging) this.nextRotationTime = endTime + HEDGE_INTERVAL_RATIO * Math.min(durationMs, this.lagTimeoutMs);
    this.isHedging = false;
    // A server that stalls lowers the page size to 1, so one round of hedged requests would deliver only one entry.
    const isFastHedge = isHedge && isFull && durationMs + transferMs < FAST_HEDGE_TIMEOUT_MS;
    if (isFastHedge && limit * this.countHedgeServers() < HEDGE_ENTRY_COUNT) this.scheduleHedgedRequests(2 * limit);
    if (isHedge || !isFull || LAG_TIMEOUT_RATIO * transferMs >= this.lagTimeoutMs) return;
    this.limit = Math.min(2 * limit, MAX_PAGE_ENTRY_COUNT);
    this.progressTime = Math.min(this.readClock(), this.changeTime + ROTATION_INTERVAL_MS);
  }

  private countHedgeServers(): number {
    return Math.min(this.federation.maxFaultyCount, this.servers.urls.length - 1);
  }

  private scheduleHedgedRequests(limit: number): void {
    this.hedgeUrls = new Set(this.servers.urls.slice(1, -1).slice(0, this.federation.maxFaultyCount));
    this.hedgeLimit = limit;
  }

  private sendHedgedRequests(): void {
    const limit = Math.min(this.hedgeLimit, this.probedLogSize - this.position + 1);
    if (this.offers.size === 0) this.hedgeUrls.clear();
    for (const url of this.hedgeUrls) {
      if (this.excludedProbeUrls.has(url)) continue;
      this.hedgeUrls.delete(url);
      if (!this.requests.has(url)) this.requestPage(url, { limit, isHedge: true });
    }
  }

  private requestPage(url: string, { limit, isHedge }: Pick<PageRequest, "limit" | "isHedge">): void {
    const controller = new AbortController();
    const request: PageRequest = { firstPosition: this.position, limit, isHedge, controller, startTime: this.readClock() };
    this.requests.set(url, request);
    this.isHedging ||= isHedge;
    void sendRequest(`${url}/v1/entries?from=${this.position}&limit=${limit}&wait_ms=${FEED_WAIT_MS}`, {
      signal: controller.signal,
      headers: PAGE_HEADERS,
      waitMs: FEED_WAIT_MS,
      idleTimeoutMs: Math.max(REPLY_TIMEOUT_MS, 2 * this.lagTimeoutMs),
      maxBytes: Math.min(MAX_PAGE_BYTES, MAX_JSON_BYTES + limit * MAX_ENTRY_BYTES),
      onHeaders: () => (request.headersTime = this.readClock()),
    })
      .then(
        (reply) => (request.result = { reply, endTime: this.readClock() }),
        (error: unknown) => (request.result = { error }),
      )
      .then(() => this.wakeController.abort());
  }

  /** Returns the new verified entries of a finished request. */
  private async processResult(url: string, request: PageRequest, result: NonNullable<PageRequest["result"]>) {
    const { firstPosition, headersTime = Infinity } = request;
    const { signal } = this.controller;
    try {
      if ("error" in result) throw result.error;
      const { body, isCurrent } = result.reply;
      const entries = await timeSlicer.runSteps(verifyPageInSteps(this.federation, body, firstPosition), signal);
      this.recordPage(request, entries.length, result.endTime);
      if (!isCurrent) this.replaceServer(url);
      return entries.slice(this.position - firstPosition);
    } catch (error) {
      if (signal.aborted) return [];
      // The idle timeout may be too short for the link.
      if (url === this.servers.urls[0] && this.readClock() >= headersTime + REPLY_TIMEOUT_MS) this.doubleLagTimeout();
      this.replaceServer(url);
      this.onError?.(error as Error, url);
      return [];
    }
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
    if ([...this.offers.values()].some(({ time }) => this.changeTime >= time + MIN_LAG_TIMEOUT_MS)) {
      this.scheduleHedgedRequests(Math.ceil((this.limit * HEDGE_PAGE_FRACTION) / this.countHedgeServers()));
    }
  }

  /** Returns whether the preferred server was replaced. */
  private async replaceLaggingServer(): Promise<boolean> {
    const preferredUrl = this.servers.urls[0]!;
    for (const [url, { certificate, time }] of this.offers) {
      if (url === preferredUrl || this.readClock() < Math.max(time, this.progressTime) + this.lagTimeoutMs) continue;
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
    this.nextProbeTime = this.readClock() + this.lagTimeoutMs;
    // A server that has offered a backlog needs no probe, which would compete with the pages on a slow link.
    const hasBacklog = (url: string) => (this.offers.get(url)?.certificate.checkpoint.log_size ?? 0) >= this.position + HEDGE_ENTRY_COUNT;
    const isPaused = (url: string) => this.readClock() < (this.slowProbes.get(url)?.retryTime ?? 0);
    const urls = this.servers.urls.slice(1).filter((url) => !this.excludedProbeUrls.has(url) && !hasBacklog(url) && !isPaused(url));
    const serverCount = Math.min(urls.length, Math.max(1, this.federation.maxFaultyCount));
    for (let index = 0; index < serverCount; index++) void this.probeServer(urls[this.probeCount++ % urls.length]!);
  }

  private async probeServer(url: string): Promise<void> {
    this.excludedProbeUrls.add(url);
    const startTime = performance.now();
    try {
      const idleTimeoutMs = Math.max(REPLY_TIMEOUT_MS, this.slowProbes.get(url)?.backoffMs ?? 0);
      const { certificate } = await fetchCheckpoint(url, this.controller.signal, idleTimeoutMs);
      if (performance.now() - startTime < MIN_LAG_TIMEOUT_MS / LAG_TIMEOUT_RATIO) this.slowProbes.clear();
      this.probedLogSize = Math.max(this.probedLogSize, certificate.checkpoint.log_size);
      const isNewOffer = certificate.checkpoint.log_size >= this.position && !this.offers.has(url);
      if (isNewOffer) this.offers.set(url, { certificate, time: this.readClock() });
    } catch {
      this.offers.delete(url);
    }
    const backoffMs = Math.min(2 * (performance.now() - startTime), MAX_PROBE_BACKOFF_MS);
    if (backoffMs > 2 * MIN_LAG_TIMEOUT_MS) this.slowProbes.set(url, { backoffMs, retryTime: this.readClock() + backoffMs });
    else this.slowProbes.delete(url);
    this.excludedProbeUrls.delete(url);
  }
}
