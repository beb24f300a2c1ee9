// Verified reads of the entries that match a filter.

import { createWithheldError, listUnexplainedStubs } from "./bodies.js";
import { ByteReader, defineHex, defineList, defineOption, defineStruct, U32, U64 } from "./codec.js";
import { DeliveredLog, formatCursor, getEpoch, isEpochStart } from "./continuity.js";
import { combineReplies, type CoveredPage, hasFilter, isMatch, isPastLastPosition, type MatchReply } from "./coverage.js";
import { ApiError, describeValue, requireCondition, RetiredSignersError, RollbackError } from "./errors.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, type Certificate, type Entry, PAGE_HEADER, PROOF, type Verdict } from "./formats.js";
import { MAX_LARGE_JSON_BYTES } from "./http.js";
import { type ComputeRoot, verifyLeaves } from "./merkle.js";
import { computeRetryDelay, HEDGE_DELAY_MS, POLL_TIMEOUT_MS, RETRY_DELAY_MS } from "./policy.js";
import type { PositionTracker } from "./position.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { createSharedController, sleepFor } from "./timers.js";
import { checkPlacement, computeLeafHash, decodeEntry, verifyPageInSteps } from "./verify.js";

/** A page takes 4 s at 512 kbit/s, and holds over 1,000 votes. */
const PAGE_BYTES = 256 << 10;
/** The server's limit on `limit`. */
const MAX_PAGE_ENTRY_COUNT = 10_000;
const PAGE_OPTIONS = { headers: { Accept: "application/vnd.rampart.entries.v1" }, maxBytes: MAX_LARGE_JSON_BYTES };
const MATCH_PAGE_HEADER = defineStruct({ next: U64, positions: defineList(U64), certificate: defineOption(CERTIFICATE), multiproof: PROOF, entries_length: U32 });

/** Selects the entries that meet all given conditions. */
export interface EntryQuery {
  /** A key in hex. */
  account?: string;
  kind?: Entry["kind"];
  verdict?: Verdict;
  day?: number;
  /** Up to 256 bytes in hex. */
  bodyPrefix?: string;
  order?: "asc" | "desc";
  /** The first position to examine. The default is 1, or the newest one with `desc`. */
  from?: number;
  /** The last position to examine. The default is the end of the log, or 1 with `desc`. */
  to?: number;
  /** The default is 100. */
  limit?: number;
  /** Whether an ascending read at the end of the log waits briefly for a match. */
  isWaiting?: boolean;
  /** The `cursor` of the read that this one continues. It reveals a rollback since then. */
  cursor?: string;
}

/** Entries that are proven to be in the log and to match. None before `next` is omitted, unless `f + 1` servers or all listed ones lie. */
export interface Matches {
  entries: Entry[];
  /** The `from` that continues the query, on any server. */
  next: number;
  /** Whether `next` is beyond `to`, or beyond the log of a `current` server. */
  isComplete: boolean;
  /** Identifies the log that was read. Store it with `next`, for the `cursor` of the next query. */
  cursor?: string;
}

/** One request for a page of a query. */
interface MatchRequest {
  url: string;
  /** Whether it asks for all entries, in place of the missing witnesses. */
  isScan: boolean;
}

/** Checks a page with verified `entries`, which ascend, against its query. */
export function checkMatches(query: EntryQuery, entries: Entry[], next: number, logSize: number, isCurrent: boolean): Matches {
  const isAscending = query.order !== "desc";
  const from = query.from ?? (isAscending ? 1 : logSize);
  const end = isAscending ? Math.max(from, Math.min(query.to ?? logSize, logSize) + 1) : Math.min(from, (query.to ?? 1) - 1);
  const measureDistance = (position: number) => (isAscending ? position - from : from - position);
  requireCondition(measureDistance(next) >= 0 && measureDistance(next) <= measureDistance(end), "position", `next is ${next}; expected ${from} to ${end}`);
  const isExpected = (entry: Entry) => measureDistance(entry.position) >= 0 && measureDistance(entry.position) < measureDistance(next) && isMatch(query, entry);
  requireCondition(entries.length <= (query.limit ?? Infinity) && entries.every(isExpected), "position", "the page has an entry that was not requested");
  const isComplete = next === end && (!isAscending || isCurrent || next > (query.to ?? Infinity));
  requireCondition(next !== from || isComplete, "position", "the page does not advance; the server may lack that position");
  return { entries: isAscending ? entries : entries.reverse(), next, isComplete };
}

