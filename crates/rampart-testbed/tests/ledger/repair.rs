//! Logs become complete with different damage on every server, and beside unhelpful sources.

use crate::federation::TestFederation;
use crate::network::Network;
use crate::serving::corrupt_event;
use rampart_core::protocol::LedgerMessage;
use rampart_types::{Entry, Event, Position};
use std::time::Duration;

/// Returns four stopped servers and their events, which snapshots cover.
fn create_stopped_federation() -> (TestFederation, Vec<Event>) {
    let mut federation = TestFederation::start(4, 4);
    let mut events = Vec::new();
    for vote_count in [12; 5].into_iter().chain([100; 4]) {
        let votes = federation.create_votes(vote_count);
        federation.commit(&votes);
        events.extend(votes);
    }
    (0..4).for_each(|server| federation.network.stop(server));
    (federation, events)
}

fn is_readable(network: &Network, server: usize, position: u64) -> bool {
    network.get_process(server).log.read_entry(Position(position)).is_ok()
}

#[test]
fn different_blocks_of_one_merkle_tile_are_repaired_on_all_servers() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    for server in 0..4 {
        corrupt_event(&network.servers[server].disk, &events[12 * server]);
    }
    (0..4).for_each(|server| network.start(server));
    network.run_for(Duration::from_secs(5));
    assert!((0..4).all(|server| is_readable(network, server, 12 * server as u64 + 1)));
}

#[test]
fn frames_that_no_peer_has_do_not_block_the_repair_of_another() {
    let (mut federation, events) = create_stopped_federation();
    let network = &mut federation.network;
    for server in 0..4 {
        (0..5).for_each(|block| corrupt_event(&network.servers[server].disk, &events[12 * block]));
    }
    corrupt_event(&network.servers[0].disk, &events[200]);
    (0..4).for_each(|server| network.start(server));
    (0..5).for_each(|block| assert!(!is_readable(network, 0, 12 * block + 1)));
    network.run_for(Duration::from_secs(500));
    assert!(!is_readable(network, 0, 201));
    network.run_for(Duration::from_secs(6));
    assert!(is_readable(network, 0, 201));
}

#[test]
fn a_repair_leaves_a_source_that_sends_one_entry_at_a_time() {
    for trickling_source in 1..4 {
        let (mut federation, events) = create_stopped_federation();
        let (network, id) = (&mut federation.network, federation.federation.id);
        for index in [70, 120, 170] {
            corrupt_event(&network.servers[0].disk, &events[index]);
        }
        network.link_model = Box::new(move |sender, _, message| match message {
            LedgerMessage::UnverifiedEntries { range, entries } if sender == trickling_source => {
                let decoded = Entry::decode_all(&id, range.first, entries.0.clone()).unwrap();
                let mut bytes = Vec::new();
                decoded[0].encode_into(&mut bytes);
                entries.0 = bytes.into();
                Some(Duration::from_millis(800))
            }
            _ => Some(Duration::from_millis(10)),
        });
        [0, trickling_source].into_iter().for_each(|server| network.start(server));
        network.run_for(Duration::from_millis(100));
        (1..4).filter(|it| *it != trickling_source).for_each(|server| network.start(server));
        network.run_for(Duration::from_secs(3));
        assert!([71, 121, 171].into_iter().all(|position| is_readable(network, 0, position)));
    }
}
