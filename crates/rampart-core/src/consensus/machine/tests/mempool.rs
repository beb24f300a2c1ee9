//! The priority of forwards at a relay, and their share of the admission limit at their origin.

use super::*;
use crate::consensus::common::ForwardHeader;
use crate::consensus::mempool::ForwardPriority;

const FORWARD_BYTES: usize = 500;
const QUEUED_AT: Timestamp = Duration::from_secs(10);

/// Returns the bytes that a relay with a full queue accepts of forwards, and its rate in one round.
fn offer_forwards(age_ms: u16, is_reserved: bool) -> [usize; 2] {
    let fixture = Fixture::with_size(100);
    let Consensus { mempool, view, effects, .. } = &mut fixture.start_server(Vec::new());
    view.now = QUEUED_AT;
    // A proposal sets the windows.
    assert!(mempool.take_batch(view, effects, Round(1)).is_none());
    mempool.submit_events(view, vec![fixture.sign_event(); 2000]);
    let header =
        ForwardHeader { origin: ServerIndex(1), forward_id: 0, age_ms, size: FORWARD_BYTES };
    let priority =
        if is_reserved { ForwardPriority::Reserved } else { ForwardPriority::Unreserved };
    let accepted = (0..1000).filter(|_| mempool.try_reserve_relayed(view, header, priority));
    let accepted_bytes = accepted.count() * FORWARD_BYTES;
    let round_seconds = view.timing.get_active_round_duration().as_secs_f64();
    [accepted_bytes, (mempool.get_bytes_per_second() * round_seconds) as usize]
}

#[test]
fn only_an_older_reserved_forward_passes_own_events_and_no_age_gives_it_over_half_of_the_rate() {
    assert_eq!([offer_forwards(0, true)[0], offer_forwards(u16::MAX, false)[0]], [0, 0]);
    let [accepted_bytes, round_bytes] = offer_forwards(u16::MAX, true);
    assert!(accepted_bytes.abs_diff(round_bytes / 2) <= FORWARD_BYTES, "{accepted_bytes} bytes");
}

#[test]
fn overdue_events_at_relays_count_against_the_admission_limit() {
    let Consensus { mempool, view, .. } = &mut Fixture::with_size(100).start_server(Vec::new());
    for (late_bytes, expected) in [(0, false), (1 << 20, true)] {
        mempool.update_admission(view, 1 << 20, late_bytes);
        assert_eq!(mempool.is_overloaded(), expected, "{late_bytes} late bytes");
    }
}

#[test]
fn an_unstored_batch_is_congestion_only_while_commits_continue() {
    for has_commits in [false, true] {
        let fixture = Fixture::with_size(100);
        let Consensus { mempool, view, effects, .. } = &mut fixture.start_server(Vec::new());
        view.now = QUEUED_AT;
        mempool.submit_events(view, vec![fixture.sign_event()]);
        let header = mempool.take_batch(view, effects, Round(1)).unwrap().batch.header;
        mempool.release_batch(rampart_types::CommitIndex(1), header);
        for round in 1..100 {
            view.now += Duration::from_millis(50);
            view.timing.observe_round(Round(round), view.now);
            if has_commits {
                mempool.observe_commit(view.now);
            }
            mempool.adjust_limits(view, effects, 0);
        }
        assert_eq!(mempool.is_congested(), has_commits);
    }
}

#[test]
fn the_large_batch_after_a_pause_is_proposed_again_in_short_rounds() {
    let fixture = Fixture::with_size(100);
    let Consensus { view, effects, .. } = &mut fixture.start_server(Vec::new());
    let config =
        ConsensusConfig { upload_bytes_per_second: 1_000_000, ..view.timing.get_config().clone() };
    let mut mempool = crate::consensus::mempool::Mempool::new(&config, &view.context.federation, 0);
    view.now = QUEUED_AT;
    assert!(mempool.take_batch(view, effects, Round(1)).is_none());
    mempool.submit_events(view, vec![fixture.sign_event(); 2000]);
    view.now += Duration::from_secs(5);
    let header = mempool.take_batch(view, effects, Round(2)).unwrap().batch.header;
    assert!(header.size as usize > 2 * rampart_types::MAX_EVENT_BYTES, "{} bytes", header.size);
    mempool.expire_batches(Round(2));
    let repeated = (3..200).find_map(|round| {
        view.now += Duration::from_millis(50);
        mempool.take_batch(view, effects, Round(round))
    });
    assert_eq!(repeated.map(|it| it.batch.header), Some(header));
}

