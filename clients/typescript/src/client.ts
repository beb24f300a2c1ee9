import { classifyBody, createWithheldError, StubSenders } from "./bodies.js";
import { defineHex, parseObject, U32, U64 } from "./codec.js";
import { DeliveredLog } from "./continuity.js";
import { ApiError, describeValue, hasReason, requireCondition } from "./errors.js";
import { type Account, countWorkBits, type EventContent, findNonce, verifyEvent } from "./event.js";
import type { Federation } from "./federation.js";
import { FeedReader } from "./feed.js";
import { CERTIFICATE, EVIDENCE_OUTCOME } from "./formats.js";
import type { Certificate, DayEndEntry, Entry, EventEntry, EvidenceOutcome, Receipt, SignedEvent } from "./formats.js";
import { MAX_LARGE_JSON_BYTES, parseReply } from "./http.js";
import { decodeOrder } from "./orders.js";
import { HEDGE_DELAY_MS } from "./policy.js";
import { PositionTracker } from "./position.js";
import { type AccountStatus, findValue, type ServerStatus } from "./reads.js";
import { type EntryQuery, type Matches, MatchReader } from "./search.js";
import { ServerList } from "./servers.js";
import { runSteps, timeSlicer } from "./steps.js";
import { Submission, type SubmitOutcome } from "./submission.js";
import { sleepFor } from "./timers.js";

export type { SubmitOutcome };

/** The limit on the work of one registration. It takes hours. */
const MAX_WORK_BITS = 32;

export interface FeedOptions {
  /** Ends the feed. */
  signal?: AbortSignal;
  /** The feed ends after the entry at this position. */
  lastPosition?: number;
  /** Receives each failure, after which the feed continues on the next server. The default warns on the console once all servers have failed. */
  onError?: (error: Error, url: string) => void;
}

/** Verified, consecutive entries. */
export interface Feed extends AsyncGenerator<Entry, void> {
  /** Returns the cursor after the last yielded entry, for `followFeed`. A feed that has started at a position may have none before its first entry. */
  getCursor(): string | undefined;
}

/** Verified, consecutive entries for one transaction of the consumer. */
export interface FeedPage {
  /** Empty only if the page reports that the feed has caught up. */
  entries: Entry[];
  /** The cursor after `entries`. A feed that has started at a position may have none before its first entry. */
  cursor: string | undefined;
  /** Whether the page reaches the end of a `current` server's log, and of every certificate that the client has verified. */
  isCaughtUp: boolean;
}

export type EvidenceResult = { url: string; outcome: EvidenceOutcome } | { url: string; outcome: "failed"; error: Error };

function checkTimeout(timeoutMs: number): void {
  if (typeof timeoutMs !== "number" || !(timeoutMs > 0)) throw new RangeError(`timeoutMs is ${describeValue(timeoutMs)}; expected a positive number`);
}

/** A client that trusts none of its servers. It prefers the first until that one fails or is slow. */
export class Client {
  private readonly servers: ServerList;
  private readonly positionTracker: PositionTracker;
  private matchReader?: MatchReader;
  /** For each `timeoutMs`, the unsent submission that concurrent calls of `submitEvent` share. */
  private readonly openBatches = new Map<number, { submission: Submission; send: () => void }>();

  constructor(
    readonly federation: Federation,
    urls: readonly string[],
  ) {
    this.servers = ServerList.parseUrls(urls);
    this.positionTracker = new PositionTracker(federation, this.servers);
  }

  /**
   * Signs an event with a fresh expiry position. Each call makes a different event. Throws if all servers fail or are behind.
   * A registration gets the work that the servers report; see `register`.
   */
  signEvent(account: Account, content: EventContent): Promise<SignedEvent> {
    return this.signWithWork(account, content, 0);
  }

