//! Sealing without a body that all members have erased (E6), and without a lost stripe (E5).

use crate::control::sign_record;
use crate::federation::*;
use crate::withheld_bodies::{has_bytes, sign_with_body};
use rampart_core::ledger::sealing::{ShardStore, VersionProposer};
use rampart_core::protocol::{DataRequest, FragmentRequest, LedgerMessage};
use rampart_storage::checksum::{read_file, write_file};
use rampart_storage::{DirectoryStore, Disk};
use rampart_types::api::{DiskLimit, PruningWait};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    Action, Announcement, Entry, ErasureTarget, EventKind, MAX_PROTOCOL_VERSION, Record, encode,
};
use std::{ops::Range, sync::Arc, time::Duration};

const BODY: [u8; 100] = [b'e'; 100];
const POLICY_ACCOUNT: u64 = 101;

/// Returns four members in protocol version 9, and an entry with [`BODY`] in an incomplete stripe.
fn commit_body() -> (TestFederation, Entry) {
    commit_body_in_version(9)
}

/// Like [`commit_body`]. All members have announced version 9.
fn commit_body_in_version(version: u32) -> (TestFederation, Entry) {
    let mut federation = TestFederation::start_with(4, 4, |parameters| {
        parameters.stripe_entry_count = 16;
        let key = AccountSigner::for_test_account(POLICY_ACCOUNT).get_account_key();
        parameters.erasure_keys = vec![key];
        parameters.erasure_grace_days = Some(0);
    });
    let members = federation.federation.configuration.members.clone();
    let announcements = members.iter().enumerate().map(|(server, member)| {
        let announcement = Announcement {
            member_id: member.id,
            address: None,
            highest_version: MAX_PROTOCOL_VERSION,
        };
        sign_record(&federation, server, &Record::Announce(announcement))
    });
    federation.commit(&announcements.collect::<Vec<_>>());
    if version == 9 {
        federation.activate_version_9();
    }
    let event = sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &BODY);
    let entry = federation.commit(&[event]).remove(0);
    (federation, entry)
}

impl TestFederation {
    fn activate_version_9(&mut self) {
        let proposal = sign_record(self, 0, &Record::Propose(vec![Action::SetProtocolVersion(9)]));
        let vote = Record::Vote { proposal_id: proposal.get_id(), is_yes: true };
        self.commit(&[proposal, sign_record(self, 1, &vote), sign_record(self, 2, &vote)]);
        let state = self.network.get_process(0).control_state.clone().unwrap();
        let key = state.get_configuration().members[0].identity_key;
        let record = state.find_missing_ready_record(&key).unwrap();
        self.commit(&[0, 1, 2].map(|server| sign_record(self, server, &record)));
        self.network.run_for(Duration::from_millis(100));
        let state = self.network.get_process(0).control_state.as_ref().unwrap();
        assert_eq!(state.get_configuration().protocol_version, 9);
    }

    /// All servers must name `reason`, and the command that activates version 9.
    #[track_caller]
    fn verify_sealing_errors(&self, reason: &str) {
        for server in 0..4 {
            let error = self.network.get_process(server).status.sealing.error.clone().unwrap();
            assert!(error.contains(reason) && error.contains("--protocol-version 9"), "{error}");
            assert!(self.network.get_process(server).status.sealing.awaits_omission);
        }
    }

    /// Prunes the first segment, and damages its first stripe in all shards but one.
    fn lose_first_stripe(&mut self) {
        for server in 0..4 {
            self.set_disk_limit(server, DiskLimit::Bytes(1));
            self.wait_for_pruning(server, PruningWait::Retention);
        }
        // The byte is in the first stripe, after the header. One shard decodes nothing.
        (1..4).for_each(|server| self.network.servers[server].disk.flip_bit("shard-0-0", 8 * 500));
    }

