// The failover policy of docs/clients.md. The Rust client's `policy.rs` has the same values.

import { ApiError } from "./errors.js";

/** The longest silence of a server, beyond its request's `wait_ms`. Hedged requests hide a silent server, so this only has to fit the slowest link. */
export const INACTIVITY_TIMEOUT_MS = 15_000;
/** A reply fails when it is one inactivity timeout behind this rate, which is 8 kbit/s. */
export const MIN_BYTES_PER_MS = 1;
/** The time after which a read goes to `f + 1` servers. */
export const HEDGE_DELAY_MS = 1000;
/** The times within its hedge delay that a submission can double its open requests. Servers that get an event within one round all propose it, and later ones find it in a batch. */
export const HEDGE_STEP_COUNT = 10;
/** The time in which a healthy federation saves an event, and a paused server learns that it is behind. */
export const ATTEMPT_TIMEOUT_MS = 5000;
/** The time for which a poll of all servers waits for `f + 1` replies. */
export const POLL_TIMEOUT_MS = 3000;
/** The time by which a poll may precede a request whose reply it confirms. A resume takes longer, because it stops and starts a quorum. */
export const MAX_POLL_AGE_MS = 500;
/** The wait for another server's chain, in multiples of the time that this server's checkpoint took. A liar's download so delays a fast link little. */
export const CHAIN_WAIT_FACTOR = 4;
/** The interval at which a chain that is still arriving is imported, and its progress is checked. */
export const CHAIN_IMPORT_INTERVAL_MS = 100;
/** The first delay of a backoff. */
export const RETRY_DELAY_MS = 250;
/** The limit on a backoff and on `Retry-After`, so that a liar cannot suspend a submission. */
export const MAX_RETRY_DELAY_MS = 2000;
/** The size of the first page. */
export const INITIAL_TRANSFER_BYTES = 64 << 10;
/** The size of a bulk request. Its upload takes 8.5 s on the minimum link, with the handshake. The first hedge is due after 10 s, which is also a server's limit on a request's body. */
export const BULK_BYTES = 48 << 10;

/** Returns the delay before the next request to a server whose last `failureCount` requests have failed, the last with `error`. */
export function computeRetryDelay(error: unknown, failureCount = 1): number {
  return Math.min(MAX_RETRY_DELAY_MS, Math.max(RETRY_DELAY_MS * 2 ** (failureCount - 1), error instanceof ApiError ? error.retryAfterMs : 0));
}
