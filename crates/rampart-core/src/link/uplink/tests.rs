//! The shares, delays and limits of the scheduler, at 400 servers and 200 Mbit/s.

use super::*;
use crate::protocol::ConsensusMessage;

const UPLOAD_BYTES_PER_SECOND: usize = 25_000_000;
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
const STEP: Duration = Duration::from_millis(1);
const VERTEX_BYTES: usize = 500;

/// One write.
struct Write {
    time: Timestamp,
    peer: u16,
    segments: Vec<Segment<()>>,
}

/// A scheduler whose machines answer at once. The nonce of a request describes its reply.
struct Driver {
    scheduler: UplinkScheduler<()>,
    now: Timestamp,
    writes: Vec<Write>,
    replies: Vec<OutgoingMessage<()>>,
    answer_count: usize,
    reported_bytes: usize,
    are_machines_paused: bool,
}

fn build_message(class: TrafficClass, byte_count: usize) -> OutgoingMessage<()> {
    OutgoingMessage { payload: (), class, byte_count, batch_key: None }
}

fn build_set(peers: impl IntoIterator<Item = u16>) -> ServerSet {
    peers.into_iter().map(ServerIndex).collect()
}

impl Driver {
    /// The round trip to peer `i` is `i / 4` ms.
    fn new() -> Self {
        Self::with_rate(UPLOAD_BYTES_PER_SECOND as u64)
    }

    fn with_rate(rate: u64) -> Self {
        let committee = Committee::new(400).unwrap();
        let mut scheduler = UplinkScheduler::new(committee, ServerIndex(0), rate, ROUND_INTERVAL);
        for peer in committee.iter().skip(1) {
            let round_trip = LinkEvent::RoundTrip(Duration::from_millis(peer.0.into()) / 4);
            scheduler.handle_link_event(peer, LinkEvent::Connected);
            scheduler.handle_link_event(peer, round_trip);
        }
        let (now, writes, replies) = (Timestamp::ZERO, Vec::new(), Vec::new());
        Self {
            scheduler,
            now,
            writes,
            replies,
            answer_count: 0,
            reported_bytes: 0,
            are_machines_paused: false,
        }
    }

    fn push_proposal(&mut self, batch_bytes: usize) -> usize {
        let messages = [
            build_message(TrafficClass::Control, VERTEX_BYTES),
            build_message(TrafficClass::OwnBatch, batch_bytes),
        ];
        self.scheduler.push_messages(self.now, build_set(1..400), &messages)
    }

    fn push_request(
        &mut self,
        peer: u16,
        class: TrafficClass,
        reply_bytes: usize,
    ) -> Option<Message> {
        let request = ConsensusMessage::RecoveryRequest { nonce: self.replies.len() as u64 };
        self.replies.push(build_message(class, reply_bytes));
        self.scheduler.push_request(
            self.now,
            ServerIndex(peer),
            class,
            Message::Consensus(request),
            10,
        )
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            match self.scheduler.poll_turn(self.now) {
                Some(Turn::Write { peer, segments }) => self.writes.push(Write {
                    time: self.now,
                    peer: peer.0,
                    segments: segments.to_vec(),
                }),
                Some(Turn::Answer { peer, requests }) => self.answer_requests(peer, requests),
                Some(Turn::Report { byte_count }) => self.reported_bytes += byte_count,
                None => {
                    let deadline = self.scheduler.get_deadline().unwrap_or(end);
                    assert!(deadline > self.now, "the deadline {deadline:?} has passed");
                    self.now = deadline.min(end);
                }
            }
        }
    }

    fn answer_requests(&mut self, peer: ServerIndex, requests: Vec<Message>) {
        self.answer_count += requests.len();
        if self.are_machines_paused {
            return;
        }
        for request in requests {
            let Message::Consensus(ConsensusMessage::RecoveryRequest { nonce }) = request else {
                panic!("unexpected request {request:?}");
            };
            let replies = [self.replies[nonce as usize].clone()];
            self.scheduler.push_messages(self.now, build_set([peer.0]), &replies);
        }
        self.scheduler.complete_answer(peer);
    }

    /// Fills the request queues of `peers`, each until its first refusal.
    fn start_flood(&mut self, peers: RangeInclusive<u16>, class: TrafficClass, reply_bytes: usize) {
        for peer in peers {
            let mut requests = 0..MAX_QUEUED_REQUEST_COUNT;
            requests.find_map(|_| self.push_request(peer, class, reply_bytes));
        }
    }

    /// Returns the percentage of the uplink that the payload of `class` for `peers` has used.
    fn compute_percent(&self, peers: RangeInclusive<u16>, class: TrafficClass) -> f64 {
        let writes = self.writes.iter().filter(|write| peers.contains(&write.peer));
        let segments =
            writes.flat_map(|write| &write.segments).filter(|it| it.message.class == class);
        let byte_count: usize = segments.map(|segment| segment.range.len()).sum();
        (100.0 * byte_count as f64 / self.now.as_secs_f64() / UPLOAD_BYTES_PER_SECOND as f64)
            .round()
    }

    /// Returns the longest wait of a write in a first-in first-out router.
    fn compute_router_delay(&self) -> Duration {
        let mut busy_until = Timestamp::ZERO;
        let delays = self.writes.iter().map(|write| {
            let wire_bytes =
                compute_wire_bytes(write.segments.iter().map(|it| it.range.len()).sum());
            busy_until = busy_until.max(write.time)
                + Duration::from_secs_f64(wire_bytes as f64 / UPLOAD_BYTES_PER_SECOND as f64);
            busy_until - write.time
        });
        delays.max().unwrap()
    }
}