    fn erase_body(&mut self, servers: std::ops::Range<usize>, entry: &Entry) {
        for server in &mut self.network.servers[servers] {
            server.erased_events = [(entry.get_id(), entry.position)].into();
            let maintenance = &server.process.as_ref().unwrap().maintenance;
            maintenance.set_erased_events(server.erased_events.clone()).unwrap();
        }
        self.network.run_for(Duration::from_secs(1));
    }

    fn commit_seal_records(&mut self, seconds: u64) {
        self.commit_seal_records_of(&self.network.list_running(), seconds);
    }

    /// Commits the missing `seal` records of `servers` once a second.
    fn commit_seal_records_of(&mut self, servers: &[usize], seconds: u64) {
        for _ in 0..seconds {
            self.network.run_for(Duration::from_secs(1));
            let state = self.network.get_process(0).control_state.clone().unwrap();
            let mut events = Vec::new();
            for &server in servers {
                let key = state.get_configuration().members[server].identity_key;
                let seals = self.network.get_process(server).status.sealing.iter_attested_seals();
                let records = seals.filter_map(|seal| state.find_missing_seal_record(&key, seal));
                events.extend(records.map(|record| sign_record(self, server, &record)));
            }
            self.commit(&events);
        }
    }

    /// Enacts an order for the entry after `entry`, which is in the same stripe.
    fn order_next_erasure(&mut self, entry: &Entry) {
        self.order_erasure(&self.read_log(0)[entry.position.0 as usize]);
    }

    fn order_erasure(&mut self, entry: &Entry) {
        let targets = Vec::from_iter(ErasureTarget::from_entry(entry));
        let body = encode(&Record::Order(targets.clone()));
        let order = sign_with_body(self, POLICY_ACCOUNT, EventKind::Control, &body);
        self.commit(&[order, sign_record(self, 1, &Record::Enact(targets))]);
    }

    fn count_seals(&self) -> u64 {
        self.network.get_process(0).control_state.as_ref().unwrap().get_seals().get_seal_count()
    }

    /// All servers must keep running, have all shards, and serve the stub of `entry` once it is pruned.
    #[track_caller]
    fn verify_pruned_stub(&mut self, entry: &Entry) {
        self.seal_segments(24);
        for server in 0..4 {
            self.wait_for_shards(server);
            self.set_disk_limit(server, DiskLimit::Bytes(1));
            self.wait_for_pruning(server, PruningWait::Retention);
        }
        for server in 0..4 {
            assert!(self.get_log(server).get_first_position() > entry.position);
            assert!(self.can_serve_entries(server, &[entry.to_stub()]));
            assert!(!has_bytes(self, server, &BODY));
        }
    }
}

#[test]
fn sealing_and_pruning_continue_after_all_members_have_erased_a_body() {
    let (mut federation, entry) = commit_body();
    federation.erase_body(0..4, &entry);
    federation.commit_votes(3, 100);
    federation.commit_seal_records(3);
    assert!(federation.get_sealed_count() > 0);
    federation.verify_pruned_stub(&entry);
}

#[test]
fn version_8_seals_no_omitted_body_and_each_step_in_the_status_ends_the_wait() {
    for has_order in [false, true] {
        let (mut federation, entry) = commit_body_in_version(8);
        federation.erase_body(0..4, &entry);
        federation.commit_votes(3, 100);
        federation.commit_seal_records(90);
        assert_eq!(federation.get_sealed_count(), 0);
        federation.verify_sealing_errors(&format!("position {} is missing", entry.position));
        match has_order {
            true => federation.order_erasure(&entry),
            false => federation.activate_version_9(),
        }
        federation.commit_seal_records(3);
        assert!(federation.get_sealed_count() > 0);
        assert_eq!(federation.network.get_process(0).status.sealing.error, None);
    }
}

