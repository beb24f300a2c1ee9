//! A ledger whose log starts at a snapshot (N2, N3).

use crate::epochs::open_log_store;
use crate::federation::*;
use crate::withheld_bodies::{has_bytes, sign_with_body};
use rampart_core::ledger::{AccountRules, EpochStart, HaltReason, StoreError, sealing::SharedLog};
use rampart_core::protocol::{DataRequest, LedgerMessage};
use rampart_storage::audit::Audit;
use rampart_storage::{Disk, LogReader, open_log_read_only};
use rampart_types::merkle::verify_inclusion;
use rampart_types::{
    CertifiedState, Checkpoint, ConfigurationChange, ConfigurationNumber, ControlDigests,
    ControlSummary, Digest, Entry, Epoch, ErasureTarget, Event, EventKind, IdentityKey,
    MAX_PROTOCOL_VERSION, Nonce, Position, ResumeState, Transition, encode,
};
use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

pub const JOINER: usize = 3;
const EVENTS_PER_COMMIT: u64 = 101;

impl TestFederation {
    pub fn get_sealed_count(&self) -> u64 {
        self.network
            .get_process(0)
            .control_state
            .as_ref()
            .unwrap()
            .get_seals()
            .get_sealed_segment_count()
    }

    /// Commits registrations, votes and `seal` records until `count` segments are sealed.
    pub fn seal_segments(&mut self, count: u64) {
        let max_commit_count = self.certificates.len() + 500;
        while self.get_sealed_count() < count {
            assert!(
                self.certificates.len() < max_commit_count,
                "500 commits have not sealed {count} segments"
            );
            let (log_size, state) =
                (self.get_log_size(), self.network.get_process(0).control_state.clone().unwrap());
            let sign_record = |server: usize| {
                let signer = &self.identity_signers[server];
                let seal = self.network.get_process(server).status.sealing.attested_seal?;
                let record = state
                    .find_missing_seal_record(&IdentityKey(signer.get_account_key().0), seal)?;
                let expiry = log_size + REPLAY_WINDOW;
                signer
                    .sign_event(
                        &self.federation.id,
                        EventKind::Control,
                        expiry,
                        Nonce::default(),
                        &encode(&record),
                    )
                    .ok()
            };
            let mut events: Vec<_> =
                (0..self.federation.committee.get_quorum()).filter_map(sign_record).collect();
            events.extend((0..EVENTS_PER_COMMIT).map(|index| match index % 5 {
                0 => self.create_event(1 + log_size.0 + index, EventKind::Registration),
                _ => self.create_event(IMPORTED_ACCOUNT, EventKind::Vote),
            }));
            self.commit(&events);
            self.network.run_for(Duration::from_millis(100));
        }
    }

    fn get_joiner_log(&self) -> LogReader {
        self.network.get_process(JOINER).log.clone()
    }

    /// Drops the requests that `is_dropped` selects.
    pub fn drop_requests(&mut self, is_dropped: impl Fn(&DataRequest) -> bool + 'static) {
        self.network.link_model = Box::new(move |_, _, message| match message {
            LedgerMessage::Request(request) if is_dropped(request) => None,
            _ => Some(Duration::from_millis(10)),
        });
    }

    pub fn wait_for_joiner(&mut self) {
        self.set_target(JOINER);
        let index = self.certificates.len() as u64;
        self.network.run_until(|network| get_stored_index(network, JOINER) == index);
    }

    fn wait_for_backfill(&mut self) {
        self.drop_requests(|_| false);
        self.network.run_until(|network| {
            network.get_process(JOINER).log.get_first_position() == Position(1)
        });
        assert_eq!(self.read_log(JOINER), self.read_log(0));
        self.verify_joiner_log();
    }

    /// Checks the lookup and the proof of every stored entry.
    #[track_caller]
    fn verify_joiner_log(&self) {
        let (log, checkpoint) =
            (self.get_joiner_log(), self.certificates.last().unwrap().checkpoint);
        for entry in &self.read_log(0)[log.get_first_position().0 as usize - 1..] {
            let (found, proof) =
                log.find_entry_with_proof(&entry.get_id(), checkpoint.log_size).unwrap().unwrap();
            assert_eq!(found, *entry);
            let (leaf_hash, index) = (entry.compute_leaf_hash(), entry.position.0 - 1);
            verify_inclusion(
                &leaf_hash,
                index,
                checkpoint.log_size.0,
                &checkpoint.log_root,
                &proof,
            )
            .unwrap();
        }
    }