#[test]
fn a_proposal_at_peak_load_takes_one_write_for_each_peer_with_the_farthest_first() {
    let mut driver = Driver::new();
    driver.push_proposal(3100);
    driver.run_for(ROUND_INTERVAL);
    assert!(driver.writes.iter().map(|write| write.peer).eq((1..400).rev()));
}

#[test]
fn a_vertex_waits_only_within_its_slack_whatever_round_trips_other_peers_claim() {
    let mut driver = Driver::new();
    for peer in (1..=133).map(ServerIndex) {
        driver.scheduler.handle_link_event(peer, LinkEvent::RoundTrip(Duration::from_secs(3600)));
    }
    let distant_peer = ServerIndex(200);
    driver
        .scheduler
        .handle_link_event(distant_peer, LinkEvent::RoundTrip(Duration::from_millis(290)));
    driver.push_proposal(10_000);
    driver.run_for(STEP);
    assert!(driver.writes.iter().any(|write| write.peer == distant_peer.0));
    driver.run_for(ROUND_INTERVAL * 2 / 5);
    assert_eq!(build_set(driver.writes.iter().map(|write| write.peer)), build_set(1..400));

    // Behind a backlog of batches it does not wait at all.
    driver.writes.clear();
    driver.push_proposal(100_000);
    driver.run_for(STEP);
    assert_eq!(build_set(driver.writes.iter().map(|write| write.peer)), build_set(1..400));
}

#[test]
fn classes_share_the_uplink_by_weight_and_leave_the_router_queue_short() {
    for (peer_count, expected_percents) in
        [(399, [42.0, 42.0]), (266, [42.0, 42.0]), (133, [61.0, 24.0])]
    {
        let class = TrafficClass::History;
        let mut driver = Driver::new();
        driver.start_flood(1..=peer_count, class, 100_000);
        driver.push_proposal(1_000_000);
        driver.run_for(Duration::from_secs(5));
        let percents =
            [TrafficClass::OwnBatch, class].map(|it| driver.compute_percent(1..=399, it));
        let is_close = |index: usize| (percents[index] - expected_percents[index]).abs() <= 1.0;
        assert!(is_close(0) && is_close(1), "{peer_count}: {percents:?}");
        assert!(driver.compute_router_delay() <= MIN_BURST_DURATION);
    }
}

#[test]
fn up_to_f_requesters_get_a_third_of_an_idle_uplink() {
    for peer_count in [1, 133] {
        let mut driver = Driver::new();
        driver.start_flood(1..=peer_count, TrafficClass::History, 2_000_000);
        driver.run_for(Duration::from_secs(10));
        let percent = driver.compute_percent(1..=peer_count, TrafficClass::History);
        assert!((31.0..=35.0).contains(&percent), "{peer_count}: {percent}");
    }
}

