//! Serving peers, and repairing corrupt entries from them.

use crate::federation::TestFederation;
use rampart_core::ledger::{LedgerInput, StoreError};
use rampart_core::protocol::{DataRequest, LedgerMessage, PositionRange};
use rampart_storage::Disk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Day, Event, Position, ServerIndex};
use std::{cell::RefCell, rc::Rc, time::Duration};

const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));

/// Flips a bit of the stored copy of `event`.
pub fn corrupt_event(disk: &MemoryDisk, event: &Event) {
    let (name, offset) = locate_signature(disk, event);
    disk.flip_bit(&name, 8 * offset);
}

/// Returns the file and the offset of the stored signature of `event`.
pub fn locate_signature(disk: &MemoryDisk, event: &Event) -> (String, u64) {
    let signature = event.get_signature().0;
    let location = disk.list_files().unwrap().into_iter().find_map(|(name, length)| {
        let bytes = disk.open_file(&name).unwrap().read_at(0, length as usize).unwrap();
        Some((name, bytes.windows(signature.len()).position(|window| window == signature)?))
    });
    let (name, offset) = location.expect("the event is stored");
    (name, offset as u64)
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
fn corruption_that_a_reader_finds_is_repaired_despite_a_lying_source() {
    let mut federation = TestFederation::start(4, 4);
    let votes = federation.create_votes(100);
    federation.commit(&votes);
    corrupt_event(&federation.network.servers[3].disk, &votes[50]);
    let log = federation.network.get_process(3).log.clone();
    assert!(matches!(log.read_entry(Position(51)), Err(StoreError::Corrupt(_))));
    let mut lie_count = 2;
    federation.network.link_model = Box::new(move |_, _, message| {
        if let (1.., LedgerMessage::UnverifiedEntries { runs, .. }) = (lie_count, message) {
            let entries = &mut runs[0].1;
            let mut bytes = entries.0.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            entries.0 = bytes.into();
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