  /** Signs and submits a registration, and signs it again with more work after the verdict `insufficient_work`. A retry needs the returned `event`. */
  async register(account: Account, { body = "", ...options }: Omit<EventContent, "kind"> & { timeoutMs?: number } = {}): Promise<SubmitOutcome & { event: SignedEvent }> {
    for (let minWorkBits = 0; ; ) {
      const event = await this.signWithWork(account, { kind: "registration", body }, minWorkBits);
      const result = await this.submitEvent(event, options);
      if (result.outcome !== "saved" || result.receipt.entry.verdict !== "insufficient_work") return { ...result, event };
      // The certified verdict raises the work, whatever the servers report.
      minWorkBits = countWorkBits(result.receipt.entry.id) + 1;
    }
  }

  private async signWithWork(account: Account, content: EventContent, minWorkBits: number): Promise<SignedEvent> {
    // A server's own suggestion would let it fail every event.
    const position = await this.positionTracker.fetchPosition();
    const options = { ...content, expiryPosition: position + Math.ceil(this.federation.genesis.parameters.replay_window / 2) };
    const workBits = content.kind === "registration" ? Math.max(minWorkBits, await this.fetchWorkBits()) : 0;
    if (workBits > MAX_WORK_BITS) throw new RangeError(`a registration needs ${workBits} bits of work today; the limit is ${MAX_WORK_BITS}`);
    let nonce: string | undefined;
    // Each step is queued anew, so that the search delays no receipt.
    while (workBits > 0 && !nonce) nonce = await timeSlicer.runStep(() => findNonce(this.federation, account.key, options, workBits));
    return timeSlicer.runStep(() => account.signEvent(this.federation, nonce ? { ...options, nonce } : options));
  }

  /** Returns the highest work that `f + 1` servers, or all listed ones, report within the hedge delay. A liar cannot raise it, and too low a result costs only a rejected event. */
  private async fetchWorkBits(): Promise<number> {
    const witnessCount = Math.min(this.federation.maxFaultyCount + 1, this.servers.urls.length);
    const fetchValue = async (url: string) => U32.parse((await this.positionTracker.fetchStatus(url, AbortSignal.timeout(HEDGE_DELAY_MS))).registration_work_bits, "registration_work_bits");
    const urls = this.servers.urls.filter((url) => this.positionTracker.isResponsive(url));
    const values = await Promise.all(urls.slice(0, 2 * witnessCount - 1).map((url) => fetchValue(url).catch(() => 0)));
    return values.sort((left, right) => right - left)[witnessCount - 1] ?? 0;
  }

  /**
   * Submits `event` to more and more servers, until its outcome is known or `timeoutMs` has
   * passed. It takes at most one position, however often it is submitted.
   * Throws a `VerificationError` if it finds within that time that the event itself is invalid.
   */
  async submitEvent(event: SignedEvent, { timeoutMs = 30_000 } = {}): Promise<SubmitOutcome> {
    checkTimeout(timeoutMs);
    const [deadline, eventCopy, controller] = [performance.now() + timeoutMs, { ...event }, new AbortController()];
    const queueEvent = () => ({ outcome: this.addToBatch(verifyEvent(this.federation, eventCopy), timeoutMs, deadline) });
    // Without a reason, each abort would construct an exception.
    const queued = await Promise.race([timeSlicer.runStep(queueEvent, controller.signal), sleepFor(timeoutMs, controller.signal)]).finally(() => controller.abort(null));
    return queued?.outcome ?? { outcome: "unknown", error: new Error(`the event was still queued in the client after ${timeoutMs} ms`) };
  }

  /** A batch is sent when it is full, or when the computations that were queued before its first event have ended. */
  private addToBatch(event: SignedEvent, timeoutMs: number, deadline: number): Promise<SubmitOutcome> {
    const batch = this.openBatches.get(timeoutMs);
    if (batch?.submission.canAddEvent(event)) return batch.submission.addEvent(event);
    batch?.send();
    const submission = new Submission(this.federation, this.servers, this.positionTracker, timeoutMs);
    const send = () => {
      if (this.openBatches.get(timeoutMs)?.submission !== submission) return;
      this.openBatches.delete(timeoutMs);
      void submission.start(deadline);
    };
    this.openBatches.set(timeoutMs, { submission, send });
    void timeSlicer.runStep(send);
    return submission.addEvent(event);
  }