#[test]
fn peers_whose_requests_keep_overflowing_get_an_eighth_of_their_share_beside_own_batches() {
    // (bytes of a batch, further requests in each round, percentages of the uplink)
    for (batch_bytes, request_count, expected_percents) in
        [(3100, 20, 4.0..=6.0), (3100, 0, 30.0..=35.0), (10, 20, 30.0..=35.0)]
    {
        let mut driver = Driver::new();
        driver.start_flood(1..=133, TrafficClass::History, 100_000);
        for _ in 0..150 {
            for peer in (1..=133).cycle().take(133 * request_count) {
                driver.push_request(peer, TrafficClass::History, 100_000);
            }
            driver.push_proposal(batch_bytes);
            driver.run_for(ROUND_INTERVAL);
        }
        let percent = driver.compute_percent(1..=133, TrafficClass::History);
        assert!(expected_percents.contains(&percent), "{batch_bytes}, {request_count}: {percent}");
    }
}

#[test]
fn f_requesters_get_4_percent_of_the_uplink_of_a_lagging_server() {
    let mut driver = Driver::new();
    driver.scheduler.set_cpu_state(CpuState::Lagging);
    driver.start_flood(1..=133, TrafficClass::History, 100_000);
    driver.run_for(Duration::from_secs(60));
    assert_eq!(driver.compute_percent(1..=133, TrafficClass::History), 4.0);
}

#[test]
fn a_paused_peer_keeps_its_credit_for_a_reply_above_its_burst() {
    let mut driver = Driver::new();
    driver.start_flood(1..=133, TrafficClass::History, 100_000);
    for _ in 0..20 {
        let batch = [build_message(TrafficClass::OwnBatch, 5000)];
        driver.scheduler.push_messages(driver.now, build_set(1..399), &batch);
        driver.run_for(ROUND_INTERVAL);
    }
    driver.push_request(399, TrafficClass::History, 100_000);
    driver.run_for(ROUND_INTERVAL / 4);
    let mut segments = driver.writes.iter().filter(|it| it.peer == 399).flat_map(|it| &it.segments);
    assert!(segments.any(Segment::is_last));
}

/// Runs 10 s with `batch_bytes` in each round, while `requester_count` peers flood requests.
fn run_flood_beside_batches(requester_count: u16, batch_bytes: usize) -> Driver {
    let mut driver = Driver::new();
    driver.start_flood(1..=requester_count, TrafficClass::History, 100_000);
    for _ in 0..50 {
        driver.push_proposal(batch_bytes);
        driver.run_for(ROUND_INTERVAL);
    }
    driver
}

#[test]
fn f_flooders_leave_an_author_its_whole_rate() {
    let driver = run_flood_beside_batches(133, 7400);
    assert_eq!(driver.compute_percent(1..=399, TrafficClass::OwnBatch), 59.0);
    assert!(driver.compute_percent(1..=133, TrafficClass::History) >= 19.0);
}

#[test]
fn only_replies_that_delay_own_batches_are_reported() {
    let [idle_percent, busy_percent] = [10, 7400].map(|batch_bytes| {
        10 * run_flood_beside_batches(266, batch_bytes).reported_bytes / UPLOAD_BYTES_PER_SECOND
    });
    assert!(
        idle_percent == 0 && (38..=42).contains(&busy_percent),
        "{idle_percent}, {busy_percent}"
    );
}

#[test]
fn retransmissions_count_against_the_paced_rate() {
    let mut driver = Driver::new();
    driver.push_proposal(1_000_000);
    for _ in 0..500 {
        driver.scheduler.charge_retransmission(driver.now, ServerIndex(1), 50_000);
        driver.run_for(STEP * 10);
    }
    assert_eq!(driver.compute_percent(1..=399, TrafficClass::OwnBatch), 65.0);
}