function* verifyEntries(federation: Federation, header: ReturnType<typeof MATCH_PAGE_HEADER.decode>, reader: ByteReader): Steps<Entry[]> {
  const { positions, certificate, multiproof } = header;
  const entries: Entry[] = [];
  for (const position of positions) {
    requireCondition(certificate && position > (entries.at(-1)?.position ?? 0), "malformed", "the page has no certificate, or its positions do not ascend");
    entries.push(decodeEntry(federation, reader, position));
    checkPlacement(entries.at(-1)!, certificate);
    yield;
  }
  requireCondition(!reader.hasBytes(), "malformed", "the page has trailing bytes");
  if (!certificate) return entries;
  const leaves = entries.map((entry) => ({ index: entry.position - 1, hash: computeLeafHash(entry) }));
  if (leaves.length > 0) verifyLeaves(certificate.checkpoint, leaves, multiproof);
  yield* federation.verifyCertificateInSteps(certificate);
  return entries;
}

/** Reads the pages of queries, with failover. */
export class MatchReader {
  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
  ) {}

  async fetchEntries(query: EntryQuery): Promise<Matches> {
    const { limit = 100, account } = query;
    if (!Number.isSafeInteger(limit) || limit < 1) throw new RangeError(`limit is ${describeValue(limit)}; expected a positive integer`);
    if (account !== undefined) defineHex(32).parse(account, "account");
    let page = await this.fetchPage({ ...query, limit });
    // The log may grow faster than the replies of `f + 1` servers agree on its end.
    const lastPosition = this.positionTracker.getKnownPosition();
    let entries: Entry[] = [];
    for (let rotationTime: number | undefined, endPosition = Infinity; ; ) {
      const { next, cursor } = page;
      entries = entries.concat(page.entries);
      // A scan may be slower than the log's growth, so its end is fixed once.
      if (page.hasCompleteReply && query.order !== "desc") endPosition = Math.min(endPosition, this.positionTracker.getKnownPosition());
      const isComplete = next > endPosition || (page.isComplete && (isPastLastPosition(query, next) || next > lastPosition));
      if (isComplete || entries.length >= limit) return { entries, next, isComplete, cursor };
      // A liar's short pages arrive before any hedge, so the servers take turns.
      if (performance.now() >= (rotationTime ??= performance.now() + POLL_TIMEOUT_MS)) {
        this.servers.demoteServer(this.servers.urls[0]!);
        rotationTime = undefined;
      }
      page = await this.fetchPage({ ...query, from: next, cursor, limit: limit - entries.length, isWaiting: false });
    }
  }

  private async fetchPage(query: EntryQuery): Promise<CoveredPage> {
    const { federation, positionTracker, servers } = this;
    const log = query.cursor === undefined ? undefined : new DeliveredLog(federation, String(query.cursor));
    // All servers must examine the same positions.
    const from = query.from ?? (query.order === "desc" && servers.urls.length > 1 ? (await positionTracker.fetchPosition()) || undefined : undefined);
    const controller = createSharedController();
    try {
      const { page, replies } = await this.collectReplies({ ...query, from }, log, controller.signal);
      for (const url of servers.urls.filter((other) => page.urls.includes(other)).reverse()) servers.promoteServer(url);
      const checkpoints = replies.flatMap(({ certificate }) => (certificate ? [certificate.checkpoint] : []));
      const [last] = checkpoints.filter(({ log_size: logSize }) => logSize >= (log?.yieldedPosition ?? 0)).sort((left, right) => right.log_size - left.log_size);
      return { ...page, cursor: last ? formatCursor(federation, { position: last.log_size, epoch: getEpoch(last), logRoot: last.log_root }) : query.cursor };
    } catch (error) {
      throw (log && positionTracker.findRollback(log)) ?? error;
    } finally {
      controller.abort(null);
    }
  }

  /** Asks `f + 1` servers, and replaces those that fail or are slow. Once none is left, it asks the same servers for all entries. */
  private async collectReplies(query: EntryQuery, log: DeliveredLog | undefined, signal: AbortSignal, retryDeadline?: number): Promise<{ page: CoveredPage; replies: MatchReply[] }> {
    const { federation, positionTracker, servers } = this;
    const [requestTime, knownPosition] = [positionTracker.startConfirmation(), positionTracker.getKnownPosition()];
    const countWitnesses = () => Math.min(federation.maxFaultyCount + 1, servers.urls.length);
    const [filterUrls, scanUrls] = [[...servers.urls], [] as string[]];
    const openRequests = new Map<MatchRequest, Promise<{ request: MatchRequest; result: MatchReply | Error }>>();
    let [replies, startCount, hedgeTimer] = [[] as MatchReply[], hasFilter(query) ? countWitnesses() : 1, sleepFor(HEDGE_DELAY_MS, signal)];
    let [page, lastError]: [CoveredPage?, Error?] = [];
    let hasValidReply = false;
    while (!page?.isSufficient) {
      for (startCount ||= Number(openRequests.size === 0); startCount > 0; startCount--) {
        // Without any reply, the query itself may be invalid.
        const [isScan, url] = [filterUrls.length === 0, filterUrls.shift() ?? (replies.length > 0 ? scanUrls.shift() : undefined)];
        if (url === undefined) continue;
        const request = { url, isScan };
        const reply = this.fetchReply(request, query, log, requestTime, signal).catch((error: unknown) => error as Error);
        openRequests.set(request, reply.then((result) => ({ request, result })));
      }
      if (openRequests.size === 0) break;
      const outcome = await Promise.race([...openRequests.values(), hedgeTimer]);
      if (!outcome) {
        if (page) break;
        [startCount, hedgeTimer] = [Math.max(1, federation.maxFaultyCount), sleepFor(HEDGE_DELAY_MS, signal)];
        continue;
      }
      const { request, result } = outcome;
      openRequests.delete(request);
      if (result instanceof RollbackError) throw result;
      federation.checkConflict();
      if (!request.isScan && hasFilter(query) && servers.urls.length > 1) scanUrls.splice(result instanceof Error ? scanUrls.length : 0, 0, request.url);
      hasValidReply ||= result instanceof RetiredSignersError || !(result instanceof Error);
      if (result instanceof Error) [startCount, lastError] = [1, result];
      else replies.push(result);
      replies = replies.filter(({ certificate }) => positionTracker.isAcceptable(certificate));
      page = combineReplies(federation, query, replies, countWitnesses(), knownPosition);
    }
    if (page) return { page, replies };
    const [stub] = replies.flatMap(({ entries }) => listUnexplainedStubs(federation, entries));
    // The client can learn of a transition before the servers have a page after it.
    if (hasValidReply && !stub && performance.now() < (retryDeadline ??= performance.now() + POLL_TIMEOUT_MS)) {
      await sleepFor(RETRY_DELAY_MS, signal);
      return this.collectReplies(query, log, signal, retryDeadline);
    }
    throw stub ? createWithheldError(stub) : (lastError ?? new Error("the pages end before a certified position"));
  }

  /** An overloaded server is asked once more, after its `Retry-After`. */
  private fetchReply({ url, isScan }: MatchRequest, query: EntryQuery, log: DeliveredLog | undefined, requestTime: number, signal: AbortSignal): Promise<MatchReply> {
    const { order, from, to, isWaiting } = query;
    const requestPage = () => this.requestPage(url, isScan ? { order, from, to, isWaiting, limit: MAX_PAGE_ENTRY_COUNT } : query, log, requestTime, signal);
    return requestPage().catch((error: unknown) => {
      if (!(error instanceof ApiError && error.code === "overloaded")) throw error;
      return sleepFor(computeRetryDelay(error), signal).then(requestPage);
    });
  }

  private async requestPage(url: string, query: EntryQuery, log: DeliveredLog | undefined, requestTime: number, signal: AbortSignal): Promise<MatchReply> {
    const { federation, positionTracker } = this;
    const { account, kind, verdict, day, bodyPrefix = "", order, from, to, limit } = query;
    // An idle server answers before the request is hedged. Even an empty `body_prefix` selects the page of matches.
    const waitMs = query.isWaiting ? HEDGE_DELAY_MS / 2 : 0;
    const parameters = { account, kind, verdict, day, body_prefix: bodyPrefix, order, from, to, limit, max_bytes: PAGE_BYTES, wait_ms: waitMs };
    const pairs = Object.entries(parameters).flatMap(([name, value]) => (value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`]));
    const { body, state, isCurrent } = await this.servers.sendRequest(url, `/v1/entries?${pairs.join("&")}`, { ...PAGE_OPTIONS, signal, waitMs });
    const reader = new ByteReader(body);
    const header = MATCH_PAGE_HEADER.decode(reader);
    const certificate: Certificate | null = header.certificate;
    if (certificate) await positionTracker.checkCommittee(url, certificate, signal);
    const entries = await timeSlicer.runSteps(verifyEntries(federation, header, reader), signal);
    await positionTracker.updateBodyPolicy(url, entries, signal);
    await positionTracker.confirmEpoch(requestTime, state);
    if (certificate) await timeSlicer.runSteps(positionTracker.recordCertificate(certificate), signal);
    if (certificate && log) await this.checkCursor(url, log, certificate, signal);
    const logSize = certificate?.checkpoint.log_size ?? 0;
    // The newest entries of any other server may be old.
    if (!isCurrent && (from === undefined ? order === "desc" : from > logSize)) throw new ApiError(503, "unavailable", `${url} is not in state current`);
    const [matches, firstPosition, isUnfiltered] = [checkMatches(query, entries, header.next, logSize, isCurrent), from ?? (order === "desc" ? logSize : 1), !hasFilter(query)];
    requireCondition(!isUnfiltered || entries.length === Math.abs(matches.next - firstPosition), "position", "the page omits an entry");
    return { ...matches, url, from: firstPosition, certificate, isUnfiltered };
  }

  /** Throws unless the log of a server, which has the verified `certificate`, lags or extends `log`. */
  private async checkCursor(url: string, log: DeliveredLog, certificate: Certificate, signal: AbortSignal): Promise<void> {
    const { federation, positionTracker } = this;
    let computeRoot: ComputeRoot | undefined;
    if (certificate.checkpoint.log_size >= log.firstPosition) {
      const { body } = await this.servers.sendRequest(url, `/v1/entries?from=${log.firstPosition}&limit=1`, { ...PAGE_OPTIONS, signal });
      certificate = PAGE_HEADER.decode(new ByteReader(body)).certificate ?? certificate;
      await positionTracker.checkCommittee(url, certificate, signal);
      ({ computeRoot } = await timeSlicer.runSteps(verifyPageInSteps(federation, body, log.firstPosition), signal));
      requireCondition(computeRoot, "position", "the page lacks a certified entry");
    }
    const conflict = log.findConflict(certificate, computeRoot);
    // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
    if (conflict && isEpochStart(certificate.checkpoint)) throw new Error(`the server's log differs before position ${log.firstPosition}`);
    // A later epoch may have restored the entries.
    if (conflict) await positionTracker.refreshEpoch(signal);
    await positionTracker.recordEpoch(certificate, signal);
    if (conflict) throw conflict;
  }
}