  /**
   * Submits any number of events, with one upload at a time, and returns their outcomes in the same order. Their positions may have
   * another order. It first checks all events, and sends none if one is invalid. `timeoutMs` starts after that check.
   */
  async submitEvents(events: readonly SignedEvent[], { timeoutMs = 30_000 } = {}): Promise<SubmitOutcome[]> {
    checkTimeout(timeoutMs);
    const verifiedEvents: SignedEvent[] = [];
    for (const event of [...events]) verifiedEvents.push(await timeSlicer.runStep(() => verifyEvent(this.federation, event)));
    const deadline = performance.now() + timeoutMs;
    const outcomes: Promise<SubmitOutcome>[] = [];
    while (outcomes.length < verifiedEvents.length) {
      const submission = new Submission(this.federation, this.servers, this.positionTracker, timeoutMs);
      for (let event; (event = verifiedEvents[outcomes.length]) && submission.canAddEvent(event); ) outcomes.push(submission.addEvent(event));
      await submission.start(deadline);
    }
    return Promise.all(outcomes);
  }

  /** Returns the last position of the newest certificate. Throws if all servers fail or are behind. */
  fetchPosition(): Promise<number> {
    return this.positionTracker.fetchPosition();
  }

  /** Returns the cursor at `fetchPosition`, after which a feed has only new entries. */
  async fetchCurrentCursor(): Promise<string> {
    await this.fetchPosition();
    return this.positionTracker.getKnownCursor();
  }

  /**
   * Returns the verified receipt of an event. Undefined is the word of `f + 1` servers with the whole log, or of all listed ones. It includes a pending event,
   * so it never makes it safe to sign the event anew. With fewer such servers the call throws an `ApiError`, with the code `history_pruned` if that is the cause.
   * Its entry may be a stub. That of a withheld body needs `f + 1` servers, or all listed ones.
   */
  async fetchEvent(id: string): Promise<Receipt<EventEntry> | undefined> {
    const [expectedId, absenceUrls] = [defineHex(32).parse(id, "id"), new Set<string>()];
    let prunedError: ApiError | undefined;
    const requestReceipt = async (url: string, signal: AbortSignal) => {
      try {
        const reply = await this.servers.sendRequest(url, `/v1/events/${expectedId}`, { signal });
        const fields = parseReply(reply.body);
        if (reply.status !== 202) return { state: reply.state, json: fields.receipt };
        // A retry can be pending although the event is saved before that position, which release 0.4.0 has only in its status.
        const history = "first_indexed_position" in fields ? fields : parseObject((await this.positionTracker.fetchStatus(url, signal)).history ?? {}, "history");
        throw new ApiError(202, "not_found", "the event is pending", 0, reply.state, U64.parse(history.first_indexed_position ?? 1, "first_indexed_position"));
      } catch (error) {
        if (!(error instanceof ApiError && error.code === "not_found")) throw error;
        const { state, firstIndexedPosition: position = 1 } = error;
        await this.positionTracker.identifyServer(url, signal);
        if (position > 1) throw (prunedError = new ApiError(503, "history_pruned", `${url} cannot search the entries before position ${position}; list archives`, 0, state, position));
        if (state === "current") absenceUrls.add(url);
        throw error;
      }
    };
    const receipt = await this.findReceipt((entry): entry is EventEntry => entry.id === expectedId && "event" in entry, requestReceipt).catch((error: unknown) => {
      throw hasReason(error, "conflict") || hasReason(error, "withheld") ? error : (prunedError ?? error);
    });
    const witnessCount = Math.min(this.federation.maxFaultyCount + 1, this.servers.urls.length);
    const absenceCount = this.positionTracker.listWitnesses(absenceUrls).length;
    if (receipt || absenceCount >= witnessCount) return receipt;
    throw prunedError ?? new ApiError(503, "unavailable", `only ${absenceCount} of ${witnessCount} required servers report that the event is absent`);
  }

