// The end of the log, found without trusting any one server.

import { getEpoch, requireEpoch } from "./continuity.js";
import { ApiError } from "./errors.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, type Certificate } from "./formats.js";
import { parseReply, REPLY_TIMEOUT_MS } from "./http.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";
import { computeRetryDelay, createSharedController, RETRY_DELAY_MS, sleepFor } from "./timers.js";

/** The limit on a query in which no server replies as `current`, and some server keeps sending bytes. */
const QUERY_TIMEOUT_MS = 30_000;
/** After the first `current` reply, the time for a server that is unresponsive or not needed for `f + 1` replies. */
const OPTIONAL_REPLY_TIMEOUT_MS = 1000;
/** The time for which a server counts as unresponsive after it has missed the full `REPLY_TIMEOUT_MS`. */
const UNRESPONSIVE_DURATION_MS = 30_000;
/** The longest wait of `refreshEpoch` for silent servers. */
const EPOCH_POLL_TIMEOUT_MS = 3000;
/** The limit on the retries of one server's failed requests in one query. */
const MAX_RETRY_COUNT = 4;

/** Knows the newest checkpoint that a certificate has proved. No server can forge it, or replace it by an older one. */
export class PositionTracker {
  private checkpoint = { commit_index: 0, log_size: 0 };
  private query?: Promise<number>;
  private readonly unresponsiveDeadlines = new Map<string, number>();
  /** The servers that have failed all retries, and every request since. They get no retry, so they add no delay. */
  private readonly failingUrls = new Set<string>();

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
  ) {}

  /** Asks all servers: `f + 1` replies of `current` servers include a recent one. Concurrent calls share one query. */
  fetchPosition(): Promise<number> {
    // An open query may fail before this caller has had its own time, so the caller then joins the next one too.
    return this.query?.catch(() => this.joinQuery()) ?? this.joinQuery();
  }

  private joinQuery(): Promise<number> {
    return (this.query ??= this.queryServers().finally(() => (this.query = undefined)));
  }

  /** Records `certificate`, which is verified only if it changes the position or the epoch. Throws if a later epoch is known. */
  *recordCertificate(certificate: Certificate): Steps<void> {
    const { checkpoint } = certificate;
    const isNewer = () => (checkpoint.commit_index - this.checkpoint.commit_index || checkpoint.log_size - this.checkpoint.log_size) > 0;
    if (this.isLaterEpoch(certificate) || (isNewer() && checkpoint.log_size !== this.checkpoint.log_size)) {
      yield* this.federation.verifyCertificateInSteps(certificate);
      if (isNewer()) this.checkpoint = { ...checkpoint };
    }
    this.checkEpoch(certificate);
  }

  /** Like `recordCertificate`, but ignores a certificate of the known epoch, and so saves its pairing check. */
  async recordEpoch(certificate: Certificate, signal: AbortSignal): Promise<void> {
    if (this.isLaterEpoch(certificate)) await timeSlicer.runSteps(this.recordCertificate(certificate), signal);
    this.checkEpoch(certificate);
  }

  /** Throws if a later epoch than that of `certificate` is known, which may have voided its entries. */
  checkEpoch({ checkpoint }: Certificate): void {
    requireEpoch(checkpoint, this.getKnownEpoch());
  }

  private isLaterEpoch({ checkpoint }: Certificate): boolean {
    return getEpoch(checkpoint) > this.getKnownEpoch();
  }

  getKnownEpoch(): number {
    return getEpoch(this.checkpoint);
  }

  /** Asks all servers for their checkpoints, so that no single one can conceal a later epoch. It ignores their failures. */
  async refreshEpoch(callerSignal: AbortSignal): Promise<void> {
    const { urls } = this.servers;
    if (urls.length === 1) return;
    const controller = createSharedController();
    const { signal } = controller;
    let currentCount = 0;
    const askServer = async (url: string) => {
      const { certificate, isCurrent } = await fetchCheckpoint(this.servers, url, signal);
      this.federation.checkCommittee(certificate);
      await this.recordEpoch(certificate, callerSignal);
      if (isCurrent && ++currentCount > this.federation.maxFaultyCount) controller.abort();
    };
    void sleepFor(EPOCH_POLL_TIMEOUT_MS, AbortSignal.any([signal, callerSignal])).then(() => controller.abort());
    // One transient error of an honest server must not leave only the reply of a liar.
    await Promise.allSettled(urls.map((url) => askServer(url).catch(() => sleepFor(RETRY_DELAY_MS, signal).then(() => askServer(url)))));
    controller.abort();
  }

  private async queryServers(): Promise<number> {
    const { urls } = this.servers;
    const controller = createSharedController();
    const { signal } = controller;
    const retryDeadline = performance.now() + REPLY_TIMEOUT_MS;
    const [pendingUrls, currentUrls] = [new Set(urls), new Set<string>()];
    const errors = new Map<string, unknown>();
    let [isOptionalTimeoutOver, hasPreferredFailed] = [false, false];
    const isResponsive = (url: string) => performance.now() >= (this.unresponsiveDeadlines.get(url) ?? 0);
    const checkCompletion = () => {
      const isComplete =
        currentUrls.size > this.federation.maxFaultyCount
          ? isOptionalTimeoutOver || hasPreferredFailed || !pendingUrls.has(urls[0]!)
          : isOptionalTimeoutOver && ![...pendingUrls].some(isResponsive);
      if (isComplete) controller.abort();
    };
    const limitFurtherReplies = async () => {
      await sleepFor(OPTIONAL_REPLY_TIMEOUT_MS, signal);
      isOptionalTimeoutOver = true;
      checkCompletion();
      await sleepFor(REPLY_TIMEOUT_MS - OPTIONAL_REPLY_TIMEOUT_MS, signal);
      controller.abort();
    };
    const pollServer = async (url: string) => {
      let fallbackTime: number | undefined;
      while (!(await this.readPosition(url, signal))) {
        errors.set(url, new ApiError(503, "unavailable", `${url} is not in state current`));
        if (currentUrls.size > 0) return false;
        // A server that was paused needs time to learn that it is behind.
        fallbackTime ??= performance.now() + REPLY_TIMEOUT_MS;
        if (performance.now() >= fallbackTime) return this.readLivePosition(url, signal);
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
          if (this.failingUrls.has(url) || performance.now() >= retryDeadline - RETRY_DELAY_MS) throw error;
          if (url === urls[0]) hasPreferredFailed = true;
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
        if (hasTimedOut) this.unresponsiveDeadlines.set(url, performance.now() + UNRESPONSIVE_DURATION_MS);
      } finally {
        pendingUrls.delete(url);
        checkCompletion();
      }
    };
    void sleepFor(QUERY_TIMEOUT_MS, signal).then(() => controller.abort(new Error(`no reply within ${QUERY_TIMEOUT_MS} ms`)));
    await Promise.all(urls.map(askServer));
    controller.abort();
    if (currentUrls.size === 0) {
      const [firstError] = errors.values();
      throw new AggregateError(errors.values(), `no current server gave a certificate of this federation: ${String(firstError)}`);
    }
    urls.filter((url) => !currentUrls.has(url)).forEach((url) => this.servers.demoteServer(url));
    return this.checkpoint.log_size;
  }

  /** Like `readPosition`, for a server that takes part in the live rounds. On a very slow network none is `current`. */
  private async readLivePosition(url: string, signal: AbortSignal): Promise<boolean> {
    const status = await this.fetchStatus(url, signal).catch(() => undefined);
    const isLive = status?.state === "catching_up" && status.is_accepting_events === true && status.catch_up_target === null;
    // The checkpoint must not be older than the status, because a download may have ended in between.
    return (await this.readPosition(url, signal)) || isLive;
  }

  /** Records the checkpoint of one server, and returns whether the server is `current`. */
  private async readPosition(url: string, signal: AbortSignal): Promise<boolean> {
    try {
      const { certificate, isCurrent } = await fetchCheckpoint(this.servers, url, signal);
      this.federation.checkCommittee(certificate);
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
  private async fetchStatus(url: string, signal: AbortSignal) {
    const status = parseReply((await this.servers.sendRequest(url, "/v1/status", { signal })).body);
    if (status.federation_id !== this.federation.id) throw new Error(`${url} belongs to another federation`);
    return status;
  }
}

/** Returns a server's unverified certificate. */
export async function fetchCheckpoint(servers: ServerList, url: string, signal: AbortSignal) {
  const { body, isCurrent } = await servers.sendRequest(url, "/v1/checkpoint", { signal });
  return { certificate: CERTIFICATE.parse(parseReply(body).certificate, "certificate"), isCurrent };
}
