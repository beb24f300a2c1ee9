use super::{RequestClass::*, *};
use crate::api::limits::ApiLimits;
use futures::FutureExt;
use std::sync::atomic::Ordering::Relaxed;
use std::{future::pending, sync::LazyLock};
use tokio::sync::oneshot::error::TryRecvError;

const SHARE_AMOUNT: usize = 1200;

static DEFAULT_TABLE: LazyLock<Arc<ShareTable>> = LazyLock::new(create_default_table);

fn create_table(max_connection_count: usize) -> Arc<ShareTable> {
    ShareTable::new(max_connection_count, |class| ShareLimit {
        amount: SHARE_AMOUNT,
        min_connection_amount: 0,
        unit: "bytes",
        reserved_connection_parts: 4,
        shedding_connection_parts: if class == History { 32 } else { 64 },
    })
}

/// Returns a lease of a new connection, in a table with the default limits.
pub(in crate::api) fn create_test_lease(class: RequestClass) -> Arc<Lease> {
    DEFAULT_TABLE
        .acquire_lease(class, DEFAULT_TABLE.add_connection(Default::default()).0, 1)
        .unwrap()
}

pub(in crate::api) fn create_default_table() -> Arc<ShareTable> {
    let limits = ApiLimits::new(&crate::Config::default(), usize::MAX);
    ShareTable::new(limits.max_connection_count, |class| limits.get_share_limit(class))
}

fn is_closed(close_signal: &mut oneshot::Receiver<()>) -> bool {
    close_signal.try_recv() == Err(TryRecvError::Closed)
}

/// Opens connections with one lease each until `class` refuses.
fn fill_connections(table: &Arc<ShareTable>, class: RequestClass) -> Vec<Arc<Lease>> {
    let acquire_lease =
        || table.acquire_lease(class, table.add_connection(Default::default()).0, 1).ok();
    std::iter::from_fn(acquire_lease).collect()
}

#[test]
fn each_connection_gets_its_guarantee_whatever_earlier_ones_hold() {
    let (table, mut connections) = (create_table(1024), Vec::new());
    for connection_count in 1..=100 {
        let (id, close_signal) = table.add_connection(Default::default());
        let leases: Vec<_> =
            std::iter::from_fn(|| table.acquire_lease(Write, id, 1).ok()).collect();
        let expected_amounts = SHARE_AMOUNT / (2 * connection_count)..=SHARE_AMOUNT / 2;
        assert!(expected_amounts.contains(&leases.len()), "{connection_count}: {}", leases.len());
        assert!(table.get_used_amount(Write) <= SHARE_AMOUNT);
        connections.push((close_signal, leases));
        // The first three hold 1/2, 1/4 and 1/6, so the fourth's 1/8 is the first not to fit.
        assert_eq!(is_closed(&mut connections[0].0), connection_count >= 4);
        for (close_signal, leases) in &mut connections {
            leases.retain(|_| !is_closed(close_signal));
        }
    }
    drop(connections);
    let share = &table.0.lock().shares[Tier::Main as usize][Write as usize];
    assert_eq!((share.used_amount, share.evicted_amount, share.holders.len()), (0, 0, 0));
}

#[test]
fn no_class_takes_the_connections_that_another_has_reserved() {
    let table = create_table(64);
    let leases = [Stream, Write, LivePage, PointRead, History, Health]
        .map(|class| fill_connections(&table, class));
    assert_eq!(leases.each_ref().map(Vec::len), [44, 4, 4, 4, 4, 4]);
    assert!(table.acquire_lease(Refusal, table.add_connection(Default::default()).0, 1).is_ok());
    drop(leases);
    assert_eq!(fill_connections(&table, History).len(), 32);
}