  /** Returns the verified receipt of the `day_end` entry of `day`, or undefined until it has ended. */
  async fetchDay(day: number): Promise<Receipt<DayEndEntry> | undefined> {
    const path = `/v1/days/${U32.parse(day, "day")}`;
    return this.findReceipt((entry): entry is DayEndEntry => entry.kind === "day_end" && entry.day === day, async (url, signal) => {
      const { body } = await this.servers.sendRequest(url, path, { signal, maxBytes: MAX_LARGE_JSON_BYTES });
      const position = U64.parse(parseObject(parseReply(body).entry, "entry").position, "entry.position");
      const reply = await this.servers.sendRequest(url, `/v1/proofs/inclusion?position=${position}`, { signal });
      const { entry, proof, certificate } = parseReply(reply.body);
      return { state: reply.state, json: { entry, proof, certificate } };
    });
  }

  /**
   * Returns the first `limit` verified entries that match `query`, or all up to its end. While fewer than `f + 1` servers answer the filter, it reads all entries.
   * Throws a `RollbackError` if the log of `query.cursor` was rolled back. An `ApiError` after the first page, such as `history_pruned`, has the `matches` so far.
   */
  fetchEntries(query: EntryQuery): Promise<Matches> {
    return (this.matchReader ??= new MatchReader(this.federation, this.servers, this.positionTracker)).fetchEntries(query);
  }

  /** Returns a registered account as one `current` server reports it. The API has no proof for it. */
  async fetchAccount(key: string): Promise<AccountStatus | undefined> {
    const path = `/v1/accounts/${defineHex(32).parse(key, "key")}`;
    return this.findValue(async (url, signal) => {
      const { body, isCurrent } = await this.servers.sendRequest(url, path, { signal });
      if (!isCurrent) throw new ApiError(503, "unavailable", `${url} is not in state current`);
      const account = parseObject(parseReply(body).account, "account") as unknown as AccountStatus;
      const { vote, post, moderation } = parseObject(account.unlock_days, "account.unlock_days");
      const isValid = account.key === key.toLowerCase() && [account.registration_day, account.age, vote, post, moderation].every(Number.isSafeInteger);
      requireCondition(isValid, "malformed", "the account has another key, or a day that is not an integer");
      return account;
    });
  }

  /** Returns the unverified status of the first server of this federation that answers. */
  async fetchStatus(): Promise<ServerStatus> {
    const status = await this.findValue((url, signal) => this.positionTracker.fetchStatus(url, signal));
    return status as ServerStatus;
  }

  /** Asks every server to compare `certificate`, such as that of a receipt, with its log. */
  async presentEvidence(certificate: Certificate): Promise<EvidenceResult[]> {
    const request = { method: "POST", body: JSON.stringify(CERTIFICATE.parse(certificate, "certificate")) };
    const askServer = async (url: string) => {
      const { body } = await this.servers.sendRequest(url, "/v1/evidence", { ...request, signal: new AbortController().signal });
      return { url, outcome: EVIDENCE_OUTCOME.parse(parseReply(body).outcome, "outcome") };
    };
    return Promise.all(this.servers.urls.map((url) => askServer(url).catch((error: unknown) => ({ url, outcome: "failed" as const, error: error as Error }))));
  }

