//! Local erasure, and liars that add or drop bodies in downloads and repairs (E2, E6).

use crate::audit::run_audit;
use crate::control::{pass_proposal, sign_record};
use crate::federation::{IMPORTED_ACCOUNT, REPLAY_WINDOW, TestFederation};
use crate::repair::remove_files;
use crate::serving::corrupt_event;
use rampart_core::ledger::LedgerStore;
use rampart_core::protocol::{LedgerMessage, Payload};
use rampart_storage::{Disk, initialize_data_directory, is_erasure_complete};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::api::{DiskLimit, PruningWait};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    Entry, EntryContent, ErasureTarget, Event, EventKind, Position, Record, Signature, encode,
};
use std::time::Duration;

const ACCEPTED_BODY: [u8; 100] = [b'a'; 100];
const REJECTED_BODY: [u8; 100] = [b'r'; 100];
/// The position of [`ACCEPTED_BODY`]. [`REJECTED_BODY`] follows it.
const POSITION: Position = Position(104);
const POLICY_ACCOUNT: u64 = 101;

pub fn sign_with_body(
    federation: &TestFederation,
    account: u64,
    kind: EventKind,
    body: &[u8],
) -> Event {
    federation.sign_event(account, kind, federation.get_log_size() + REPLAY_WINDOW, body)
}

/// Returns whether any file of `server` contains `bytes`.
pub fn has_bytes(federation: &TestFederation, server: usize, bytes: &[u8]) -> bool {
    let disk = &federation.network.servers[server].disk;
    disk.list_files().unwrap().into_iter().any(|(name, length)| {
        let contents = disk.open_file(&name).unwrap().read_at(0, length as usize).unwrap();
        contents.windows(bytes.len()).any(|window| window == bytes)
    })
}

fn sign_events(federation: &TestFederation) -> [Event; 2] {
    [(IMPORTED_ACCOUNT, ACCEPTED_BODY), (77, REJECTED_BODY)]
        .map(|(account, body)| sign_with_body(federation, account, EventKind::Post, &body))
}

/// Returns a log of several segments on all servers but the last, with an accepted and a rejected event.
fn create_log(server_count: usize) -> (TestFederation, [Event; 2]) {
    let mut federation = TestFederation::start(server_count, server_count - 1);
    pass_proposal(&mut federation);
    federation.commit_votes(1, 100);
    let events = sign_events(&federation);
    assert_eq!(federation.commit(&events)[0].position, POSITION);
    federation.commit_votes(4, 100);
    (federation, events)
}

fn set_erased(federation: &mut TestFederation, server: usize, event: &Event, is_erased: bool) {
    let server = &mut federation.network.servers[server];
    server.erased_events = [(event.get_id(), POSITION)].into_iter().filter(|_| is_erased).collect();
    if let Some(process) = &server.process {
        process.maintenance.set_erased_events(server.erased_events.clone()).unwrap();
    }
    federation.network.run_for(Duration::from_secs(1));
}

/// Returns whether the entry at [`POSITION`] is a stub, or `None` if it is unreadable.
fn is_stub(federation: &TestFederation, server: usize) -> Option<bool> {
    Some(federation.network.get_process(server).log.read_entry(POSITION).ok()??.is_stub())
}

/// Starts `server`, and returns the time until it has stored the last commit.
#[track_caller]
fn catch_up(federation: &mut TestFederation, server: usize) -> Duration {
    federation.network.start(server);
    federation.set_target(server);
    let log_size = federation.get_log_size();
    federation
        .network
        .run_until(|network| network.get_process(server).log.get_log_size() == log_size)
}

/// Makes the first `liar_count` servers apply `alter` to each entry that they send. They reply
/// sooner than the others, which reply after `honest_delay`, or never.
fn install_liars(
    federation: &mut TestFederation,
    liar_count: usize,
    honest_delay: Option<Duration>,
    alter: impl Fn(&mut Entry) + 'static,
) {
    let id = federation.federation.id;
    let alter_run = move |first_position, payload: &mut Payload| {
        let mut bytes = Vec::new();
        for mut entry in
            Entry::decode_all_with_stubs(&id, first_position, payload.0.clone()).unwrap()
        {
            alter(&mut entry);
            entry.encode_into(&mut bytes);
        }
        payload.0 = bytes.into();
    };
    federation.network.link_model = Box::new(move |sender, _, message| {
        match message {
            LedgerMessage::Request(_) => {}
            _ if sender >= liar_count => return honest_delay,
            LedgerMessage::Entries { range, chunk } => alter_run(range.first, &mut chunk.entries),
            LedgerMessage::UnverifiedEntries { runs, .. } => {
                runs.iter_mut().for_each(|(first, payload)| alter_run(*first, payload))
            }
            _ => {}
        }
        Some(Duration::from_millis(1))
    });
}