    /// Commits every earlier event again, and events of all registered accounts. All servers must agree.
    #[track_caller]
    fn repeat_all_events(&mut self) {
        let mut events: Vec<Event> =
            self.read_log(0).iter().filter_map(Entry::get_event).cloned().collect();
        let accounts = (1..self.get_log_size().0).step_by(7);
        let new_events: Vec<_> =
            accounts.take(500).map(|it| self.create_event(it, EventKind::Vote)).collect();
        events.extend_from_slice(&new_events);
        assert_eq!(self.get_stored_index(JOINER), self.certificates.len() as u64);
        assert_eq!(self.commit(&events).len(), new_events.len());
    }

    fn remove_joiner_files(&mut self, prefixes: &[&str]) {
        self.network.stop(JOINER);
        let disk = &self.network.servers[JOINER].disk;
        let names = disk.list_files().unwrap().into_keys();
        names
            .filter(|name| prefixes.iter().any(|it| name.starts_with(it)))
            .for_each(|it| disk.remove_file(&it).unwrap());
        disk.sync_directory().unwrap();
        self.network.start(JOINER);
    }
}

fn is_backfill(request: &DataRequest) -> bool {
    matches!(request, DataRequest::StripeTable { .. } | DataRequest::OldEntries(_))
}

/// Returns a federation whose joiner has installed a snapshot, and gets nothing before it. Its stripes
/// of 16 entries fill more than one tile of the tree.
pub fn join_federation() -> TestFederation {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    federation.finish_day();
    federation.seal_segments(20);
    federation.drop_requests(is_backfill);
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    federation
}

#[test]
fn a_joiner_without_idle_cpu_time_fetches_the_tables_at_once_also_after_a_restart() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    federation.seal_segments(20);
    let durations = (Duration::from_secs(30), Duration::from_millis(1));
    federation.network.encoding_durations.insert(JOINER, durations);
    federation.drop_requests(is_backfill);
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    federation.network.restart(JOINER);
    assert!(federation.get_joiner_log().get_missing_table_size() > Position(2000));
    federation.drop_requests(|_| false);
    federation.network.run_for(Duration::from_secs(3));
    assert_eq!(federation.get_joiner_log().get_missing_table_size(), Position(0));
}

#[test]
#[should_panic(expected = "known issue journal-16")]
fn a_server_finds_its_stored_events_right_after_it_has_installed_a_snapshot() {
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    federation.seal_segments(2);
    let entry = federation.read_log(JOINER).remove(0);
    federation.network.stop(JOINER);
    federation.seal_segments(20);
    federation.drop_requests(is_backfill);
    federation.network.start(JOINER);
    assert!(federation.get_joiner_log().find_entry(&entry.get_id()).unwrap().is_some());
    federation.wait_for_joiner();
    let result = federation.get_joiner_log().find_entry(&entry.get_id());
    assert!(result.is_ok(), "known issue journal-16: {result:?}");
}

#[test]
fn a_joiner_executes_like_its_peers_and_calls_no_skipped_event_absent() {
    let mut federation = join_federation();
    let (log, entries) = (federation.get_joiner_log(), federation.read_log(0));
    let first_position = log.get_first_position();
    assert!(first_position.0 > 2000);
    assert!(
        federation.certificates.iter().all(|it| it.checkpoint.log_size != first_position - 1),
        "inside a commit"
    );
    assert_eq!(
        log.read_day_end(Default::default()).unwrap(),
        federation.network.get_process(0).log.read_day_end(Default::default()).unwrap()
    );
    let is_pruned = |error: Option<StoreError>| matches!(error, Some(StoreError::Pruned(it)) if it == first_position);
    for entry in &entries[1..first_position.0 as usize - 1] {
        let event = entry.get_event().unwrap();
        assert!(
            is_pruned(log.find_event(event).err())
                && is_pruned(log.find_entry(&entry.get_id()).err())
        );
        assert!(is_pruned(
            log.find_events(&[(event.get_id(), event.get_header().expiry_position)])
                .next()
                .unwrap()
                .err()
        ));
        assert!(is_pruned(log.read_entry(entry.position).err()));
        assert!(is_pruned(log.prove_inclusion(entry.position, log.get_log_size()).err()));
    }
    let future_event =
        federation.sign_event(0, EventKind::Vote, first_position + REPLAY_WINDOW, b"");
    assert_eq!(log.find_event(&future_event).unwrap(), None);
    federation.repeat_all_events();
    federation.seal_segments(30);
    federation.verify_joiner_log();
    federation.wait_for_backfill();
}

