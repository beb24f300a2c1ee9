use super::*;
use crate::LinkEvent;

const TIMEOUT: Duration = Duration::from_millis(100);
const ROUND_TRIP: Duration = Duration::from_millis(20);

struct Fixture {
    tracker: RequestTracker<u32>,
    peers: PeerTable,
    policy: RequestPolicy,
    sources: ServerSet,
    now: Timestamp,
}

impl Fixture {
    /// Connects server 0 to all others.
    fn new(server_count: usize) -> Self {
        let committee = Committee::new(server_count).unwrap();
        let mut peers = PeerTable::new(committee);
        for peer in committee.iter().skip(1) {
            peers.handle_link_event(peer, LinkEvent::Connected);
            peers.handle_link_event(peer, LinkEvent::RoundTrip(ROUND_TRIP));
        }
        let policy = RequestPolicy {
            timeout: TIMEOUT,
            fan_out: 1..=usize::MAX,
            reply_duration: Duration::ZERO,
            max_outstanding_count: usize::MAX,
            max_requests_per_source: usize::MAX,
        };
        let (tracker, sources) = (RequestTracker::new(committee, 1), peers.get_reachable());
        Self { tracker, peers, policy, sources, now: Timestamp::ZERO }
    }

    fn request_keys(&mut self, keys: &[u32]) -> Vec<(ServerIndex, u32)> {
        keys.iter().for_each(|key| self.tracker.insert(*key, self.now));
        self.tracker.poll_requests(&self.peers, &self.policy, self.now, |_| self.sources)
    }

    fn wait_for_requests(&mut self) -> Vec<(ServerIndex, u32)> {
        loop {
            self.now = self.tracker.get_deadline().unwrap();
            let requests = self.request_keys(&[]);
            if !requests.is_empty() {
                return requests;
            }
        }
    }
}

#[test]
fn f_peers_with_the_shortest_round_trips_do_not_attract_all_nearby_requests() {
    let committee = Committee::new(100).unwrap();
    let (mut peers, mut random) = (PeerTable::new(committee), ChaCha8Rng::seed_from_u64(1));
    for peer in committee.iter() {
        let round_trip = Duration::from_millis(if peer.0 < 33 { 0 } else { peer.0.into() });
        peers.handle_link_event(peer, LinkEvent::Connected);
        peers.handle_link_event(peer, LinkEvent::RoundTrip(round_trip));
    }
    let draws = (0..1000).filter_map(|_| peers.draw_nearby(committee.to_set(), &mut random));
    let honest_count = draws.filter(|peer| peer.0 >= 33).count();
    assert!((150..250).contains(&honest_count), "{honest_count} of 1000 draws");
}

#[test]
fn a_faked_round_trip_does_not_delay_the_next_source() {
    let (mut fixture, faulty_peer) = (Fixture::new(4), ServerIndex(1));
    fixture.peers.handle_link_event(faulty_peer, LinkEvent::RoundTrip(Duration::from_secs(3600)));
    fixture.sources = ServerSet::from_iter([faulty_peer]);
    assert_eq!(fixture.request_keys(&[7]), [(faulty_peer, 7)]);
    fixture.sources.insert(ServerIndex(2));
    assert_eq!(fixture.wait_for_requests(), [(ServerIndex(2), 7)]);
    assert_eq!(fixture.now, ROUND_TRIP + TIMEOUT);
}

#[test]
fn every_source_is_asked_within_a_logarithmic_number_of_timeouts() {
    let mut fixture = Fixture::new(400);
    fixture.tracker.insert(7, Timestamp::ZERO);
    let requests: Vec<_> = (0..9).flat_map(|_| fixture.wait_for_requests()).collect();
    assert_eq!(requests.len(), 399);
    assert_eq!(requests.iter().map(|(peer, _)| *peer).collect::<ServerSet>(), fixture.sources);
}

#[test]
fn a_late_reply_counts_once_and_an_unsolicited_one_never() {
    let mut fixture = Fixture::new(10);
    let (first_peer, _) = fixture.request_keys(&[7])[0];
    let other_peer = fixture.sources.iter().find(|peer| *peer != first_peer).unwrap();
    assert!(!fixture.tracker.accept_reply(7, other_peer));
    fixture.wait_for_requests();
    assert!(fixture.tracker.accept_reply(7, first_peer));
    assert!(!fixture.tracker.accept_reply(7, first_peer));
}

#[test]
fn a_refusal_moves_the_request_at_once() {
    let mut fixture = Fixture::new(4);
    let (first_peer, _) = fixture.request_keys(&[7])[0];
    fixture.tracker.handle_refusal(7, first_peer, fixture.now);
    let requests = fixture.request_keys(&[]);
    assert!(matches!(requests[..], [(peer, 7)] if peer != first_peer));
}

