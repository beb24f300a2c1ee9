//! A federation whose resume has voided certified entries.

use crate::federation::{DAY_DURATION, DAY_ITERATIONS, TestFederation};
use crate::serving::corrupt_event;
use rampart_core::ledger::{AccountRules, DayRecordKey, EpochStart, HaltReason, LedgerStore};
use rampart_core::protocol::{LedgerMessage, LogChunk, Payload};
use rampart_storage::{LogStore, StorageConfig, open_storage};
use rampart_types::api::{DiskLimit, PruningWait};
use rampart_types::day_proof::{DayProver, compute_next_seed};
use rampart_types::{Day, Epoch, Federation, Position};
use std::{sync::Arc, time::Duration};

/// Returns a voided history, and the same federation in epoch 1 with other entries. Only servers 0
/// and 1 of that one have its log and are running.
fn create_histories() -> (TestFederation, TestFederation) {
    let [mut voided, mut resumed] = [(); 2].map(|()| TestFederation::start(4, 2));
    voided.commit(&voided.create_votes(4)[1..]);
    resumed.commit_votes(1, 5);
    (voided, start_epoch(resumed))
}

/// Like [`create_histories`], but the voided branch has only empty commits after the common one.
/// Its log is a prefix of the kept log, under a higher commit index.
fn create_histories_with_an_idle_branch() -> (TestFederation, TestFederation) {
    let [mut voided, mut resumed] = [(); 2].map(|()| TestFederation::start(4, 2));
    voided.commit_votes(1, 5);
    voided.commit_votes(4, 0);
    resumed.commit_votes(3, 5);
    (voided, start_epoch(resumed))
}

pub fn open_log_store(federation: &TestFederation, index: usize) -> LogStore {
    let (server, accounts) = (&federation.network.servers[index], &federation.network.accounts);
    let (disk, config) = (Arc::new(server.disk.clone()), StorageConfig::small());
    let storage =
        open_storage(disk, &server.context.federation, accounts.clone(), &[1; 32], 0, config);
    storage.unwrap().log_store
}

fn start_epoch(mut resumed: TestFederation) -> TestFederation {
    (0..2).for_each(|index| resumed.network.stop(index));
    let federation = Federation::new(resumed.federation.genesis.clone()).unwrap();
    let federation = Arc::new(Federation { epoch: Epoch(1), ..federation });
    for server in &mut resumed.network.servers {
        server.context.federation = federation.clone();
    }
    for index in 0..2 {
        let context = resumed.network.servers[index].context.clone();
        let store = Box::new(open_log_store(&resumed, index));
        let application = Box::new(AccountRules::new(federation.get_parameters()));
        let start = EpochStart::execute(context, store, application, vec![], Epoch(1), 0).unwrap();
        let certificate = resumed.sign_checkpoint(start.get_checkpoint());
        start.store_block(certificate.quorum.clone()).unwrap();
        resumed.certificates.push(certificate);
        resumed.network.start(index);
    }
    resumed
}

fn expect_catch_up(resumed: &mut TestFederation) {
    resumed.network.start(3);
    resumed.set_target(3);
    resumed.network.run_for(Duration::from_secs(20));
    let halt_reason = &resumed.network.get_process(3).halt_reason;
    assert!(halt_reason.is_none(), "{halt_reason:?}");
    assert_eq!(resumed.read_log(3), resumed.read_log(0));
    assert_eq!(resumed.get_stored_index(3), Epoch(1).get_start_index().0);
}

#[test]
fn joiner_stores_no_voided_entries_although_their_certificate_is_valid() {
    let (voided, mut resumed) = create_histories();
    let log = &voided.network.get_process(0).log;
    let (entries, _) = log.read_encoded_entries(Position(1)..=Position(3), usize::MAX).unwrap();
    let state = log.find_state(Position(3)).unwrap().unwrap();
    let mut voided_parts = Some((Payload(entries), state));
    resumed.network.link_model = Box::new(move |_, _, message| {
        if let LedgerMessage::Entries { chunk, .. } = message
            && let Some((entries, state)) = voided_parts.take()
        {
            **chunk = LogChunk { entries, state, consistency_proof: Vec::new(), ..*chunk.clone() };
        }
        Some(Duration::from_millis(10))
    });
    expect_catch_up(&mut resumed);
    assert_eq!(resumed.network.get_process(3).status.counters.invalid_reply_count, 1);
}

#[test]
fn a_server_of_a_branch_that_all_peers_have_pruned_halts_in_a_later_epoch() {
    let [mut federation, mut other] =
        [(); 2].map(|()| TestFederation::start_with_stripes(4, 4, 16));
    other.create_votes(1);
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.commit_votes(1, 3));
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.network.stop(3));
    federation.network.servers[3].disk = other.network.servers[3].disk.copy();
    federation.seal_segments(24);
    for server in 0..2 {
        federation.set_disk_limit(server, DiskLimit::Bytes(1));
        federation.wait_for_pruning(server, PruningWait::Retention);
    }
    federation.network.stop(2);
    let mut resumed = start_epoch(federation);
    resumed.network.start(3);
    resumed.set_target(3);
    resumed.network.run_for(Duration::from_secs(60));
    let halt_reason = &resumed.network.get_process(3).halt_reason;
    assert!(matches!(halt_reason, Some(HaltReason::Fork { proof: None, .. })), "{halt_reason:?}");
    assert!(resumed.network.get_process(0).halt_reason.is_none());
}

