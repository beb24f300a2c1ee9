//! The founding ceremony through the command line, with one home for each operator.

mod support;

use rampart::cluster::{PortRange, ServerProcess, find_free_ports};
use rampart_server::{Home, files};
use rampart_types::{
    Round,
    crypto::{
        AccountSigner, FederationVerifier, OperatorSecrets, ServerSigner, Signer, Verifier,
        ceremony::{Ceremony, Dealing, Signed},
    },
};
use serde_json::{Value, json};
use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
    process::Command,
    sync::Arc,
};
use support::{PROGRAM, wait_until};

const NAMES: [&str; 4] = ["ada", "bo", "cy", "zoë"];

/// Four homes, and the ceremony directory `first` whose plan imports one account.
struct Operators {
    directory: tempfile::TempDir,
    ports: PortRange,
    servers: Vec<ServerProcess>,
}

impl Drop for Operators {
    fn drop(&mut self) {
        for server in &mut self.servers {
            let _ = server.kill();
        }
    }
}

impl Operators {
    fn new() -> Self {
        support::cores::reserve_cores();
        let (directory, ports) = (tempfile::tempdir().unwrap(), find_free_ports(8).unwrap());
        let operators = Self { directory, ports, servers: Vec::new() };
        for (name, port) in NAMES.iter().zip(operators.ports.base_port..) {
            operators.run(&format!(
                "init --home {name} --name {name} --address 127.0.0.1:{port} \
                 --api-listen-address 127.0.0.1:{}",
                port + 4
            ));
        }
        let key = AccountSigner::for_test_account(0).get_account_key();
        fs::write(operators.get_path("accounts.csv"), format!("key;age\r\n{key};91\r\n")).unwrap();
        let descriptors = NAMES.map(|name| format!("{name}/descriptor.json")).join(" ");
        let options = "--accounts accounts.csv --day-iterations 10000";
        operators.run(&format!("genesis plan --dir first {options} {descriptors}"));
        operators
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn execute(&self, command_line: &str) -> (bool, Value) {
        let mut command = Command::new(PROGRAM);
        command.current_dir(self.directory.path()).args(command_line.split(' ')).arg("--json");
        let output = command.output().unwrap();
        (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
    }

    fn run(&self, command_line: &str) -> Value {
        let (is_success, result) = self.execute(command_line);
        assert!(is_success, "{command_line}: {result}");
        result
    }

    fn assert_failure(&self, command_line: &str, expected_cause: &str) {
        let (is_success, result) = self.execute(command_line);
        let message = result["message"].as_str().unwrap_or_default();
        assert!(!is_success && message.contains(expected_cause), "{command_line}: {result}");
    }

    fn run_step(&self, step: &str, directory: &str, names: &[&str]) -> Vec<Value> {
        let run = |name| self.run(&format!("genesis {step} --home {name} --dir {directory}"));
        names.iter().map(run).collect()
    }

    /// Makes "bo" sign a dealing in which the share of "ada" does not decrypt.
    fn corrupt_dealing(&self) {
        let read_json = |path| fs::read(self.get_path(path)).unwrap();
        let plan = serde_json::from_slice(&read_json("first/plan.json")).unwrap();
        let secrets: OperatorSecrets =
            serde_json::from_slice(&read_json("bo/keys/operator.json")).unwrap();
        let path = self.get_path("first/dealings/1.json");
        let mut dealing = files::read_json::<Signed<Dealing>>(&path, "dealing").unwrap().content;
        dealing.encrypted_shares[150] ^= 1;
        let dealing = Signed::new(dealing, &Ceremony::new(plan).unwrap().get_id(), &secrets);
        fs::write(path, serde_json::to_vec(&dealing).unwrap()).unwrap();
    }

    /// Runs the last step, and asserts that the homes of `names` then form one federation.
    fn finish_federation(&self, directory: &str, names: &[&str]) {
        self.run_step("finish", directory, names);
        let status = self.run(&format!("genesis status --dir {directory} --output genesis.json"));
        assert_eq!(
            self.run("genesis verify genesis.json")["federation_id"],
            status["federation_id"]
        );
        let homes: Vec<_> = names.iter().map(|name| Home::new(self.get_path(name))).collect();
        let federation = Arc::new(homes[0].read_federation().unwrap());
        assert_eq!(json!(federation.id), status["federation_id"]);
        let mut shares = Vec::new();
        for (index, home) in homes.iter().enumerate() {
            assert_eq!(home.read_federation().unwrap().genesis, federation.genesis);
            let signer = ServerSigner::new(&federation, &home.read_secrets().unwrap()).unwrap();
            assert_eq!(signer.get_server_index().as_usize(), index);
            shares.push((signer.get_server_index(), signer.sign_coin_share(Round(1))));

            let config = home.read_config().unwrap();
            let address = config.peer_listen_address.to_string();
            assert_eq!(
                (config.peers.len(), config.peers[index].as_str()),
                (names.len(), &*address)
            );
            let key = AccountSigner::for_test_account(0).get_account_key();
            assert_eq!(home.open_accounts(&federation).unwrap().get_age(&key), Some(91));
            for entry in fs::read_dir(home.get_keys_directory()).unwrap() {
                assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
            }
        }
        let subsets = shares.windows(federation.committee.get_weak_quorum());
        let verifier = FederationVerifier::new(federation).unwrap();
        let coins: Vec<_> =
            subsets.map(|subset| verifier.combine_coin(Round(1), subset).unwrap()).collect();
        assert!(coins.iter().all(|coin| *coin == coins[0]));
    }
}

#[test]
fn four_operators_found_a_federation_and_can_repeat_each_step() {
    let operators = Operators::new();
    for step in ["deal", "review", "deal", "review"] {
        operators.run_step(step, "first", &NAMES);
    }
    operators.run_step("finish", "first", &NAMES);
    operators.finish_federation("first", &NAMES);
    operators.assert_failure("genesis retry --dir first --output-dir second", "is complete");
    operators.assert_failure("init --home ada --name a --address localhost:1", "exists already");

    operators.run("genesis plan --dir other ada/descriptor.json");
    operators.run_step("deal", "other", &["ada"]);
    operators.run_step("review", "other", &["ada"]);
    operators.assert_failure("genesis finish --home ada --dir other", "already belongs to");
}

#[test]
fn founded_federation_accepts_moderation_from_an_imported_account() {
    let mut operators = Operators::new();
    for step in ["deal", "review", "finish"] {
        operators.run_step(step, "first", &NAMES);
    }
    for name in NAMES {
        let server = ServerProcess::start(PROGRAM.as_ref(), &operators.get_path(name)).unwrap();
        operators.servers.push(server);
    }
    let option = format!("--server http://127.0.0.1:{}", operators.ports.base_port + 4);
    let get_status = || operators.execute(&format!("status {option}")).1;
    wait_until("the first server is current", || get_status()["state"] == "current");
    operators.run("keygen --output account.json --test-account 0");
    let receipt = operators.run(&format!("submit {option} --key account.json --kind moderation"));
    assert_eq!(receipt["entry"]["verdict"], "accepted");
    fs::write(operators.get_path("receipt.json"), receipt.to_string()).unwrap();
    operators.run("verify --genesis zoë/genesis.json receipt.json");
}

#[test]
fn cheater_and_absentee_are_named_and_the_others_continue() {
    let operators = Operators::new();
    operators.run_step("deal", "first", &NAMES);
    operators.corrupt_dealing();
    let reviews = operators.run_step("review", "first", &["ada", "bo", "zoë"]);
    assert_eq!((&reviews[0]["accused"], &reviews[2]["accused"]), (&json!(["bo"]), &json!([])));
    let expected = json!([
        { "index": 1, "name": "bo", "fault": "invalid_share" },
        { "index": 2, "name": "cy", "fault": "missing_review" },
    ]);
    assert_eq!(operators.run("genesis status --dir first")["faults"], expected);
    operators.assert_failure("genesis finish --home zoë --dir first", "\"bo\" cheated");
    assert!(!operators.get_path("zoë/keys/server.json").exists());

    let lenient = operators.run("genesis retry --dir first --output-dir lenient --keep-absent");
    assert_eq!(lenient["participant_count"], 3);
    assert_eq!(
        operators.run("genesis retry --dir first --output-dir second")["excluded"],
        expected
    );
    operators.assert_failure("genesis deal --home bo --dir second", "lists no participant");
    operators.run_step("deal", "second", &["ada", "zoë"]);
    operators.run_step("review", "second", &["ada", "zoë"]);
    operators.finish_federation("second", &["ada", "zoë"]);
}

#[test]
fn retry_refuses_to_exclude_more_absent_participants_than_may_be_faulty() {
    let operators = Operators::new();
    operators.run_step("deal", "first", &NAMES[..2]);
    let retry = "genesis retry --dir first --output-dir second";
    operators.assert_failure(retry, "2 participants are absent, but at most 1");
    assert_eq!(operators.run(&format!("{retry} --exclude-all-absent"))["participant_count"], 2);
}

#[test]
#[should_panic(expected = "known issue K20")]
fn a_participant_whose_dealing_a_relay_withholds_keeps_its_seat() {
    let operators = Operators::new();
    operators.run_step("deal", "first", &NAMES);
    fs::remove_file(operators.get_path("first/dealings/3.json")).unwrap();
    let (is_success, result) = operators.execute("genesis retry --dir first --output-dir second");
    assert!(!is_success || result["participant_count"] == 4, "known issue K20: {result}");
}

#[test]
fn finish_restores_a_home_from_the_operator_keys() {
    let operators = Operators::new();
    for step in ["deal", "review", "finish"] {
        operators.run_step(step, "first", &NAMES);
    }
    for path in ["ada/accounts.bin", "bo/config.toml", "bo/keys/server.json", "cy/config.toml"] {
        fs::remove_file(operators.get_path(path)).unwrap();
    }
    fs::remove_file(operators.get_path("cy/genesis.json")).unwrap();
    operators.finish_federation("first", &NAMES);
}

#[test]
fn missing_truncated_and_replaced_files_are_reported() {
    let operators = Operators::new();
    operators.assert_failure("genesis retry --dir first --output-dir second", "would remain");
    operators.run_step("deal", "first", &NAMES);
    fs::write(operators.get_path("first/dealings/1.json"), "{\"version\":").unwrap();
    operators.assert_failure("genesis review --home ada --dir first", "\"bo\" absent");

    operators.run_step("deal", "first", &["bo"]);
    operators.run_step("review", "first", &["ada"]);
    operators.corrupt_dealing();
    operators.assert_failure("genesis review --home ada --dir first", "a dealing has changed");
    let status = operators.run("genesis status --dir first");
    assert_eq!(
        status["faults"][0],
        json!({ "index": 1, "name": "bo", "fault": "conflicting_dealings" })
    );

    fs::write(operators.get_path("first/accounts.bin"), "other").unwrap();
    operators.assert_failure("genesis deal --home ada --dir first", "not the account file");
    let command_line = "genesis plan --dir other ada/descriptor.json ada/descriptor.json";
    operators.assert_failure(command_line, "have the same identity_key");
}

#[test]
fn steps_can_be_repeated_after_a_partial_write() {
    let operators = Operators::new();
    operators.run_step("deal", "first", &NAMES);
    // The file size limit is in blocks of 512 bytes. Each one fails a step at a different file.
    let run_with_size_limits = |step: &str| {
        for (name, block_count) in NAMES.iter().zip([0, 1, 2, 4]) {
            let script = format!(
                "trap '' XFSZ; ulimit -f {block_count}; \
                 exec \"$0\" genesis {step} --home {name} --dir first"
            );
            let mut command = Command::new("sh");
            command.current_dir(operators.directory.path()).args(["-c", &script, PROGRAM]);
            assert!(!command.output().unwrap().status.success() || block_count > 1);
        }
    };
    run_with_size_limits("review");
    operators.run_step("review", "first", &NAMES);
    run_with_size_limits("finish");
    operators.finish_federation("first", &NAMES);
}

#[test]
fn no_command_writes_through_a_link_or_replaces_keys() {
    let operators = Operators::new();
    let keys_path = operators.get_path("ada/keys/operator.json");
    let keys = fs::read(&keys_path).unwrap();
    let assert_refusal = |link: &str, target: &str, command_line: &str| {
        let link = operators.get_path(link);
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        symlink(operators.get_path(target), &link).unwrap();
        operators.assert_failure(command_line, "symbolic link");
        assert_eq!(fs::read(&keys_path).unwrap(), keys, "{command_line}");
        fs::remove_file(link).unwrap();
    };
    let target = "ada/keys/operator.json";
    assert_refusal(
        "eve/descriptor.json",
        target,
        "init --home eve --name eve --address 127.0.0.1:1",
    );
    let plan =
        "genesis plan --dir second --accounts accounts.csv --day-iterations 9 ada/descriptor.json";
    assert_refusal("second/accounts.bin", target, plan);
    assert_refusal("second/plan.json", "ada/keys/server.json", plan);
    for (step, subdirectory) in [("deal", "first/dealings"), ("review", "first/reviews")] {
        let command_line = format!("genesis {step} --home ada --dir first");
        let message_path = format!("{subdirectory}/0.json");
        assert_refusal(subdirectory, "ada/keys", &command_line);
        assert_refusal(&message_path, target, &command_line);
        fs::hard_link(&keys_path, operators.get_path(&message_path)).unwrap();
        operators.run_step(step, "first", &NAMES);
    }
    assert_refusal("output.json", target, "genesis status --dir first --output output.json");
    operators.assert_failure(&format!("genesis status --dir first --output {target}"), "exists");
    operators.finish_federation("first", &NAMES);
    assert_refusal("ada/data/format.tmp", target, "run --home ada");
    assert_refusal("ada/data/entries-00000000000000000001", target, "run --home ada");
}

#[test]
fn verify_names_the_altered_field_of_a_genesis_file() {
    let operators = Operators::new();
    operators.run_step("deal", "first", &NAMES);
    operators.run_step("review", "first", &NAMES);
    operators.run("genesis status --dir first --output genesis.json");
    let text = fs::read_to_string(operators.get_path("genesis.json")).unwrap();
    for (name, expected_cause) in [(r#""bo\u0000""#, "server 1 in"), ("null", "servers[1].name")] {
        fs::write(operators.get_path("altered.json"), text.replace(r#""bo""#, name)).unwrap();
        operators.assert_failure("genesis verify altered.json", expected_cause);
    }
}
