// Combines the replies to one query into a page that omits no match. No proof covers an omission. So a range of
// positions counts once `f + 1` servers, or all listed ones, have examined it, or once one server has sent every entry in it.

import { classifyBody, listUnexplainedStubs } from "./bodies.js";
import type { Federation } from "./federation.js";
import type { Certificate, Entry } from "./formats.js";
import type { EntryQuery, Matches } from "./search.js";

/** A page that advances by fewer positions, while some server offers more, is worth another request. */
const MIN_ADVANCE = 1000;

/** One server's verified page. `isComplete` is that server's claim. */
export interface MatchReply extends Matches {
  url: string;
  /** The first position that it has examined. */
  from: number;
  certificate: Certificate | null;
  /** Whether it has every entry up to `next`, whatever the filter. */
  isUnfiltered: boolean;
}

/** The part of the replies that needs no trust in any one server. `isComplete` only means that a reply has ended the query at `next`. */
export interface CoveredPage extends Matches {
  /** Whether a further reply would add little. */
  isSufficient: boolean;
  /** Whether some reply has ended the query, at `next` or later. */
  hasCompleteReply: boolean;
  /** The servers that have examined all of it. */
  urls: string[];
}

export const hasFilter = ({ account, kind, verdict, day, bodyPrefix }: EntryQuery) => [account, kind, verdict, day].some((value) => value !== undefined) || Boolean(bodyPrefix);

/** Returns whether `next` ends `query`, however long the log is. */
export const isPastLastPosition = ({ order, to }: EntryQuery, next: number) => order === "desc" || next > (to ?? Infinity);

export function isMatch({ account, kind, verdict, day, bodyPrefix = "" }: EntryQuery, entry: Entry): boolean {
  const { event, verdict: actualVerdict } = "event" in entry ? entry : { event: undefined, verdict: undefined };
  const pairs = [[account?.toLowerCase(), event?.account], [kind, entry.kind], [verdict, actualVerdict], [day, entry.day]];
  return pairs.every(([expected, actual]) => expected === undefined || expected === actual) && (event?.body ?? "").startsWith(bodyPrefix.toLowerCase());
}

/** Returns the longest page that `replies` cover, unless that is empty before `knownPosition`. */
export function combineReplies(federation: Federation, query: EntryQuery, replies: MatchReply[], witnessCount: number, knownPosition: number): CoveredPage | undefined {
  const from = replies[0]?.from ?? 0;
  const measureDistance = (position: number) => Math.abs(position - from);
  const listCounts = (selected: MatchReply[]) => selected.map(({ next }) => measureDistance(next)).sort((left, right) => right - left);
  const witnessedCount = listCounts(replies.filter(({ isUnfiltered }) => !isUnfiltered))[witnessCount - 1] ?? -1;
  let count = Math.max(witnessedCount, ...listCounts(replies.filter(({ isUnfiltered }) => isUnfiltered)));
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
  const maxCount = listCounts(replies)[0]!;
  if (count === 0 && !(isKnownEnd && maxCount === 0)) return undefined;
  return {
    entries,
    next,
    isComplete,
    isSufficient: isKnownEnd || entries.length === query.limit || count >= Math.min(maxCount, MIN_ADVANCE),
    hasCompleteReply: replies.some((reply) => reply.isComplete),
    urls: replies.filter((reply) => measureDistance(reply.next) >= count).map(({ url }) => url),
  };
}
