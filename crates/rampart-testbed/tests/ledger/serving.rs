//! Serving peers, and repairing corrupt entries from them.

use crate::federation::TestFederation;
use rampart_core::ledger::{LedgerConfig, LedgerInput, StoreError};
use rampart_core::protocol::{
    DataRequest, LedgerMessage, LedgerRequest, PositionRange, ServingLimits,
};
use rampart_storage::Disk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Day, Event, Position, ServerIndex};
use std::{cell::RefCell, rc::Rc, time::Duration};

const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));

/// Flips a bit of the stored copy of `event`.
pub fn corrupt_event(disk: &MemoryDisk, event: &Event) {
    let signature = event.get_signature().0;
    let location = disk.list_files().unwrap().into_iter().find_map(|(name, length)| {
        let bytes = disk.open_file(&name).unwrap().read_at(0, length as usize).unwrap();
        Some((name, bytes.windows(signature.len()).position(|window| window == signature)?))
    });
    let (name, offset) = location.expect("the event is stored");
    disk.flip_bit(&name, 8 * offset as u64);
}

fn send_request(federation: &mut TestFederation, sender: u16, request: DataRequest) {
    let (sender, message) = (ServerIndex(sender), LedgerMessage::Request(request));
    federation.network.deliver(0, LedgerInput::Message { sender, message });
}

fn create_range_request(first: u64, last: u64) -> DataRequest {
    DataRequest::Entries(PositionRange { first: Position(first), last: Position(last) })
}

/// Drops all messages, and records each with its recipient.
fn record_messages(federation: &mut TestFederation) -> Rc<RefCell<Vec<(usize, LedgerMessage)>>> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorder = messages.clone();
    federation.network.link_model = Box::new(move |_, recipient, message| {
        recorder.borrow_mut().push((recipient, message.clone()));
        None
    });
    messages
}

#[test]
fn invalid_ranges_and_corrupt_entries_are_unavailable() {
    let mut federation = TestFederation::start(4, 1);
    let votes = federation.create_votes(10);
    federation.commit(&votes);
    corrupt_event(&federation.network.servers[0].disk, &votes[0]);
    let messages = record_messages(&mut federation);
    let ranges = [(0, 5), (5, 4), (11, u64::MAX), (u64::MAX, u64::MAX), (1, 10)];
    for (first, last) in ranges {
        send_request(&mut federation, 1, create_range_request(first, last));
    }
    send_request(&mut federation, 1, DataRequest::DayProof(Day(u32::MAX)));
    let messages = messages.borrow();
    assert_eq!(messages.len(), ranges.len() + 1);
    assert!(messages.iter().all(|(_, message)| matches!(message, LedgerMessage::Unavailable(_))));
}

#[test]
fn flooding_peer_gets_half_of_the_budget_and_does_not_starve_others() {
    const BYTES_PER_SECOND: usize = 1_000_000;
    let mut federation = TestFederation::start(4, 0);
    federation.network.servers[0].config.serving_bytes_per_second = BYTES_PER_SECOND as u64;
    federation.network.start(0);
    federation.commit_votes(1, 200);
    for flooder_count in [1, 3] {
        let messages = record_messages(&mut federation);
        for step in 0..1000 {
            for flooder in 1..=flooder_count {
                send_request(&mut federation, flooder, create_range_request(1, 200 + step));
            }
            federation.network.run_for(Duration::from_millis(4));
        }
        let count_bytes = |(recipient, message): &(usize, LedgerMessage)| match message {
            LedgerMessage::Entries { chunk, .. } if *recipient == 1 => chunk.entries.0.len(),
            _ => 0,
        };
        let actual = messages.borrow().iter().map(count_bytes).sum::<usize>();
        let expected = 4 * BYTES_PER_SECOND / usize::from(flooder_count.max(2));
        assert!(actual.abs_diff(expected) < expected / 10, "{actual} bytes; expected {expected}");
    }
}