#[test]
fn one_member_proposes_version_9_once_if_all_have_announced_it() {
    let (mut federation, entry) = commit_body_in_version(8);
    let members = federation.federation.configuration.members.clone();
    let mut proposers = [0; 4].map(|_| VersionProposer::new(Duration::from_secs(5)));
    let mut list_proposers = |federation: &mut TestFederation, seconds| {
        federation.commit_seal_records(seconds);
        let has_record = |server: &usize| {
            let (process, now) = (federation.network.get_process(*server), federation.network.now);
            let view = (process.control_state.as_deref().unwrap(), &process.status.sealing);
            proposers[*server].find_missing_record(view, &members[*server].id, now).is_some()
        };
        Vec::from_iter((0..4).filter(has_record))
    };
    let announce_version = |federation: &mut TestFederation, highest_version| {
        let announcement =
            Announcement { member_id: members[3].id, address: None, highest_version };
        federation.commit(&[sign_record(federation, 3, &Record::Announce(announcement))]);
    };
    let propose_action = |federation: &mut TestFederation, server, action| {
        federation.commit(&[sign_record(federation, server, &Record::Propose(vec![action]))]);
    };
    federation.erase_body(0..4, &entry);
    assert_eq!(list_proposers(&mut federation, 1), [0; 0], "no seal waits");
    announce_version(&mut federation, 8);
    federation.commit_votes(3, 100);
    assert_eq!(list_proposers(&mut federation, 5), [0; 0]);
    announce_version(&mut federation, 9);
    assert_eq!(list_proposers(&mut federation, 1), [0]);
    assert_eq!(list_proposers(&mut federation, 5), [0, 1, 2]);
    propose_action(&mut federation, 0, Action::SetProtocolVersion(9));
    assert_eq!(list_proposers(&mut federation, 20), [0; 0]);
    // Member 0 withdraws it, and member 1 has another open proposal.
    (0..2)
        .for_each(|server| propose_action(&mut federation, server, Action::SetProtocolVersion(10)));
    list_proposers(&mut federation, 1);
    assert_eq!(list_proposers(&mut federation, 20), [2, 3]);
}

#[test]
fn no_member_awaits_version_9_while_a_correct_one_has_the_body() {
    let (mut federation, entry) = commit_body_in_version(8);
    federation.erase_body(1..3, &entry);
    supply_body(&mut federation, &entry, 0..0);
    federation.network.stop(0);
    federation.commit_votes(3, 100);
    // Server 3 sends stubs, and server 0 is absent for less than the minute that an omission needs.
    for _ in 0..50 {
        federation.network.run_for(Duration::from_secs(1));
        let sealing = &federation.network.get_process(1).status.sealing;
        assert!(sealing.error.is_some() && !sealing.awaits_omission);
    }
}

#[test]
fn an_order_beside_a_lost_stripe_is_sealed_only_in_version_9() {
    let (mut federation, entry) = commit_body_in_version(8);
    federation.seal_segments(24);
    federation.lose_first_stripe();
    federation.order_erasure(&entry);
    federation.commit_seal_records(20);
    assert_eq!(federation.count_seals(), federation.get_sealed_count());
    federation.verify_sealing_errors("too few fragments of the stripe at position 1;");
    federation.activate_version_9();
    federation.commit_seal_records(20);
    assert_eq!(federation.count_seals(), federation.get_sealed_count() + 1);
}

#[test]
fn members_that_have_encoded_a_body_before_its_erasure_agree_with_the_others() {
    let (mut federation, entry) = commit_body();
    federation.commit_votes(1, 30);
    federation.network.run_for(Duration::from_secs(1));
    federation.erase_body(0..4, &entry);
    // A start encodes the incomplete segment again.
    (0..2).for_each(|server| federation.network.restart(server));
    federation.commit_votes(3, 100);
    federation.commit_seal_records(5);
    assert_eq!(federation.get_sealed_count(), 0);
    federation.commit_seal_records(15);
    assert!(federation.get_sealed_count() > 0);
    federation.verify_pruned_stub(&entry);
}