#[test]
fn a_joiner_restarts_without_any_derived_file() {
    for prefixes in
        [&[][..], &["index-manifest"], &["accounts"], &["control-state-", "tree-", "ids-"]]
    {
        let mut federation = join_federation();
        federation.seal_segments(24);
        federation.remove_joiner_files(prefixes);
        federation.network.run_for(Duration::from_secs(1));
        assert!(federation.get_joiner_log().get_first_position() > Position(1), "{prefixes:?}");
        federation.verify_joiner_log();
        federation.repeat_all_events();
        federation.wait_for_backfill();
    }
}

#[test]
fn a_joiner_replaces_lost_chunks_and_stripe_roots() {
    let mut federation = join_federation();
    federation.network.run_for(Duration::from_secs(1));
    federation.remove_joiner_files(&["chunk-"]);
    federation.drop_requests(|request| matches!(request, DataRequest::OldEntries(_)));
    federation.network.run_for(Duration::from_secs(60));
    assert_eq!(
        federation.network.get_process(JOINER).status.joining.missing_table_size,
        Position(0)
    );
    federation.repeat_all_events();
    federation.seal_segments(24);
    federation.remove_joiner_files(&["tree-"]);
    federation.network.run_for(Duration::from_secs(1));
    let log_size = federation.get_log_size();
    let expected =
        federation.network.get_process(0).log.prove_consistency(Position(48), log_size).unwrap();
    assert_eq!(
        federation.get_joiner_log().prove_consistency(Position(48), log_size).unwrap(),
        expected
    );
}

#[test]
fn a_returning_server_verifies_its_old_segments_instead_of_fetching_them() {
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    federation.seal_segments(10);
    let old_size = federation.get_log_size();
    federation.network.stop(JOINER);
    federation.seal_segments(30);
    federation.drop_requests(
        move |it| matches!(it, DataRequest::OldEntries(range) if range.first + 16 <= old_size),
    );
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    assert!(federation.get_joiner_log().get_first_position() > old_size);
    federation
        .network
        .run_until(|network| network.get_process(JOINER).log.get_first_position() == Position(1));
    federation.network.restart(JOINER);
    federation.verify_joiner_log();
    federation.repeat_all_events();
}

#[test]
fn a_download_that_outlasts_its_snapshot_keeps_its_chunks() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    federation.seal_segments(20);
    let (chunk_count, is_limited) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(true)));
    let (count, has_limit) = (chunk_count.clone(), is_limited.clone());
    let received_chunks = std::cell::RefCell::new(std::collections::BTreeSet::new());
    federation.network.link_model = Box::new(move |_, _, message| {
        if let LedgerMessage::SnapshotChunk { digest, .. } = message {
            if has_limit.get() && count.get() == 8 {
                return None;
            }
            count.set(count.get() + 1);
            assert!(received_chunks.borrow_mut().insert(*digest), "chunk {digest} is sent twice");
        }
        Some(Duration::from_millis(10))
    });
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.network.run_for(Duration::from_secs(2));
    let progress = federation.network.get_process(JOINER).status.joining.snapshot.unwrap();
    assert_eq!((progress.stored_chunk_count, federation.get_stored_index(JOINER) < 10), (8, true));
    let target = federation.network.get_process(JOINER).status.catch_up_target;
    assert!(target >= Some(progress.position), "catch_up_target is {target:?}");
    federation.seal_segments(40);
    is_limited.set(false);
    federation.wait_for_joiner();
    assert!(federation.get_joiner_log().get_first_position() > progress.position + 1);
    assert_eq!(federation.network.get_process(JOINER).status.counters.invalid_reply_count, 0);
    federation.repeat_all_events();
}