fn drop_account_body(entry: &mut Entry) {
    if !entry.is_control_record() {
        entry.remove_body()
    }
}

type Alteration = Box<dyn Fn(&mut Entry)>;

/// Returns each way in which a liar can change bodies without changing leaves.
fn list_alterations(rejected_event: &Event) -> [Alteration; 3] {
    let rejected_event = rejected_event.clone();
    let add_rejected_body = move |entry: &mut Entry| match &mut entry.content {
        EntryContent::Event { event, .. } if event.get_id() == rejected_event.get_id() => {
            *event = rejected_event.clone()
        }
        _ => {}
    };
    [Box::new(add_rejected_body), Box::new(drop_account_body), Box::new(Entry::remove_body)]
}

#[test]
fn a_download_stores_the_honest_bytes_although_liars_add_or_drop_bodies() {
    for (server_count, liar_count) in [(4, 1), (10, 3)] {
        for index in 0..3 {
            let (mut federation, [_, rejected_event]) = create_log(server_count);
            let alter = || list_alterations(&rejected_event).into_iter().nth(index).unwrap();
            // Liars alone make the server store nothing that is wrong.
            install_liars(&mut federation, liar_count, None, alter());
            let server = server_count - 1;
            federation.network.start(server);
            federation.set_target(server);
            federation.network.run_for(Duration::from_secs(20));
            assert!(federation.read_log(0).starts_with(&federation.read_log(server)));
            install_liars(&mut federation, liar_count, Some(Duration::from_millis(50)), alter());
            federation.wait_for_catch_up(server);
            assert!(!has_bytes(&federation, server, &REJECTED_BODY));
        }
    }
}

#[test]
fn liars_that_drop_all_bodies_delay_a_download_by_less_than_a_timeout_for_each() {
    let durations = [false, true].map(|has_liars| {
        let (mut federation, _) = create_log(10);
        federation.commit_votes(30, 100);
        let alter = move |entry: &mut Entry| _ = has_liars.then(|| drop_account_body(entry));
        install_liars(&mut federation, 3, Some(Duration::from_millis(50)), alter);
        let duration = catch_up(&mut federation, 9);
        assert_eq!(federation.read_log(9), federation.read_log(0));
        duration
    });
    println!("{durations:?}");
    assert!(durations[1] < durations[0] + Duration::from_secs(3), "{durations:?}");
}

#[test]
fn a_body_with_another_signature_completes_no_stub() {
    let (mut federation, [event, _]) = create_log(7);
    let (id, reply_count) = (federation.federation.id, std::rc::Rc::new(std::cell::Cell::new(0)));
    let counter = reply_count.clone();
    let forged_event =
        Event::new(&id, &event.get_header(), event.get_body(), |_| Signature([1; 64])).unwrap();
    install_liars(&mut federation, 2, None, move |entry| match &mut entry.content {
        // The first copy is in the chunk.
        EntryContent::Event { event, .. } if entry.position == POSITION => {
            *event = if counter.replace(counter.get() + 1) == 0 {
                event.to_stub()
            } else {
                forged_event.clone()
            }
        }
        _ => {}
    });
    federation.network.start(6);
    federation.set_target(6);
    federation.network.run_for(Duration::from_secs(30));
    assert!(federation.network.get_process(6).log.get_log_size() < POSITION);
    assert!(reply_count.get() >= 2, "no liar has sent the forged copy");
    install_liars(&mut federation, 0, Some(Duration::from_millis(10)), |_| {});
    federation.wait_for_catch_up(6);
}