#[test]
fn a_quorum_waits_for_an_absent_member_with_the_body_which_then_follows_its_seal() {
    let (mut federation, entry) = commit_body();
    federation.erase_body(0..3, &entry);
    federation.network.stop(3);
    federation.commit_votes(3, 100);
    federation.commit_seal_records(55);
    assert_eq!(federation.get_sealed_count(), 0);
    federation.commit_seal_records(30);
    assert!(federation.get_sealed_count() > 0);
    federation.network.start(3);
    federation.set_target(3);
    federation.network.run_for(Duration::from_secs(3));
    assert_eq!(federation.read_log(3)[entry.position.0 as usize - 1], entry);
    federation.order_next_erasure(&entry);
    federation.commit_seal_records(3);
    assert_eq!(federation.count_seals(), federation.get_sealed_count() + 1);
    assert!(federation.network.get_process(3).halt_reason.is_none());
    assert_eq!(federation.network.get_process(3).status.storage.missing_shard_count, 0);
}

/// Returns a stopped member 3 whose first shard has a body that the others have sealed as a stub.
fn stop_member_before_seal(sealed_count: u64) -> (TestFederation, Entry) {
    let (mut federation, entry) = commit_body();
    federation.commit_votes(1, 30);
    federation.network.run_for(Duration::from_secs(1));
    federation.erase_body(0..4, &entry);
    (0..3).for_each(|server| federation.network.restart(server));
    federation.commit_votes(3, 100);
    federation.network.run_for(Duration::from_secs(1));
    federation.network.stop(3);
    federation.seal_segments(sealed_count);
    (federation, entry)
}

#[test]
fn a_member_that_skips_the_seal_by_a_snapshot_replaces_its_shard_with_the_omitted_body() {
    for sealed_count in [8, 40] {
        let (mut federation, entry) = stop_member_before_seal(sealed_count);
        federation.network.start(3);
        federation.wait_for_joiner();
        assert!(federation.get_log(3).get_first_position() > entry.position);
        federation.wait_for_shards(3);
    }
}

#[test]
fn a_restart_after_the_backfill_does_not_hide_a_shard_with_the_omitted_body() {
    let (mut federation, entry) = stop_member_before_seal(8);
    federation.network.servers[3].disk.refuse_new_files(Some("shard-"));
    federation.network.start(3);
    federation.wait_for_joiner();
    assert!(federation.get_log(3).get_first_position() > entry.position);
    federation.network.run_until(|it| it.get_process(3).log.get_first_position().0 == 1);
    federation.network.restart(3);
    federation.network.servers[3].disk.refuse_new_files(None);
    federation.wait_for_shards(3);
}

#[test]
fn one_member_with_the_body_keeps_it_in_all_shards() {
    let (mut federation, entry) = commit_body();
    federation.erase_body(1..4, &entry);
    federation.seal_segments(24);
    federation.set_disk_limit(0, DiskLimit::Bytes(1));
    federation.wait_for_pruning(0, PruningWait::Retention);
    assert!(federation.get_log(0).get_first_position() > entry.position);
    assert!(federation.can_serve_entries(0, &[entry]));
}

#[test]
fn an_order_for_another_body_of_the_stripe_is_sealed_before_and_after_the_first_seal() {
    for is_sealed in [false, true] {
        let (mut federation, entry) = commit_body();
        federation.erase_body(0..4, &entry);
        federation.commit_votes(1, if is_sealed { 300 } else { 1 });
        federation.commit_seal_records(3);
        assert_eq!(federation.get_sealed_count() > 0, is_sealed);
        federation.order_next_erasure(&entry);
        federation.commit_votes(1, 300);
        federation.commit_seal_records(5);
        assert!(federation.get_sealed_count() > 0);
        assert_eq!(federation.count_seals(), federation.get_sealed_count() + u64::from(is_sealed));
    }
}

