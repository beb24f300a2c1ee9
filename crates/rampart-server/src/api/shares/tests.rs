use super::{RequestClass::*, *};
use tokio::sync::oneshot::error::TryRecvError;

const SHARE_AMOUNT: usize = 1200;

fn create_table(max_connection_count: usize) -> Arc<ShareTable> {
    ShareTable::new(max_connection_count, |class| ShareLimit {
        amount: SHARE_AMOUNT,
        unit: "bytes",
        reserved_connection_parts: 4,
        shedding_connection_parts: if class == History { 32 } else { 64 },
    })
}

fn is_closed(close_signal: &mut oneshot::Receiver<()>) -> bool {
    close_signal.try_recv() == Err(TryRecvError::Closed)
}

/// Opens connections with one lease each until `class` refuses.
fn fill_connections(table: &Arc<ShareTable>, class: RequestClass) -> Vec<Arc<Lease>> {
    let acquire_lease = || table.acquire_lease(class, table.add_connection().0, 1).ok();
    std::iter::from_fn(acquire_lease).collect()
}

#[test]
fn each_connection_gets_its_guarantee_whatever_earlier_ones_hold() {
    let (table, mut connections) = (create_table(1024), Vec::new());
    for connection_count in 1..=100 {
        let (id, close_signal) = table.add_connection();
        let leases: Vec<_> =
            std::iter::from_fn(|| table.acquire_lease(Write, id, 1).ok()).collect();
        let expected_amounts = SHARE_AMOUNT / (2 * connection_count)..=SHARE_AMOUNT / 2;
        assert!(expected_amounts.contains(&leases.len()), "{connection_count}: {}", leases.len());
        assert!(table.get_used_amount(Write) <= SHARE_AMOUNT);
        connections.push((close_signal, leases));
        // The first three hold 1/2, 1/4 and 1/6, so the fourth's 1/8 is the first not to fit.
        assert_eq!(is_closed(&mut connections[0].0), connection_count >= 4);
    }
    drop(connections);
    assert_eq!((table.get_used_amount(Write), table.get_holder_count(Write)), (0, 0));
}

#[test]
fn no_class_takes_the_connections_that_another_has_reserved() {
    let table = create_table(64);
    let leases = [Stream, Write, LivePage, PointRead, History, Health]
        .map(|class| fill_connections(&table, class));
    assert_eq!(leases.each_ref().map(Vec::len), [44, 4, 4, 4, 4, 4]);
    assert!(table.acquire_lease(Refusal, table.add_connection().0, 1).is_ok());
    drop(leases);
    assert_eq!(fill_connections(&table, History).len(), 32);
}

#[test]
fn the_longest_idle_connection_is_closed_unless_it_is_new() {
    let (table, started_at) = (create_table(64), Instant::now());
    let [mut busy, mut reused, mut refused] = [(); 3].map(|()| table.add_connection());
    let _leases = [(Write, busy.0), (Refusal, refused.0)]
        .map(|(class, id)| table.acquire_lease(class, id, 1).unwrap());
    drop(table.acquire_lease(Write, reused.0, 1).unwrap());
    table.close_idle_connection(started_at);
    assert_eq!(table.get_connection_count(), 3);
    table.close_idle_connection(Instant::now() + MIN_IDLE_DURATION);
    assert_eq!([&mut busy.1, &mut reused.1, &mut refused.1].map(is_closed), [false, false, true]);
    assert!(table.acquire_lease(Write, refused.0, 1).is_err());
}
