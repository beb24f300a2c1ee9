//! Proposals, votes and announcements through the commands and the API of real servers.

mod support;

use rampart::cluster::find_free_ports;
use rampart_client::ServerClient;
use rampart_server::{Config, Home};
use rampart_types::api::ErrorCode;
use rampart_types::crypto::{AccountSigner, FederationVerifier};
use rampart_types::{ConfigurationChain, EventKind, MAX_BODY_BYTES, Nonce, Position};
use serde_json::{Value, json};
use std::{fs, sync::Arc, time::Duration};
use support::command::{CommandResult, run_rampart};
use support::{TestCluster, wait_until};

/// Runs `arguments` with the home of server `index`.
fn run_as(cluster: &TestCluster, index: usize, arguments: &str) -> CommandResult {
    run_rampart(cluster.get_directory(), &format!("{arguments} --home server-{index}"))
}

fn fetch_list(cluster: &TestCluster, index: usize, command: &str) -> Value {
    run_as(cluster, index, &format!("{command} list --json")).expect_json(0)
}

fn create_descriptor(cluster: &TestCluster, home: &str, name: &str) {
    let arguments = format!("init --home {home} --name {name} --address 127.0.0.1:1");
    run_rampart(cluster.get_directory(), &arguments).expect_success();
}

fn edit_config(cluster: &TestCluster, index: usize, edit: impl FnOnce(&mut Config)) {
    let home = Home::new(cluster.get_home(index));
    let mut config = home.read_config().unwrap();
    edit(&mut config);
    home.write_config(&config).unwrap();
}

/// Waits until the log of server `index` has every member's announcement of its version.
fn wait_for_versions(cluster: &TestCluster, index: usize) {
    wait_until("all members have announced their version", || {
        let list = fetch_list(cluster, index, "member");
        let mut members = list["members"].as_array().unwrap().iter();
        members.all(|it| it["highest_version"] == rampart_types::MAX_PROTOCOL_VERSION)
    });
}

#[test]
fn proposal_passes_and_survives_a_restart_a_lost_disk_and_an_audit() {
    let mut cluster = TestCluster::start(4, 0);
    // No server implements that version, so the change stays pending.
    let create = "proposal create --protocol-version 1000 --json";
    let proposal = run_as(&cluster, 0, create).expect_json(0);
    assert_eq!((&proposal["stage"], &proposal["yes_votes"]), (&json!("voting"), &json!([0])));
    let vote = format!("proposal vote {}", proposal["id"].as_str().unwrap());
    run_as(&cluster, 1, &format!("{vote} yes")).expect_success();
    assert_eq!(run_as(&cluster, 0, create).expect_json(0)["yes_votes"], json!([0, 1]));
    run_as(&cluster, 3, &format!("{vote} no")).expect_success();
    let text = run_as(&cluster, 2, &format!("{vote} yes")).expect_success();
    for expected in
        ["raise the protocol version to 1000", "3 yes, 1 no", "pending: ", "0 are ready"]
    {
        assert!(text.contains(expected), "{text}");
    }
    run_as(&cluster, 0, "proposal create --set gc_depth=50").expect_failure(1, "has passed");

    wait_for_versions(&cluster, 2);
    let expected = fetch_list(&cluster, 2, "proposal");
    assert_eq!(expected["committed_position"], 4 + 4, "only the versions are automatic records");
    cluster.wipe(3);
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    for index in 0..4 {
        let actual = fetch_list(&cluster, index, "proposal");
        assert_eq!(actual["proposals"], expected["proposals"]);
        assert_eq!(actual["pending_change"], expected["pending_change"]);
    }
    assert_eq!(run_as(&cluster, 1, &format!("{vote} no --json")).expect_json(0)["stage"], "void");
    run_as(&cluster, 1, &format!("{vote} yes")).expect_failure(1, "is void");
    cluster.kill(1);
    assert_eq!(run_as(&cluster, 1, "audit --json").expect_json(0)["entry_count"], 4 + 5);
}

/// Proposes `options` with the home of server 0, and votes with those of servers 1 and 2.
fn pass_proposal(cluster: &TestCluster, options: &str) -> Value {
    let proposal = run_as(cluster, 0, &format!("proposal create {options} --json")).expect_json(0);
    let vote = format!("proposal vote {} yes --json", proposal["id"].as_str().unwrap());
    run_as(cluster, 1, &vote).expect_json(0);
    run_as(cluster, 2, &vote).expect_json(0)
}