#[test]
fn a_lost_stripe_blocks_no_new_generation() {
    let (mut federation, entry) = commit_body();
    federation.seal_segments(24);
    let entries = federation.read_log(0);
    federation.lose_first_stripe();
    let other_entry = &entries[20];
    for target in [other_entry, &entry] {
        let seal_count = federation.count_seals() - federation.get_sealed_count();
        federation.order_erasure(target);
        federation.commit_seal_records(20);
        assert_eq!(federation.count_seals() - federation.get_sealed_count(), seal_count + 1);
    }
    for server in 0..4 {
        assert!(
            federation.network.servers[server]
                .disk
                .list_files()
                .unwrap()
                .keys()
                .filter(|it| it.starts_with("shard-0-"))
                .count()
                == 1
        );
        assert!(federation.can_serve_entries(server, &[other_entry.to_stub()]));
        assert!(federation.can_serve_entries(server, &entries[32..]));
    }
    assert!(!(0..4).any(|server| has_bytes(&federation, server, &BODY)));
}

/// A shard store outlasts the rollback of a resume, and release 0.4.0 has stored no table in it.
/// Returns such members, their entries, the target of the void order, and the name of its shards.
fn void_sealed_order() -> (TestFederation, Vec<Entry>, Entry, String) {
    let prune_body = || {
        let (mut federation, entry) = commit_body();
        federation.seal_segments(24);
        let entries = federation.read_log(0);
        for server in 0..4 {
            federation.set_disk_limit(server, DiskLimit::Bytes(1));
            federation.wait_for_pruning(server, PruningWait::Retention);
        }
        (federation, entries, entry)
    };
    let ((mut void, _, entry), (mut kept, mut entries, _)) = (prune_body(), prune_body());
    void.commit_votes(1, 10);
    void.order_erasure(&entry);
    let name = format!("shard-0-{}", void.get_log_size());
    void.commit_seal_records(5);
    for server in 0..4 {
        let bytes = read_file(&void.network.servers[server].disk, &name).unwrap();
        kept.remove_files(server, "shard-0-0");
        write_file(&kept.network.servers[server].disk, &name, &bytes).unwrap();
    }
    (0..4).for_each(|server| kept.network.restart(server));
    kept.network.run_for(Duration::from_secs(5));
    entries[entry.position.0 as usize - 1] = entry.to_stub();
    (kept, entries, entry, name)
}

#[test]
fn members_that_are_wiped_in_turn_keep_the_stripe_of_a_void_order_until_it_is_repeated() {
    let (mut federation, entries, entry, _) = void_sealed_order();
    for server in 0..4 {
        federation.replace_disk(server);
        federation.network.run_until(|it| !it.get_process(server).status.shards.is_awaiting_shards);
    }
    (0..2).for_each(|server| federation.network.stop(server));
    assert!(federation.can_serve_entries(3, &entries[entry.position.0 as usize - 1..200]));
    (0..2).for_each(|server| federation.network.start(server));
    federation.order_erasure(&entry);
    federation.commit_seal_records(20);
    assert!(
        federation.network.servers.iter().all(|it| it.disk.open_file("shard-spare-1-0").is_err())
    );
    assert!(federation.can_serve_entries(2, &entries[..200]));
    assert!((0..4).all(|server| federation.get_storage(server).missing_shard_count == 0));
}

#[test]
fn the_shards_of_a_void_order_are_readable_without_their_table_until_the_order_is_repeated() {
    let (mut kept, entries, entry, name) = void_sealed_order();
    assert!(kept.can_serve_entries(1, &entries[entry.position.0 as usize - 1..200]));
    // A stripe is not lost while the replies about its void form are outstanding.
    kept.drop_requests(|request| {
        matches!(request, DataRequest::Fragments(it) if it.generation == FragmentRequest::OTHER_GENERATION)
    });
    kept.order_erasure(&entry);
    kept.commit_seal_records(10);
    assert_eq!(kept.count_seals(), kept.get_sealed_count());
    kept.drop_requests(|_| false);
    kept.commit_seal_records(20);
    assert!(kept.network.servers.iter().all(|it| it.disk.open_file(&name).is_err()));
    assert!(kept.can_serve_entries(2, &entries[..200]));
}

