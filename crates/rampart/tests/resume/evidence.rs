//! Clients' receipts against a federation that was rolled back undetectably.

use crate::local_federation::*;
use crate::support::{TestCluster, wait_until};
use rampart_client::ServerClient;
use rampart_types::api::{ErrorCode, EvidenceOutcome};
use rampart_types::{Epoch, Position};
use serde_json::{Value, json};
use std::fs;

impl TestCluster {
    /// Runs `rampart present` with `receipt`, which it leaves in `receipt.json`.
    #[track_caller]
    fn expect_outcome(&self, index: usize, receipt: &Value, exit_code: i32, expected: &str) {
        let result =
            self.present_text(index, &format!("\u{feff}{:#}", json!({ "receipt": receipt })));
        assert_eq!(result.expect_json(exit_code)["certificates"][0]["outcome"], expected);
    }

    fn present_text(&self, index: usize, text: &str) -> crate::CommandResult {
        fs::write(self.get_directory().join("receipt.json"), text).unwrap();
        self.run_command(&format!("present --json --server {} receipt.json", self.get_url(index)))
    }

    fn roll_back_all_servers(&mut self) {
        (0..4).for_each(|index| self.restore_data(index));
        (0..4).for_each(|index| self.restart(index));
        self.wait_until_current(&ALL_SERVERS);
    }

    /// Resumes with the option that the refusal of `plan` names, and returns a new receipt.
    fn resume_after_refusal(&mut self) -> Value {
        self.wait_for_equal_heads(0..4);
        (0..4).for_each(|index| self.kill(index));
        self.run_steps("export", 0..4);
        let option = self.expect_refusal("plan", 0, "server 3 has evidence of certified entries");
        self.run_steps(&format!("plan {option}"), [0]);
        for step in ["sign", "finish"] {
            self.run_step(step, 2).expect_failure(1, "that this plan would void");
            self.run_steps(&format!("{step} {option}"), 0..4);
        }
        (0..4).for_each(|index| self.restart(index));
        self.wait_until_current(&ALL_SERVERS);
        self.save_vote(0)
    }
}

#[test]
fn a_receipt_of_the_lost_branch_halts_a_forked_federation_and_no_other_file_does() {
    let mut cluster = TestCluster::start(4, 1);
    let kept_receipt = cluster.save_vote(0);
    cluster.back_up_data(&ALL_SERVERS);
    cluster.save_vote(0);
    let lost_receipt = cluster.save_vote(0);
    cluster.roll_back_all_servers();
    (0..2).for_each(|_| drop(cluster.save_vote(0)));

    let mut forged = lost_receipt.clone();
    forged["certificate"]["checkpoint"]["log_size"] = json!(1);
    cluster.present_text(0, &forged.to_string()).expect_failure(1, "not valid in this federation");
    cluster
        .present_text(0, &lost_receipt["entry"].to_string())
        .expect_failure(1, "no commit certificate");
    cluster.expect_outcome(0, &kept_receipt, 0, "consistent");
    cluster.save_vote(0);

    cluster.expect_outcome(0, &lost_receipt, 3, "conflicting");
    (0..4).for_each(|index| cluster.wait_for_cause(index, "forked_log"));
    cluster.resume_after_refusal();
    cluster.expect_outcome(0, &lost_receipt, 3, "outdated");
    cluster.expect_outcome(0, &kept_receipt, 0, "consistent");
    cluster.save_vote(0);
}

#[test]
fn a_receipt_beyond_a_rolled_back_log_stops_all_commits_until_a_resume() {
    let mut cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let fetch_gc_round = |cluster: &TestCluster, index| {
        let client = ServerClient::new(&cluster.get_url(index)).unwrap();
        runtime.block_on(client.get_checkpoint()).unwrap().body.checkpoint.gc_round.0
    };
    wait_until("the GC round rises", || (0..4).all(|index| fetch_gc_round(&cluster, index) > 0));
    cluster.back_up_data(&ALL_SERVERS);
    // The empty commits after the rollback must not reach the receipt's index.
    let receipt = (0..40).map(|_| cluster.save_vote(0)).collect::<Vec<_>>().pop().unwrap();
    cluster.roll_back_all_servers();
    cluster.expect_outcome(0, &receipt, 4, "pending");
    (0..4).for_each(|index| cluster.wait_for_cause(index, "unreached_certificate"));
    (0..4).for_each(|index| cluster.kill(index));
    (1..4).for_each(|index| cluster.restart(index));
    cluster.wait_for_equal_heads(1..4);
    (1..4).for_each(|index| cluster.wait_for_cause(index, "unreached_certificate"));
    let status = cluster.fetch_status(1);
    // Proposals pause `gc_depth` rounds after the round of the last certificate.
    let pause_round =
        fetch_gc_round(&cluster, 1) + 2 * cluster.federation.get_parameters().gc_depth;
    let awaited_round = pause_round.min(status["round"].as_u64().unwrap() + 13);
    wait_until("rounds pass", || cluster.fetch_status(1)["round"].as_u64() >= Some(awaited_round));
    assert_eq!(cluster.fetch_status(1)["commit_index"], status["commit_index"]);
    cluster.restart(0);
    assert_eq!(cluster.resume_after_refusal()["entry"]["position"], 2);
}

