// Point reads with failover.

import { ApiError, hasReason } from "./errors.js";
import type { Federation } from "./federation.js";
import type { ServerState } from "./formats.js";
import { computeRetryDelay, HEDGE_DELAY_MS, POLL_TIMEOUT_MS } from "./policy.js";
import type { PositionTracker } from "./position.js";
import type { ServerList } from "./servers.js";
import { createSharedController, sleepFor } from "./timers.js";

/** A registered account, as one server reports it. */
export interface AccountStatus {
  key: string;
  /** Negative for an account that the genesis imports with an age. */
  registration_day: number;
  age: number;
  /** The first day on which each kind of event is accepted. */
  unlock_days: { vote: number; post: number; moderation: number };
}

/** The unverified reply of `GET /v1/status`. docs/api.md has its further fields. */
export interface ServerStatus extends Record<string, unknown> {
  committed_position: number;
  day: number;
  state: ServerState;
  version: string;
  federation_id: string;
  role: "member" | "mirror" | "leaving" | "removed";
  /** Null unless the server is a member. */
  server_index: number | null;
  server_count: number;
  is_accepting_events: boolean;
  registration_work_bits: number;
  causes: { code: string; severity: "error" | "warning" | "info"; message: string; age_ms: number }[];
}

/**
 * Returns the first value that `request` gets from a server. The next server replaces a failed one, and `f + 1` are asked after the
 * hedge delay. Returns undefined after `not_found` from `f + 1` `current` servers, or from fewer once the others have failed or timed out.
 * A poll precedes that, because it can raise `f`, or show that those servers are outdated.
 */
export function findValue<T>(federation: Federation, servers: ServerList, positionTracker: PositionTracker, request: (url: string, signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
  const controller = createSharedController();
  const [{ signal }, unusedUrls, requestTime, absenceTimes] = [controller, [...servers.urls], performance.now(), new Map<string, number>()];
  let openCount = 0;
  const isAbsence = (error: unknown) => error instanceof ApiError && error.code === "not_found" && error.state === "current";
  const askServer = (url: string) =>
    request(url, signal).catch(async (error: unknown) => {
      if (isAbsence(error)) await positionTracker.identifyServer(url, signal);
      throw error;
    });
  return new Promise<T | undefined>((resolve, reject: (error: Error) => void) => {
    const listWitnesses = () => positionTracker.listWitnesses(absenceTimes.keys());
    const hasWeakQuorum = () => listWitnesses().length > federation.maxFaultyCount;
    const checkAbsence = async (url: string) => {
      await positionTracker.confirmEpoch(requestTime, undefined);
      federation.checkConflict();
      if (hasWeakQuorum()) return resolve(undefined);
      await sleepFor(absenceTimes.get(url)! + POLL_TIMEOUT_MS - performance.now(), signal);
      if (listWitnesses().includes(url)) resolve(undefined);
    };
    const askNextServer = async (): Promise<void> => {
      const url = unusedUrls.shift();
      if (url === undefined || signal.aborted) return;
      openCount++;
      try {
        const value = await askServer(url).catch(async (error: unknown) => {
          if (!(error instanceof ApiError && error.code === "overloaded")) throw error;
          await sleepFor(computeRetryDelay(error), signal);
          return askServer(url);
        });
        servers.promoteServer(url);
        resolve(value);
      } catch (error) {
        if (hasReason(error, "conflict")) return reject(error as Error);
        const isAbsent = isAbsence(error);
        if (isAbsent) absenceTimes.set(url, performance.now());
        if (isAbsent && positionTracker.isConfirmed(requestTime) && hasWeakQuorum()) return resolve(undefined);
        if (isAbsent) checkAbsence(url).catch(reject);
        if (--openCount > 0 || unusedUrls.length > 0) return askNextServer();
        if (absenceTimes.size > 0) await positionTracker.confirmEpoch(requestTime, undefined);
        if (listWitnesses().length > 0) return resolve(undefined);
        reject(isAbsent ? new ApiError(503, "unavailable", `${url} reports an absence, but its keys or epoch may be outdated`) : (error as Error));
      }
    };
    void askNextServer();
    void sleepFor(HEDGE_DELAY_MS, signal).then(() => Promise.all(Array.from({ length: Math.max(1, federation.maxFaultyCount) }, askNextServer)));
  }).finally(() => controller.abort());
}