#[test]
fn a_repair_stores_the_honest_bytes_although_a_liar_adds_or_drops_bodies() {
    for (index, has_fingerprints) in (0..3).flat_map(|index| [(index, true), (index, false)]) {
        let (mut federation, events) = create_log(4);
        catch_up(&mut federation, 3);
        federation.network.stop(3);
        let disk = federation.network.servers[3].disk.clone();
        events.iter().for_each(|event| corrupt_event(&disk, event));
        if !has_fingerprints {
            remove_files(&disk, "offsets-");
        }
        let alter = || list_alterations(&events[1]).into_iter().nth(index).unwrap();
        install_liars(&mut federation, 1, None, alter());
        federation.network.start(3);
        assert_eq!(is_stub(&federation, 3), None);
        federation.network.run_for(Duration::from_secs(20));
        assert_ne!(is_stub(&federation, 3), Some(true));
        install_liars(&mut federation, 1, Some(Duration::from_millis(50)), alter());
        federation.network.run_for(Duration::from_secs(60));
        assert_eq!(federation.read_log(3), federation.read_log(0));
        assert!(!has_bytes(&federation, 3, &REJECTED_BODY));
    }
}

#[test]
fn commits_catch_up_and_repair_continue_after_one_or_f_plus_1_or_all_servers_have_erased() {
    for eraser_count in [1, 2, 3, 4] {
        let (mut federation, [event, _]) = create_log(4);
        (0..eraser_count).for_each(|server| set_erased(&mut federation, server, &event, true));
        federation.commit_votes(1, 10);
        assert!(catch_up(&mut federation, 3) < Duration::from_secs(3));
        federation.commit_votes(1, 10);
        // A download may take the stub from two servers, and the body from the third later.
        federation.network.run_for(Duration::from_secs(5));
        let is_lost = eraser_count >= 3;
        assert_eq!(is_stub(&federation, 3), Some(is_lost));
        for server in [0, 3] {
            // The record of a replaced stub precedes that of its body.
            while is_stub(&federation, server).is_some() {
                corrupt_event(&federation.network.servers[server].disk, &event);
            }
            federation.network.run_for(Duration::from_secs(10));
        }
        for server in 0..4 {
            let is_withheld = is_lost || server < eraser_count;
            assert_eq!(is_stub(&federation, server), Some(is_withheld), "server {server}");
            assert_eq!(has_bytes(&federation, server, &ACCEPTED_BODY), !is_withheld);
            assert_eq!(
                run_audit(&federation, server).unwrap().withheld_body_count,
                u64::from(is_withheld)
            );
            assert_eq!(
                federation.network.get_process(server).status.counters.invalid_reply_count,
                0
            );
        }
    }
}

#[test]
fn a_provisional_stub_gets_its_body_after_a_restart_once_a_peer_has_it() {
    let (mut federation, [event, _]) = create_log(4);
    federation.network.stop(2);
    (0..2).for_each(|server| set_erased(&mut federation, server, &event, true));
    catch_up(&mut federation, 3);
    federation.network.restart(3);
    set_erased(&mut federation, 0, &event, false);
    federation.network.run_for(Duration::from_secs(300));
    assert_eq!([0, 1, 3].map(|server| is_stub(&federation, server)), [Some(true); 3]);
    federation.network.start(2);
    federation.network.run_for(Duration::from_secs(130));
    assert_eq!([0, 1, 3].map(|server| is_stub(&federation, server).unwrap()), [false, true, false]);
    // The first erasure was complete, which must not hide the second.
    set_erased(&mut federation, 0, &event, true);
    assert!(!has_bytes(&federation, 0, &ACCEPTED_BODY));
}

#[test]
fn a_restored_body_survives_a_power_loss() {
    let (mut federation, [event, _]) = create_log(4);
    for seed in 0..10 {
        set_erased(&mut federation, 0, &event, true);
        set_erased(&mut federation, 0, &event, false);
        federation.network.run_until(|network| {
            network.get_process(0).log.read_entry(POSITION).unwrap().is_some_and(|it| !it.is_stub())
        });
        let server = &mut federation.network.servers[0];
        server.process = None;
        server.disk.cut_power(seed);
        federation.network.start(0);
        federation.network.run_for(Duration::from_secs(30));
        assert_eq!(is_stub(&federation, 0), Some(false), "seed {seed}");
    }
}

/// Returns a federation that has sealed the event at [`POSITION`], and that event.
fn seal_body() -> (TestFederation, Event) {
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    federation.commit_votes(1, POSITION.0 as usize - 1);
    let [event, _] = sign_events(&federation);
    federation.commit(std::slice::from_ref(&event));
    federation.seal_segments(24);
    (federation, event)
}