#[test]
fn parameters_change_and_survive_an_absence_a_restart_a_lost_disk_and_an_audit() {
    let mut cluster = TestCluster::start(4, 0);
    let (directory, url) = (cluster.get_directory().to_owned(), cluster.get_url(0));
    run_rampart(&directory, "keygen --output account.json").expect_success();
    let submit_event = |kind| {
        let arguments = format!("submit --json --server {url} --key account.json --kind {kind}");
        run_rampart(&directory, &arguments).stdout
    };
    submit_event("registration");
    cluster.kill(3);
    for (number, min_age, verdict) in [(1, 1000, "account_too_young"), (2, 0, "accepted")] {
        pass_proposal(
            &cluster,
            &format!("--set post_min_age={min_age} --set day_iterations={}", 500 + number),
        );
        wait_until("the change is activated", || {
            (0..3).all(|it| fetch_list(&cluster, it, "member")["configuration_number"] == number)
        });
        assert!(submit_event("post").contains(verdict), "configuration {number}");
    }
    cluster.start_server(3);
    cluster.wait_until_current(&[0, 1, 2, 3]);
    cluster.wipe(2);
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    assert!(submit_event("post").contains("accepted"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for index in 0..4 {
        let server = ServerClient::new(&cluster.get_url(index)).unwrap();
        let reply = runtime.block_on(server.get_configurations(Default::default())).unwrap().body;
        let verifier = Arc::new(FederationVerifier::new(cluster.federation.clone()).unwrap());
        let mut chain = ConfigurationChain::new(cluster.federation.configuration.clone(), verifier);
        reply.configurations.into_iter().for_each(|it| chain.add_transition(it).unwrap());
        assert_eq!(chain.get_latest_configuration().number.0, 2, "server {index}");
        run_as(&cluster, index, "audit").expect_success();
    }
    let reason = pass_proposal(&cluster, "--protocol-version 1000")["reason"].to_string();
    assert!(reason.contains("protocol version 1000; 0 are ready"), "{reason}");

    let mut paths =
        fs::read_dir(cluster.get_home(3).join("data")).unwrap().map(|it| it.unwrap().path());
    fs::write(paths.find(|it| it.to_string_lossy().contains("/transition-")).unwrap(), "x")
        .unwrap();
    run_as(&cluster, 3, "audit").expect_failure(1, "transition certificate");
    cluster.restart(3);
    wait_until("the certificate is replaced", || run_as(&cluster, 3, "audit").exit_code == Some(0));
}

#[test]
fn invalid_proposal_is_refused_with_its_cause_and_takes_no_position() {
    let cluster = TestCluster::start(1, 0);
    create_descriptor(&cluster, "new", "omega");
    create_descriptor(&cluster, "same-name", "server-0");
    let text = fs::read_to_string(cluster.get_directory().join("new/descriptor.json")).unwrap();
    fs::write(cluster.get_directory().join("altered.json"), text.replace("omega", "psi")).unwrap();
    for (options, exit_code, cause) in [
        ("--json", 2, "required arguments"),
        ("--add absent.json", 1, "absent.json"),
        ("--add altered.json", 1, "altered after signing"),
        ("--add same-name/descriptor.json", 1, "another member has the name \"server-0\""),
        ("--add new/descriptor.json --add new/descriptor.json", 1, "repeats a key"),
        ("--remove beta", 1, "no member has the name or ID \"beta\""),
        ("--remove server-0", 1, "leaves 0 members, but min_member_count is 1"),
        ("--replace server-0", 2, "separated by ="),
        ("--set gc_depth=5", 1, "gc_depth is 5; expected 12 to 1000"),
        ("--set gc_depth=many", 2, "expected an unsigned integer"),
        ("--set gc_depth=40", 1, "changes nothing"),
        ("--set day_iterations=9007199254740991", 1, "no proposal can end a day"),
        ("--set day_min_duration_ms=100", 1, "expected at least 1000"),
        ("--set colour=1", 1, "unknown field `colour`"),
        ("--set replay_window=5", 1, "replay_window can never change"),
        ("--protocol-version 7", 1, "lowers the protocol version"),
    ] {
        run_as(&cluster, 0, &format!("proposal create {options}")).expect_failure(exit_code, cause);
    }
    let vote = format!("proposal vote {} yes", "0".repeat(64));
    run_as(&cluster, 0, &vote).expect_failure(1, "is unknown, replaced or expired");
    run_as(&cluster, 0, "member set-address host").expect_failure(2, "expected HOST:PORT");
    assert_eq!(fetch_list(&cluster, 0, "member")["committed_position"], 0);

    let text = run_as(&cluster, 0, "proposal create --add new/descriptor.json").expect_success();
    assert!(text.contains("queued: it waits for the announcements of [\"omega\"]"), "{text}");
    assert!(text.contains("genesis, and be reachable at the address"), "{text}");
}

#[test]
fn init_of_a_joiner_prints_the_federation_id() {
    let cluster = TestCluster::start(1, 0);
    let arguments = "init --home new --name omega --address 127.0.0.1:1 --genesis genesis.json";
    let text = run_rampart(cluster.get_directory(), arguments).expect_success();
    assert!(text.contains(&cluster.federation.id.to_string()), "{text}");
}

#[test]
fn inactive_operator_key_is_refused_with_its_cause() {
    let cluster = TestCluster::start(1, 0);
    run_rampart(cluster.get_directory(), "keygen --output operator.json").expect_success();
    run_as(&cluster, 0, "member rotate-keys --operator-key operator.json")
        .expect_failure(1, "operator key is still its identity key");
}

#[test]
fn servers_that_move_at_once_link_through_their_announced_addresses() {
    let (mut cluster, ports) = (TestCluster::start(2, 0), find_free_ports(2).unwrap());
    let addresses = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.base_port + offset));
    run_as(&cluster, 0, &format!("member set-address {}", addresses[0])).expect_success();
    let wait_for_address = |cluster: &TestCluster, observer, index: usize| {
        wait_until("the address is announced", || {
            fetch_list(cluster, observer, "member")["members"][index]["address"] == addresses[index]
        });
    };
    wait_for_address(&cluster, 1, 0);
    for observer in 0..2 {
        wait_until("member 0 has announced its version", || {
            fetch_list(&cluster, observer, "member")["members"][0]["highest_version"]
                == rampart_types::MAX_PROTOCOL_VERSION
        });
    }
    // Afterwards `peers` has only closed ports.
    for (index, address) in addresses.iter().enumerate() {
        cluster.kill(index);
        edit_config(&cluster, index, |config| {
            config.peer_listen_address = address.parse().unwrap()
        });
    }
    edit_config(&cluster, 1, |config| config.public_address = addresses[1].parse().ok());
    (0..2).for_each(|index| cluster.start_server(index));
    cluster.wait_until_current(&[0, 1]);
    wait_for_address(&cluster, 0, 1);
    run_as(&cluster, 1, "member set-address 127.0.0.1:1").expect_failure(1, "sets public_address");

    cluster.restart(1);
    cluster.wait_until_current(&[0, 1]);
    std::thread::sleep(Duration::from_secs(1));
    // Member 0 has announced its address and then its version, member 1 both in one event.
    assert_eq!(fetch_list(&cluster, 1, "member")["committed_position"], 3);
}

