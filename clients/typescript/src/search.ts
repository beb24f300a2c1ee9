// Verified reads of the entries that match a filter.

import { defineHex } from "./codec.js";
import { Collector, INITIAL_PAGE_BYTES, type PageHints } from "./collector.js";
import { DeliveredLog, formatCursor, getEpoch } from "./continuity.js";
import { type CoveredPage, isPastLastPosition } from "./coverage.js";
import { ApiError, describeValue, RollbackError } from "./errors.js";
import type { Federation } from "./federation.js";
import { MAX_PAGE_BYTES } from "./feed.js";
import type { Entry, Verdict } from "./formats.js";
import { HEDGE_DELAY_MS, POLL_TIMEOUT_MS, RETRY_DELAY_MS } from "./policy.js";
import type { PositionTracker } from "./position.js";
import type { ServerList } from "./servers.js";
import { sleepFor } from "./timers.js";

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
  /** The `cursor` of the read that this one continues. It reveals a rollback since then. Without it, a client that remembers having returned `from` fails only if a rollback has changed the matches before it. */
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

/** What consecutive ascending reads have returned. It is still right if the log extends `cursor`, and has no match from `gapStart` up to their `next`. */
interface ReturnedPrefix {
  /** That of the last returned entry. Without one, the caller's. */
  cursor?: string;
  gapStart: number;
}

const MAX_RECENT_CURSOR_COUNT = 4096;

/** Identifies an ascending read that continues at `from`. Position 1 continues no entry, and is where a caller starts again after a rollback. */
function formatReadKey({ account, kind, verdict, day, bodyPrefix, order }: EntryQuery, from = 1): string | undefined {
  return order === "desc" || from <= 1 ? undefined : [from, account, kind, verdict, day, bodyPrefix].join();
}