#[test]
fn heavy_loss_halves_the_replies_of_a_peer_and_light_loss_costs_little() {
    let [lossless_percent, light_percent, heavy_percent] = [0, 3, 30].map(|loss_percent| {
        let mut driver = Driver::new();
        driver.start_flood(1..=133, TrafficClass::History, 20_000);
        for _ in 0..100 {
            let first_index = driver.writes.len();
            driver.run_for(ROUND_INTERVAL / 2);
            for write in &driver.writes[first_index..] {
                let byte_count = count_bytes(&write.segments) * loss_percent / 100;
                driver.scheduler.charge_retransmission(
                    driver.now,
                    ServerIndex(write.peer),
                    byte_count,
                );
            }
        }
        driver.compute_percent(1..=133, TrafficClass::History)
    });
    assert!(light_percent > 0.85 * lossless_percent, "{light_percent}% of {lossless_percent}%");
    assert!(heavy_percent < 0.6 * lossless_percent, "{heavy_percent}% of {lossless_percent}%");
}

#[test]
fn flooders_get_one_share_each_whatever_classes_and_sizes_they_request() {
    let mut driver = Driver::new();
    driver.start_flood(1..=133, TrafficClass::Repair, 250_000);
    driver.start_flood(134..=266, TrafficClass::History, 20_000);
    driver.run_for(Duration::from_secs(10));
    let percents = [(1..=133, TrafficClass::Repair), (134..=266, TrafficClass::History)]
        .map(|(peers, class)| driver.compute_percent(peers, class));
    assert!(percents.iter().all(|percent| (31.0..=35.0).contains(percent)), "{percents:?}");
}

#[test]
fn only_the_newest_batch_requests_of_a_peer_are_answered() {
    let mut driver = Driver::new();
    for reply_bytes in 100..110 {
        assert!(driver.push_request(1, TrafficClass::OrderedBatch, reply_bytes).is_none());
    }
    driver.run_for(ROUND_INTERVAL);
    let segments = driver.writes.iter().flat_map(|write| &write.segments);
    assert!(segments.map(|segment| segment.message.byte_count).eq(107..110));
}

#[test]
fn a_peer_below_its_share_is_answered_before_all_flooders() {
    let mut driver = Driver::new();
    driver.start_flood(1..=133, TrafficClass::Repair, 250_000);
    driver.run_for(Duration::from_secs(2));
    let requested_at = driver.now;
    driver.push_request(399, TrafficClass::OrderedBatch, 7000);
    driver.run_for(ROUND_INTERVAL);
    let reply = driver.writes.iter().find(|write| write.peer == 399).unwrap();
    assert!(reply.time - requested_at < Duration::from_millis(10));
}

#[test]
fn control_messages_above_the_uplink_rate_do_not_starve_batches() {
    let mut driver = Driver::new();
    driver.push_proposal(1_000_000);
    for _ in 0..1000 {
        let vertices = [build_message(TrafficClass::Control, VERTEX_BYTES)];
        driver.scheduler.push_messages(driver.now, build_set(1..400), &vertices);
        driver.run_for(STEP * 5);
    }
    assert!(driver.compute_percent(1..=399, TrafficClass::OwnBatch) >= 40.0);
}

#[test]
fn a_full_queue_refuses_its_least_urgent_request_once_for_each_answer() {
    for (class, expected_nonce) in [(TrafficClass::History, 64), (TrafficClass::Repair, 63)] {
        let mut driver = Driver::new();
        driver.start_flood(1..=1, TrafficClass::History, 100);
        let refusal = driver.push_request(1, class, 100);
        assert!(matches!(refusal,
            Some(Message::Refusal(ConsensusMessage::RecoveryRequest { nonce })) if nonce == expected_nonce));
        assert!(driver.push_request(1, class, 100).is_none());
        assert!(driver.push_request(2, class, 100).is_none());
        driver.run_for(ROUND_INTERVAL);
        driver.start_flood(1..=1, TrafficClass::History, 100);
        assert!(driver.push_request(1, class, 100).is_some());
    }
}

