import { U16 } from "./codec.js";
import { ApiError, requireCondition } from "./errors.js";
import { type Account, computeEventId, type EventContent, verifyEvent } from "./event.js";
import type { Federation } from "./federation.js";
import type { Entry, EventEntry, Receipt, SignedEvent } from "./formats.js";
import { parseReply, REPLY_TIMEOUT_MS, sendRequest } from "./http.js";
import { fetchCertifiedPosition } from "./position.js";
import { TimeSlicer } from "./steps.js";
import { verifyPageInSteps, verifyReceiptInSteps } from "./verify.js";

/** The time that one server gets to save an event before the next is tried too. */
const SUBMIT_WAIT_MS = 5000;
/** The time that one server gets to produce the next entry before the next is asked. */
const FEED_WAIT_MS = 2000;
/** The longest use of one server, which bounds the delay from a liar that trickles true entries. */
const FEED_ROTATION_INTERVAL_MS = 30_000;
/** Each page costs one certificate check, so pages grow while they arrive full and within this time. */
const PAGE_GROWTH_TIMEOUT_MS = 1500;
const MIN_PAGE_ENTRY_COUNT = 1000;
const MAX_PAGE_ENTRY_COUNT = 10_000;
const RETRY_DELAY_MS = 250;
/** The limit on `Retry-After`, so that a liar cannot suspend the retries on other servers. */
const MAX_RETRY_DELAY_MS = 2000;

export type SubmitOutcome =
  /** The event has a position, and the receipt is verified. The entry's verdict may be a rejection. */
  | { outcome: "saved"; receipt: Receipt<EventEntry> }
  /** `f + 1` servers say that the event will never be saved, so it is safe to sign it anew. */
  | { outcome: "expired" }
  /** Every request of this call was refused. An earlier call may still save the event. */
  | { outcome: "refused"; error: Error }
  /** The event may still be saved. Submit the same event again, and never sign it anew. */
  | { outcome: "unknown"; error: Error };

export interface FeedOptions {
  /** Ends the feed. */
  signal?: AbortSignal;
  /** Receives each failure, after which the feed continues on the next server. */
  onError?: (error: Error, url: string) => void;
}

/** What the attempts so far have shown about one event. */
interface SubmitProgress {
  error: Error;
  mayBeAdmitted: boolean;
  retryDelayMs: number;
  /** The servers whose refusal will not change. */
  refusingUrls: Set<string>;
  /** The servers that said "expired", by index, so that two URLs of one server count once. */
  expiryWitnesses: Set<number>;
}

const sleepFor = (durationMs: number) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** A client that trusts none of its servers. It uses the first until that one fails, then the next. */
export class Client {
  /** The preferred server is the first. */
  private urls: string[];

