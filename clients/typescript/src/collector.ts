// Chooses the requests for one page: one server sends the entries, and `f` more their positions. A request that fails or outlasts the hedge delay is
// replaced. If a server lists a match that no reply has proven, it is asked for its entries. Without `f + 1` witnesses, a scan replaces them.

import { createWithheldError, listUnexplainedStubs } from "./bodies.js";
import type { DeliveredLog } from "./continuity.js";
import { combineReplies, countPositions, type CoveredPage, createProvenCounter, hasFilter, type MatchReply, type RequestKind, selectWitnessedCount } from "./coverage.js";
import { RetiredSignersError, RollbackError } from "./errors.js";
import type { Federation } from "./federation.js";
import type { Checkpoint, Entry } from "./formats.js";
import { type MatchRequest, MatchRequester } from "./matches.js";
import { HEDGE_DELAY_MS } from "./policy.js";
import { mayHaveMissedResume, type PositionTracker } from "./position.js";
import type { EntryQuery } from "./search.js";
import type { ServerList } from "./servers.js";
import { createSharedController, sleepFor } from "./timers.js";

/** The `max_bytes` of a read's first page. It takes 4 s at 512 kbit/s, and holds over 1,000 votes. */
export const INITIAL_PAGE_BYTES = 256 << 10;
/** The `max_bytes` of a request for entries beside an overdue one. It takes one round trip on a fast link, and wastes 2 s of the minimum link. */
const HEDGED_PAGE_BYTES = 16 << 10;
/** The time in which such a page gets no further hedge, if its headers have arrived. It then shares the minimum link with the overdue page. */
const HEDGED_PAGE_TIMEOUT_MS = 4 * HEDGE_DELAY_MS;

/** What the previous page of the same read has shown. */
export interface PageHints {
  isContinuation: boolean;
  pageBytes: number;
  isScanned: boolean;
  /** The server and the checkpoint that the query's cursor is from. */
  cursorSource?: { url: string; checkpoint: Checkpoint };
}

const hasEntries = ({ kind }: MatchRequest) => kind !== "positions";