#[test]
fn a_later_order_for_a_stripe_removes_the_spare_of_the_earlier_one() {
    let (mut federation, entry) = commit_body();
    federation.seal_segments(2);
    for target in [federation.read_log(0)[entry.position.0 as usize].clone(), entry] {
        federation.order_erasure(&target);
        let expected = [format!("shard-spare-1-{}", federation.get_log_size())];
        federation.commit_seal_records(3);
        for server in &federation.network.servers {
            let names = server.disk.list_names(&|it| it.starts_with("shard-spare-")).unwrap();
            assert_eq!(Vec::from_iter(names), expected);
        }
    }
}

#[test]
fn members_agree_on_a_new_generation_although_only_some_have_encoded_an_erased_body() {
    let is_sealed = |restarted_count: usize| {
        let (mut federation, entry) = commit_body();
        federation.commit_votes(1, 30);
        federation.network.run_for(Duration::from_secs(1));
        federation.erase_body(0..4, &entry);
        (0..restarted_count).for_each(|server| federation.network.restart(server));
        federation.commit_votes(3, 100);
        federation.network.run_for(Duration::from_secs(1));
        federation.order_erasure(&federation.read_log(0)[20]);
        federation.commit_seal_records(60);
        federation.get_sealed_count() > 0
    };
    assert!(is_sealed(0), "control");
    assert!(is_sealed(2), "the first segment is not sealed");
}

/// Lets the silent server 3 send the stub of `entry` to all servers but `supplied_servers`.
fn supply_body(federation: &mut TestFederation, entry: &Entry, supplied_servers: Range<usize>) {
    let mut stub_bytes = Vec::new();
    entry.to_stub().encode_into(&mut stub_bytes);
    federation.network.link_model = Box::new(move |sender, recipient, message| {
        if let LedgerMessage::UnverifiedEntries { runs, .. } = message
            && sender == 3
            && !supplied_servers.contains(&recipient)
        {
            runs.iter_mut().for_each(|(_, payload)| payload.0 = stub_bytes.clone().into());
        }
        Some(Duration::from_millis(10))
    });
}

#[test]
fn a_liar_that_gives_an_erased_body_to_some_members_does_not_stop_sealing() {
    for (supplied_count, has_order) in [(1, false), (2, false), (1, true)] {
        let (mut federation, entry) = commit_body();
        federation.erase_body(0..3, &entry);
        supply_body(&mut federation, &entry, 0..supplied_count);
        federation.commit_votes(3, 100);
        if has_order {
            federation.order_erasure(&federation.read_log(0)[40]);
        }
        federation.commit_seal_records_of(&[0, 1, 2], 120);
        assert!(federation.get_sealed_count() > 0, "{supplied_count}, {has_order}");
    }
}

/// The votes of server 0 are late, so the others have tried to seal the stub meanwhile.
#[test]
fn members_return_to_the_body_of_a_correct_member_after_a_long_dispute() {
    let (mut federation, entry) = commit_body();
    federation.erase_body(1..4, &entry);
    federation.commit_votes(3, 100);
    federation.network.run_for(Duration::from_secs(1));
    let (configuration_number, mut seal) =
        federation.network.get_process(3).status.sealing.attested_seal.unwrap();
    seal.table_digest.0[0] ^= 1;
    federation.commit(&[sign_record(&federation, 3, &Record::Seal { configuration_number, seal })]);
    federation.commit_seal_records_of(&[1, 2], 90);
    let get_seal = |server| federation.network.get_process(server).status.sealing.attested_seal;
    assert_ne!(get_seal(0), get_seal(1));
    federation.commit_seal_records_of(&[0, 1, 2], 60);
    assert!(federation.get_sealed_count() > 0);
}