/// Lets all servers but the first prune [`POSITION`].
fn prune_peers(federation: &mut TestFederation) {
    for server in 1..4 {
        federation.set_disk_limit(server, DiskLimit::Bytes(1));
        federation.wait_for_pruning(server, PruningWait::Retention);
        assert!(federation.get_log(server).get_first_position() > POSITION);
    }
}

#[test]
fn an_archive_decodes_a_body_that_all_peers_have_pruned_after_an_undo() {
    let (mut federation, event) = seal_body();
    set_erased(&mut federation, 0, &event, true);
    prune_peers(&mut federation);
    assert_eq!(is_stub(&federation, 0), Some(true));
    set_erased(&mut federation, 0, &event, false);
    federation.network.run_for(Duration::from_secs(30));
    assert_eq!(is_stub(&federation, 0), Some(false));
}

#[test]
#[should_panic(expected = "known issue doc-05")]
fn no_shard_reproduces_a_sealed_body_that_all_servers_have_erased_locally() {
    let (mut federation, event) = seal_body();
    (0..4).for_each(|server| set_erased(&mut federation, server, &event, true));
    assert!((0..4).all(|server| is_stub(&federation, server) == Some(true)), "control");
    prune_peers(&mut federation);
    set_erased(&mut federation, 0, &event, false);
    federation.network.run_for(Duration::from_secs(30));
    assert_eq!(is_stub(&federation, 0), Some(true), "known issue doc-05: the shards have the body");
}

#[test]
fn a_backfill_decodes_a_body_that_the_only_and_nearest_archive_has_erased() {
    let (mut federation, event) = seal_body();
    prune_peers(&mut federation);
    set_erased(&mut federation, 0, &event, true);
    federation.network.link_model = Box::new(|sender, recipient, _| {
        Some(Duration::from_millis(if sender + recipient == 1 { 2 } else { 40 }))
    });
    federation.set_disk_limit(1, DiskLimit::Unlimited);
    federation.network.run_for(Duration::from_secs(30));
    assert_eq!(federation.get_log(1).get_first_position(), Position(1));
    assert_eq!(is_stub(&federation, 1), Some(false));
}

#[test]
fn an_erased_body_does_not_return_with_a_new_disk() {
    let (mut federation, [event, _]) = create_log(4);
    set_erased(&mut federation, 2, &event, true);
    federation.network.stop(2);
    federation.network.servers[2].disk = MemoryDisk::new();
    initialize_data_directory(&federation.network.servers[2].disk).unwrap();
    catch_up(&mut federation, 2);
    federation.network.run_for(Duration::from_secs(10));
    assert!(is_stub(&federation, 2).unwrap() && !has_bytes(&federation, 2, &ACCEPTED_BODY));
}

#[test]
fn an_erasure_beside_damage_hides_the_body_at_once_and_rewrites_after_the_repair() {
    let (mut federation, [event, neighbour]) = create_log(4);
    install_liars(&mut federation, 0, None, |_| {});
    let disk = federation.network.servers[0].disk.clone();
    corrupt_event(&disk, &neighbour);
    set_erased(&mut federation, 0, &event, true);
    assert_eq!(is_stub(&federation, 0), Some(true));
    assert!(!is_erasure_complete(&disk, &event.get_id(), POSITION).unwrap());
    install_liars(&mut federation, 0, Some(Duration::from_millis(10)), |_| {});
    federation.network.run_for(Duration::from_secs(20));
    assert!(is_erasure_complete(&disk, &event.get_id(), POSITION).unwrap());
    assert!(!has_bytes(&federation, 0, &ACCEPTED_BODY));
}

