//! The batches and accepted forwards of a server whose uplink is contended.

use super::*;
use crate::consensus::common::ForwardHeader;
use crate::consensus::mempool::{ForwardPriority, Mempool};

const UPLOAD_BYTES_PER_SECOND: usize = 1_000_000;
const PEER_COUNT: usize = 99;
/// The replies for `2f` requesters in one [`STEP`].
const REPLY_BYTES: usize = UPLOAD_BYTES_PER_SECOND * 42 / 100 / 10;
const STEP: Duration = Duration::from_millis(100);

/// Returns a server after 3 s of replies with 42% of its uplink, which takes about 2 KB in a batch.
fn start_server(fixture: &Fixture) -> Consensus {
    let mut server = fixture.start_paced_server();
    let Consensus { mempool, view, effects, .. } = &mut server;
    let upload_bytes_per_second = UPLOAD_BYTES_PER_SECOND as u64;
    let config = ConsensusConfig { upload_bytes_per_second, ..view.timing.get_config().clone() };
    *mempool = Mempool::new(&config, &view.context.federation, 0);
    view.now = Duration::from_secs(10);
    for _ in 0..30 {
        assert!(mempool.take_batch(view, effects, Round(1)).is_none());
        mempool.charge_uplink(view, REPLY_BYTES);
        view.now += STEP;
    }
    assert!(mempool.take_batch(view, effects, Round(1)).is_none());
    server
}

fn offer_forward(server: &mut Consensus, size: usize) -> bool {
    let header = ForwardHeader { origin: ServerIndex(1), forward_id: 0, age_ms: 0, size };
    server.mempool.try_reserve_relayed(&server.view, header, ForwardPriority::Unreserved)
}

#[test]
fn own_batches_and_the_replies_for_2f_requesters_leave_a_fifth_of_the_paced_rate() {
    let fixture = Fixture::with_size(PEER_COUNT + 1);
    let Consensus { mempool, view, effects, .. } = &mut start_server(&fixture);
    mempool.submit_events(view, vec![fixture.sign_event(); 2000]);
    let mut byte_count = 0;
    for round in 2..102 {
        view.now += STEP;
        mempool.charge_uplink(view, REPLY_BYTES);
        let batch = mempool.take_batch(view, effects, Round(round));
        byte_count += REPLY_BYTES + batch.map_or(0, |it| it.batch.bytes.len() * PEER_COUNT);
    }
    let used_percent = byte_count * 10 / UPLOAD_BYTES_PER_SECOND;
    assert!((65..=72).contains(&used_percent), "{used_percent}% of the uplink");
}

#[test]
fn a_forward_that_takes_the_uplinks_balance_does_not_delay_own_events() {
    let fixture = Fixture::with_size(PEER_COUNT + 1);
    let (mut server, event) = (start_server(&fixture), fixture.sign_event());
    let events = event.as_bytes().repeat(40);
    assert!(offer_forward(&mut server, events.len()));
    let Consensus { mempool, view, effects, .. } = &mut server;
    mempool.complete_relayed(events.len(), Some(events.into()));
    mempool.submit_events(view, vec![event]);
    assert_eq!(mempool.take_batch(view, effects, Round(2)).unwrap().batch.events.len(), 41);
}

#[test]
fn a_forward_behind_queued_events_needs_its_size_or_half_of_the_uplinks_burst() {
    let fixture = Fixture::with_size(PEER_COUNT + 1);
    let results = [(1200, 500), (1200, 4000), (100, 4000)].map(|(queued_bytes, size)| {
        let mut server = start_server(&fixture);
        assert!(offer_forward(&mut server, queued_bytes));
        offer_forward(&mut server, size)
    });
    assert_eq!(results, [true, false, true]);
}

#[test]
fn no_forward_is_accepted_against_the_refill_that_replies_will_take() {
    let fixture = Fixture::with_size(PEER_COUNT + 1);
    let mut server = start_server(&fixture);
    // The first charge empties the bucket, and the others keep it empty.
    server.mempool.charge_uplink(&server.view, UPLOAD_BYTES_PER_SECOND / 4);
    for round in 2..32 {
        server.view.now += STEP;
        server.mempool.charge_uplink(&server.view, UPLOAD_BYTES_PER_SECOND * 624 / 1000 / 10);
        server.mempool.take_batch(&server.view, &mut server.effects, Round(round));
    }
    assert!(!offer_forward(&mut server, 100));
    server.view.now += 5 * STEP;
    assert!(offer_forward(&mut server, 100));
}
