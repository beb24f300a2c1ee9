// Point reads with failover.

import { ApiError, hasReason } from "./errors.js";
import type { ServerState } from "./formats.js";
import { computeRetryDelay, HEDGE_DELAY_MS, POLL_TIMEOUT_MS } from "./policy.js";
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
 */
export function findValue<T>(servers: ServerList, maxFaultyCount: number, request: (url: string, signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
  const controller = createSharedController();
  const [{ signal }, unusedUrls] = [controller, [...servers.urls]];
  let [openCount, absenceCount] = [0, 0];
  return new Promise<T | undefined>((resolve, reject: (error: Error) => void) => {
    const askNextServer = async (): Promise<void> => {
      const url = unusedUrls.shift();
      if (url === undefined || signal.aborted) return;
      openCount++;
      try {
        const value = await request(url, signal).catch(async (error: unknown) => {
          if (!(error instanceof ApiError && error.code === "overloaded")) throw error;
          await sleepFor(computeRetryDelay(error), signal);
          return request(url, signal);
        });
        servers.promoteServer(url);
        resolve(value);
      } catch (error) {
        if (hasReason(error, "conflict")) return reject(error as Error);
        const isAbsent = error instanceof ApiError && error.code === "not_found" && error.state === "current";
        if (isAbsent && ++absenceCount > maxFaultyCount) return resolve(undefined);
        if (isAbsent) void sleepFor(POLL_TIMEOUT_MS, signal).then(() => resolve(undefined));
        if (--openCount > 0 || unusedUrls.length > 0) return askNextServer();
        return absenceCount > 0 ? resolve(undefined) : reject(error as Error);
      }
    };
    void askNextServer();
    void sleepFor(HEDGE_DELAY_MS, signal).then(() => Promise.all(Array.from({ length: Math.max(1, maxFaultyCount) }, askNextServer)));
  }).finally(() => controller.abort());
}