#[tokio::test]
async fn only_members_are_admitted_and_each_key_has_its_own_quota() {
    let cluster = TestCluster::start(4, 1);
    let server = ServerClient::new(&cluster.get_url(0)).unwrap();
    let submit_event = async |signer: &AccountSigner, kind, nonce: u64| {
        let (id, nonce) = (&cluster.federation.id, Nonce(nonce.to_le_bytes()));
        let event = signer.sign_event(id, kind, Position(1000), nonce, &[0xff; MAX_BODY_BYTES]);
        server.submit(&event.unwrap(), Duration::from_secs(60)).await.err()
    };
    let [flooder, other] = [1, 2].map(|index| {
        let secrets = Home::new(cluster.get_home(index)).read_secrets().unwrap();
        AccountSigner::from_seed(*secrets.get_identity_seed())
    });
    let account = AccountSigner::for_test_account(0);
    let error = submit_event(&account, EventKind::Control, 0).await.unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::Unauthorized));
    let mut errors = Vec::new();
    for nonce in 0..20 {
        errors.extend(submit_event(&flooder, EventKind::Control, nonce).await);
    }
    // The quota refills one event in 16 seconds.
    assert!((15..=16).contains(&errors.len()), "{errors:?}");
    assert!(
        errors.iter().all(|it| it.to_string().contains("quota of control events")),
        "{errors:?}"
    );
    assert!(submit_event(&other, EventKind::Control, 0).await.is_none());
    assert!(submit_event(&account, EventKind::Post, 0).await.is_none());
}
