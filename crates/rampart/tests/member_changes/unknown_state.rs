//! A server reports the members and parameters of its label, and never a default instead.

use crate::federation::{Load, TestFederation};
use crate::support::{probe::Probe, wait_until};
use rampart_client::ServerClient;
use rampart_types::api::ServerState;
use rampart_types::{ConfigurationNumber, crypto::AccountSigner};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeMap, fs, thread};

fn build_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[test]
fn the_first_replies_after_a_restart_have_the_active_parameters() {
    let mut federation = TestFederation::start(4, 4);
    federation.pass_proposal(&[0, 1, 2], "--set moderation_min_age=200");
    federation.wait_for_members(&[0, 1, 2, 3], 1);
    let load = Load::start_with_batches(federation.create_client(), 1000);
    load.wait_for_receipts();
    load.stop();
    let (runtime, url) = (build_runtime(), federation.urls[3].clone());
    let key = AccountSigner::for_test_account(0).get_account_key();

    for _ in 0..3 {
        federation.kill(3);
        // Without its copies, the control state is restored from the first entry on.
        for slot in 0..2 {
            _ = fs::remove_file(
                federation.cluster.get_home(3).join(format!("data/control-state-{slot}")),
            );
        }
        let [status_client, account_client] = [(); 2].map(|()| ServerClient::new(&url).unwrap());
        federation.start_server(3);
        let fetch_status = async {
            loop {
                if let Ok(reply) = status_client.get_status().await {
                    return reply.body;
                }
            }
        };
        let fetch_account = async {
            loop {
                if let Ok(reply) = account_client.get_account(&key).await {
                    return reply.body.unwrap();
                }
            }
        };
        let replies = async {
            tokio::time::timeout(crate::support::TIMEOUT, async {
                tokio::join!(fetch_status, fetch_account)
            })
            .await
        };
        let (status, account) = runtime.block_on(replies).unwrap();
        assert_eq!(account.unlock_days.moderation, account.registration_day + 200);
        assert_eq!(status.configuration_number, ConfigurationNumber(1));
        let membership = status.membership;
        assert_eq!((membership.max_faulty_count, membership.protocol_version), (1, 8));
    }
}

/// After `resume follow`, a server stays in the state that precedes the first DAG of every restart.
#[test]
fn a_member_without_a_dag_reports_the_configuration_of_its_log() {
    let mut federation = TestFederation::start(4, 4);
    federation.pass_proposal(&[0, 1, 2], "--set moderation_min_age=200");
    federation.wait_for_members(&[0, 1, 2, 3], 1);
    federation.kill(0);
    let refusal = federation.run_as(0, "resume follow --epoch 1").stderr;
    let option = refusal[refusal.rfind("--discard-after").unwrap()..].trim_end();
    federation.run_as(0, &format!("resume follow --epoch 1 {option}")).expect_success();
    federation.start_server(0);
    federation.wait_for_cause(0, "epoch_not_started");
    let status = Probe::new(&federation.cluster, 0).fetch_status().body;
    assert_eq!((status.round.0, status.configuration_number), (0, ConfigurationNumber(1)));
}

#[test]
fn the_members_are_those_at_the_position_of_the_reply() {
    let federation = TestFederation::start(4, 4);
    let (runtime, client) = (build_runtime(), ServerClient::new(&federation.urls[3]).unwrap());
    let is_stopped = AtomicBool::new(false);
    let lowest_positions = thread::scope(|scope| {
        let poller = scope.spawn(|| {
            let (mut lowest_positions, started_at) = (BTreeMap::new(), std::time::Instant::now());
            while !is_stopped.load(Relaxed) && started_at.elapsed() < crate::support::TIMEOUT {
                let reply = runtime.block_on(client.get_members()).unwrap();
                let entry = lowest_positions.entry(reply.body.configuration_number);
                entry.or_insert(reply.label.committed_position);
            }
            lowest_positions
        });
        for number in 1..=4 {
            federation.pass_proposal(&[0, 1, 2], &format!("--set post_min_age={}", 3 + number));
            federation.wait_for_members(&[0, 1, 2, 3], number);
        }
        is_stopped.store(true, Relaxed);
        poller.join().unwrap()
    });

    let chain = runtime.block_on(client.get_configurations(ConfigurationNumber(0))).unwrap();
    assert!(lowest_positions.len() > 2, "{lowest_positions:?}");
    for transition in chain.body.configurations {
        let final_position = transition.certificate.checkpoint.log_size;
        let position = lowest_positions.get(&transition.change.number);
        assert!(position.is_none_or(|it| *it >= final_position), "{position:?} < {final_position}");
    }
}

#[test]
fn a_server_without_a_quorum_counts_the_members_that_it_lacks() {
    let mut federation = TestFederation::start(4, 4);
    let probe = Probe::new(&federation.cluster, 0);
    wait_until("all members are present", || {
        probe.fetch_status().body.membership.fault_margin == Some(1)
    });

    federation.kill(2);
    federation.kill(3);
    probe.wait_for_state(ServerState::NoQuorum);
    let membership = probe.fetch_status().body.membership;
    assert_eq!((membership.absent_member_count, membership.fault_margin), (Some(2), Some(-1)));
    assert_eq!(probe.read_metric("fault_margin"), -1.0);

    // The member that stays down is never counted as present in between.
    federation.start_server(2);
    wait_until("the server is current", || {
        let status = probe.fetch_status();
        let margin = status.body.membership.fault_margin;
        assert!(margin.is_none_or(|it| it <= 0), "{status:?}");
        status.label.state == ServerState::Current && margin == Some(0)
    });
}
