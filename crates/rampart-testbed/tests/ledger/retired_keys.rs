//! Stolen keys of a past configuration halt no server that downloads its entries (M10).

use crate::federation::TestFederation;
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::{LedgerMessage, PrefixProof};
use rampart_types::crypto::deal_federation;
use rampart_types::{
    CertifiedState, Checkpoint, CommitIndex, ConfigurationChange, ConfigurationNumber,
    ControlDigests, ControlSummary, Day, Digest, Member, Parameters, ServerIndex, Transition,
};
use rand::SeedableRng;
use std::time::Duration;

const DOWNLOADER: usize = 3;
const COMMIT_COUNT: usize = 12;
/// The commits whose states are forged in every reply.
const FORGED_INDEXES: std::ops::Range<usize> = 3..7;
const DIGESTS: ControlDigests =
    ControlDigests { control_state: Digest([1; 32]), sealed_segment: Digest([0; 32]) };

/// Returns a transition at the end of the log, which replaces all keys.
fn sign_handover(test: &TestFederation) -> Transition {
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(2);
    let (genesis, _) = deal_federation(4, Parameters::default(), None, rng);
    let founders = &test.federation.configuration;
    let members = founders.members.iter().zip(&genesis.servers);
    let change = ConfigurationChange {
        number: ConfigurationNumber(1),
        protocol_version: founders.protocol_version,
        parameters: Default::default(),
        removed_members: Vec::new(),
        members: members.map(|(old, new)| Member { id: old.id, ..new.into() }).collect(),
        dealings_digest: Some(Digest([4; 32])),
    };
    let resume_digest = DIGESTS.compute_transition_digest(&change.compute_digest(&founders.digest));
    let checkpoint = Checkpoint { resume_digest, ..test.certificates[COMMIT_COUNT - 1].checkpoint };
    Transition { change, digests: DIGESTS, certificate: test.sign_checkpoint(checkpoint) }
}

fn download_beside_forged_states(forge_state: fn(&mut CertifiedState)) {
    let mut test = TestFederation::start_with(4, 3, |it| it.segment_bytes = 1 << 20);
    test.commit_votes(COMMIT_COUNT, 40);
    let (handover, log) = (sign_handover(&test), test.network.get_process(0).log.clone());
    let sign_forged_state = |index: usize| {
        let log_size = test.certificates[index - 1].checkpoint.log_size;
        let mut state = log.find_state(log_size).unwrap().unwrap();
        forge_state(&mut state);
        let resume_digest = state.resume_state.compute_digest();
        let checkpoint = Checkpoint { resume_digest, ..state.certificate.checkpoint };
        CertifiedState { certificate: test.sign_checkpoint(checkpoint), ..state }
    };
    let forged_states = Vec::from_iter(FORGED_INDEXES.map(sign_forged_state));
    let certificate = handover.certificate.clone();
    test.network.link_model = Box::new(move |_, _, message| {
        if let LedgerMessage::Entries { chunk, .. } = message {
            let checkpoint = chunk.state.certificate.checkpoint;
            let (log_size, final_size) = (checkpoint.log_size, certificate.checkpoint.log_size);
            // The peers do not know the transition, so they lack its state.
            (log_size < final_size).then_some(())?;
            let is_forged = |it: &&CertifiedState| it.certificate.checkpoint.log_size == log_size;
            forged_states.iter().find(is_forged).inspect(|it| chunk.state.clone_from(it));
            chunk.epoch_proof = Some(PrefixProof {
                prefix: checkpoint.into(),
                certificate: certificate.clone(),
                consistency_proof: log.prove_consistency(log_size, final_size).unwrap(),
            });
        }
        matches!(message, LedgerMessage::Entries { .. } | LedgerMessage::Request(_))
            .then_some(Duration::from_millis(10))
    });
    test.network.servers[DOWNLOADER].config.known_transitions = vec![handover];
    test.network.start(DOWNLOADER);
    test.network.run_for(Duration::from_secs(3));

    let process = test.network.get_process(DOWNLOADER);
    assert!(process.halt_reason.is_none(), "{:?}", process.halt_reason);
    assert!(
        process.log.get_log_size() >= test.certificates[FORGED_INDEXES.end].checkpoint.log_size
    );
    for served in &process.served_blocks {
        // Nothing contradicts a commit index that is only too low.
        let select_fields = |it: Checkpoint| (it.log_root, it.day, it.resume_digest);
        let fields = select_fields(served.block.state.certificate.checkpoint);
        assert!(test.certificates.iter().any(|it| select_fields(it.checkpoint) == fields));
    }
}

#[test]
fn a_false_control_state_beside_true_entries_is_skipped() {
    download_beside_forged_states(|state| {
        let configuration_number = ConfigurationNumber(0);
        state.resume_state.control =
            ControlSummary::Active { configuration_number, digests: DIGESTS }
    });
}

#[test]
fn a_false_day_beside_true_entries_is_skipped() {
    download_beside_forged_states(|state| state.certificate.checkpoint.day = Day(7));
}

#[test]
fn a_commit_index_that_cannot_lie_between_the_head_and_the_handover_is_skipped() {
    download_beside_forged_states(|it| it.certificate.checkpoint.commit_index = CommitIndex(1));
    download_beside_forged_states(|state| {
        state.certificate.checkpoint.commit_index = CommitIndex(COMMIT_COUNT as u64)
    });
}

/// The same certificate could come from the retired keys' thief, who must halt nobody.
#[test]
#[should_panic(expected = "known issue core-43")]
fn a_branch_that_has_replaced_its_keys_halts_at_a_certificate_of_the_other_branch() {
    let halts = [false, true].map(|has_handover| {
        let mut test = TestFederation::start(4, 4);
        test.commit_votes(2, 1);
        test.network.stop(DOWNLOADER);
        test.commit_votes(COMMIT_COUNT - 2, 1);
        (0..DOWNLOADER).for_each(|server| test.network.stop(server));
        test.network.servers[DOWNLOADER].config.known_transitions =
            Vec::from_iter(has_handover.then(|| sign_handover(&test)));
        test.network.start(DOWNLOADER);
        let checkpoint =
            Checkpoint { log_root: Digest([9; 32]), ..test.certificates[0].checkpoint };
        let message = LedgerMessage::Evidence(Box::new(test.sign_checkpoint(checkpoint)));
        test.network.deliver(DOWNLOADER, LedgerInput::Message { sender: ServerIndex(0), message });
        test.network.get_process(DOWNLOADER).halt_reason.is_some()
    });
    assert!(halts[0], "control");
    assert!(halts[1], "known issue core-43: the server continues");
}