#[test]
fn passes_back_off_but_a_new_source_does_not_wait() {
    let mut fixture = Fixture::new(4);
    fixture.sources = ServerSet::from_iter([ServerIndex(1)]);
    fixture.request_keys(&[7]);
    (0..6).for_each(|_| _ = fixture.wait_for_requests());
    assert!(fixture.now > 30 * TIMEOUT);
    fixture.now += 2 * TIMEOUT;
    assert_eq!(fixture.request_keys(&[]), []);
    let added_at = fixture.now;
    fixture.sources.insert(ServerIndex(2));
    assert_eq!(fixture.wait_for_requests(), [(ServerIndex(2), 7)]);
    assert!(fixture.now <= added_at + TIMEOUT);
}

#[test]
fn each_silent_source_costs_one_timeout_although_it_is_nearest() {
    let mut fixture = Fixture::new(31);
    let silent_peers: ServerSet = (1..=10).map(ServerIndex).collect();
    for peer in silent_peers.iter() {
        fixture.peers.handle_link_event(peer, LinkEvent::RoundTrip(Duration::ZERO));
    }
    fixture.policy.fan_out = 1..=1;
    for key in 0..100 {
        let (mut peer, _) = fixture.request_keys(&[key])[0];
        while silent_peers.contains(peer) {
            (peer, _) = fixture.wait_for_requests()[0];
        }
        assert!(fixture.tracker.accept_reply(key, peer) && fixture.tracker.remove(key));
    }
    assert!((1..=10).contains(&fixture.tracker.get_timeout_count()));
    assert_eq!(fixture.tracker.get_deadline(), None);
}

#[test]
fn the_lowest_keys_fill_the_window_within_the_limit_of_each_source() {
    let mut fixture = Fixture::new(4);
    (fixture.policy.max_outstanding_count, fixture.policy.max_requests_per_source) = (2, 1);
    let requests = fixture.request_keys(&[9, 3, 5]);
    assert!(matches!(requests[..], [(first, 3), (second, 5)] if first != second));
    fixture.tracker.remove(3);
    assert!(matches!(fixture.request_keys(&[])[..], [(peer, 9)] if peer != requests[1].0));
}

#[test]
fn a_congested_downlink_limits_requests_lengthens_timeouts_and_ends_hedging() {
    let mut fixture = Fixture::new(40);
    fixture.peers.set_downlink_congested(true);
    assert_eq!(fixture.request_keys(&Vec::from_iter(0..100)).len(), 11);
    assert_eq!(fixture.wait_for_requests().len(), 11);
    assert_eq!(fixture.now, ROUND_TRIP + TIMEOUT + CONGESTION_DELAY);
    fixture.peers.set_downlink_congested(false);
    assert_eq!(fixture.request_keys(&[]).len(), 89);
}

#[test]
fn one_poll_sends_at_most_the_burst_limit_to_a_source() {
    let mut fixture = Fixture::new(4);
    fixture.tracker = fixture.tracker.with_burst_limit(3);
    fixture.sources = ServerSet::from_iter([ServerIndex(1)]);
    assert_eq!(fixture.request_keys(&[0, 1, 2, 3, 4]).len(), 3);
    assert_eq!(fixture.wait_for_requests(), [3, 4].map(|key| (ServerIndex(1), key)));
}

#[test]
fn a_reply_postpones_only_the_later_requests_to_its_sender() {
    let committee = Committee::new(4).unwrap();
    let (mut tracker, mut peers) = (RequestTracker::new(committee, 0), PeerTable::new(committee));
    let (source, timeout) = (ServerIndex(1), Duration::from_secs(1));
    peers.handle_link_event(source, crate::LinkEvent::Connected);
    let policy = RequestPolicy {
        timeout,
        fan_out: 1..=1,
        reply_duration: timeout,
        max_outstanding_count: 3,
        max_requests_per_source: 3,
    };
    (0..3).for_each(|key| tracker.insert(key, Timestamp::ZERO));
    let get_sources = |_| ServerSet::from_iter([source]);
    assert_eq!(tracker.poll_requests(&peers, &policy, Timestamp::ZERO, get_sources).len(), 3);
    tracker.observe_progress(1, source, timeout * 3);
    tracker.remove(1);
    for (now, expected_count) in [(timeout * 2, 1), (timeout * 3, 2)] {
        tracker.poll_requests(&peers, &policy, now, |_| ServerSet::EMPTY);
        assert_eq!(tracker.get_timeout_count(), expected_count);
    }
}

#[test]
fn a_rotation_spreads_a_stream_of_requests_over_that_many_sources() {
    let source_counts = [0, 20].map(|rotation_count| {
        let mut fixture = Fixture::new(100);
        fixture.tracker.set_rotation_count(rotation_count);
        let request_key = |key| {
            let (peer, _) = fixture.request_keys(&[key])[0];
            assert!(fixture.tracker.accept_reply(key, peer) && fixture.tracker.remove(key));
            peer
        };
        (0..200).map(request_key).collect::<ServerSet>().len()
    });
    assert_eq!(source_counts, [1, 20]);
}