export class Collector {
  private readonly controller = createSharedController();
  private readonly startTime = performance.now();
  private readonly requester: MatchRequester;
  private readonly knownPosition: number;
  private readonly silentUrls: string[];
  /** All servers, with the silent ones last. */
  private readonly urls: string[];
  private readonly sentRequests: MatchRequest[] = [];
  private readonly openRequests = new Map<MatchRequest, Promise<{ request: MatchRequest; result: MatchReply | Error }>>();
  /** The requests that were open at a hedge. */
  private readonly overdueRequests = new Set<MatchRequest>();
  /** The durations of the valid replies without entries, ascending. */
  private replyDurationsMs: number[] = [];
  private replies: MatchReply[] = [];
  private page?: CoveredPage;
  private lastError?: Error;
  private hasValidReply = false;

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
    private readonly query: EntryQuery,
    private readonly log: DeliveredLog | undefined,
    private readonly hints: PageHints,
  ) {
    this.requester = new MatchRequester(federation, servers, positionTracker, log);
    this.knownPosition = positionTracker.getKnownPosition();
    this.silentUrls = servers.urls.filter((url) => !positionTracker.isResponsive(url));
    this.urls = [...servers.urls.filter((url) => !this.silentUrls.includes(url)), ...this.silentUrls];
  }

  /** Resolves once the page is worth no further wait, or no request is left. Only a final error rejects. */
  async collectPage(): Promise<CoveredPage | undefined> {
    try {
      await this.runRequests();
    } finally {
      this.controller.abort(null);
    }
    for (const request of this.overdueRequests) if (this.openRequests.has(request)) this.servers.demoteServer(request.url);
    return this.page;
  }

  private async runRequests(): Promise<void> {
    const { signal } = this.controller;
    let lastHedgeTime = this.startTime;
    let endTime: number | undefined;
    let isExtended = false;
    this.addFirstRequests();
    while (this.openRequests.size > 0) {
      const timer = sleepFor((endTime ?? lastHedgeTime + this.computeHedgeDelay()) - performance.now(), signal);
      const outcome = await Promise.race([...this.openRequests.values(), timer]);
      const lastStartTime = Math.max(...[...this.openRequests.keys()].map(({ startTime }) => startTime));
      if (!outcome && this.page && endTime === undefined && !isExtended && performance.now() - lastStartTime < HEDGE_DELAY_MS / 2) {
        // A short page that arrives just before the hedge must not end the request that replaces it.
        [isExtended, lastHedgeTime] = [true, lastStartTime];
        this.addWitnessRequests(Math.max(1, this.federation.maxFaultyCount));
        continue;
      }
      if (!outcome) {
        for (const request of this.openRequests.keys()) this.overdueRequests.add(request);
        if (this.page) return;
        lastHedgeTime = performance.now();
        if (this.countTimelyWitnesses() < this.countWitnesses()) this.addWitnessRequests(Math.max(1, this.federation.maxFaultyCount));
        this.addMissingRequests();
        continue;
      }
      const { request, result } = outcome;
      const page = this.recordResult(request, result);
      if (page && (page.entries.length === this.query.limit || (page.isComplete && page.isSufficient))) return;
      const isHedgedPage = request.maxBytes === HEDGED_PAGE_BYTES && !(result instanceof Error) && result.isFull;
      if (page && (isHedgedPage || endTime !== undefined)) {
        endTime = this.estimateEndOfLargePage(request, endTime);
        if (endTime === undefined) return;
      } else {
        if (page?.isSufficient) return;
        endTime = undefined;
        this.addMissingRequests();
      }
    }
  }

  /** Returns the time until which an overdue page that is arriving is worth more than the hedged ones. If `request` was slow too, the cause is the link. */
  private estimateEndOfLargePage(request: MatchRequest, endTime = Infinity): number | undefined {
    // A larger page has followed a fast one, so the link is not the cause.
    const largeRequest = [...this.openRequests.keys()].find((other) => hasEntries(other) && other.maxBytes === INITIAL_PAGE_BYTES && other.hasHeaders);
    const durationMs = request.maxBytes === HEDGED_PAGE_BYTES ? performance.now() - request.startTime : Infinity;
    return largeRequest && Math.min(endTime, largeRequest.startTime + (2 * durationMs * INITIAL_PAGE_BYTES) / HEDGED_PAGE_BYTES);
  }

  /** If small replies are slow, further requests would only congest the link. The `f + 1` fastest include an honest one. */
  private computeHedgeDelay(): number {
    return Math.max(HEDGE_DELAY_MS, 2 * (this.replyDurationsMs.slice(0, this.federation.maxFaultyCount + 1).at(-1) ?? 0));
  }

  /** Returns the number of servers whose word suffices: `f + 1`, or all listed ones. */
  private countWeakQuorum(): number {
    return Math.min(this.federation.maxFaultyCount + 1, this.urls.length);
  }

  private countWitnesses(): number {
    return hasFilter(this.query) ? this.countWeakQuorum() : 1;
  }

  private addFirstRequests(): void {
    const [firstUrl, witnessCount] = [this.urls[0]!, this.countWitnesses()];
    const lacksWitnesses = witnessCount > 1 && this.urls.length - this.silentUrls.length < witnessCount;
    // The first page shows whether the query is valid, and which servers are `current`.
    if (lacksWitnesses && this.hints.isContinuation) return this.addRequest(firstUrl, "scan");
    if (witnessCount === 1 || !(lacksWitnesses || this.hints.isScanned)) this.addRequest(firstUrl, "matches");
    this.addWitnessRequests(witnessCount - this.sentRequests.length);
  }

  /** Replaces the witnesses that have failed, and then asks for what the replies lack. */
  private addMissingRequests(): void {
    this.addWitnessRequests(Math.max(0, this.countWitnesses() - this.countTimelyWitnesses()));
    const timelyRequests = this.listTimelyRequests();
    if (timelyRequests.some(hasEntries)) return;
    const sourceUrls = this.listEntrySources();
    if (sourceUrls.length === 0 && (timelyRequests.length > 0 || this.addWitnessRequests(1))) return;
    const [kind, urls] = sourceUrls.length > 0 ? (["matches", sourceUrls] as const) : (["scan", this.listScanSources()] as const);
    // The number doubles, so that `f` liars cost few hedge delays, and a slow link few copies.
    const freeCount = Math.max(2, this.federation.maxFaultyCount + 1) - [...this.openRequests.keys()].filter(hasEntries).length;
    const count = Math.max(0, Math.min(freeCount, Math.max(1, this.sentRequests.filter(hasEntries).length - 1)));
    for (const url of urls.slice(0, count)) this.addRequest(url, kind);
  }

  /** Asks up to `count` further servers for their positions, and returns whether there was one. */
  private addWitnessRequests(count: number): boolean {
    const urls = this.urls.filter((url) => !this.wasSent(url, "matches") && !this.wasSent(url, "positions")).slice(0, count);
    for (const url of urls) this.addRequest(url, "positions");
    return urls.length > 0;
  }

  private wasSent(url: string, kind: RequestKind): boolean {
    return this.sentRequests.some((request) => request.url === url && request.kind === kind);
  }

  private addRequest(url: string, kind: RequestKind): void {
    const [{ hints, query }, startTime] = [this, performance.now()];
    const isHedge = kind !== "positions" && [...this.overdueRequests].some((other) => hasEntries(other) && this.openRequests.has(other));
    // An idle server answers before the request is hedged.
    const waitMs = query.isWaiting ? Math.max(0, Math.round(this.startTime + HEDGE_DELAY_MS / 2 - startTime)) : 0;
    const cursorCheckpoint = hints.cursorSource?.url === url ? hints.cursorSource.checkpoint : undefined;
    const request = { url, kind, maxBytes: isHedge ? HEDGED_PAGE_BYTES : hints.pageBytes, waitMs, cursorCheckpoint, startTime, hasHeaders: false };
    const reply = this.requester.fetchReply(request, query, this.controller.signal).catch((error: unknown) => error as Error);
    this.sentRequests.push(request);
    this.openRequests.set(request, reply.then((result) => ({ request, result })));
  }

  /** Returns the open requests that need no replacement yet. */
  private listTimelyRequests(): MatchRequest[] {
    const isArriving = ({ maxBytes, hasHeaders, startTime }: MatchRequest) => maxBytes === HEDGED_PAGE_BYTES && hasHeaders && performance.now() - startTime < HEDGED_PAGE_TIMEOUT_MS;
    return [...this.openRequests.keys()].filter((request) => isArriving(request) || !(this.overdueRequests.has(request) || this.silentUrls.includes(request.url)));
  }

  /** Counts the servers that have answered the filter, or whose answer is not overdue. */
  private countTimelyWitnesses(): number {
    return new Set([...this.listTimelyRequests(), ...this.replies].filter(({ kind }) => kind !== "scan").map(({ url }) => url)).size;
  }

  /** Returns the witnesses whose entries can extend the page, first those that contradict it soonest. */
  private listEntrySources(): string[] {
    const [countProven, coveredCount] = [createProvenCounter(this.replies), this.page?.positionCount ?? -1];
    // The positions of a server that was asked to prove them promise nothing more.
    const countClaimed = (reply: MatchReply) => (this.wasSent(reply.url, "matches") ? countProven(reply) : countPositions(reply));
    if (selectWitnessedCount(this.replies, countClaimed, this.countWitnesses()) <= coveredCount) return [];
    const replies = this.replies.filter((reply) => reply.kind === "positions" && !this.wasSent(reply.url, "matches") && countPositions(reply) > coveredCount);
    return replies.map((reply) => ({ ...reply, provenCount: countProven(reply) })).sort((left, right) => left.provenCount - right.provenCount).map(({ url }) => url);
  }

  /** Returns the servers for a scan, first those that have replied. Without any, the query may be invalid. */
  private listScanSources(): string[] {
    if (this.replies.length === 0 || this.countWitnesses() === 1) return [];
    const computeRank = (url: string) => 2 * Number(!this.replies.some((reply) => reply.url === url)) + Number([...this.openRequests.keys()].some((request) => request.url === url));
    return this.urls.filter((url) => !this.wasSent(url, "scan")).sort((left, right) => computeRank(left) - computeRank(right));
  }

  /** Returns the page that the replies then cover. */
  private recordResult(request: MatchRequest, result: MatchReply | Error): CoveredPage | undefined {
    this.openRequests.delete(request);
    if (result instanceof RollbackError) throw result;
    this.federation.checkConflict();
    this.hasValidReply ||= result instanceof RetiredSignersError || !(result instanceof Error);
    if (result instanceof Error) {
      this.lastError = result;
      this.servers.demoteServer(request.url);
    } else {
      if (result.kind === "positions") this.replyDurationsMs = [...this.replyDurationsMs, performance.now() - request.startTime - request.waitMs].sort((left, right) => left - right);
      this.replies.push(result);
      this.positionTracker.recordReply(request.url);
    }
    this.replies = this.replies.filter((reply) => this.isAcceptable(reply));
    return (this.page = combineReplies(this.federation, this.query, this.replies, this.countWeakQuorum(), this.knownPosition));
  }

  /** Returns false for a reply of retired keys or an earlier epoch, and for one that has evaded the check of the cursor. */
  private isAcceptable({ kind, certificate }: MatchReply): boolean {
    const isUnchecked = kind !== "positions" && this.log?.mayConcealRollback(certificate?.checkpoint.log_size ?? 0, this.positionTracker.getKnownEpoch());
    return !isUnchecked && this.positionTracker.isAcceptable(certificate);
  }

  /** Returns the state of a reply whose server may have missed a resume. */
  findOutdatedState(): string | undefined {
    return this.replies.map(({ state }) => state).find(mayHaveMissedResume);
  }

  /** Returns whether no poll since has outdated a reply of `page`, or raised `f`. */
  isStillValid(page: CoveredPage): boolean {
    return page.witnessCount === this.countWeakQuorum() && this.replies.every((reply) => this.isAcceptable(reply));
  }

  private findStub(): Entry | undefined {
    return this.replies.flatMap(({ entries }) => listUnexplainedStubs(this.federation, entries))[0];
  }

  /** Returns whether some reply was valid, but of an earlier log than the known one. */
  mayBeLag(): boolean {
    return this.hasValidReply && !this.findStub();
  }

  explainMissingPage(): Error {
    const stub = this.findStub();
    return stub ? createWithheldError(stub) : (this.lastError ?? new Error("the pages end before a certified position"));
  }
}