#[test]
fn an_audit_starts_at_a_sealed_snapshot() {
    let mut federation = join_federation();
    federation.finish_day();
    federation.seal_segments(23);
    let (context, accounts) =
        (&federation.network.servers[JOINER].context, &federation.network.accounts);
    let disk = federation.network.servers[JOINER].disk.clone();
    let run_audit = || {
        let log = open_log_read_only(Arc::new(disk.clone()), &context.federation, accounts.clone())
            .unwrap();
        let audit = Audit {
            federation: &context.federation,
            verifier: &*context.verifier,
            accounts,
            log: &log,
            report_progress: &|_| {},
        };
        audit.run(Box::new(AccountRules::new(context.federation.get_parameters())))
    };
    let report = run_audit().unwrap();
    assert_eq!(report.first_position, federation.get_joiner_log().get_first_position());
    assert_eq!(
        (report.first_position - 1 + report.entry_count, report.day_count),
        (federation.get_log_size(), 1)
    );
    let names = disk.list_files().unwrap().into_keys();
    names.filter(|name| name.starts_with("chunk-")).for_each(|name| disk.flip_bit(&name, 0));
    assert!(run_audit().unwrap_err().to_string().contains("no intact snapshot"));
}

#[test]
fn a_resume_from_a_snapshot_has_the_checkpoint_of_a_whole_log() {
    let mut federation = join_federation();
    let checkpoints = [0, JOINER].map(|server| {
        federation.network.stop(server);
        let context = federation.network.servers[server].context.clone();
        let store = Box::new(open_log_store(&federation, server));
        let application = Box::new(AccountRules::new(context.federation.get_parameters()));
        EpochStart::execute(context, store, application, vec![], Epoch(1), 0)
            .unwrap()
            .get_checkpoint()
    });
    assert_eq!(checkpoints[0], checkpoints[1]);
}

#[test]
fn segments_of_a_voided_branch_are_encoded_and_sealed_again() {
    let [mut voided, mut kept] = [(); 2].map(|()| TestFederation::start_with_stripes(4, 3, 16));
    voided.seal_segments(8);
    kept.seal_segments(3);
    for server in 0..3 {
        kept.network.stop(server);
        let (source, disk) =
            (&voided.network.servers[server].disk, &kept.network.servers[server].disk);
        for (name, length) in source.list_files().unwrap() {
            if ["shard-", "table-", "snapshot-", "chunk-"].iter().any(|it| name.starts_with(it)) {
                let bytes = source.open_file(&name).unwrap().read_at(0, length as usize).unwrap();
                rampart_storage::checksum::write_file(disk, &name, &bytes).unwrap();
            }
        }
        kept.network.start(server);
    }
    kept.commit_votes(1, 3);
    kept.seal_segments(8);
    let [voided_seal, kept_seal] = [&voided, &kept].map(|federation| {
        let process = federation.network.get_process(0);
        assert!(process.halt_reason.is_none() && process.status.sealing.error.is_none());
        *process.control_state.as_ref().unwrap().get_seals().get_newest_seal().unwrap()
    });
    assert_ne!(voided_seal.table_digest, kept_seal.table_digest);
}

/// The records of the newest seal then follow the entries that the peers have encoded.
#[test]
fn a_server_joins_from_a_snapshot_while_sealing_has_a_backlog() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    federation.commit_votes(120, EVENTS_PER_COMMIT as usize);
    federation.seal_segments(20);
    let process = federation.network.get_process(0);
    let sealed_size = process.control_state.as_ref().unwrap().get_seals().get_sealed_size();
    assert!(process.status.sealing.encoded_size < Position(120 * EVENTS_PER_COMMIT));
    // Peers that prune lack these entries.
    federation.drop_requests(move |request| match request {
        DataRequest::Entries(range) => range.first <= sealed_size,
        _ => false,
    });
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    assert_eq!(federation.get_joiner_log().get_first_position(), sealed_size + 1);
    federation.verify_joiner_log();
    federation.network.run_until(|network| {
        let [joiner, peer] = [JOINER, 0].map(|it| &network.get_process(it).status.sealing);
        joiner.attested_seal == peer.attested_seal
    });
}