#[test]
fn events_are_saved_during_a_flood_of_forged_and_of_the_newest_certificates() {
    let cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    cluster.wait_until_current(&ALL_SERVERS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let spawn_sender = |index: usize| {
        let [source, recipient] =
            [index, index + 1].map(|it| ServerClient::new(&cluster.get_url(it % 4)).unwrap());
        runtime.spawn(async move {
            for _ in 0..50 {
                let mut certificate = source.get_checkpoint().await.unwrap().body;
                let outcome = recipient.present_evidence(&certificate).await.unwrap().body.outcome;
                assert!(matches!(outcome, EvidenceOutcome::Consistent | EvidenceOutcome::Pending));
                certificate.checkpoint.log_size = Position(1 << 40);
                let error = recipient.present_evidence(&certificate).await.unwrap_err();
                assert_eq!(error.get_code(), Some(ErrorCode::InvalidRequest));
            }
        })
    };
    let senders: Vec<_> = (0..32).map(spawn_sender).collect();
    while senders.iter().any(|sender| !sender.is_finished()) {
        cluster.save_vote(0);
    }
    senders.into_iter().for_each(|sender| runtime.block_on(sender).unwrap());
    (0..4).for_each(|index| drop(cluster.save_vote(index)));
}

/// Returns a federation with `event_count` entries, whose steps get the last certificate of `other`.
/// All local federations have the same keys and events, so `other` is a run that this one has lost.
fn create_with_evidence(event_count: usize, other: &LocalFederation) -> LocalFederation {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, event_count);
    let path = federation.homes[0].get_directory().join("reply.json");
    fs::write(&path, json!({ "certificate": other.read_certificate(0) }).to_string()).unwrap();
    federation.evidence_paths = vec![path];
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    federation
}

#[test]
fn every_step_refuses_to_void_a_presented_certificate_and_takes_an_unused_epoch() {
    let mut other = LocalFederation::create();
    other.save_events(&ALL_SERVERS, 1);
    other.resume(0, &ALL_SERVERS);
    other.save_events(&ALL_SERVERS, 2);
    let mut federation = create_with_evidence(1, &other);
    let paths = std::mem::take(&mut federation.evidence_paths);
    federation.run_steps(PLAN, 0, &[0]);
    federation.evidence_paths = paths;
    federation.discard_after = Some(Position(1));
    federation.expect_refusal(SIGN, 0, 0, "the plan starts epoch 1, but");
    for (step, indexes) in [(PLAN, &[0][..]), (SIGN, &ALL_SERVERS), (FINISH, &ALL_SERVERS)] {
        federation.discard_after = None;
        federation.expect_refusal(
            step,
            0,
            0,
            "reply.json proves certified entries up to position 3",
        );
        federation.discard_after = Some(Position(1));
        federation.run_steps(step, 0, indexes);
    }
    assert_eq!(federation.read_head(0).unwrap().commit_index, Epoch(2).get_start_index());
    federation.expect_complete_logs();
    // The certificate is outdated now.
    federation.discard_after = None;
    federation.resume(1, &ALL_SERVERS);
}

#[test]
fn a_kept_certificate_refuses_no_step_and_an_invalid_file_is_an_error() {
    let mut other = LocalFederation::create();
    other.save_events(&ALL_SERVERS, 2);
    let federation = create_with_evidence(3, &other);
    let path = &federation.evidence_paths[0];
    let text = fs::read_to_string(path).unwrap();
    fs::write(path, text.replace(r#""log_size":2"#, r#""log_size":9"#)).unwrap();
    federation.expect_refusal(PLAN, 0, 0, "reply.json has a certificate that is not valid");
    fs::write(path, text).unwrap();
    federation.resume(0, &ALL_SERVERS);
}
