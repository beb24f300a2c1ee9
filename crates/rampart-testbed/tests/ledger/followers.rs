//! The download of a follower (Y3).

use crate::federation::{TestFederation, get_stored_index};
use rampart_core::protocol::{DataRequest, LedgerMessage, LedgerRequest, LogChunk};
use rampart_types::Position;
use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

const FOLLOWER: usize = 3;
const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));

/// Returns four servers, of which the follower lacks 100 commits of 20 entries.
fn create_history() -> TestFederation {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(100, 20);
    federation.network.start(FOLLOWER);
    federation.send_request(FOLLOWER, LedgerRequest::SetFollower(true));
    federation
}

/// Returns the time that the follower needs to reach commit `index`.
fn download_commits(federation: &mut TestFederation, index: u64) -> Duration {
    let target = Box::new(federation.certificates[index as usize - 1].clone());
    federation.send_request(FOLLOWER, LedgerRequest::CatchUp(target));
    federation.network.run_until(|network| get_stored_index(network, FOLLOWER) >= index)
}

#[test]
fn one_certificate_proves_many_chunks() {
    let mut federation = create_history();
    federation.set_target(FOLLOWER);
    federation.wait_for_catch_up(FOLLOWER);
    // A block ends at each verified certificate.
    let block_count = federation.network.get_process(FOLLOWER).served_blocks.len();
    assert!(block_count <= 12, "{block_count} blocks");
}

#[test]
fn only_the_source_of_altered_entries_or_certificates_is_excluded() {
    type Alteration = fn(&mut LogChunk);
    let alterations: [Alteration; 2] = [
        |chunk| {
            let mut bytes = chunk.entries.0.to_vec();
            bytes[5 + 116] ^= 1;
            chunk.entries.0 = bytes.into();
        },
        |chunk| chunk.state.certificate.quorum.signers = vec![0b1011],
    ];
    for (alter_chunk, min_invalid_count) in alterations.into_iter().zip([1, 0]) {
        for liar in 0..3 {
            let mut federation = create_history();
            federation.network.link_model = Box::new(move |sender, _, message| {
                if let LedgerMessage::Entries { range, chunk } = message
                    && sender == liar
                    && range.first > Position(200)
                {
                    alter_chunk(chunk);
                }
                LINK_DELAY
            });
            assert!(download_commits(&mut federation, 80) < Duration::from_secs(2));
            federation.network.run_for(Duration::from_secs(1));
            let process = federation.network.get_process(FOLLOWER);
            assert!(process.status.counters.invalid_reply_count >= min_invalid_count);
            for served in &process.served_blocks {
                assert!(federation.certificates.contains(&served.block.state.certificate));
            }
            // An excluded honest source would get no request for ten minutes.
            for (source, index) in (0..3).filter(|source| *source != liar).zip([90, 100]) {
                federation.network.link_model = Box::new(move |sender, _, message| match message {
                    LedgerMessage::Entries { .. } if sender != source => None,
                    _ => LINK_DELAY,
                });
                assert!(download_commits(&mut federation, index) < Duration::from_secs(10));
            }
            assert_eq!(federation.read_log(FOLLOWER), federation.read_log(0));
        }
    }
}

#[test]
fn a_range_that_is_300_ms_late_is_requested_from_another_source() {
    let measure_download = |is_lossy: bool| {
        let mut federation = create_history();
        let mut is_dropped = !is_lossy;
        federation.network.link_model = Box::new(move |_, _, message| match message {
            LedgerMessage::Entries { range, .. } if range.last == Position(2000) && !is_dropped => {
                is_dropped = true;
                None
            }
            _ => LINK_DELAY,
        });
        federation.set_target(FOLLOWER);
        federation.wait_for_catch_up(FOLLOWER)
    };
    let delay = measure_download(true) - measure_download(false);
    assert!((300..500).contains(&delay.as_millis()), "{delay:?}");
}

#[test]
fn a_follower_with_a_backlog_requests_no_range_twice_while_replies_take_600_ms() {
    let mut federation = create_history();
    let requested_positions = Rc::new(RefCell::new(Vec::new()));
    let positions = requested_positions.clone();
    federation.network.link_model = Box::new(move |_, _, message| match message {
        LedgerMessage::Request(DataRequest::Entries(range)) => {
            positions.borrow_mut().push(range.first);
            LINK_DELAY
        }
        LedgerMessage::Entries { .. } => Some(Duration::from_millis(600)),
        _ => LINK_DELAY,
    });
    federation.set_target(FOLLOWER);
    federation.wait_for_catch_up(FOLLOWER);
    let positions = requested_positions.borrow();
    assert_eq!(positions.len(), BTreeSet::from_iter(&*positions).len(), "{positions:?}");
}

#[test]
fn a_new_follower_requests_its_backlog_in_the_first_round_trip() {
    let mut federation = TestFederation::start(4, 4);
    federation.commit_votes(1, 20);
    // The next commit is then executed only by the others.
    let events = federation.create_votes(20);
    federation.network.stop(FOLLOWER);
    federation.commit(&events);
    federation.commit_votes(6, 20);
    federation.network.start(FOLLOWER);
    federation.send_commit(FOLLOWER, 2, &events, &[]);
    federation.send_request(FOLLOWER, LedgerRequest::SetFollower(true));
    federation.network.link_model = Box::new(|_, _, _| Some(Duration::from_millis(100)));
    let duration = download_commits(&mut federation, 8);
    assert!(duration < Duration::from_millis(300), "{duration:?}");
}