  constructor(
    readonly federation: Federation,
    urls: string[],
  ) {
    if (urls.length === 0) throw new RangeError("urls must list at least one server");
    const invalidUrl = urls.find((url) => !/^https?:\/\/[^?#]+$/.test(url));
    if (invalidUrl !== undefined) throw new RangeError(`URL ${invalidUrl} is invalid; expected http://HOST:PORT`);
    this.urls = [...new Set(urls.map((url) => new URL(url).href.replace(/\/+$/, "")))];
  }

  /** Signs an event with a fresh expiry position. Each call makes a different event. */
  async signEvent(account: Account, content: EventContent): Promise<SignedEvent> {
    return account.signEvent(this.federation, { ...content, expiryPosition: await this.fetchExpiryPosition() });
  }

  /**
   * Submits `event` to one server after another, until its outcome is known or `timeoutMs` has
   * passed. It takes at most one position, however often it is submitted.
   * Throws a `VerificationError` if the event itself is invalid.
   */
  async submitEvent(event: SignedEvent, { timeoutMs = 30_000 } = {}): Promise<SubmitOutcome> {
    if (!(timeoutMs > 0)) throw new RangeError(`timeoutMs is ${timeoutMs}; expected a positive number`);
    const verifiedEvent = verifyEvent(this.federation, event);
    const deadline = performance.now() + timeoutMs;
    const progress: SubmitProgress = {
      error: new Error(`no receipt within ${timeoutMs} ms`),
      mayBeAdmitted: false,
      retryDelayMs: 0,
      refusingUrls: new Set(),
      expiryWitnesses: new Set(),
    };
    while (progress.refusingUrls.size < this.urls.length && performance.now() + progress.retryDelayMs < deadline) {
      await sleepFor(progress.retryDelayMs);
      progress.retryDelayMs = RETRY_DELAY_MS;
      for (const url of this.urls.filter((url) => !progress.refusingUrls.has(url))) {
        const remainingMs = Math.ceil(deadline - performance.now());
        if (remainingMs <= 0) break;
        try {
          const receipt = await this.postEvent(url, verifiedEvent, remainingMs);
          if (receipt) return { outcome: "saved", receipt };
          progress.mayBeAdmitted = true;
        } catch (error) {
          await this.recordFailure(progress, url, error as Error);
        }
        if (progress.expiryWitnesses.size > this.federation.maxFaultyCount) return { outcome: "expired" };
        this.demoteServer(url);
      }
    }
    return { outcome: progress.mayBeAdmitted ? "unknown" : "refused", error: progress.error };
  }

  /** Yields verified, consecutive entries from `firstPosition`: history, then live. It retries for ever. */
  async *followFeed(firstPosition = 1, { signal, onError }: FeedOptions = {}): AsyncGenerator<Entry, void> {
    if (!Number.isSafeInteger(firstPosition) || firstPosition < 1) {
      throw new RangeError(`firstPosition is ${firstPosition}; expected an integer from 1`);
    }
    const urls = this.urls;
    const init = { signal, headers: { Accept: "application/vnd.rampart.entries.v1" } };
    const slicer = new TimeSlicer();
    let position = firstPosition;
    let limit = MIN_PAGE_ENTRY_COUNT;
    for (let turn = 0; !signal?.aborted; turn++) {
      const url = urls[turn % urls.length]!;
      const startTime = performance.now();
      for (let shouldStay = true; shouldStay; ) {
        let entries: Entry[] = [];
        try {
          const requestTime = performance.now();
          const query = `from=${position}&limit=${limit}&wait_ms=${FEED_WAIT_MS}`;
          const reply = await sendRequest(`${url}/v1/entries?${query}`, FEED_WAIT_MS + REPLY_TIMEOUT_MS, init);
          const isFast = performance.now() < requestTime + PAGE_GROWTH_TIMEOUT_MS;
          entries = await slicer.runSteps(verifyPageInSteps(this.federation, reply.body, position));
          if (isFast && entries.length === limit) limit = Math.min(2 * limit, MAX_PAGE_ENTRY_COUNT);
          shouldStay = reply.isCurrent && performance.now() < startTime + FEED_ROTATION_INTERVAL_MS;
        } catch (error) {
          if (signal?.aborted) return;
          limit = MIN_PAGE_ENTRY_COUNT;
          onError?.(error as Error, url);
        }
        for (const entry of entries) {
          // The consumer's work counts toward the time slice, because it runs in microtasks.
          if (slicer.isSliceOver()) await slicer.waitForNextSlice();
          if (signal?.aborted) return;
          yield entry;
        }
        position += entries.length;
        shouldStay &&= entries.length > 0;
      }
      // Servers that fail at once must not cause a busy loop.
      await sleepFor(Math.max(0, startTime + RETRY_DELAY_MS - performance.now()));
    }
  }

  /** Returns the verified receipt, or undefined while the event is pending. */
  private async postEvent(url: string, event: SignedEvent, remainingMs: number) {
    const timeoutMs = Math.min(SUBMIT_WAIT_MS + REPLY_TIMEOUT_MS, remainingMs);
    const init = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(event) };
    const reply = await sendRequest(`${url}/v1/events?wait_ms=${SUBMIT_WAIT_MS}`, timeoutMs, init);
    if (reply.status === 202) return undefined;
    const receipt = await new TimeSlicer().runSteps(verifyReceiptInSteps(this.federation, parseReply(reply.body).receipt));
    const isOwnEntry = receipt.entry.id === computeEventId(this.federation, event);
    requireCondition(isOwnEntry, "id", "the receipt is for another entry");
    return receipt as Receipt<EventEntry>;
  }

  private async recordFailure(progress: SubmitProgress, url: string, error: Error): Promise<void> {
    progress.error = error;
    if (!(error instanceof ApiError) || error.code === undefined) {
      // `fetch` does not tell a refused connection from one that broke after the request.
      progress.mayBeAdmitted = true;
    } else if (error.status === 410) {
      const serverIndex = await this.fetchServerIndex(url).catch(() => undefined);
      if (serverIndex === undefined) return;
      progress.expiryWitnesses.add(serverIndex);
      progress.refusingUrls.add(url);
    } else if (error.status === 400 || error.status === 413) {
      progress.refusingUrls.add(url);
    } else {
      progress.retryDelayMs = Math.max(progress.retryDelayMs, Math.min(error.retryAfterMs, MAX_RETRY_DELAY_MS));
    }
  }

  /** Returns half a replay window after the certified log. A server's own suggestion would let it fail every event. */
  private async fetchExpiryPosition(): Promise<number> {
    const { position, currentUrls } = await fetchCertifiedPosition(this.federation, this.urls);
    this.urls.filter((url) => !currentUrls.includes(url)).forEach((url) => this.demoteServer(url));
    return position + Math.ceil(this.federation.genesis.parameters.replay_window / 2);
  }

  private async fetchServerIndex(url: string): Promise<number> {
    const status = parseReply((await sendRequest(`${url}/v1/status`, REPLY_TIMEOUT_MS)).body);
    if (status.federation_id !== this.federation.id) throw new Error(`${url} belongs to another federation`);
    return U16.parse(status.server_index, "server_index");
  }

  private demoteServer(url: string): void {
    this.urls = [...this.urls.filter((otherUrl) => otherUrl !== url), url];
  }
}