#[test]
fn members_agree_on_a_generation_that_only_some_have_encoded_in_version_8() {
    let (mut federation, entry) = commit_body_in_version(8);
    federation.commit_votes(1, 30);
    federation.network.run_for(Duration::from_secs(1));
    federation.erase_body(0..4, &entry);
    (0..2).for_each(|server| federation.network.restart(server));
    federation.commit_votes(3, 100);
    federation.network.run_for(Duration::from_secs(1));
    federation.order_erasure(&federation.read_log(0)[20]);
    federation.commit_seal_records(5);
    assert_eq!(federation.get_sealed_count(), 0);
    federation.activate_version_9();
    federation.commit_seal_records(20);
    assert!(federation.get_sealed_count() > 0);
}

/// The spare that `rampart storage import` stores, because no source may have the sealed form.
fn import_first_stripe(federation: &TestFederation, server: usize, entries: &[Entry]) {
    let directory =
        Arc::new(DirectoryStore(Arc::new(federation.network.servers[server].disk.clone())));
    let policy =
        federation.network.get_process(0).control_state.as_ref().unwrap().get_body_policy();
    let store = ShardStore { shards: directory.clone(), tables: directory };
    store.extend_spare(&entries[..16], &policy, &Vec::from_iter(1792..2048)).unwrap();
}

#[test]
fn a_shard_is_complete_once_an_import_has_restored_the_stripe_that_its_order_was_sealed_without() {
    let (mut federation, entry) = commit_body();
    federation.seal_segments(24);
    let mut entries = federation.read_log(0);
    federation.lose_first_stripe();
    federation.order_erasure(&entry);
    federation.commit_seal_records(20);
    let count_missing_shards = |federation: &TestFederation| {
        [0, 1, 2, 3].map(|server| federation.get_storage(server).missing_shard_count)
    };
    assert_eq!(count_missing_shards(&federation), [1; 4]);
    import_first_stripe(&federation, 1, &entries);
    federation.network.run_for(Duration::from_secs(120));
    assert_eq!(count_missing_shards(&federation), [0; 4]);
    assert!((0..4).all(|server| federation.get_storage(server).shard_error.is_none()));

    // A member that loses its spare stores it again.
    federation.remove_files(2, "shard-spare-");
    (2..4).for_each(|server| federation.network.restart(server));
    federation.network.run_for(Duration::from_secs(60));
    assert_eq!(count_missing_shards(&federation), [0; 4]);
    (0..2).for_each(|server| federation.network.stop(server));
    entries[entry.position.0 as usize - 1] = entry.to_stub();
    assert!(federation.can_serve_entries(3, &entries[..200]));
}

#[test]
#[should_panic(expected = "known issue journal-25")]
fn the_control_state_does_not_grow_with_the_sealed_orders() {
    let (mut federation, _) = commit_body();
    federation.seal_segments(2);
    let (entries, mut lengths) = (federation.read_log(0), Vec::new());
    for targets in entries[20..40].chunks(10) {
        targets.iter().for_each(|target| federation.order_erasure(target));
        federation.commit_seal_records(3);
        lengths
            .push(encode(federation.network.get_process(0).control_state.as_ref().unwrap()).len());
    }
    assert!(
        lengths[1] < lengths[0] + 10 * size_of::<ErasureTarget>(),
        "known issue journal-25: {lengths:?}"
    );
}

#[test]
#[should_panic(expected = "known issue journal-26")]
fn a_seal_lists_no_directory() {
    let (mut federation, _) = commit_body();
    federation.seal_segments(2);
    let disk = federation.network.servers[0].disk.clone();
    let listing_count = disk.get_listing_count();
    federation.seal_segments(22);
    let listing_count = disk.get_listing_count() - listing_count;
    assert!(listing_count < 20, "known issue journal-26: {listing_count} listings for 20 seals");
}
