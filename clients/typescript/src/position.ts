// The end of the log, found without trusting any one server.

import { isRejected, listUnexplainedStubs, listWithheldStubs } from "./bodies.js";
import { hashBytes } from "./bytes.js";
import { ChainFollower } from "./chain.js";
import { SignerClaims } from "./claims.js";
import { type DeliveredLog, formatCursor, getEpoch, requireEpoch } from "./continuity.js";
import { ApiError, hasReason, isTransient, RetiredSignersError, type RollbackError } from "./errors.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, type Certificate, type Checkpoint, type Entry, type Receipt } from "./formats.js";
import { parseReply } from "./http.js";
import { ATTEMPT_TIMEOUT_MS, CHAIN_WAIT_FACTOR, computeRetryDelay, HEDGE_DELAY_MS, INACTIVITY_TIMEOUT_MS, MAX_POLL_AGE_MS, POLL_TIMEOUT_MS, RETRY_DELAY_MS } from "./policy.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { createSharedController, sleepFor } from "./timers.js";
import { parseIncludedEntry, parseReceipt, verifyOrderInSteps, verifyReceiptInSteps } from "./verify.js";

const MAX_PROVEN_ORDER_COUNT = 8;
/** The JSON of an order with its proof has up to 25 KiB. */
const MAX_ORDER_REPLY_BYTES = (MAX_PROVEN_ORDER_COUNT + 1) * (32 << 10);

/** The limit on the retries of one server's failed requests in one query. */
const MAX_RETRY_COUNT = 4;

const EMPTY_CHECKPOINT = { commit_index: 0, log_size: 0, log_root: hashBytes(new Uint8Array()) };

export const mayHaveMissedResume = (state: string | undefined) => state === "no_quorum" || state === "halted";

