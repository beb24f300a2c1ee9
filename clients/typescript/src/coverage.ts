// Combines the replies to one query into a page that omits no match. No proof covers an omission. So a range of
// positions counts once `f + 1` servers, or all listed ones, have examined it, or once one server has sent every entry in it.

import { classifyBody, listUnexplainedStubs } from "./bodies.js";
import type { Federation } from "./federation.js";
import type { Certificate, Checkpoint, Entry } from "./formats.js";
import type { EntryQuery, Matches } from "./search.js";

/** A page that advances by fewer positions, while some server offers more, is worth another request. A scan can reach as many. */
const MIN_ADVANCE = 10_000;

/** The entries that match the filter; only their positions, which the server does not prove; or every entry, whatever the filter. */
export type RequestKind = "matches" | "positions" | "scan";

/** One server's page, whose entries are verified. `isComplete` is that server's claim. */
export interface MatchReply extends Matches {
  url: string;
  kind: RequestKind;
  state: string | undefined;
  /** The first position that it has examined. */
  from: number;
  /** The positions of its matches. */
  positions: number[];
  /** Without entries, it may be unverified. */
  certificate: Certificate | null;
  /** Returns the cursor at `position`, if it has that entry. */
  computeCursor?: (position: number) => string | undefined;
  /** Whether its entries have reached the request's `max_bytes`. */
  isFull: boolean;
  /** The `max_bytes` and the duration of its request. */
  maxBytes: number;
  durationMs: number;
}

/** The part of the replies that needs no trust in any one server. `isComplete` only means that a reply has ended the query at `next`. */
export interface CoveredPage extends Matches {
  /** The cursor at the position of its last entry. */
  entryCursor?: string;
  positionCount: number;
  /** The number of witnesses that it has required. */
  witnessCount: number;
  /** Whether a further reply would add little. */
  isSufficient: boolean;
  /** Whether it exceeds what the witnesses have examined. */
  isScanned: boolean;
  hasCurrentReply: boolean;
  /** A reply with entries for all of it. */
  source: MatchReply;
  /** The servers that have examined under half as many positions as another, without filling their pages. */
  shortUrls: string[];
  /** The longest log of the replies with entries. */
  lastCheckpoint?: Checkpoint;
}

export const hasFilter = ({ account, kind, verdict, day, bodyPrefix }: EntryQuery) => [account, kind, verdict, day].some((value) => value !== undefined) || Boolean(bodyPrefix);

/** Returns whether `next` ends `query`, however long the log is. */
export const isPastLastPosition = ({ order, to }: EntryQuery, next: number) => order === "desc" || next > (to ?? Infinity);

export function isMatch({ account, kind, verdict, day, bodyPrefix = "" }: EntryQuery, entry: Entry): boolean {
  const { event, verdict: actualVerdict } = "event" in entry ? entry : { event: undefined, verdict: undefined };
  const pairs = [[account?.toLowerCase(), event?.account], [kind, entry.kind], [verdict, actualVerdict], [day, entry.day]];
  return pairs.every(([expected, actual]) => expected === undefined || expected === actual) && (event?.body ?? "").startsWith(bodyPrefix.toLowerCase());
}

export const countPositions = ({ from, next }: MatchReply) => Math.abs(next - from);

/** Returns a function that counts the examined positions of a reply before its first match whose entry none of `replies` has. */
export function createProvenCounter(replies: MatchReply[]): (reply: MatchReply) => number {
  const provenPositions = new Set(replies.flatMap(({ kind, positions }) => (kind === "positions" ? [] : positions)));
  return (reply) => reply.positions.reduce((count, position) => (provenPositions.has(position) ? count : Math.min(count, Math.abs(position - reply.from))), countPositions(reply));
}

/** Returns the largest count that the filtered replies of `witnessCount` distinct servers reach, or -1. */
export function selectWitnessedCount(replies: MatchReply[], getCount: (reply: MatchReply) => number, witnessCount: number): number {
  const counts = new Map<string, number>();
  for (const reply of replies) if (reply.kind !== "scan") counts.set(reply.url, Math.max(counts.get(reply.url) ?? 0, getCount(reply)));
  return [...counts.values()].sort((left, right) => right - left)[witnessCount - 1] ?? -1;
}

/** Returns the longest page that `replies` cover, unless that is empty before `knownPosition`. */
export function combineReplies(federation: Federation, query: EntryQuery, replies: MatchReply[], witnessCount: number, knownPosition: number): CoveredPage | undefined {
  const from = replies[0]?.from ?? 0;
  const measureDistance = (position: number) => Math.abs(position - from);
  // Only a reply with entries is checked against the cursor, so no page exceeds them.
  const entryReplies = replies.filter(({ kind }) => kind !== "positions").sort((left, right) => countPositions(right) - countPositions(left));
  const [longestReply] = entryReplies;
  if (!longestReply) return undefined;
  const witnessedCount = selectWitnessedCount(replies, createProvenCounter(replies), witnessCount);
  const scannedCount = Math.max(-1, ...replies.filter(({ kind }) => kind === "scan").map(countPositions));
  let count = Math.min(Math.max(witnessedCount, scannedCount), countPositions(longestReply));
  if (count < 0) return undefined;

  // For each distance from `from`: the entry, with its body if any reply has it, and its senders.
  const candidates = new Map<number, { entry: Entry; urls: Set<string> }>();
  for (const { url, entries } of replies) {
    for (const entry of entries) {
      const known = candidates.get(measureDistance(entry.position));
      const isKnownBetter = known && classifyBody(federation, known.entry) === "present";
      candidates.set(measureDistance(entry.position), { entry: isKnownBetter ? known.entry : entry, urls: (known?.urls ?? new Set<string>()).add(url) });
    }
  }
  const entries: Entry[] = [];
  for (const [distance, { entry, urls }] of [...candidates].sort(([left], [right]) => left - right)) {
    const isWithheld = urls.size < witnessCount && listUnexplainedStubs(federation, [entry]).length > 0 && isMatch({ ...query, bodyPrefix: "" }, entry);
    const isSelected = isMatch(query, entry);
    if (isWithheld || (isSelected && entries.length === query.limit)) count = Math.min(count, distance);
    if (distance >= count) break;
    if (isSelected) entries.push(entry);
  }

  const next = query.order === "desc" ? from - count : from + count;
  const isComplete = replies.some((reply) => reply.next === next && reply.isComplete);
  const isKnownEnd = isComplete && (isPastLastPosition(query, next) || next > knownPosition);
  const maxCount = Math.max(...replies.map(countPositions));
  if (count === 0 && !(isKnownEnd && maxCount === 0)) return undefined;
  const fullReply = entryReplies.find((reply) => reply.isFull && countPositions(reply) === count);
  return {
    entries,
    next,
    isComplete,
    isSufficient: isKnownEnd || entries.length === query.limit || fullReply !== undefined || count >= Math.min(maxCount, MIN_ADVANCE),
    entryCursor: entryReplies.map(({ computeCursor }) => computeCursor?.(entries.at(-1)?.position ?? 0)).find(Boolean),
    positionCount: count,
    witnessCount,
    isScanned: scannedCount > witnessedCount,
    hasCurrentReply: replies.some(({ state }) => state === "current"),
    source: fullReply ?? longestReply,
    shortUrls: replies.filter((reply) => reply.kind !== "scan" && !reply.isFull && 2 * countPositions(reply) < maxCount).map(({ url }) => url),
    lastCheckpoint: entryReplies.flatMap(({ certificate }) => certificate?.checkpoint ?? []).sort((left, right) => right.log_size - left.log_size)[0],
  };
}