#[test]
fn the_longest_idle_connection_is_closed_unless_it_is_new() {
    let (table, started_at) = (create_table(64), Instant::now());
    let [mut busy, mut reused, mut refused] =
        [(); 3].map(|()| table.add_connection(Default::default()));
    let _leases = [(Write, busy.0), (Refusal, refused.0)]
        .map(|(class, id)| table.acquire_lease(class, id, 1).unwrap());
    drop(table.acquire_lease(Write, reused.0, 1).unwrap());
    table.close_idle_connection(started_at);
    assert_eq!(table.get_connection_count(), 3);
    table.close_idle_connection(Instant::now() + MIN_IDLE_DURATION);
    assert_eq!([&mut busy.1, &mut reused.1, &mut refused.1].map(is_closed), [false, false, true]);
    assert!(table.acquire_lease(Write, refused.0, 1).is_err());
}

#[test]
fn leases_of_closed_and_evicted_connections_stay_charged() {
    let table = create_table(1024);
    let acquire_and_close = |amount| {
        let id = table.add_connection(Default::default()).0;
        let lease = table.acquire_lease(Write, id, amount).ok();
        table.remove_connection(id);
        lease
    };
    let mut leases: Vec<_> = [100; 50].into_iter().filter_map(acquire_and_close).collect();
    assert_eq!(leases.len(), SHARE_AMOUNT / 100);
    leases.extend([10; 500].into_iter().filter_map(acquire_and_close));
    let total_amount: usize = leases.iter().map(|lease| lease.amounts[0].load(Relaxed)).sum();
    assert_eq!(total_amount, SHARE_AMOUNT * 3 / 2);
    drop(leases);
    assert!(acquire_and_close(SHARE_AMOUNT).is_some());
}

#[test]
fn each_reserved_connection_can_hold_a_submission_of_a_browser() {
    let table = create_default_table();
    let submit_event = |_| {
        let lease =
            table.acquire_lease(Write, table.add_connection(Default::default()).0, 6000).unwrap();
        lease.reserve(2000).map(|()| lease)
    };
    let leases: Result<Vec<_>, _> = (0..16_384).map(submit_event).collect();
    assert!(leases.is_ok());
}

#[test]
fn requests_do_not_restart_the_idle_time_while_a_socket_is_needed() {
    let table = create_table(64);
    let (id, mut close_signal) = table.add_connection(Default::default());
    let closable_at = Instant::now() + MIN_IDLE_DURATION;
    let mut wait = Box::pin(table.wait_for_socket(pending::<()>()));
    assert!((&mut wait).now_or_never().is_none() && table.is_socket_needed());
    std::thread::sleep(Duration::from_millis(1));
    drop(table.acquire_lease(PointRead, id, 1).unwrap());
    assert!(table.close_idle_connection(closable_at) && is_closed(&mut close_signal));
    drop(wait);
    assert!(!table.is_socket_needed());
}

#[test]
fn a_new_submission_replaces_a_stalled_upload_but_not_a_progressing_one() {
    for is_replaced in [true, false] {
        let table = create_table(64);
        let leases = fill_connections(&table, Write);
        let progressed_at = match is_replaced {
            true => Instant::now() - MIN_IDLE_DURATION,
            false => Instant::now() + Duration::from_secs(3600),
        };
        let mut upload = Box::pin(leases[0].wait_for_upload(progressed_at, pending::<()>()));
        assert!((&mut upload).now_or_never().is_none());
        assert_eq!(fill_connections(&table, Write).len(), usize::from(is_replaced));
    }
}

#[test]
fn only_requests_that_have_started_a_page_count_as_readers() {
    let table = create_table(64);
    let mut leases = fill_connections(&table, LivePage);
    leases[..2].iter().for_each(|lease| lease.start_page());
    assert_eq!(leases[2].get_page_count(), 2);
    leases.remove(0);
    assert_eq!(leases[2].get_page_count(), 1);
}

/// Returns a lease of a new connection of `client_id`.
fn acquire_for_client(
    table: &Arc<ShareTable>,
    class: RequestClass,
    client_id: u32,
) -> Option<Arc<Lease>> {
    table.acquire_lease(class, table.add_connection(ClientId(client_id)).0, 1).ok()
}