#[test]
fn no_reply_is_built_for_a_full_socket_or_beyond_the_limits_of_a_busy_machine() {
    let mut driver = Driver::new();
    driver.are_machines_paused = true;
    driver.scheduler.set_writable(ServerIndex(1), false);
    driver.start_flood(1..=2, TrafficClass::Repair, 100);
    driver.start_flood(3..=133, TrafficClass::History, 100);
    driver.run_for(ROUND_INTERVAL);
    assert_eq!(driver.answer_count, 2 * MAX_ANSWERED_REQUEST_COUNT);
    driver.scheduler.set_writable(ServerIndex(1), true);
    driver.run_for(ROUND_INTERVAL);
    assert_eq!(driver.answer_count, 3 * MAX_ANSWERED_REQUEST_COUNT);
}

#[test]
fn a_slow_uplink_answers_small_history_requests_by_their_size() {
    let mut driver = Driver::with_rate(100_000);
    driver.start_flood(1..=1, TrafficClass::History, 1000);
    driver.run_for(Duration::from_secs(1));
    assert!(driver.answer_count > 20, "{}", driver.answer_count);
}

#[test]
fn small_replies_have_a_bounded_rate() {
    for (class, expected_counts) in
        [(TrafficClass::History, 600..900), (TrafficClass::Repair, 5000..7000)]
    {
        let mut driver = Driver::new();
        driver.start_flood(1..=133, class, 100);
        driver.run_for(Duration::from_secs(1));
        assert!(
            expected_counts.contains(&driver.answer_count),
            "{class:?}: {}",
            driver.answer_count
        );
    }
}

#[test]
fn a_slow_uplink_charges_small_replies_their_size_unless_it_carries_own_batches() {
    for (batch_bytes, expected_counts) in [(0, 3000..4000), (40_000, 800..1200)] {
        let mut driver = Driver::with_rate(1_000_000);
        for _ in 0..25 {
            let batch = [build_message(TrafficClass::OwnBatch, batch_bytes)];
            driver.scheduler.push_messages(driver.now, build_set([399]), &batch);
            driver.start_flood(1..=4, TrafficClass::Repair, VERTEX_BYTES);
            driver.run_for(ROUND_INTERVAL);
        }
        let answer_count = driver.answer_count;
        assert!(expected_counts.contains(&answer_count), "{batch_bytes}: {answer_count}");
    }
}

#[test]
fn flooders_cause_no_more_replies_on_a_slow_uplink_than_on_a_fast_one() {
    let [slow_count, fast_count] = [2_500_000, 25_000_000].map(|rate| {
        let mut driver = Driver::with_rate(rate);
        driver.start_flood(1..=133, TrafficClass::Repair, 10);
        driver.run_for(Duration::from_secs(1));
        driver.answer_count
    });
    assert!(slow_count <= fast_count, "{slow_count} and {fast_count} replies");
}

#[test]
fn a_burst_of_vertices_is_charged_only_its_size() {
    let mut driver = Driver::new();
    let vertices = vec![build_message(TrafficClass::Repair, VERTEX_BYTES); 399];
    let charges = [(); 2].map(|()| {
        driver.scheduler.push_messages(driver.now, build_set([1]), &vertices);
        let initial_usage = driver.scheduler.peers[1].reply_usage;
        driver.run_for(Duration::from_secs(1));
        (driver.scheduler.peers[1].reply_usage - initial_usage) as usize / vertices.len()
    });
    assert!(charges[0] < 2 * VERTEX_BYTES && charges[1] > 3 * VERTEX_BYTES, "{charges:?}");
}

#[test]
fn a_frozen_peer_keeps_only_its_newest_batches() {
    let mut driver = Driver::new();
    driver.scheduler.set_writable(ServerIndex(1), false);
    let mut dropped_count = 0;
    for batch_bytes in 7000..7200 {
        dropped_count += driver.push_proposal(batch_bytes);
        driver.run_for(ROUND_INTERVAL);
    }
    driver.writes.clear();
    driver.scheduler.set_writable(ServerIndex(1), true);
    driver.run_for(ROUND_INTERVAL);
    let segments = driver.writes.iter().flat_map(|write| &write.segments);
    let batches = segments.filter(|it| it.is_last() && it.message.class == TrafficClass::OwnBatch);
    let sizes: Vec<_> = batches.map(|segment| segment.message.byte_count).collect();
    assert_eq!((sizes.len() + dropped_count, sizes.last()), (200, Some(&7199)));
    assert!(sizes.iter().sum::<usize>() < LANE_BYTES.start() + 2 * 7200);
}