#[test]
fn the_backfill_stores_no_erased_body_and_passes_one_that_all_peers_have_erased() {
    const BODIES: [[u8; 100]; 2] = [[b'j'; 100], [b'p'; 100]];
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    let events =
        BODIES.map(|body| sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &body));
    let entries = federation.commit(&events);
    federation.seal_segments(20);
    for (index, server) in federation.network.servers.iter_mut().enumerate() {
        let entry = &entries[usize::from(index != JOINER)];
        server.erased_events = [(entry.get_id(), entry.position)].into();
    }
    (0..3).for_each(|server| federation.network.restart(server));
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    federation
        .network
        .run_until(|network| network.get_process(JOINER).log.get_first_position() == Position(1));
    let stored_entries = federation.read_log(JOINER);
    assert!(
        stored_entries[..2].iter().all(Entry::is_stub)
            && !has_bytes(&federation, JOINER, &BODIES[0])
    );
    assert_eq!(stored_entries[2..], federation.read_log(0)[2..]);
}

#[test]
fn a_local_erasure_removes_a_body_from_a_segment_before_the_installed_snapshot() {
    const BODY: [u8; 100] = [b'l'; 100];
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    let event = sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &BODY);
    let entry = federation.commit(&[event]).remove(0);
    federation.seal_segments(10);
    federation.network.stop(JOINER);
    federation.seal_segments(30);
    federation.drop_requests(is_backfill);
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    assert!(has_bytes(&federation, JOINER, &BODY));
    let maintenance = &federation.network.get_process(JOINER).maintenance;
    maintenance.set_erased_events([(entry.get_id(), entry.position)].into()).unwrap();
    federation.network.run_for(Duration::from_secs(1));
    assert!(federation.get_joiner_log().get_first_position() > entry.position);
    let disk = &federation.network.servers[JOINER].disk;
    assert!(rampart_storage::is_erasure_complete(disk, &entry.get_id(), entry.position).unwrap());
    let file = disk.open_file(&format!("entries-{:020}", 1)).unwrap();
    let bytes = file.read_at(0, file.get_length().unwrap() as usize).unwrap();
    assert!(!bytes.windows(BODY.len()).any(|window| window == BODY));
}

#[test]
fn the_backfill_combines_the_bodies_of_peers_that_have_each_erased_another() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    let events = [b'x', b'y', b'z']
        .map(|byte| sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &[byte; 100]));
    let entries = federation.commit(&events);
    federation.seal_segments(20);
    for (server, entry) in entries.iter().enumerate() {
        let maintenance = &federation.network.get_process(server).maintenance;
        maintenance.set_erased_events([(entry.get_id(), entry.position)].into()).unwrap();
    }
    // No later request for a missing body can hide a stored stub.
    federation.drop_requests(|it| matches!(it, DataRequest::UnverifiedEntries(_)));
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    federation
        .network
        .run_until(|network| network.get_process(JOINER).log.get_first_position() == Position(1));
    let positions = entries[0].position..=entries[2].position;
    assert_eq!(federation.get_joiner_log().read_entries(positions, usize::MAX).unwrap(), entries);
}

#[test]
fn an_order_erases_a_body_of_an_incomplete_backfill_whose_offsets_are_lost() {
    erase_incomplete_backfill(0);
}

#[test]
fn an_order_erases_a_body_of_an_incomplete_backfill_whose_record_is_torn() {
    erase_incomplete_backfill(1);
}

/// A power loss keeps the backfill's record without its last `lost_byte_count` bytes, and no offset.
fn erase_incomplete_backfill(lost_byte_count: u64) {
    const BODY: [u8; 100] = [b'o'; 100];
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    let event = sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &BODY);
    let entries = federation.commit(&[event]);
    federation.seal_segments(20);
    federation.drop_requests(is_backfill);
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    let (log, leaf_hashes) = (federation.get_joiner_log(), Entry::compute_leaf_hashes(&entries));
    log.write_old_entries(Position(1), (&entries, &leaf_hashes), &[], None).unwrap();
    let disk = &federation.network.servers[JOINER].disk;
    let file = disk.open_file(&format!("entries-{:020}", 1)).unwrap();
    file.set_length(file.get_length().unwrap() - lost_byte_count).and(file.sync()).unwrap();
    federation.remove_joiner_files(&[&format!("offsets-{:020}", 1)]);
    federation.network.run_for(Duration::from_secs(1));
    assert!(has_bytes(&federation, JOINER, &BODY[1..]));
    let targets = entries.iter().filter_map(ErasureTarget::from_entry).collect();
    federation.network.get_process(JOINER).maintenance.set_former_targets(&targets).unwrap();
    federation.commit_votes(1, 1);
    federation.network.run_for(Duration::from_secs(1));
    assert!(!has_bytes(&federation, JOINER, &BODY[1..]));
}