#[test]
fn a_power_loss_at_any_step_of_an_erasure_loses_no_entry_and_serves_no_body() {
    for is_in_newest_segment in [false, true] {
        let mut federation = TestFederation::start(4, 1);
        federation.commit_votes(1, POSITION.0 as usize - 1);
        let event = sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &ACCEPTED_BODY);
        federation.commit(std::slice::from_ref(&event));
        federation.commit_votes(1, if is_in_newest_segment { 5 } else { 300 });
        let mut expected = federation.read_log(0);
        expected[POSITION.0 as usize - 1].remove_body();
        federation.network.stop(0);
        let original_disk = federation.network.servers[0].disk.copy();
        for operation_count in 0.. {
            let (disk, server) = (original_disk.copy(), &mut federation.network.servers[0]);
            (server.disk, server.erased_events) = (disk.clone(), Default::default());
            federation.network.start(0);
            disk.fail_after(operation_count);
            let server = &mut federation.network.servers[0];
            server.erased_events.insert(event.get_id(), POSITION);
            let maintenance = &server.process.as_ref().unwrap().maintenance;
            let result =
                maintenance.set_erased_events(server.erased_events.clone()).and_then(|()| {
                    while maintenance.run_step()? {}
                    Ok(())
                });
            server.process = None;
            disk.cut_power(operation_count);
            disk.clear_failure();
            let is_complete = is_erasure_complete(&disk, &event.get_id(), POSITION).unwrap();
            assert!(!is_complete || !has_bytes(&federation, 0, &ACCEPTED_BODY));
            federation.network.start(0);
            assert_eq!(federation.read_log(0), expected, "after {operation_count} operations");
            federation.network.run_for(Duration::from_secs(1));
            assert!(
                !has_bytes(&federation, 0, &ACCEPTED_BODY),
                "after {operation_count} operations"
            );
            federation.network.stop(0);
            if result.is_ok() {
                assert!(is_complete && operation_count > 10);
                break;
            }
        }
    }
}

/// Returns the first seal of each server, after `eraser_count` have erased a body before its stripe ended.
fn compute_seals_after_erasure(
    eraser_count: usize,
) -> (TestFederation, Vec<Option<rampart_types::Seal>>) {
    let mut federation = TestFederation::start_with(4, 3, |parameters| {
        parameters.erasure_keys =
            vec![AccountSigner::for_test_account(POLICY_ACCOUNT).get_account_key()];
        parameters.erasure_grace_days = Some(0);
    });
    federation.commit_votes(1, POSITION.0 as usize - 1);
    let events = sign_events(&federation);
    federation.commit(&events);
    (0..eraser_count).for_each(|server| set_erased(&mut federation, server, &events[0], true));
    federation.commit_votes(3, 100);
    // The last server downloads from a liar that adds the rejected body.
    let [add_rejected_body, ..] = list_alterations(&events[1]);
    install_liars(&mut federation, 1, Some(Duration::from_millis(50)), add_rejected_body);
    catch_up(&mut federation, 3);
    federation.network.run_for(Duration::from_secs(10));
    let read_seal = |server| {
        federation.network.stop(server);
        let stores =
            crate::epochs::open_log_store(&federation, server).get_history_stores().unwrap();
        federation.network.start(server);
        stores.shards.read_table(0, Position(0)).unwrap().map(|table| table.seal)
    };
    let seals = (0..4).map(read_seal).collect();
    federation.network.run_for(Duration::from_secs(10));
    (federation, seals)
}

#[test]
fn servers_that_have_erased_a_body_encode_equal_fragments_and_store_it_in_no_file() {
    let expected = compute_seals_after_erasure(0).1[0].expect("a segment has ended");
    assert!(expected.last_position > POSITION);
    for eraser_count in [0, 1, 2] {
        let (federation, seals) = compute_seals_after_erasure(eraser_count);
        assert_eq!(seals, [Some(expected); 4]);
        assert!(!(0..eraser_count).any(|server| has_bytes(&federation, server, &ACCEPTED_BODY)));
    }
}

#[test]
fn sealing_continues_after_all_servers_have_erased_a_body() {
    let (mut federation, seals) = compute_seals_after_erasure(4);
    federation.commit_votes(1, 10);
    let error = federation.network.get_process(0).status.sealing.error.clone();
    assert!(seals[0].is_none() && error.unwrap().contains("position 104 is missing"));
    let targets = Vec::from_iter(ErasureTarget::from_entry(&federation.read_log(0)[103]));
    let order = sign_with_body(
        &federation,
        POLICY_ACCOUNT,
        EventKind::Control,
        &encode(&Record::Order(targets.clone())),
    );
    let generation = federation
        .commit(&[order, sign_record(&federation, 1, &Record::Enact(targets))])[1]
        .position;
    federation.network.run_for(Duration::from_secs(1));
    let statuses =
        [0, 1, 2, 3].map(|server| federation.network.get_process(server).status.sealing.clone());
    assert_eq!(statuses[0].attested_generations[0].1.generation, generation);
    assert!(statuses.iter().all(
        |it| it.error.is_none() && it.attested_generations == statuses[0].attested_generations
    ));
}
