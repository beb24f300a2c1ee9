//! A relay's choice between origins.

use super::*;
use crate::consensus::relay::{ForwardHeader, RefusalDebt};

const FORWARD_BYTES: usize = 1000;

/// Offers a forward to a queue with room for two, and returns whether it is accepted.
fn offer_forward(server: &mut Consensus, origin: u16, forward_id: u64) -> bool {
    let header = ForwardHeader { origin: ServerIndex(origin), forward_id, size: FORWARD_BYTES };
    server.mempool.relayed.try_accept(&mut server.environment, header, 2 * FORWARD_BYTES, false)
}

fn poll_refusals(server: &mut Consensus) -> Vec<(u16, u64)> {
    let get_refusal = |(peer, message)| match message {
        ConsensusMessage::ForwardRefused { forward_id } => Some((peer, forward_id)),
        _ => None,
    };
    poll_messages(server, Timestamp::ZERO).into_iter().filter_map(get_refusal).collect()
}

#[test]
fn a_lighter_origin_evicts_a_heavier_one() {
    let mut server = Fixture::new().start_server(Vec::new());
    let accepted = [(1, 10), (1, 11), (1, 12), (2, 20), (2, 21)]
        .map(|(origin, forward_id)| offer_forward(&mut server, origin, forward_id));
    assert_eq!(accepted, [true, true, false, true, false]);
    assert_eq!(poll_refusals(&mut server), [(1, 12), (1, 11), (2, 21)]);
    assert_eq!(server.mempool.relayed.get_byte_count(), 2 * FORWARD_BYTES);
}

#[test]
fn only_an_origin_that_ignores_refusals_loses_the_relay() {
    let mut server = Fixture::new().start_server(Vec::new());
    let mut offer_without_capacity = |origin| {
        let header = ForwardHeader { origin: ServerIndex(origin), forward_id: 0, size: 1 };
        server.mempool.relayed.try_accept(&mut server.environment, header, 0, false);
    };
    let mut honest_debt = RefusalDebt::default();
    while !honest_debt.requires_backoff(Round(0)) {
        offer_without_capacity(1);
        honest_debt.add_refusal(Round(0));
    }
    (0..100).for_each(|_| offer_without_capacity(2));
    assert!(poll_refusals(&mut server).len() < 20);
    assert!(!offer_forward(&mut server, 2, 1));
    assert!(offer_forward(&mut server, 1, 1));
}

#[test]
fn own_events_and_a_full_downlink_leave_no_capacity_for_forwards() {
    let fixture = Fixture::new();
    let accepts_forward = |prepare: &dyn Fn(&mut Consensus)| {
        let mut server = fixture.start_server(Vec::new());
        prepare(&mut server);
        let header = ForwardHeader { origin: ServerIndex(1), forward_id: 0, size: FORWARD_BYTES };
        server.mempool.try_accept_forward(&mut server.environment, header, false, true)
    };
    assert!(accepts_forward(&|_| {}));
    assert!(!accepts_forward(&|server| {
        server.mempool.link_budget.charge_received_batch(&server.environment, 1 << 30);
    }));
    assert!(!accepts_forward(&|server| {
        let event = fixture.sign_event();
        let target_bytes = server.mempool.get_target_batch_bytes(&server.environment);
        let events = vec![event.clone(); 3 * target_bytes / 2 / event.as_bytes().len()];
        server.mempool.submit(&server.environment, events);
    }));
}

#[test]
fn an_origin_queues_a_bounded_number_of_small_forwards() {
    for (size, expected_count) in [(1, 0), (200, 16)] {
        let mut server = Fixture::new().start_server(Vec::new());
        for forward_id in 0..5000 {
            let header = ForwardHeader { origin: ServerIndex(1), forward_id, size };
            server.mempool.relayed.try_accept(&mut server.environment, header, 1 << 20, false);
        }
        assert_eq!(server.mempool.relayed.get_byte_count(), expected_count * size);
    }
}

#[test]
fn only_a_large_proposed_forward_repays_a_refusal() {
    let server = Fixture::new().start_server(Vec::new());
    let max_bytes =
        crate::consensus::compute_max_forward_bytes(&server.environment.view.context.federation);
    let mut debt = RefusalDebt::default();
    (0..4).for_each(|_| debt.add_refusal(Round(0)));
    debt.add_proposal(&server.environment, max_bytes / 100);
    assert!(debt.requires_backoff(Round(0)));
    debt.add_proposal(&server.environment, max_bytes / 4);
    assert!(!debt.requires_backoff(Round(0)));
}