#[test]
fn the_encoding_skips_a_sealed_body_that_all_peers_have_erased() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    let event = sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &[b'p'; 100]);
    let entry = federation.commit(&[event]).remove(0);
    federation.seal_segments(1);
    for server in &mut federation.network.servers {
        server.erased_events = [(entry.get_id(), entry.position)].into();
    }
    (0..3).for_each(|server| federation.network.restart(server));
    federation.drop_requests(|request| matches!(request, DataRequest::SealingState));
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    federation.network.run_for(Duration::from_secs(2));
    assert!(federation.network.get_process(JOINER).status.sealing.error.is_some());
    federation.drop_requests(|_| false);
    federation.seal_segments(3);
    federation.network.run_for(Duration::from_secs(60));
    let get_status = |server| &federation.network.get_process(server).status.sealing;
    assert_eq!(get_status(JOINER).error, None);
    assert_eq!(get_status(JOINER).encoded_size, get_status(0).encoded_size);
    assert_eq!(federation.get_joiner_log().get_first_position(), Position(1));
}

#[test]
fn a_log_opens_read_only_during_the_backfill() {
    let mut federation = join_federation();
    let base_position = federation.get_joiner_log().get_first_position();
    federation.network.link_model = Box::new(move |_, _, message| match message {
        LedgerMessage::Request(DataRequest::OldEntries(range)) if range.first.0 < 1000 => None,
        LedgerMessage::Request(DataRequest::Fragments(_)) => None,
        _ => Some(Duration::from_millis(10)),
    });
    federation.network.run_for(Duration::from_secs(30));
    let first_position = federation.get_joiner_log().get_first_position();
    assert!(Position(1) < first_position && first_position < base_position);
    let network = &federation.network;
    let server = &network.servers[JOINER];
    let read_first_position = || {
        let disk = Arc::new(server.disk.clone());
        open_log_read_only(disk, &server.context.federation, network.accounts.clone())
            .unwrap()
            .get_first_position()
    };
    assert_eq!(read_first_position(), first_position);
    server.disk.remove_file("index-manifest").unwrap();
    assert_eq!(read_first_position(), base_position);
}

#[test]
fn an_outdated_release_halts_before_it_installs_a_snapshot_and_serves_its_log() {
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    federation.seal_segments(1);
    let entries = federation.read_log(JOINER);
    federation.network.stop(JOINER);
    federation.seal_segments(20);
    let change = ConfigurationChange {
        number: ConfigurationNumber(1),
        protocol_version: MAX_PROTOCOL_VERSION + 1,
        parameters: Default::default(),
        removed_members: Vec::new(),
        members: Vec::new(),
        dealings_digest: None,
    };
    let digests =
        ControlDigests { control_state: Digest([1; 32]), sealed_segment: Digest([2; 32]) };
    let next_digest = change.compute_digest(&federation.federation.configuration.digest);
    let certificate = federation.sign_checkpoint(Checkpoint {
        resume_digest: digests.compute_transition_digest(&next_digest),
        ..federation.certificates.last().unwrap().checkpoint
    });
    // This release cannot seal after that transition, so the test replaces the peers' replies.
    let transition = Transition { change, digests, certificate: certificate.clone() };
    let state = federation.network.get_process(0).log.get_head().unwrap();
    let sealed_segment = state.resume_state.control.get_seal_digest().unwrap();
    let control = ControlSummary::Active {
        configuration_number: ConfigurationNumber(1),
        digests: ControlDigests { sealed_segment, ..digests },
    };
    let resume_state = ResumeState { control, ..state.resume_state.clone() };
    let certificate = federation.sign_checkpoint(Checkpoint {
        commit_index: certificate.checkpoint.commit_index + 1,
        resume_digest: resume_state.compute_digest(),
        ..certificate.checkpoint
    });
    let state = CertifiedState { certificate, resume_state };
    federation.network.link_model = Box::new(move |_, _, message| {
        match message {
            LedgerMessage::SealingState(it) => **it = state.clone(),
            LedgerMessage::Unavailable(DataRequest::Transition(ConfigurationNumber(1))) => {
                *message = LedgerMessage::Transition(Box::new(transition.clone()))
            }
            LedgerMessage::Entries { range, .. } if range.first.0 < 1000 => return None,
            _ => {}
        }
        Some(Duration::from_millis(10))
    });
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.network.run_for(Duration::from_secs(5));
    assert_eq!(federation.get_joiner_log().get_first_position(), Position(1));
    assert_eq!(federation.read_log(JOINER), entries);
    let reason = &federation.network.get_process(JOINER).halt_reason;
    assert!(matches!(reason, Some(HaltReason::UpgradeRequired(_))), "{reason:?}");
}

