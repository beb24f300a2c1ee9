import { DeliveredLog } from "./continuity.js";
import { describeValue } from "./errors.js";
import { type Account, type EventContent, verifyEvent } from "./event.js";
import type { Federation } from "./federation.js";
import { FeedReader } from "./feed.js";
import type { Entry, SignedEvent } from "./formats.js";
import { PositionTracker } from "./position.js";
import { ServerList } from "./servers.js";
import { timeSlicer } from "./steps.js";
import { Submission, type SubmitOutcome } from "./submission.js";
import { sleepFor } from "./timers.js";

export type { SubmitOutcome };

export interface FeedOptions {
  /** Ends the feed. */
  signal?: AbortSignal;
  /** Receives each failure, after which the feed continues on the next server. The default warns on the console once all servers have failed. */
  onError?: (error: Error, url: string) => void;
}

/** Verified, consecutive entries. */
export interface Feed extends AsyncGenerator<Entry, void> {
  /** Returns the cursor after the last yielded entry, for `followFeed`. A feed that has started at a position may have none before its first entry. */
  getCursor(): string | undefined;
}

/** A client that trusts none of its servers. It prefers the first until that one fails or is slow. */
export class Client {
  private readonly servers: ServerList;
  private readonly positionTracker: PositionTracker;

  constructor(
    readonly federation: Federation,
    urls: readonly string[],
  ) {
    this.servers = ServerList.parseUrls(urls);
    this.positionTracker = new PositionTracker(federation, this.servers);
  }

  /** Signs an event with a fresh expiry position. Each call makes a different event. Throws if all servers fail or are behind. */
  async signEvent(account: Account, content: EventContent): Promise<SignedEvent> {
    // A server's own suggestion would let it fail every event.
    const position = await this.positionTracker.fetchPosition();
    const expiryPosition = position + Math.ceil(this.federation.genesis.parameters.replay_window / 2);
    return timeSlicer.runStep(() => account.signEvent(this.federation, { ...content, expiryPosition }));
  }

  /**
   * Submits `event` to more and more servers, until its outcome is known or `timeoutMs` has
   * passed. It takes at most one position, however often it is submitted.
   * Throws a `VerificationError` if it finds within that time that the event itself is invalid.
   */
  async submitEvent(event: SignedEvent, { timeoutMs = 30_000 } = {}): Promise<SubmitOutcome> {
    if (typeof timeoutMs !== "number" || !(timeoutMs > 0)) throw new RangeError(`timeoutMs is ${describeValue(timeoutMs)}; expected a positive number`);
    const deadline = performance.now() + timeoutMs;
    const controller = new AbortController();
    const { signal } = controller;
    const preparation = this.prepareEvent({ ...event }, signal);
    const verifiedEvent = await Promise.race([preparation, sleepFor(timeoutMs, signal)]).finally(() => controller.abort());
    if (!verifiedEvent || performance.now() >= deadline) {
      return { outcome: "unknown", error: new Error(`the event was still queued in the client after ${timeoutMs} ms`) };
    }
    return new Submission(this.federation, this.servers, this.positionTracker, verifiedEvent, deadline).waitForOutcome(timeoutMs);
  }

  /** Resolves to the verified event when it may be sent. */
  private async prepareEvent(event: SignedEvent, signal: AbortSignal): Promise<SignedEvent> {
    const verifiedEvent = await timeSlicer.runStep(() => verifyEvent(this.federation, event), signal);
    // Events that are sent together share certificates, so a longer queue needs fewer pairing checks for each receipt.
    await timeSlicer.waitForGroup();
    return verifiedEvent;
  }

  /**
   * Yields history, then live entries: from the position `start`, or after the cursor `start`. Only a cursor reveals a
   * rollback between two feeds. It retries failed requests for ever, and throws a `RollbackError` if the log was rolled back.
   */
  followFeed(start: number | string = 1, options: FeedOptions = {}): Feed {
    let log: DeliveredLog | undefined;
    // An invalid `start` rejects the first read, as every other failure of a generator does.
    const getLog = () => (log ??= new DeliveredLog(this.federation, start));
    return Object.assign(this.generateEntries(getLog, options), { getCursor: () => getLog().getCursor() });
  }

  private async *generateEntries(getLog: () => DeliveredLog, { signal, onError }: FeedOptions): AsyncGenerator<Entry, void> {
    const log = getLog();
    const reader = new FeedReader(this.federation, this.servers.cloneList(), this.positionTracker, log, onError);
    const closeReader = () => reader.closeRequests();
    signal?.addEventListener("abort", closeReader);
    try {
      while (!signal?.aborted) {
        for (const entry of await reader.readEntries()) {
          // The consumer's work counts toward the time slice, because it runs in microtasks.
          if (timeSlicer.isSliceOver()) await timeSlicer.waitForNextSlice();
          if (signal?.aborted) return;
          log.yieldedPosition = entry.position;
          yield entry;
        }
      }
    } finally {
      signal?.removeEventListener("abort", closeReader);
      closeReader();
    }
  }
}
