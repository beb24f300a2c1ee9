//! Measures how long peers take to deliver requested data, and which of them deliver nothing.

use crate::Timestamp;
use crate::protocol::DataRequest;
use rampart_types::{ServerIndex, ServerSet};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The limit on the unanswered requests that are remembered for one peer. The oldest are dropped.
const MAX_REQUEST_COUNT: usize = 64;

#[derive(Default)]
struct PeerRequests {
    /// The unanswered requests with the time of sending, oldest first.
    unanswered: VecDeque<(DataRequest, Timestamp)>,
    /// The number of requests since the peer's last answer.
    count_since_answer: usize,
    /// The delay of the last reply with data.
    delay: Option<Duration>,
}

/// Late replies and duplicates count too, because they show that the timeout is too short.
#[derive(Default)]
pub(super) struct ReplyDelays {
    peers: BTreeMap<ServerIndex, PeerRequests>,
    last_reply_at: Timestamp,
    /// The last result of [`Self::estimate_delay`].
    estimate: Duration,
}

impl ReplyDelays {
    /// Records that `request` is sent. A repetition replaces it, because it may have been lost.
    pub fn record_request(&mut self, peer: ServerIndex, request: DataRequest, now: Timestamp) {
        let requests = self.peers.entry(peer).or_default();
        requests.unanswered.retain(|(other, _)| *other != request);
        if requests.unanswered.len() == MAX_REQUEST_COUNT {
            requests.unanswered.pop_front();
        }
        requests.unanswered.push_back((request, now));
        requests.count_since_answer += 1;
    }

    /// Records a reply or a refusal. Only the delay of one that `has_data` measures the link.
    pub fn record_answer(
        &mut self,
        peer: ServerIndex,
        request: DataRequest,
        has_data: bool,
        now: Timestamp,
    ) {
        if let Some(requests) = self.peers.get_mut(&peer)
            && let Some(index) = requests.unanswered.iter().position(|it| it.0 == request)
            && let Some((_, sent_at)) = requests.unanswered.remove(index)
        {
            requests.count_since_answer = 0;
            if has_data {
                requests.delay = Some(now.saturating_sub(sent_at));
                self.last_reply_at = now;
            }
        }
    }

    /// Forgets the requests of a closed link.
    pub fn remove_peer(&mut self, peer: ServerIndex) {
        self.peers.remove(&peer);
    }

    /// Returns the peers that have answered none of more than `request_count` requests, of which
    /// the last was sent after `time`.
    pub fn list_silent_peers(&self, request_count: usize, time: Timestamp) -> ServerSet {
        let is_silent = |requests: &PeerRequests| {
            requests.count_since_answer > request_count
                && requests.unanswered.back().is_some_and(|(_, sent_at)| *sent_at > time)
        };
        self.peers.iter().filter(|(_, it)| is_silent(it)).map(|(peer, _)| *peer).collect()
    }

    /// Returns the last result of [`Self::estimate_delay`].
    pub fn get_estimate(&self) -> Duration {
        self.estimate
    }

    /// Returns the longest delay that `max_faulty + 1` of `peers` reach, or all of them if they are
    /// fewer. Forgets all delays once no reply has arrived for twice that time.
    pub fn estimate_delay(
        &mut self,
        peers: ServerSet,
        max_faulty: usize,
        now: Timestamp,
    ) -> Duration {
        if !self.estimate.is_zero() && now > self.last_reply_at + 2 * self.estimate {
            self.peers.values_mut().for_each(|requests| requests.delay = None);
        }
        let listed = self.peers.iter().filter(|(peer, _)| peers.contains(**peer));
        let mut delays: Vec<_> = listed.filter_map(|(_, requests)| requests.delay).collect();
        let index = delays.len().checked_sub((max_faulty + 1).min(peers.len()).max(1));
        self.estimate = index.map_or(Duration::ZERO, |it| *delays.select_nth_unstable(it).1);
        self.estimate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_slow_peers_do_not_raise_the_estimate_and_an_outage_resets_it() {
        let (mut delays, seconds) = (ReplyDelays::default(), Duration::from_secs);
        let peers: ServerSet = (0..3).map(ServerIndex).collect();
        peers.iter().for_each(|peer| delays.record_request(peer, DataRequest::Head, seconds(0)));
        for (peer, arrival, expected) in [(0, 2, 0), (1, 3, 2), (2, 5, 3)] {
            delays.record_answer(ServerIndex(peer), DataRequest::Head, true, seconds(arrival));
            assert_eq!(delays.estimate_delay(peers, 1, seconds(arrival)), seconds(expected));
        }
        assert_eq!(delays.estimate_delay(peers, 1, seconds(12)), Duration::ZERO);
    }
}