  private findValue<T>(request: (url: string, signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
    return findValue(this.federation, this.servers, this.positionTracker, request);
  }

  /** Returns the first receipt from `request` that is valid, of the latest epoch and for the expected entry. */
  private async findReceipt<E extends Entry>(
    isExpected: (entry: Entry) => entry is E,
    request: (url: string, signal: AbortSignal) => Promise<{ state: string | undefined; json: unknown }>,
  ): Promise<Receipt<E> | undefined> {
    const [{ positionTracker }, stubSenders] = [this, new StubSenders(this.federation, this.servers.urls.length)];
    const requestTime = positionTracker.startConfirmation();
    let withheldError: Error | undefined;
    let unprovenResult: { state: string | undefined; receipt: Receipt<E> } | undefined;
    const requestReceipt = async (url: string, signal: AbortSignal) => {
      const { state, json } = await request(url, signal);
      const receipt = await positionTracker.verifyReceipt(url, json, signal);
      const { entry, certificate } = receipt;
      requireCondition(isExpected(entry), "id", "the receipt is for another entry");
      runSteps(positionTracker.recordCertificate(certificate));
      await positionTracker.updateBodyPolicy(url, [entry], signal);
      if (stubSenders.findUnconfirmedStub(url, [entry])) throw (withheldError = createWithheldError(entry));
      const result = { state, receipt: { ...receipt, entry } };
      // Offline, only the receipt's own order shows that the body is erased.
      const lacksOrder = classifyBody(this.federation, entry) === "erased" && (receipt.order && decodeOrder(receipt.order.entry)?.stage) !== "enacted";
      if (lacksOrder) unprovenResult ??= result;
      requireCondition(!lacksOrder, "order", "the receipt lacks its order");
      return result;
    };
    const provenResult = await this.findValue(requestReceipt).catch((error: unknown) => {
      if (!(unprovenResult ?? withheldError) || hasReason(error, "conflict")) throw error;
    });
    // The server that has sent it may have pruned the order.
    const result = provenResult ?? unprovenResult;
    // The stub has proven that the event is saved.
    if (!result && withheldError) throw withheldError;
    if (!result) return undefined;
    // This poll follows the race, in which a false absence would outlast it.
    await positionTracker.confirmEpoch(requestTime, result.state);
    return positionTracker.isAcceptable(result.receipt.certificate) ? result.receipt : this.findReceipt(isExpected, request);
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

  /** Like `followFeed`, but yields whole pages, and reports when the feed has caught up. */
  async *followPages(start: number | string = 1, options: FeedOptions = {}): AsyncGenerator<FeedPage, void> {
    const log = new DeliveredLog(this.federation, start);
    for await (const page of this.generatePages(log, options)) {
      log.yieldedPosition += page.entries.length;
      yield { ...page, cursor: log.getCursor() };
    }
  }

  private async *generateEntries(getLog: () => DeliveredLog, options: FeedOptions): AsyncGenerator<Entry, void> {
    const log = getLog();
    for await (const { entries } of this.generatePages(log, options)) {
      for (const entry of entries) {
        // The consumer's work counts toward the time slice, because it runs in microtasks.
        if (timeSlicer.isSliceOver()) await timeSlicer.waitForNextSlice();
        if (options.signal?.aborted) return;
        log.yieldedPosition = entry.position;
        yield entry;
      }
    }
  }

  private async *generatePages(log: DeliveredLog, { signal, onError, lastPosition = Number.MAX_SAFE_INTEGER }: FeedOptions) {
    if (!Number.isSafeInteger(lastPosition) || lastPosition < 0) throw new RangeError(`lastPosition is ${describeValue(lastPosition)}; expected an integer from 0`);
    const reader = new FeedReader(this.federation, this.servers, this.positionTracker, log, lastPosition, onError);
    const closeReader = () => reader.closeRequests();
    signal?.addEventListener("abort", closeReader);
    try {
      for (let entries; !signal?.aborted && (entries = await reader.readPage()); ) yield { entries, isCaughtUp: reader.isCaughtUp };
    } finally {
      signal?.removeEventListener("abort", closeReader);
      closeReader();
    }
  }
}