/// Opens connections of `client_id` with one lease each until `class` refuses.
fn fill_for_client(
    table: &Arc<ShareTable>,
    class: RequestClass,
    client_id: u32,
) -> Vec<Arc<Lease>> {
    std::iter::from_fn(|| acquire_for_client(table, class, client_id)).collect()
}

fn count_open(table: &ShareTable, leases: &[Arc<Lease>]) -> usize {
    let state = table.0.lock();
    leases.iter().filter(|lease| state.connections.contains_key(&lease.connection_id)).count()
}

#[test]
fn other_clients_divide_the_overflow_of_a_class_that_one_client_has_filled() {
    for (table, class, overflow_count) in
        [(create_table(64), LivePage, 4), (create_default_table(), Stream, 128)]
    {
        let leases = [0, 1, 2].map(|client_id| fill_for_client(&table, class, client_id));
        assert_eq!([leases[1].len(), leases[2].len()], [overflow_count, overflow_count / 2]);
        assert_eq!(count_open(&table, &leases[1]), overflow_count / 2);
        assert!(fill_connections(&table, class).is_empty());
        drop(leases);
        for share in table.0.lock().shares.as_flattened() {
            assert!(share.clients.is_empty() && share.used_amount + share.evicted_amount == 0);
        }
    }
}

#[test]
fn the_users_behind_one_address_keep_their_connections_in_a_full_class() {
    for (table, class) in [(create_table(64), LivePage), (create_default_table(), Stream)] {
        let mut leases = fill_connections(&table, class);
        let _other_leases: Vec<_> =
            (1..3000).filter_map(|id| acquire_for_client(&table, class, id)).collect();
        assert_eq!(count_open(&table, &leases), leases.len());
        leases.pop();
        assert!(acquire_for_client(&table, class, 0).is_some());
    }
}

#[test]
fn the_overflow_returns_the_connections_that_other_classes_have_reserved() {
    let table = create_table(64);
    let _leases = fill_connections(&table, Stream);
    let overflow_leases = fill_for_client(&table, Stream, 1);
    let leases =
        [Write, LivePage, PointRead, History, Health].map(|class| fill_connections(&table, class));
    assert_eq!(leases.each_ref().map(Vec::len), [4; 5]);
    assert_eq!((overflow_leases.len(), count_open(&table, &overflow_leases)), (4, 0));
    assert!(acquire_for_client(&table, Stream, 1).is_none());
}

#[test]
fn many_connections_of_one_client_leave_room_for_a_bulk_request_of_another() {
    for connection_count in [20_000, usize::MAX] {
        let table = create_default_table();
        let acquire_lease =
            || table.acquire_lease(Write, table.add_connection(ClientId(0)).0, 6000).ok();
        let leases: Vec<_> = std::iter::from_fn(acquire_lease).take(connection_count).collect();
        let lease = acquire_for_client(&table, Write, 1).unwrap();
        assert!((0..128).all(|_| lease.reserve(16 << 10).is_ok()));
        assert_eq!(count_open(&table, &leases), leases.len());
        drop((lease, leases));
        assert_eq!(table.get_used_amount(Write), 0);
    }
}

#[test]
fn a_client_is_an_ipv4_address_or_an_ipv6_prefix() {
    let get_id = |text: &str| ClientId::from_address(text.parse().unwrap());
    assert!(get_id("::1") == get_id("::2") && get_id("::ffff:127.0.0.1") == get_id("127.0.0.1"));
    assert!(get_id("::ffff:127.0.0.1") != get_id("::ffff:127.0.0.2"));
}

#[test]
#[should_panic(expected = "known issue K17")]
fn long_polls_from_many_addresses_leave_a_connection_of_their_class() {
    let table = create_table(64);
    let _leases: Vec<_> = (1..).map_while(|id| acquire_for_client(&table, LivePage, id)).collect();
    let lease = acquire_for_client(&table, LivePage, 0);
    assert!(lease.is_some(), "known issue K17: each connection has its own address");
}