/** Knows the newest checkpoint that a certificate has proved. No server can forge it, or replace it by an older one. */
export class PositionTracker {
  private verifiedCheckpoint?: Certificate["checkpoint"];
  /** Whether a poll of all servers has had the reply of a `current` one. */
  private hasPolled = false;
  /** The start of the latest poll that has ended. */
  private pollTime = -Infinity;
  private readonly chainFollower: ChainFollower;
  private readonly signerClaims: SignerClaims;
  private sharedEpochPoll?: Promise<void>;
  private chainDownload?: Promise<void>;
  private query?: Promise<number>;
  /** The certificates whose positions a poll has left unverified, by their servers' URLs. */
  private readonly polledCertificates = new Map<string, Certificate>();
  /** The polled certificates whose servers have yet to deliver their chains. */
  private readonly pendingCertificates = new Map<string, Certificate>();
  private readonly unresponsiveDeadlines = new Map<string, number>();
  /** The servers that have failed all retries, and every request since. They get no retry, so they add no delay. */
  private readonly failingUrls = new Set<string>();
  /** The servers that have named this federation or one of its committees. */
  private readonly identifiedUrls = new Set<string>();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
  ) {
    this.chainFollower = new ChainFollower(federation, servers);
    this.signerClaims = new SignerClaims(federation, servers, this.chainFollower, () => this.getKnownEpoch());
  }

  /** A transition that has arrived since the verification can show that retired keys have signed it. */
  private get checkpoint(): Checkpoint | typeof EMPTY_CHECKPOINT {
    const [{ verifiedCheckpoint: verified }, final] = [this, this.federation.getTransition()?.certificate.checkpoint];
    return verified && this.federation.isCurrentCheckpoint(verified) && (!final || this.isNewer(verified, final)) ? verified : (final ?? EMPTY_CHECKPOINT);
  }

  private isNewer(checkpoint: Checkpoint, other: Checkpoint | typeof EMPTY_CHECKPOINT): boolean {
    const signerOrder = "committee_digest" in other ? Number(this.federation.hasPresentSigners(checkpoint)) - Number(this.federation.hasPresentSigners(other)) : 0;
    return (signerOrder || checkpoint.commit_index - other.commit_index || checkpoint.log_size - other.log_size) > 0;
  }

  /** Returns the error for a reader of `log`, if the client has stopped because `f + 1` servers have left a transition in it. */
  findRollback(log: DeliveredLog): RollbackError | undefined {
    const { unprovenRollback } = this.chainFollower;
    return unprovenRollback && log.findVoidTransition(unprovenRollback);
  }

  /** Asks all servers: `f + 1` replies of `current` servers include a recent one. Concurrent calls share one query. */
  fetchPosition(): Promise<number> {
    // An open query may fail before this caller has had its own time, so the caller then joins the next one too.
    return this.query?.catch(() => this.joinQuery()) ?? this.joinQuery();
  }

  private joinQuery(): Promise<number> {
    return (this.query ??= this.queryServers().finally(() => (this.query = undefined)));
  }

  /** Records `certificate`, which is verified only if it changes the position, the epoch or the signers. Throws like `checkEpoch`. */
  *recordCertificate(certificate: Certificate): Steps<void> {
    const { checkpoint } = certificate;
    const isNewer = () => this.federation.isCurrentCheckpoint(checkpoint) && this.isNewer(checkpoint, this.checkpoint);
    if (isNewer() && (this.hasLaterSigners(certificate) || checkpoint.log_size !== this.checkpoint.log_size)) {
      yield* this.federation.verifyCertificateInSteps(certificate);
      if (isNewer()) this.verifiedCheckpoint = { ...checkpoint };
    }
    this.checkEpoch(certificate);
  }

  /** Like `recordCertificate`, but ignores a certificate of the known epoch and signers, and so saves its pairing check. */
  async recordEpoch(certificate: Certificate, signal: AbortSignal): Promise<void> {
    if (this.hasLaterSigners(certificate)) await timeSlicer.runSteps(this.recordCertificate(certificate), signal, { isUrgent: true });
    this.checkEpoch(certificate);
  }

  /** Throws if the keys of `certificate` are or may be retired, or if a later epoch is known, which may have voided its entries. */
  checkEpoch(certificate: Certificate): void {
    const [{ federation }, { checkpoint }] = [this, certificate];
    federation.checkConflict();
    // Retired keys can also sign another handover, so it counts only until the log grows.
    const isCurrent = federation.isCurrentCheckpoint(checkpoint) && (federation.hasPresentSigners(checkpoint) || checkpoint.log_root === this.checkpoint.log_root);
    if (!isCurrent) throw new RetiredSignersError("the server's certificate is signed by retired members or keys");
    if (this.signerClaims.hasCredibleClaims()) throw new RetiredSignersError("other servers name later members or keys, whose chain has yet to arrive");
    requireEpoch(checkpoint, this.getKnownEpoch());
  }

  /** Returns whether `checkEpoch` passes. A server has no certificate before the first commit. */
  isAcceptable(certificate?: Certificate | null): boolean {
    try {
      if (certificate) this.checkEpoch(certificate);
      return true;
    } catch {
      return false;
    }
  }

  private hasLaterSigners({ checkpoint }: Certificate): boolean {
    const known = this.checkpoint;
    return getEpoch(checkpoint) > getEpoch(known) || ("committee_digest" in known && known.committee_digest !== checkpoint.committee_digest);
  }

  getKnownEpoch(): number {
    return getEpoch(this.checkpoint);
  }

  getKnownCursor(): string {
    return formatCursor(this.federation, { position: this.checkpoint.log_size, epoch: this.getKnownEpoch(), logRoot: this.checkpoint.log_root });
  }

  getKnownPosition(): number {
    return this.checkpoint.log_size;
  }

  /** Returns the known position, including that of the polls so far. Receipts do not need it, so a poll leaves its pairing check to this call. */
  async verifyPolledPosition(): Promise<number> {
    const replies = [...this.polledCertificates].sort(([, left], [, right]) => right.checkpoint.log_size - left.checkpoint.log_size);
    for (const [url, certificate] of replies) {
      if (certificate.checkpoint.log_size > this.getKnownPosition()) await timeSlicer.runSteps(this.recordCertificate(certificate)).catch(() => undefined);
      if (this.polledCertificates.get(url) === certificate) this.polledCertificates.delete(url);
    }
    return this.getKnownPosition();
  }

  /** Throws unless the signers of `certificate` are known, or are in the chain of configurations of its server. */
  async checkCommittee(url: string, certificate: Certificate, signal: AbortSignal): Promise<void> {
    const { federation } = this;
    const knownNumber = federation.configurationNumber;
    const needsChain = () => (federation.checkConflict(), !federation.hasExpectedSigners(certificate.checkpoint));
    const downloadChain = (number: number) => this.chainFollower.downloadChain(url, number, signal).catch((error: unknown) => error as Error);
    let downloadError = needsChain() && (await downloadChain(knownNumber));
    // A resume may have voided the last transitions.
    if (needsChain() && federation.configurationNumber > 0) await this.fetchServerCheckpoint(url, signal).catch(() => undefined);
    // Only the whole chain reveals a conflict with a known transition.
    if (needsChain() && knownNumber > 0) downloadError = await downloadChain(0);
    if (needsChain() && downloadError && isTransient(downloadError)) throw downloadError;
    if (needsChain() && !signal.aborted) this.signerClaims.refuteClaim(url, certificate.checkpoint);
    // This check names the usual cause, which is a wrong genesis.
    federation.checkCommittee(certificate);
  }

  /** Returns a server's unverified certificate, and removes the transitions that it voids. */
  private async fetchServerCheckpoint(url: string, signal: AbortSignal): ReturnType<typeof fetchCheckpoint> {
    signal.throwIfAborted();
    const reply = await fetchCheckpoint(this.servers, url, signal).catch((error: unknown) => {
      this.signerClaims.recordFailure(url);
      throw error;
    });
    this.signerClaims.recordReply(url, reply.certificate.checkpoint, reply.isCurrent);
    await this.chainFollower.recordServerCertificate(url, reply.certificate);
    return reply;
  }

  /** Returns a server's unverified certificate, whose signers are known. All servers of a poll would send the same chain, so one download goes first. */
  private async pollCheckpoint(url: string, signal: AbortSignal): ReturnType<typeof fetchCheckpoint> {
    const startTime = performance.now();
    const reply = await this.fetchServerCheckpoint(url, signal);
    const needsChain = () => !this.federation.hasCommittee(reply.certificate.checkpoint.committee_digest);
    this.pendingCertificates.set(url, reply.certificate);
    if (needsChain() && this.chainDownload) {
      const controller = new AbortController();
      const waitSignal = AbortSignal.any([signal, controller.signal]);
      const [{ receivedCount }, halfWaitMs] = [this.chainFollower, (CHAIN_WAIT_FACTOR * (performance.now() - startTime)) / 2];
      // Only a download that delivers transitions gets the second half.
      const timer = sleepFor(halfWaitMs, waitSignal).then(() => sleepFor(this.chainFollower.receivedCount > receivedCount ? halfWaitMs : 0, waitSignal));
      const wait = Promise.race([this.chainDownload, timer]);
      if (await Promise.race([wait, this.signerClaims.canDelayDownload(url, waitSignal)])) await wait;
      controller.abort(null);
    }
    const isFirstDownload = needsChain() && !this.chainDownload;
    const check = this.checkCommittee(url, reply.certificate, signal);
    if (isFirstDownload) this.chainDownload = check.catch(() => undefined).finally(() => (this.chainDownload = undefined));
    await check;
    this.identifiedUrls.add(url);
    await this.signerClaims.downloadOverdueTransition(url, reply.certificate.checkpoint, signal);
    this.pendingCertificates.delete(url);
    return reply;
  }

  /** Ends a poll: waits for the chains that servers have announced, and records the certificates that the known chain verifies. */
  async waitForChains(signal: AbortSignal): Promise<void> {
    if (this.servers.urls.length === 1) return;
    await this.signerClaims.waitForClaims(signal);
    for (const [url, certificate] of this.pendingCertificates) {
      if (!this.federation.hasExpectedSigners(certificate.checkpoint)) continue;
      await timeSlicer.runSteps(this.recordCertificate(certificate), undefined, { isUrgent: true }).catch(() => undefined);
      if (this.pendingCertificates.get(url) === certificate) this.pendingCertificates.delete(url);
    }
  }

  /** Throws unless `url` serves this federation's API. Any other path also gets `not_found`. */
  async identifyServer(url: string, signal: AbortSignal): Promise<void> {
    if (this.identifiedUrls.has(url)) return;
    const reply = await fetchCheckpoint(this.servers, url, signal).catch(() => undefined);
    if (!reply || !this.federation.hasCommittee(reply.certificate.checkpoint.committee_digest)) await this.fetchStatus(url, signal);
    this.identifiedUrls.add(url);
  }

  /** Returns the servers of `urls` whose word counts for an absence: none while `f` is unknown, and none that has last shown retired signers or an earlier epoch. */
  listWitnesses(urls: Iterable<string>): string[] {
    // No poll updates the certificate of an only server.
    if (this.servers.urls.length === 1) return [...urls];
    return this.signerClaims.hasCredibleClaims() ? [] : [...urls].filter((url) => !this.chainFollower.hasOutdatedCertificate(url, this.getKnownEpoch()));
  }

  /** Verifies the JSON of a receipt, if necessary with the chain of its server. Its body may be withheld. */
  async verifyReceipt(url: string, json: unknown, signal: AbortSignal, isUrgent = false): Promise<Receipt> {
    const verify = () => timeSlicer.runSteps(verifyReceiptInSteps(this.federation, json), signal, { isUrgent });
    return verify().catch((error: unknown) => {
      if (!hasReason(error, "committee_digest")) throw error;
      return this.checkCommittee(url, parseReceipt(json).certificate, signal).then(verify);
    });
  }

  /** Asks a server for the changes of parameters and the orders that explain its stubs. After a failure they count as withheld. */
  async updateBodyPolicy(url: string, entries: Entry[], signal: AbortSignal): Promise<void> {
    const stubs = listUnexplainedStubs(this.federation, entries).sort((left, right) => left.position - right.position);
    if (stubs.some(isRejected)) await this.chainFollower.downloadChain(url, this.federation.configurationNumber, signal).catch(() => undefined);
    await this.downloadOrders(url, stubs, signal).catch(() => undefined);
    const hasApprovedStub = listWithheldStubs(this.federation, entries).length > listUnexplainedStubs(this.federation, entries).length;
    // The sender may conceal that the order is cancelled, or that its grace period is over.
    if (hasApprovedStub) await Promise.all([this.refreshChain(signal), this.refreshEpoch(signal)]);
  }

  /** Extends the chain from `f + 1` servers, or from those that answer within the timeout of a poll. */
  private refreshChain(signal: AbortSignal): Promise<void> {
    const [number, urls] = [this.federation.configurationNumber, new Set<string>()];
    const downloadChain = async (url: string, pollSignal: AbortSignal) => void urls.add(await this.chainFollower.downloadChain(url, number, pollSignal).then(() => url));
    return this.askAllServers(downloadChain, () => urls.size > this.federation.maxFaultyCount, signal);
  }

  /** Verifies the orders of one server that name the ascending `candidates`. */
  private async downloadOrders(url: string, candidates: Entry[], signal: AbortSignal): Promise<void> {
    const stubs = listUnexplainedStubs(this.federation, candidates);
    if (stubs.length === 0) return;
    const [from, to] = [stubs[0]!.position, stubs.at(-1)!.position];
    const reply = parseReply((await this.servers.sendRequest(url, `/v1/proofs/orders?from=${from}&to=${to}`, { signal, maxBytes: MAX_ORDER_REPLY_BYTES })).body);
    if (!Array.isArray(reply.orders) || reply.orders.length === 0) return;
    const [orders, certificate] = [reply.orders.slice(0, MAX_PROVEN_ORDER_COUNT).map(parseIncludedEntry), CERTIFICATE.parse(reply.certificate, "certificate")];
    // The chain has the grace period.
    if (orders.some(({ entry }) => "verdict" in entry && entry.verdict === "approved")) await this.chainFollower.downloadChain(url, this.federation.configurationNumber, signal);
    await this.checkCommittee(url, certificate, signal);
    for (const order of orders) await timeSlicer.runSteps(verifyOrderInSteps(this.federation, order, certificate), signal);
    const next = Number(reply.next);
    if (next > from) await this.downloadOrders(url, stubs.filter(({ position }) => position >= next), signal);
  }

  /** Starts the poll that `confirmEpoch` needs, so that it runs beside the caller's request. Returns the `requestTime` for that call. */
  startConfirmation(requestTime = performance.now()): number {
    if (!this.isConfirmed(requestTime)) void this.joinEpochPoll();
    return requestTime;
  }

  /** Returns whether a poll that has ended is as recent as `requestTime`. */
  isConfirmed(requestTime: number): boolean {
    return this.servers.urls.length === 1 || this.pollTime + MAX_POLL_AGE_MS >= requestTime;
  }

  /** Precedes the use of a reply whose label has `state`. Waits for a poll of all servers that is as recent as `requestTime`, or as the reply if that server may have missed a resume. */
  async confirmEpoch(requestTime: number, state: string | undefined): Promise<void> {
    const minPollTime = mayHaveMissedResume(state) ? performance.now() : requestTime - MAX_POLL_AGE_MS;
    while (this.servers.urls.length > 1 && this.pollTime < minPollTime) await this.joinEpochPoll();
  }

  private joinEpochPoll(): Promise<void> {
    return (this.sharedEpochPoll ??= this.refreshEpoch(createSharedController().signal, !this.hasPolled).finally(() => (this.sharedEpochPoll = undefined)));
  }

  /** Asks all servers for their checkpoints, so that no single one can conceal a later epoch or configuration. It ignores their failures. */
  async refreshEpoch(callerSignal: AbortSignal, needsPosition = true): Promise<void> {
    const [startTime, currentCertificates] = [performance.now(), new Map<string, Certificate>()];
    // Until then `f` may be that of the genesis, and any number of listed servers may be retired.
    const isFirstPoll = !this.hasPolled;
    const countCurrentServers = () => [...currentCertificates.values()].filter((certificate) => this.isAcceptable(certificate)).length;
    const askServer = async (url: string, signal: AbortSignal) => {
      const { certificate, isCurrent } = await this.pollCheckpoint(url, signal);
      await (needsPosition ? timeSlicer.runSteps(this.recordCertificate(certificate), callerSignal, { isUrgent: true }) : this.recordEpoch(certificate, callerSignal));
      if (!needsPosition) this.polledCertificates.set(url, certificate);
      if (isCurrent) currentCertificates.set(url, certificate);
    };
    await this.askAllServers(askServer, () => !isFirstPoll && countCurrentServers() > this.federation.maxFaultyCount, callerSignal);
    if (callerSignal.aborted) return;
    this.hasPolled ||= countCurrentServers() > 0;
    this.pollTime = Math.max(this.pollTime, startTime);
  }

  /** Runs `request` for each of several servers until `isComplete` or the poll timeout. Beside a `current` server, it awaits one that has recently timed out only for the hedge delay. */
  private async askAllServers(request: (url: string, signal: AbortSignal) => Promise<void>, isComplete: () => boolean, callerSignal: AbortSignal): Promise<void> {
    const { urls } = this.servers;
    if (urls.length === 1) return;
    const completion = createSharedController();
    let chainWait: Promise<void> | undefined;
    const waitForChains = () => (chainWait ??= this.waitForChains(callerSignal).finally(() => (chainWait = undefined)));
    const askServer = async (url: string) => {
      const [controller, isResponsive] = [createSharedController(), this.isResponsive(url)];
      const { signal } = controller;
      const lacksChain = () => !signal.aborted && this.signerClaims.hasOpenClaim(url);
      void sleepFor(POLL_TIMEOUT_MS, AbortSignal.any([signal, callerSignal])).then(async () => {
        while (lacksChain() && !callerSignal.aborted) await waitForChains();
        controller.abort(null);
      });
      const requestWithRetries = (failureCount: number): Promise<void> =>
        request(url, signal).catch(async (error: unknown) => {
          // One transient error of an honest server must not leave only the reply of a liar.
          if (failureCount > 0 && !lacksChain()) throw error;
          await sleepFor(computeRetryDelay(undefined, failureCount + 1), lacksChain() ? signal : AbortSignal.any([signal, completion.signal]));
          if (completion.signal.aborted && !lacksChain()) throw error;
          await requestWithRetries(failureCount + 1);
        });
      try {
        await requestWithRetries(0);
        this.unresponsiveDeadlines.delete(url);
      } catch {
        if (signal.aborted && isResponsive && !callerSignal.aborted) {
          this.unresponsiveDeadlines.set(url, performance.now() + 2 * INACTIVITY_TIMEOUT_MS);
          this.servers.demoteServer(url);
        }
      }
      controller.abort(null);
      if (isComplete()) completion.abort(null);
    };
    const awaitServer = async (url: string) => {
      if (this.isResponsive(url)) return askServer(url);
      const controller = new AbortController();
      const reply = askServer(url).finally(() => controller.abort(null));
      await sleepFor(HEDGE_DELAY_MS, controller.signal);
      if (!this.signerClaims.hasCurrentReply()) await reply;
    };
    // The other requests continue, because a late reply still informs the next calls.
    await Promise.race([Promise.all(urls.map(awaitServer)), new Promise((resolve) => completion.signal.addEventListener("abort", resolve))]);
    // An open wait lacks the later claims.
    await chainWait;
    await waitForChains();
  }

  /** Records a valid reply outside a poll. */
  recordReply(url: string): void {
    this.unresponsiveDeadlines.delete(url);
  }

  /** Returns false for a server that has recently timed out, and has not replied since. */
  isResponsive(url: string): boolean {
    return performance.now() >= (this.unresponsiveDeadlines.get(url) ?? 0);
  }

  private async queryServers(): Promise<number> {
    const { urls } = this.servers;
    const controller = createSharedController();
    const { signal } = controller;
    const startTime = performance.now();
    const retryDeadline = startTime + POLL_TIMEOUT_MS;
    const [pendingUrls, currentUrls, certificates] = [new Set(urls), new Set<string>(), new Map<string, Certificate>()];
    // The first poll waits for every server that has not failed twice, as in `refreshEpoch`.
    const awaitedUrls = new Set(this.hasPolled ? [] : urls);
    const errors = new Map<string, unknown>();
    let [isOptionalTimeoutOver, hasPreferredFailed] = [false, false];
    // One server's epoch or chain can outdate the earlier replies.
    const removeOutdatedReplies = () => currentUrls.forEach((url) => this.isAcceptable(certificates.get(url)) || currentUrls.delete(url));
    let chainWait: Promise<void> | undefined;
    const waitForChains = () => (chainWait ??= this.waitForChains(signal).finally(() => (chainWait = undefined)));
    const endPoll = async () => {
      // An open wait lacks the later claims.
      await chainWait;
      await waitForChains();
      removeOutdatedReplies();
      // Otherwise the chain has outdated all replies, and its sender's has yet to follow.
      if (currentUrls.size > 0) controller.abort();
    };
    const checkCompletion = () => {
      removeOutdatedReplies();
      const isComplete =
        currentUrls.size > this.federation.maxFaultyCount
          ? awaitedUrls.size === 0 && (isOptionalTimeoutOver || hasPreferredFailed || !pendingUrls.has(urls[0]!))
          : isOptionalTimeoutOver && currentUrls.size > 0 && ![...pendingUrls].some((url) => this.isResponsive(url));
      if (isComplete) void endPoll();
    };
    const limitFurtherReplies = async () => {
      await sleepFor(HEDGE_DELAY_MS, signal);
      isOptionalTimeoutOver = true;
      checkCompletion();
      await sleepFor(POLL_TIMEOUT_MS - HEDGE_DELAY_MS, signal);
      if (currentUrls.size > 0) await endPoll();
    };
    const pollServer = async (url: string) => {
      let fallbackTime: number | undefined;
      while (!(await this.readPosition(url, signal, certificates))) {
        errors.set(url, new ApiError(503, "unavailable", `${url} is not in state current`));
        if (currentUrls.size > 0) return false;
        // A server that was paused needs time to learn that it is behind.
        fallbackTime ??= performance.now() + ATTEMPT_TIMEOUT_MS;
        if (performance.now() >= fallbackTime) return this.readLivePosition(url, signal, certificates);
        await sleepFor(RETRY_DELAY_MS, signal);
      }
      return true;
    };
    // Without a retry, one transient error of an honest server would leave only a liar's stale position.
    const pollWithRetries = async (url: string) => {
      for (let retryCount = 0; ; retryCount++) {
        try {
          const isCurrent = await pollServer(url);
          this.failingUrls.delete(url);
          return isCurrent;
        } catch (error) {
          if (retryCount === MAX_RETRY_COUNT) this.failingUrls.add(url);
          // The wait bounds the retries for a chain.
          if (urls.length > 1 && this.signerClaims.hasOpenClaim(url)) void waitForChains();
          else if (this.failingUrls.has(url) || performance.now() >= retryDeadline - RETRY_DELAY_MS) throw error;
          if (url === urls[0]) hasPreferredFailed = true;
          if (retryCount > 0) awaitedUrls.delete(url);
          checkCompletion();
          await sleepFor(computeRetryDelay(error), signal);
          if (signal.aborted) throw error;
        }
      }
    };
    const askServer = async (url: string) => {
      try {
        if (!(await pollWithRetries(url))) return;
        if (currentUrls.add(url).size === 1) void limitFurtherReplies();
        this.unresponsiveDeadlines.delete(url);
      } catch (error) {
        errors.set(url, error);
        const hasTimedOut = performance.now() >= retryDeadline - RETRY_DELAY_MS;
        if (hasTimedOut) this.unresponsiveDeadlines.set(url, performance.now() + 2 * INACTIVITY_TIMEOUT_MS);
      } finally {
        pendingUrls.delete(url);
        awaitedUrls.delete(url);
        checkCompletion();
      }
    };
    // A DNS lookup has no inactivity timeout.
    void sleepFor(2 * INACTIVITY_TIMEOUT_MS, signal).then(endPoll).then(() => controller.abort(new Error(`no reply within ${2 * INACTIVITY_TIMEOUT_MS} ms`)));
    await Promise.all(urls.map(askServer));
    await endPoll();
    controller.abort();
    this.federation.checkConflict();
    if (currentUrls.size === 0) {
      const [firstError] = errors.values();
      throw new AggregateError(errors.values(), `no current server gave a certificate of this federation: ${String(firstError)}`);
    }
    urls.filter((url) => !currentUrls.has(url)).forEach((url) => this.servers.demoteServer(url));
    [this.hasPolled, this.pollTime] = [true, Math.max(this.pollTime, startTime)];
    return this.checkpoint.log_size;
  }

  /** Like `readPosition`, for a server that takes part in the live rounds. On a very slow network none is `current`. */
  private async readLivePosition(url: string, signal: AbortSignal, certificates: Map<string, Certificate>): Promise<boolean> {
    const status = await this.fetchStatus(url, signal).catch(() => undefined);
    const isLive = status?.state === "catching_up" && status.is_accepting_events === true && status.catch_up_target === null;
    // The checkpoint must not be older than the status, because a download may have ended in between.
    return (await this.readPosition(url, signal, certificates)) || isLive;
  }

  /** Records the checkpoint of one server, also in `certificates`, and returns whether the server is `current`. */
  private async readPosition(url: string, signal: AbortSignal, certificates: Map<string, Certificate>): Promise<boolean> {
    try {
      const { certificate, isCurrent } = await this.pollCheckpoint(url, signal);
      certificates.set(url, certificate);
      await timeSlicer.runSteps(this.recordCertificate(certificate));
      return isCurrent;
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) throw error;
      // A server has no certificate before the first commit, but a wrong path gives the same error.
      const status = await this.fetchStatus(url, signal);
      return status.state === "current" && status.committed_position === 0;
    }
  }

  /** Returns a server's unverified status. Throws if it names another federation. */
  async fetchStatus(url: string, signal: AbortSignal) {
    const { body } = await this.servers.sendRequest(url, "/v1/status", { signal }).catch((error: unknown) => {
      // Without a state, the error counts for no absence.
      throw error instanceof ApiError && error.code === "not_found" ? new ApiError(404, "not_found", `${url} has no /v1/status; check the path of that URL`) : error;
    });
    const status = parseReply(body);
    if (status.federation_id !== this.federation.id) throw new Error(`${url} belongs to another federation`);
    return status;
  }
}

/** Returns a server's unverified certificate. */
export async function fetchCheckpoint(servers: ServerList, url: string, signal: AbortSignal) {
  const { body, isCurrent } = await servers.sendRequest(url, "/v1/checkpoint", { signal });
  return { certificate: CERTIFICATE.parse(parseReply(body).certificate, "certificate"), isCurrent };
}