#[test]
fn a_server_with_a_damaged_block_that_all_peers_have_pruned_joins_a_later_epoch() {
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    federation.commit_votes(1, 1);
    let damaged_entry = federation.commit(&federation.create_votes(1)).remove(0);
    federation.commit_votes(1, 1);
    federation.network.stop(3);
    corrupt_event(&federation.network.servers[3].disk, damaged_entry.get_event().unwrap());
    federation.seal_segments(24);
    for server in 0..2 {
        federation.set_disk_limit(server, DiskLimit::Bytes(1));
        federation.wait_for_pruning(server, PruningWait::Retention);
    }
    federation.network.stop(2);
    let mut resumed = start_epoch(federation);
    resumed.network.start(3);
    assert_eq!(resumed.get_stored_index(3), 1);
    resumed.set_target(3);
    resumed.network.run_for(Duration::from_secs(60));
    assert_eq!(resumed.get_stored_index(3), Epoch(1).get_start_index().0);
    assert_eq!(resumed.read_log(3)[1], damaged_entry);
}

#[test]
fn only_the_server_with_voided_entries_halts() {
    let (voided, mut resumed) = create_histories();
    resumed.network.servers[3].disk = voided.network.servers[0].disk.copy();
    resumed.network.start(3);
    resumed.network.run_for(Duration::from_secs(2));
    let halt_reasons =
        [0, 1, 3].map(|index| resumed.network.get_process(index).halt_reason.clone());
    assert!(
        matches!(halt_reasons, [None, None, Some(HaltReason::Fork { .. })]),
        "{halt_reasons:?}"
    );
}

#[test]
fn a_server_of_an_idle_voided_branch_catches_up() {
    let (voided, mut resumed) = create_histories_with_an_idle_branch();
    resumed.network.servers[3].disk = voided.network.servers[0].disk.copy();
    expect_catch_up(&mut resumed);
}

#[test]
fn a_voided_certificate_of_kept_entries_does_not_halt_a_joiner() {
    for replaced_position in [1, 5].map(Position) {
        let (voided, mut resumed) = create_histories_with_an_idle_branch();
        let voided_head = voided.network.get_process(0).log.get_head().unwrap();
        resumed.network.link_model = Box::new(move |_, _, message| {
            if let LedgerMessage::Entries { range, chunk } = message
                && range.first == replaced_position
            {
                chunk.state = (*voided_head).clone();
            }
            Some(Duration::from_millis(10))
        });
        expect_catch_up(&mut resumed);
    }
}

#[test]
fn a_restart_uses_no_proof_or_progress_of_a_voided_day() {
    for key in [DayRecordKey::Proof(Day(1)), DayRecordKey::Progress] {
        let [mut voided, mut kept] = [(); 2].map(|()| TestFederation::start(4, 4));
        // The commit that ends day 0 has another coin, so day 1 has another seed.
        kept.commit_votes(1, 1);
        voided.finish_day();
        kept.finish_day();
        voided.network.run_for(DAY_DURATION - Duration::from_secs(1));
        let record = open_log_store(&voided, 0).read_day_record(key).unwrap().unwrap();
        for index in 0..4 {
            kept.network.stop(index);
            open_log_store(&kept, index).write_day_record(key, &record).unwrap();
            kept.network.start(index);
        }
        assert!(kept.finish_day() >= DAY_DURATION, "{key:?}");
        let store = open_log_store(&kept, 0);
        let [first_end, second_end] = [0, 1].map(|day| store.read_day_end(Day(day)).unwrap());
        let seed = compute_next_seed(&kept.federation.id, &first_end.unwrap());
        let mut prover = DayProver::new(Day(1), seed, DAY_ITERATIONS);
        prover.advance(DAY_ITERATIONS);
        let expected_digest = prover.get_proof().unwrap().compute_digest();
        assert_eq!(second_end.unwrap().certificate.proof_digest, expected_digest, "{key:?}");
    }
}

/// Returns a federation in epoch 0 whose server 0 has received a transition of epoch 1 within its log.
fn deliver_later_transition() -> TestFederation {
    use rampart_types::{Checkpoint, ControlDigests, ParameterValue, ServerIndex, Transition};
    let mut federation = TestFederation::start(4, 2);
    federation.commit_votes(2, 3);
    let configuration = &federation.federation.configuration;
    let mut change = configuration.create_empty_change();
    change.parameters.insert("gc_depth".into(), ParameterValue::Integer(50));
    let (control_state, sealed_segment) = Default::default();
    let digests = ControlDigests { control_state, sealed_segment };
    let certificate = federation.sign_checkpoint(Checkpoint {
        commit_index: Epoch(1).get_start_index() + 1,
        log_root: Default::default(),
        resume_digest: digests
            .compute_transition_digest(&change.compute_digest(&configuration.digest)),
        ..federation.certificates[0].checkpoint
    });
    let message = LedgerMessage::Transition(Box::new(Transition { change, digests, certificate }));
    let input = rampart_core::ledger::LedgerInput::Message { sender: ServerIndex(1), message };
    federation.network.deliver(0, input);
    federation.network.run_for(Duration::from_secs(5));
    assert_eq!(federation.network.get_process(0).status.counters.invalid_reply_count, 0);
    federation
}

#[test]
fn a_transition_of_a_later_epoch_is_not_stored_as_evidence() {
    let federation = deliver_later_transition();
    assert_eq!(federation.network.get_process(0).status.unreached_checkpoint, None);
}