/// Returns how long a small request waits at a source with a 600 KB/s uplink, after
/// `flooder_count` peers have requested the whole log for 5 s.
fn measure_wait_behind_flooders(flooder_count: u16) -> Duration {
    const BYTES_PER_SECOND: u64 = 600_000;
    const STEP: Duration = Duration::from_millis(10);
    let reader = flooder_count + 1;
    let mut federation = TestFederation::start(3 * usize::from(flooder_count) + 1, 0);
    let config = &mut federation.network.servers[0].config;
    config.serving_bytes_per_second = BYTES_PER_SECOND;
    config.chunk_bytes = LedgerConfig::compute_chunk_bytes(BYTES_PER_SECOND);
    federation.network.start(0);
    federation.commit_votes(1, 6000);
    let messages = record_messages(&mut federation);
    let run_flood_step = |federation: &mut TestFederation| {
        for flooder in 1..=flooder_count {
            send_request(federation, flooder, create_range_request(1, u64::MAX));
        }
        federation.network.run_for(STEP);
    };
    (0..500).for_each(|_| run_flood_step(&mut federation));
    // The longest wait starts right after a reply to a flooder.
    messages.borrow_mut().clear();
    let has_chunk_for = |peer: u16| {
        messages.borrow().iter().any(|(recipient, message)| {
            *recipient == usize::from(peer) && matches!(message, LedgerMessage::Entries { .. })
        })
    };
    while !has_chunk_for(1) {
        run_flood_step(&mut federation);
    }
    send_request(&mut federation, reader, create_range_request(1, 200));
    let mut wait = Duration::ZERO;
    while !has_chunk_for(reader) {
        run_flood_step(&mut federation);
        wait += STEP;
    }
    wait
}

#[test]
fn request_waits_for_one_short_reply_however_many_peers_request_the_whole_log() {
    for flooder_count in [2, 8] {
        let wait = measure_wait_behind_flooders(flooder_count);
        assert!(wait < Duration::from_millis(200), "{wait:?} behind {flooder_count} flooders");
    }
}

#[test]
fn banned_peer_gets_no_history_and_a_current_one_an_eighth_until_it_falls_behind() {
    const BYTES_PER_SECOND: usize = 1_000_000;
    let mut federation = TestFederation::start(4, 0);
    federation.network.servers[0].config.serving_bytes_per_second = BYTES_PER_SECOND as u64;
    federation.network.start(0);
    federation.commit_votes(1, 200);
    let (peer, none) = ([rampart_types::ServerIndex(1)].into_iter().collect(), Default::default());
    for (banned_peers, current_peers, expected) in
        [(peer, none, 0), (none, peer, BYTES_PER_SECOND), (none, none, 4 * BYTES_PER_SECOND)]
    {
        let limits = Box::new(ServingLimits { banned_peers, current_peers });
        federation.send_request(0, LedgerRequest::LimitServing(limits));
        let messages = record_messages(&mut federation);
        for step in 0..1000 {
            send_request(&mut federation, 1, create_range_request(1, 200 + step));
            federation.network.run_for(Duration::from_millis(8));
        }
        let count_bytes = |(_, message): &(usize, LedgerMessage)| match message {
            LedgerMessage::Entries { chunk, .. } => chunk.entries.0.len(),
            _ => 0,
        };
        let actual = messages.borrow().iter().map(count_bytes).sum::<usize>();
        assert!(actual.abs_diff(expected) <= expected / 10, "{actual} bytes; expected {expected}");
    }
}

#[test]
fn corruption_that_a_reader_finds_is_repaired_despite_a_lying_source() {
    let mut federation = TestFederation::start(4, 4);
    let votes = federation.create_votes(100);
    federation.commit(&votes);
    corrupt_event(&federation.network.servers[3].disk, &votes[50]);
    let log = federation.network.get_process(3).log.clone();
    assert!(matches!(log.read_entry(Position(51)), Err(StoreError::Corrupt(_))));
    let mut lie_count = 2;
    federation.network.link_model = Box::new(move |_, _, message| {
        if let (1.., LedgerMessage::Entries { chunk, .. }) = (lie_count, message) {
            let mut bytes = chunk.entries.0.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            chunk.entries.0 = bytes.into();
            lie_count -= 1;
        }
        LINK_DELAY
    });
    federation
        .network
        .run_until(|network| network.get_process(3).status.counters.repaired_range_count == 1);
    assert_eq!(federation.network.get_process(3).status.counters.invalid_reply_count, 2);
    assert_eq!(federation.read_log(3), federation.read_log(0));
}

#[test]
fn execution_waits_for_the_repair_of_the_replay_window() {
    let mut federation = TestFederation::start(4, 2);
    let votes = federation.create_votes(100);
    federation.commit(&votes);
    federation.commit_votes(3, 100);
    federation.network.stop(1);
    corrupt_event(&federation.network.servers[1].disk, &votes[50]);
    federation.network.link_model = Box::new(|_, _, _| None);
    federation.network.start(1);
    federation.send_commit(1, 5, &votes, &[]);
    federation.network.run_for(Duration::from_secs(5));
    let process = federation.network.get_process(1);
    assert!(process.status.is_rebuilding_replay_set && process.checkpoints.is_empty());

    federation.network.link_model = Box::new(|_, _, _| LINK_DELAY);
    federation.network.run_until(|network| !network.get_process(1).checkpoints.is_empty());
    assert_eq!(federation.network.get_process(1).checkpoints[0].log_size, Position(400));
}
