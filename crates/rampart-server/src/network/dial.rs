//! Repeats the attempts to reach one peer, so that neither a long delay nor a past outage stops it.

use super::handshake::HandshakeError;
use futures::future::{Fuse, FusedFuture, FutureExt};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, pin::pin, sync::Arc, time::Duration};
use tokio::time::timeout;

/// The interval at which a dial that only awaits its extended attempt checks for a lost link.
const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The peer that [`dial_peer`] tries to reach.
pub(super) trait DialTarget {
    type Link;

    /// Returns the addresses for the next attempt, in the order in which to try them.
    async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>>;
    /// Connects, sets `is_connected` and authenticates, with at most one open socket.
    async fn attempt_link(
        &self,
        addresses: Vec<SocketAddr>,
        is_connected: Arc<AtomicBool>,
    ) -> Result<Self::Link, HandshakeError>;
    /// Returns whether further attempts are needed.
    fn needs_link(&self) -> bool;
    /// Returns how much longer an attempt that has timed out may continue, if it may.
    fn get_extension(&self) -> Option<Duration>;
    /// Records that an attempt has used up its extension.
    fn record_timeout(&self);
}

/// Starts a new attempt after each `attempt_timeout`, until one ends or no link is needed.
///
/// One earlier attempt continues beside the new ones for its extension, which grows until it covers
/// any round trip. The new ones notice a healed path, however long that extension has become.
/// That attempt also continues when the peer's own dial has formed a link.
pub(super) async fn dial_peer<T: DialTarget>(
    target: &T,
    attempt_timeout: Duration,
) -> Result<Option<T::Link>, HandshakeError> {
    let mut extended_attempt = pin!(Fuse::terminated());
    let mut is_extended_connected = Arc::<AtomicBool>::default();
    while target.needs_link() {
        let is_connected = Arc::<AtomicBool>::default();
        let run_attempt = async {
            let addresses = target.resolve_addresses().await?;
            let mut attempt = Box::pin(target.attempt_link(addresses, is_connected.clone()));
            io::Result::Ok((timeout(attempt_timeout, &mut attempt).await, attempt))
        };
        let mut new_attempt = pin!(run_attempt.fuse());
        let attempt = loop {
            futures::select_biased! {
                result = &mut extended_attempt => match result {
                    Ok(Ok(link)) => return Ok(Some(link)),
                    Ok(Err(HandshakeError::Io(_))) | Err(_) => target.record_timeout(),
                    Ok(Err(error)) => return Err(error),
                },
                result = new_attempt => match result? {
                    (Ok(result), _) => return result.map(Some),
                    (Err(_), attempt) => break attempt,
                },
            }
        };
        // An attempt at a dead address must not keep a slow handshake from its extension.
        let is_further = is_connected.load(Relaxed) && !is_extended_connected.load(Relaxed);
        if (extended_attempt.is_terminated() || is_further)
            && let Some(extension) = target.get_extension()
        {
            extended_attempt.set(timeout(extension, attempt).fuse());
            is_extended_connected = is_connected.clone();
        }
        // The peer may already have replaced a working link with the extended attempt.
        while !target.needs_link() {
            if extended_attempt.is_terminated() || !is_extended_connected.load(Relaxed) {
                return Ok(None);
            }
            if let Ok(result) = timeout(LINK_CHECK_INTERVAL, &mut extended_attempt).await {
                return Ok(result.ok().and_then(Result::ok));
            }
        }
        if target.get_extension().is_none() {
            extended_attempt.set(Fuse::terminated());
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{cell::Cell, ops::Range};
    use tokio::time::{Instant, sleep};

    const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

    /// A path on which an attempt takes `duration`, or never ends if it starts before `healed_at`.
    struct ModelPath {
        healed_at: Instant,
        duration: Duration,
        extension: Cell<Duration>,
        /// Each open attempt holds a clone.
        socket: Arc<()>,
        lookup_count: Cell<u32>,
        lookup_duration: Duration,
        /// Whether the first attempt, and every second one, goes to an address that drops packets.
        has_dead_address: bool,
        /// The time during which the peer's own dial provides a link.
        linked_times: Range<Instant>,
    }

    impl ModelPath {
        fn new(outage: Duration, duration: Duration) -> Self {
            let (extension, healed_at) = (Cell::new(2 * ATTEMPT_TIMEOUT), Instant::now() + outage);
            Self {
                healed_at,
                duration,
                extension,
                socket: Arc::new(()),
                lookup_count: 0.into(),
                lookup_duration: Duration::ZERO,
                has_dead_address: false,
                linked_times: healed_at..healed_at,
            }
        }
    }

    impl DialTarget for ModelPath {
        type Link = ();

        async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>> {
            self.lookup_count.update(|count| count + 1);
            sleep(self.lookup_duration).await;
            Ok(Vec::new())
        }

        async fn attempt_link(
            &self,
            _: Vec<SocketAddr>,
            is_connected: Arc<AtomicBool>,
        ) -> Result<(), HandshakeError> {
            let _socket = self.socket.clone();
            assert!(Arc::strong_count(&self.socket) <= 3, "more than two attempts are open");
            if self.has_dead_address && self.lookup_count.get() % 2 == 1 {
                std::future::pending().await
            }
            is_connected.store(true, Relaxed);
            if Instant::now() < self.healed_at {
                std::future::pending().await
            }
            sleep(self.duration).await;
            Ok(())
        }

        fn needs_link(&self) -> bool {
            !self.linked_times.contains(&Instant::now())
        }

        fn get_extension(&self) -> Option<Duration> {
            Some(self.extension.get())
        }

        fn record_timeout(&self) {
            self.extension.update(|extension| extension * 2);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_to_a_link_does_not_depend_on_the_length_of_the_outage() {
        for outage in [1, 62, 260, 3601].map(Duration::from_secs) {
            let path = ModelPath::new(outage, Duration::from_secs(3));
            assert!(dial_peer(&path, ATTEMPT_TIMEOUT).await.unwrap().is_some());
            assert!(path.healed_at.elapsed() <= ATTEMPT_TIMEOUT + path.duration, "{outage:?}");
            assert!(ATTEMPT_TIMEOUT * path.lookup_count.get() > outage, "each attempt resolves");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_handshake_completes_beside_a_dead_address() {
        let path = ModelPath::new(Duration::ZERO, Duration::from_secs(7));
        let path = ModelPath { has_dead_address: true, ..path };
        let result = timeout(Duration::from_secs(12), dial_peer(&path, ATTEMPT_TIMEOUT)).await;
        assert!(result.unwrap().unwrap().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_handshake_continues_during_the_next_lookup() {
        let path = ModelPath::new(Duration::ZERO, Duration::from_secs(7));
        let path = ModelPath { lookup_duration: Duration::from_secs(10), ..path };
        let result = timeout(Duration::from_secs(18), dial_peer(&path, ATTEMPT_TIMEOUT)).await;
        assert!(result.unwrap().unwrap().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_handshake_completes_although_the_peer_has_formed_a_link() {
        let path = ModelPath::new(Duration::ZERO, Duration::from_millis(9600));
        let linked_times =
            path.healed_at + Duration::from_secs(5)..path.healed_at + 99 * ATTEMPT_TIMEOUT;
        let path = ModelPath { linked_times, ..path };
        assert!(dial_peer(&path, ATTEMPT_TIMEOUT).await.unwrap().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_handshake_does_not_delay_the_dial_after_a_lost_link() {
        let path = ModelPath::new(Duration::from_secs(20), Duration::ZERO);
        path.extension.set(99 * ATTEMPT_TIMEOUT);
        let path =
            ModelPath { linked_times: Instant::now() + ATTEMPT_TIMEOUT..path.healed_at, ..path };
        assert!(dial_peer(&path, ATTEMPT_TIMEOUT).await.unwrap().is_some());
        assert!(path.healed_at.elapsed() <= LINK_CHECK_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_handshake_of_any_duration_completes() {
        for duration in [5, 30, 1000].map(Duration::from_secs) {
            let path = ModelPath::new(Duration::ZERO, duration);
            let result = timeout(4 * duration, dial_peer(&path, ATTEMPT_TIMEOUT)).await;
            assert!(result.unwrap().unwrap().is_some());
        }
    }
}