/// Lets `peer_count` peers request eight whole rounds each. Returns the vertices that each turn
/// names, if the machine completes its answers after every `peer_count` turns.
fn count_vertices_by_turn(peer_count: u16) -> Vec<usize> {
    let mut scheduler = Driver::new().scheduler;
    for (peer, round) in (1..=peer_count).flat_map(|peer| (1..=8).map(move |it| (peer, it))) {
        let (round, authors) = (rampart_types::Round(round), Box::new(build_set(0..400)));
        let request = Message::Consensus(ConsensusMessage::VerticesRequest { round, authors });
        scheduler.push_request(
            Timestamp::ZERO,
            ServerIndex(peer),
            TrafficClass::Repair,
            request,
            60,
        );
    }
    let count_vertices = |request: &Message| match request {
        Message::Consensus(ConsensusMessage::VerticesRequest { authors, .. }) => authors.len(),
        _ => panic!("unexpected request {request:?}"),
    };
    let mut counts = Vec::new();
    while let Some(Turn::Answer { requests, .. }) = scheduler.poll_turn(Timestamp::ZERO) {
        counts.push(requests.iter().map(count_vertices).sum());
        if counts.len() % usize::from(peer_count) == 0 {
            (1..=peer_count).for_each(|peer| scheduler.complete_answer(ServerIndex(peer)));
        }
    }
    counts
}

#[test]
fn many_requesters_get_few_vertices_in_a_turn_and_lose_no_request() {
    assert_eq!(count_vertices_by_turn(1), [400; 8]);
    let counts = count_vertices_by_turn(133);
    assert_eq!(counts[..133].iter().sum::<usize>(), 133 * 16);
    assert_eq!(counts.iter().sum::<usize>(), 133 * 8 * 400);
}

#[test]
fn paused_peers_get_the_bytes_of_their_batches_as_replies() {
    // The omitted batches are 8.5% and 10.6% of the uplink.
    for (batch_bytes, omitted_percent) in [(3200, 8.5), (4000, 10.6)] {
        let [unpaused_percent, paused_percent] = [1, 134].map(|first_recipient| {
            let mut driver = Driver::new();
            driver.start_flood(1..=133, TrafficClass::History, 32 << 10);
            for _ in 0..50 {
                let batch = [build_message(TrafficClass::OwnBatch, batch_bytes)];
                driver.scheduler.push_messages(driver.now, build_set(first_recipient..400), &batch);
                driver.run_for(ROUND_INTERVAL);
            }
            driver.compute_percent(1..=133, TrafficClass::History)
        });
        let message = format!("{batch_bytes}: {unpaused_percent}%, {paused_percent}%");
        assert!(paused_percent - unpaused_percent >= omitted_percent - 1.5, "{message}");
        // Own batches can lower the limit on other replies below a third (U3), but never raise it.
        assert!(paused_percent <= 100.0 / 3.0 + omitted_percent + 0.5, "{message}");
    }
}

/// Keeps the queue of peer 1 full of repair requests for 20 s, beside requests of `classes`.
fn run_beside_repair_flood(classes: &[TrafficClass], reply_bytes: usize) -> Driver {
    let mut driver = Driver::with_rate(1_000_000);
    for _ in 0..200 {
        driver.start_flood(1..=1, TrafficClass::Repair, 8000);
        classes.iter().for_each(|class| _ = driver.push_request(1, *class, reply_bytes));
        driver.run_for(ROUND_INTERVAL / 2);
    }
    driver
}

#[test]
fn every_class_gets_turns_beside_endless_repair_requests_and_at_most_a_quarter_of_the_share() {
    let classes = [TrafficClass::OrderedBatch, TrafficClass::History, TrafficClass::Spare];
    for reply_bytes in [200, 100_000] {
        let driver = run_beside_repair_flood(&classes, reply_bytes);
        let iter_segments = || driver.writes.iter().flat_map(|write| &write.segments);
        let total_bytes: usize = iter_segments().map(|segment| segment.range.len()).sum();
        for class in classes {
            let replies = iter_segments().filter(|it| it.is_last() && it.message.class == class);
            let reply_count = replies.count();
            assert!(reply_count >= 10, "{class:?}: {reply_count} replies of {reply_bytes} bytes");
            assert!(reply_count * reply_bytes <= total_bytes / 4, "{class:?}: {reply_count}");
        }
    }
}