/** Reads the pages of queries, with failover. Only the first page of a read waits for a poll of all servers. */
export class MatchReader {
  /** The cursors of the latest ascending reads by {@link formatReadKey}, the newest last. */
  private readonly recentCursors = new Map<string, { cursor: string; prefix: ReturnedPrefix }>();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
    private readonly positionTracker: PositionTracker,
  ) {}

  /** A read that continues at `next` notices a rollback also if its caller passes no cursor. */
  async fetchEntries(query: EntryQuery): Promise<Matches> {
    const { recentCursors } = this;
    const recentRead = recentCursors.get(formatReadKey(query, query.from) ?? "");
    const cursor = query.cursor ?? recentRead?.cursor;
    let prefix = recentRead && recentRead.cursor === cursor ? recentRead.prefix : { cursor, gapStart: query.from ?? 1 };
    const { entryCursor, ...matches } = await this.fetchPages({ ...query, cursor }).catch(async (error: unknown) => {
      // The default cursor can cover entries after `from`, which the caller has not seen.
      if (!(error instanceof RollbackError && recentRead) || query.cursor != null) throw error;
      return this.fetchPages({ ...query, cursor: await this.recheckPrefix(query, prefix, error) });
    });
    if (entryCursor !== undefined) prefix = { cursor: entryCursor, gapStart: matches.entries.at(-1)!.position + 1 };
    const key = formatReadKey(query, matches.next);
    if (key !== undefined && matches.cursor !== undefined) {
      const otherPrefix = recentCursors.get(key)?.prefix;
      // This read says nothing about the earlier matches of another one that has the same `next`.
      if (prefix.cursor === undefined && otherPrefix && otherPrefix.gapStart <= prefix.gapStart && prefix.gapStart > 1) prefix = otherPrefix;
      recentCursors.delete(key);
      recentCursors.set(key, { cursor: matches.cursor, prefix });
      if (recentCursors.size > MAX_RECENT_CURSOR_COUNT) recentCursors.delete(recentCursors.keys().next().value!);
    }
    return matches;
  }

  /** Returns the cursor that replaces a void one. Throws `rollback` unless the matches before `query.from` are still those of `prefix`. */
  private async recheckPrefix(query: EntryQuery, { cursor, gapStart }: ReturnedPrefix, rollback: RollbackError): Promise<string | undefined> {
    const gapEnd = query.from!;
    if (gapStart >= gapEnd) return cursor;
    const gap = await this.fetchPages({ ...query, from: gapStart, to: gapEnd - 1, limit: 1, cursor, isWaiting: false }).catch((error: unknown) => {
      throw error instanceof ApiError && error.code === "history_pruned" ? rollback : error;
    });
    // A shorter log can still get matches before `gapEnd`.
    if (gap.entries.length > 0 || gap.next < gapEnd) throw rollback;
    return gap.cursor;
  }

  private async fetchPages(firstQuery: EntryQuery): Promise<Matches & Pick<CoveredPage, "entryCursor">> {
    const { limit = 100, account } = firstQuery;
    if (!Number.isSafeInteger(limit) || limit < 1) throw new RangeError(`limit is ${describeValue(limit)}; expected a positive integer`);
    if (account !== undefined) defineHex(32).parse(account, "account");
    let [query, entries]: [EntryQuery, Entry[]] = [{ ...firstQuery, limit }, []];
    // All servers must examine the same positions.
    if (query.order === "desc" && query.from === undefined && this.servers.urls.length > 1) {
      const cursorPosition = query.cursor === undefined ? 0 : new DeliveredLog(this.federation, String(query.cursor)).yieldedPosition;
      const position = await this.positionTracker.fetchPosition();
      if (position === 0 && cursorPosition === 0) return { entries, next: 0, isComplete: true, cursor: query.cursor };
      // After a rollback to an empty log, any request reveals that the cursor is void.
      query.from = Math.max(1, position);
    }
    let hints: PageHints = { isContinuation: false, pageBytes: INITIAL_PAGE_BYTES, isScanned: false };
    for (let rotationTime: number | undefined, entryCursor: string | undefined, endPosition = Infinity; ; ) {
      const page = await this.fetchPage(query, hints).catch((error: unknown) => {
        if (error instanceof ApiError && hints.isContinuation) error.matches = { entries, next: query.from!, isComplete: false, cursor: query.cursor };
        throw error;
      });
      const [{ next, source, lastCheckpoint }, now] = [page, performance.now()];
      // A lagging server's checkpoint would move the cursor back.
      const isNewCursor = lastCheckpoint && (query.cursor === undefined || lastCheckpoint.log_size >= new DeliveredLog(this.federation, String(query.cursor)).yieldedPosition);
      const cursor = isNewCursor ? formatCursor(this.federation, { position: lastCheckpoint.log_size, epoch: getEpoch(lastCheckpoint), logRoot: lastCheckpoint.log_root }) : query.cursor;
      [entries, entryCursor] = [entries.concat(page.entries), page.entryCursor ?? entryCursor];
      // The log may grow faster than a scan, or than `f + 1` servers agree on its end.
      if (page.hasCurrentReply && query.order !== "desc" && endPosition === Infinity) endPosition = await this.positionTracker.verifyPolledPosition();
      const isComplete = next > endPosition || (page.isComplete && isPastLastPosition(query, next));
      this.servers.promoteServer(source.url);
      page.shortUrls.forEach((url) => this.servers.demoteServer(url));
      if (isComplete || entries.length >= limit) return { entries, next, isComplete, cursor, entryCursor };
      // A liar's short pages arrive before any hedge, so the servers take turns.
      if (now >= (rotationTime ??= now + POLL_TIMEOUT_MS)) {
        this.servers.demoteServer(source.url);
        rotationTime = undefined;
      }
      // The wait for other servers says nothing about the link.
      const growthFactor = source.durationMs < HEDGE_DELAY_MS / 2 ? 2 : 1;
      const isTimely = source.durationMs < HEDGE_DELAY_MS && source.maxBytes === hints.pageBytes;
      const pageBytes = isTimely ? Math.min(MAX_PAGE_BYTES, growthFactor * hints.pageBytes) : INITIAL_PAGE_BYTES;
      const cursorSource = isNewCursor && source.certificate?.checkpoint.log_root === lastCheckpoint.log_root ? { url: source.url, checkpoint: lastCheckpoint } : undefined;
      hints = { isContinuation: true, pageBytes, isScanned: page.isScanned, cursorSource };
      query = { ...query, from: next, cursor, limit: limit - entries.length, isWaiting: false };
    }
  }

  private async fetchPage(query: EntryQuery, hints: PageHints): Promise<CoveredPage> {
    const [{ federation, positionTracker, servers }, requestTime] = [this, performance.now()];
    const log = query.cursor === undefined ? undefined : new DeliveredLog(federation, String(query.cursor));
    // A later page does not wait for this poll, which informs the pages after it.
    positionTracker.startConfirmation(requestTime);
    try {
      for (let retryDeadline: number | undefined; ; ) {
        const collector = new Collector(federation, servers, positionTracker, query, log, hints);
        const page = await collector.collectPage();
        if (page) {
          const state = collector.findOutdatedState();
          if (!hints.isContinuation || state) await positionTracker.confirmEpoch(requestTime, state);
          federation.checkConflict();
          if (collector.isStillValid(page)) return page;
        } else {
          // The client can learn of a transition before the servers have a page after it.
          if (!collector.mayBeLag() || performance.now() >= (retryDeadline ??= performance.now() + POLL_TIMEOUT_MS)) throw collector.explainMissingPage();
          await sleepFor(RETRY_DELAY_MS, new AbortController().signal);
        }
      }
    } catch (error) {
      throw (log && positionTracker.findRollback(log)) ?? error;
    }
  }
}