#[test]
fn a_forward_that_was_accepted_after_a_pause_is_proposed_in_short_rounds() {
    let fixture = Fixture::new();
    let Consensus { view, effects, .. } = &mut fixture.start_server(Vec::new());
    let config =
        ConsensusConfig { upload_bytes_per_second: 625_000, ..view.timing.get_config().clone() };
    let mut mempool = crate::consensus::mempool::Mempool::new(&config, &view.context.federation, 0);
    view.now = QUEUED_AT;
    assert!(mempool.take_batch(view, effects, Round(1)).is_none());
    view.now += Duration::from_millis(1300);
    let event = fixture.sign_event();
    let events = event.as_bytes().repeat(160_000 / event.as_bytes().len());
    let size = events.len();
    let header = ForwardHeader { origin: ServerIndex(1), forward_id: 0, age_ms: 0, size };
    assert!(mempool.try_reserve_relayed(view, header, ForwardPriority::Reserved));
    // This proposal precedes the verification, and ends the pause.
    assert!(mempool.take_batch(view, effects, Round(2)).is_none());
    mempool.complete_relayed(size, Some(events.into()));
    mempool.submit_events(view, vec![event.clone()]);
    let sizes: Vec<_> = (3..40)
        .filter_map(|round| {
            view.now += Duration::from_millis(100);
            Some(mempool.take_batch(view, effects, Round(round))?.batch.bytes.len())
        })
        .collect();
    assert_eq!(sizes, [size, event.as_bytes().len()]);
}

/// Returns an idle server of four, whose links carry `link_bytes_per_second`.
fn start_idle_server(link_bytes_per_second: u64) -> (Fixture, Consensus) {
    let round_payload_bytes = link_bytes_per_second * 256 / 1000;
    let fixture =
        Fixture::with_parameters(4, Parameters { round_payload_bytes, ..Parameters::default() });
    let mut server = fixture.start_server(Vec::new());
    server.view.now = QUEUED_AT;
    server.view.timing.observe_round(Round(1), QUEUED_AT);
    server.forward_excess();
    (fixture, server)
}

#[test]
fn a_burst_may_take_between_2_and_5_seconds_of_the_rate_and_further_requests_nothing() {
    for link_bytes_per_second in [375_000, 1_250_000, 25_000_000] {
        let (fixture, mut server) = start_idle_server(link_bytes_per_second);
        let max_bytes = server.mempool.get_max_submitted_bytes();
        let seconds = max_bytes as f64 / server.mempool.get_bytes_per_second();
        assert!((2.0..5.0).contains(&seconds), "{link_bytes_per_second} B/s: {seconds} s");
        let event = fixture.sign_event();
        let event_count = max_bytes as usize / event.as_bytes().len();
        server.mempool.submit_events(&server.view, vec![event; event_count]);
        server.mempool.update_admission(&server.view, 0, 0);
        assert_eq!(server.mempool.get_max_submitted_bytes(), max_bytes);
    }
}

#[test]
fn an_idle_server_admits_a_burst_of_two_seconds_but_no_lasting_queue_of_that_size() {
    let (_, Consensus { mempool, view, .. }) = &mut start_idle_server(25_000_000);
    let burst_bytes = 2 * mempool.get_bytes_per_second() as usize;
    for (elapsed_ms, expected) in [(0, false), (400, false), (600, true), (1000, true)] {
        view.now = QUEUED_AT + Duration::from_millis(elapsed_ms);
        mempool.update_admission(view, burst_bytes, burst_bytes);
        assert_eq!(mempool.is_overloaded(), expected, "after {elapsed_ms} ms");
    }
}

#[test]
fn the_crash_of_f_peers_leaves_a_burst_its_share_of_the_honest_relays() {
    let fixture = Fixture::with_size(100);
    let [before, after] = [0, 33].map(|crashed_count| {
        let mut server = fixture.start_server(Vec::new());
        for peer in (1..=crashed_count).map(ServerIndex) {
            let input = ConsensusInput::Link { peer, event: LinkEvent::Disconnected };
            server.handle_input(QUEUED_AT, input);
        }
        server.view.now = QUEUED_AT;
        server.view.timing.observe_round(Round(1), QUEUED_AT);
        server.forward_excess();
        // The load is 60% of what the 66 honest peers carry.
        server.mempool.observe_batch(40 * server.mempool.get_bytes_per_second() as usize, 0);
        server.forward_excess();
        server.mempool.get_max_submitted_bytes()
    });
    assert!(after >= before && after > 1 << 20, "{before} and {after} bytes");
}

#[test]
fn a_forward_does_not_time_out_at_the_end_of_a_stall() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let mut parents = Vec::new();
    let mut run_round = |server: &mut Consensus, time_ms| {
        let now = Duration::from_millis(time_ms);
        parents = fixture.sign_round(&parents);
        for vertex in &parents {
            receive_message(server, now, vertex.author.0, ConsensusMessage::Vertex(vertex.clone()));
        }
        server.poll_outputs(now);
    };
    run_round(&mut server, 5);
    let Consensus { mempool, forwarder, view, effects, .. } = &mut server;
    mempool.submit_events(view, vec![fixture.sign_event()]);
    view.now = Duration::from_millis(220);
    forwarder.forward_excess(view, effects, mempool, ServerSet::EMPTY);
    assert!(forwarder.is_busy());

    for time_ms in (300..=1000).step_by(100) {
        server.poll_outputs(Duration::from_millis(time_ms));
    }
    (1005..1400).step_by(20).for_each(|time_ms| run_round(&mut server, time_ms));
    assert_eq!(server.effects.counters.forward_retry_count, 0);
    (1405..1500).step_by(20).for_each(|time_ms| run_round(&mut server, time_ms));
    assert_eq!(server.effects.counters.forward_retry_count, 1);
}