#[test]
fn a_short_backlog_is_answered_in_the_order_of_urgency() {
    use TrafficClass::{History, OrderedBatch, Repair, Spare};
    let mut driver = Driver::new();
    let classes = [Repair, Repair, OrderedBatch, OrderedBatch, History, Spare];
    classes.iter().rev().for_each(|class| _ = driver.push_request(1, *class, 4000));
    driver.run_for(ROUND_INTERVAL);
    let segments = driver.writes.iter().flat_map(|write| &write.segments);
    assert!(segments.map(|segment| segment.message.class).eq(classes));
}

#[test]
fn only_the_newest_certificate_request_of_a_peer_is_answered() {
    let mut scheduler = Driver::new().scheduler;
    for certified_index in (1..=100).map(rampart_types::CommitIndex) {
        let request = Message::Consensus(ConsensusMessage::CertificateRequest { certified_index });
        assert!(
            scheduler
                .push_request(Timestamp::ZERO, ServerIndex(1), TrafficClass::Repair, request, 9)
                .is_none()
        );
    }
    let Some(Turn::Answer { requests, .. }) = scheduler.poll_turn(Timestamp::ZERO) else {
        panic!("no request is answered");
    };
    assert!(matches!(requests[..],
        [Message::Consensus(ConsensusMessage::CertificateRequest { certified_index })] if certified_index.0 == 100));
}

/// Peers lengthen their rounds for a slow uplink only up to [`ROUND_INTERVAL`].
#[test]
#[should_panic(expected = "known issue daemon/07")]
fn the_vertices_of_the_longest_granted_rounds_stay_within_any_valid_uplink() {
    let mut driver = Driver::with_rate(100_000);
    for _ in 0..50 {
        let vertices = [build_message(TrafficClass::Control, VERTEX_BYTES)];
        driver.scheduler.push_messages(driver.now, build_set(1..400), &vertices);
        driver.run_for(ROUND_INTERVAL);
    }
    let byte_count =
        driver.writes.iter().map(|write| write.segments.len() * VERTEX_BYTES).sum::<usize>();
    let bytes_per_second = byte_count as f64 / driver.now.as_secs_f64();
    assert!(bytes_per_second <= 1.1e6, "regression of daemon/07: {bytes_per_second} B/s");
    assert!(bytes_per_second <= 90_000.0, "known issue daemon/07: {bytes_per_second} B/s");
}

#[test]
fn a_spare_request_for_a_batch_that_is_in_transit_to_its_sender_is_dropped() {
    let [queued, other] = [1, 2].map(|byte| bytes::Bytes::from(vec![byte; 10_000]));
    let batch =
        Message::Consensus(ConsensusMessage::Batch(crate::protocol::Payload(queued.clone())));
    for (bytes, is_urgent, is_sent, expected_count) in [
        (&queued, false, false, 0),
        (&queued, true, false, 2),
        (&queued, false, true, 1),
        (&other, false, false, 2),
    ] {
        let mut driver = Driver { are_machines_paused: true, ..Driver::new() };
        let messages = [OutgoingMessage::new(&batch, TrafficClass::OwnBatch, (), 10_000)];
        driver.scheduler.push_messages(driver.now, build_set(1..400), &messages);
        driver.run_for(Duration::from_secs(is_sent.into()));
        let header = rampart_types::BatchHeader::compute(bytes);
        let request = Message::Consensus(ConsensusMessage::BatchRequest { header, is_urgent });
        let class = request.get_reply_class().unwrap();
        for _ in 0..2 {
            driver.scheduler.push_request(driver.now, ServerIndex(1), class, request.clone(), 40);
        }
        for _ in 0..2 {
            driver.run_for(Duration::from_secs(1));
            driver.scheduler.complete_answer(ServerIndex(1));
        }
        assert_eq!(driver.answer_count, expected_count, "urgent {is_urgent}, sent {is_sent}");
    }
}