/// Returns the first position of an empty server that gets the seal's manifest after `delay`, and
/// every other message at once.
fn join_with_manifest_delay(delay: Option<Duration>) -> Position {
    let mut federation = TestFederation::start(4, 3);
    federation.seal_segments(18);
    federation.network.link_model = Box::new(move |_, _, message| match message {
        LedgerMessage::Manifest { .. } => delay,
        LedgerMessage::OldEntries { .. } => None,
        _ => Some(Duration::from_millis(1)),
    });
    federation.network.start(JOINER);
    federation.wait_for_joiner();
    federation.get_joiner_log().get_first_position()
}

#[test]
fn an_empty_server_waits_for_a_late_offer_of_a_snapshot_but_not_for_a_missing_one() {
    assert_eq!(join_with_manifest_delay(None), Position(1), "control");
    let first_position = join_with_manifest_delay(Some(Duration::from_millis(800)));
    assert!(first_position > Position(1), "it has downloaded all entries");
}

/// A server that has lost its log can replay many commits of its write-ahead log before any certificate.
#[test]
fn a_snapshot_does_not_replace_executed_commits_that_have_overtaken_it() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    federation.seal_segments(20);
    federation.commit_votes(12, 100);
    let (mut entries, certificates) = (federation.read_log(0), federation.certificates.clone());
    federation.commit_votes(1, 1);
    federation.network.start(JOINER);
    for checkpoint in certificates.iter().map(|it| it.checkpoint) {
        let count = entries.partition_point(|it| it.position <= checkpoint.log_size);
        let events =
            Vec::from_iter(entries.drain(..count).filter_map(|it| it.get_event().cloned()));
        federation.send_commit(JOINER, checkpoint.commit_index.0, &events, &[]);
        federation
            .network
            .run_until(|it| it.get_process(JOINER).checkpoints.last() == Some(&checkpoint));
    }
    federation.wait_for_joiner();
    assert_eq!(federation.get_joiner_log().get_first_position(), Position(1));
    assert_eq!(federation.commit(&federation.create_votes(5)).len(), 5);
    assert_eq!(federation.read_log(JOINER), federation.read_log(0));
}

#[test]
fn a_snapshot_leaves_no_head_to_compare_if_it_replaces_only_the_first_download() {
    for is_restarted in [false, true] {
        let mut federation = TestFederation::start(4, 3);
        federation.seal_segments(18);
        federation.drop_requests(|request| match request {
            DataRequest::Entries(range) => range.first > Position(110),
            _ => matches!(request, DataRequest::Manifest(_)),
        });
        federation.network.start(JOINER);
        federation.set_target(JOINER);
        federation.network.run_until(|network| get_stored_index(network, JOINER) > 0);
        if is_restarted {
            federation.network.restart(JOINER);
        }
        federation.drop_requests(|request| match request {
            DataRequest::Entries(range) => range.first < Position(1000),
            _ => matches!(request, DataRequest::StripeTable { .. }),
        });
        federation.wait_for_joiner();
        let log = federation.get_joiner_log();
        assert!(log.get_first_position() > Position(1));
        let record = log.read_day_record(rampart_core::ledger::DayRecordKey::PrunedCertificates);
        assert_eq!(record.unwrap().is_some(), is_restarted);
    }
}
