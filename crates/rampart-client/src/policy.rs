//! The failover policy of `docs/clients.md`. The TypeScript client's `policy.ts` has the same values.

use crate::ClientError;
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The default for the longest silence of a server, beyond its request's `wait`. Hedged requests
/// hide a silent server, so this value only has to fit the slowest link.
pub(crate) const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(15);
/// A reply fails when it is one inactivity timeout behind this rate, which is 8 kbit/s.
pub(crate) const MIN_BYTES_PER_SECOND: u32 = 1000;
/// The time after which a read goes to `f + 1` servers.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The times within its hedge delay that a submission can double its open requests. Servers that get
/// an event within one round all propose it, and later ones find it in a batch (journal/retried-events.md).
pub const HEDGE_STEP_COUNT: u32 = 10;
/// The time for which a poll of all servers waits for `f + 1` replies, after the first.
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// The time by which a poll may precede a request whose reply it confirms. A resume takes longer,
/// because it stops and starts a quorum.
pub(crate) const MAX_POLL_AGE: Duration = Duration::from_millis(500);
/// The wait for another server's chain, in multiples of the time that this server's checkpoint took.
/// A liar's download so delays a fast link little.
pub(crate) const CHAIN_WAIT_FACTOR: u32 = 4;
/// The interval at which a chain that is still arriving is imported, and its progress is checked.
pub(crate) const CHAIN_IMPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The delay after a transient refusal without a longer `Retry-After`.
pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The limit on a backoff and on `Retry-After`, so that a liar cannot suspend a submission.
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The size of the first page.
pub(crate) const INITIAL_TRANSFER_BYTES: usize = 64 << 10;
/// The size of the first bulk request. Its upload takes 8.5 s on the minimum link, with the handshake.
/// The first hedge is due after 10 s, which is also a server's limit on a request's body.
pub(crate) const INITIAL_BULK_BYTES: usize = 48 << 10;

/// Returns the time that `byte_count` bytes take at the minimum rate.
pub(crate) fn compute_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs(byte_count as u64) / MIN_BYTES_PER_SECOND
}

/// Returns the delay after `failure_count` consecutive failures, which doubles from `first_delay`.
pub(crate) fn compute_backoff(first_delay: Duration, failure_count: usize) -> Duration {
    let factor = 2_u32.saturating_pow(failure_count.saturating_sub(1) as u32);
    first_delay.saturating_mul(factor).min(MAX_RETRY_DELAY).max(first_delay)
}

/// Returns the first success of `requests`, or else the last error. The next request replaces a
/// failed one, and `max_open_count` run concurrently after the hedge delay.
pub async fn race_requests<T>(
    requests: impl IntoIterator<Item = impl Future<Output = Result<T, ClientError>>>,
    max_open_count: usize,
) -> Result<T, ClientError> {
    let (mut requests, mut replies) = (requests.into_iter(), FuturesUnordered::new());
    let (hedge_time, mut last_error) = (Instant::now() + HEDGE_DELAY, ClientError::NoServers);
    loop {
        let is_hedging = Instant::now() >= hedge_time;
        let open_count = if is_hedging { max_open_count.max(1) } else { 1 };
        replies.extend(requests.by_ref().take(open_count - replies.len()));
        let reply = match is_hedging {
            true => Ok(replies.next().await),
            false => timeout_at(hedge_time, replies.next()).await,
        };
        match reply {
            Ok(Some(Ok(value))) => return Ok(value),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backoff_doubles_up_to_its_limit() {
        let delays = [1, 2, 3, 4, 99].map(|count| compute_backoff(MAX_RETRY_DELAY / 8, count));
        assert_eq!(delays.map(|delay| delay.as_millis()), [250, 500, 1000, 2000, 2000]);
    }
}
