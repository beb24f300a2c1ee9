// Verified reads of the entries that match a filter.

import { createWithheldError, StubSenders } from "./bodies.js";
import { ByteReader, defineHex, defineList, defineOption, defineStruct, U32, U64 } from "./codec.js";
import { getEpoch } from "./continuity.js";
import { ApiError, describeValue, requireCondition } from "./errors.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, type Certificate, type Entry, PROOF, type Verdict } from "./formats.js";
import { MAX_LARGE_JSON_BYTES } from "./http.js";
import { verifyLeaves } from "./merkle.js";
import { HEDGE_DELAY_MS, POLL_TIMEOUT_MS } from "./policy.js";
import type { PositionTracker } from "./position.js";
import { findValue } from "./reads.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { checkPlacement, computeLeafHash, decodeEntry } from "./verify.js";

/** A page takes 4 s at 512 kbit/s, and holds over 1,000 votes. */
const PAGE_BYTES = 256 << 10;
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
}

/** Entries that are proven to be in the log and to match. Nothing proves that none is omitted. */
export interface Matches {
  entries: Entry[];
  /** The `from` that continues the query, on any server. */
  next: number;
  /** Whether `next` is beyond `to`, or beyond the log of a `current` server. */
  isComplete: boolean;
}

function isMatch({ account, kind, verdict, day, bodyPrefix = "" }: EntryQuery, entry: Entry): boolean {
  const { event, verdict: actualVerdict } = "event" in entry ? entry : { event: undefined, verdict: undefined };
  const pairs = [[account?.toLowerCase(), event?.account], [kind, entry.kind], [verdict, actualVerdict], [day, entry.day]];
  return pairs.every(([expected, actual]) => expected === undefined || expected === actual) && (event?.body ?? "").startsWith(bodyPrefix.toLowerCase());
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
    let matches = await this.fetchPage({ ...query, limit });
    let rotationTime: number | undefined;
    while (!matches.isComplete && matches.entries.length < limit) {
      // A liar's short pages arrive before any hedge, so the servers take turns.
      if (performance.now() >= (rotationTime ??= performance.now() + POLL_TIMEOUT_MS)) {
        this.servers.demoteServer(this.servers.urls[0]!);
        rotationTime = undefined;
      }
      const page = await this.fetchPage({ ...query, from: matches.next, limit: limit - matches.entries.length, isWaiting: false });
      matches = { ...page, entries: matches.entries.concat(page.entries) };
    }
    return matches;
  }

  private async fetchPage(query: EntryQuery): Promise<Matches> {
    const { positionTracker } = this;
    const stubSenders = new StubSenders(this.federation, this.servers.urls.length);
    const result = await findValue(this.servers, this.federation.maxFaultyCount, (url, signal) => this.requestPage(url, query, stubSenders, signal));
    if (!result) throw new ApiError(404, "not_found", "the servers have no /v1/entries; check the paths of their URLs");
    await positionTracker.confirmEpoch(result.state);
    const isOutdated = result.certificate && getEpoch(result.certificate.checkpoint) < positionTracker.getKnownEpoch();
    return isOutdated ? this.fetchPage(query) : result.matches;
  }

  private async requestPage(url: string, query: EntryQuery, stubSenders: StubSenders, signal: AbortSignal) {
    const { federation, positionTracker } = this;
    const { account, kind, verdict, day, bodyPrefix = "", order, from, to, limit } = query;
    // An idle server answers before the request is hedged. Even an empty `body_prefix` selects the page of matches.
    const waitMs = query.isWaiting ? HEDGE_DELAY_MS / 2 : 0;
    const parameters = { account, kind, verdict, day, body_prefix: bodyPrefix, order, from, to, limit, max_bytes: PAGE_BYTES, wait_ms: waitMs };
    const pairs = Object.entries(parameters).flatMap(([name, value]) => (value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`]));
    const options = { signal, waitMs, headers: { Accept: "application/vnd.rampart.entries.v1" }, maxBytes: MAX_LARGE_JSON_BYTES };
    const { body, state, isCurrent } = await this.servers.sendRequest(url, `/v1/entries?${pairs.join("&")}`, options);
    const reader = new ByteReader(body);
    const header = MATCH_PAGE_HEADER.decode(reader);
    const certificate: Certificate | null = header.certificate;
    if (certificate) await positionTracker.checkCommittee(url, certificate, signal);
    const entries = await timeSlicer.runSteps(verifyEntries(federation, header, reader), signal);
    if (certificate) await timeSlicer.runSteps(positionTracker.recordCertificate(certificate), signal);
    await positionTracker.updateBodyPolicy(url, entries, signal);
    const stub = stubSenders.findUnconfirmedStub(url, entries);
    if (stub) throw createWithheldError(stub);
    const logSize = certificate?.checkpoint.log_size ?? 0;
    // The newest entries of any other server may be old.
    if (!isCurrent && (from === undefined ? order === "desc" : from > logSize)) throw new ApiError(503, "unavailable", `${url} is not in state current`);
    return { state, certificate, matches: checkMatches(query, entries, header.next, logSize, isCurrent) };
  }
}
