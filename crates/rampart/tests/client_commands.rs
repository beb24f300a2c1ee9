//! `keygen`, `sign`, `submit`, `verify`, `status` and `tail`, as processes against real servers.

mod support;

use rampart::cluster::find_free_ports;
use serde_json::{Value, json};
use std::{fs, os::unix::fs::PermissionsExt};
use support::{
    TestCluster,
    command::{CommandResult, RunningCommand, run_rampart},
};
use tempfile::TempDir;

/// Starts a cluster whose directory holds the key of a test account in `aged.key`.
fn start_cluster(server_count: usize) -> TestCluster {
    let cluster = TestCluster::start(server_count, 3);
    run_in(&cluster, "keygen --output aged.key --test-account 2").expect_success();
    cluster
}

/// Replaces `@i` in `arguments` with the option that selects server `i`.
fn expand_servers(cluster: &TestCluster, arguments: &str) -> String {
    let expand = |word: &str| match word.strip_prefix('@') {
        Some(index) => format!("--server {}", cluster.get_url(index.parse().unwrap())),
        None => word.to_owned(),
    };
    arguments.split(' ').map(expand).collect::<Vec<_>>().join(" ")
}

fn run_in(cluster: &TestCluster, arguments: &str) -> CommandResult {
    run_rampart(cluster.get_directory(), &expand_servers(cluster, arguments))
}

fn write_file(cluster: &TestCluster, name: &str, content: impl AsRef<[u8]>) {
    fs::write(cluster.get_directory().join(name), content).unwrap();
}

/// Returns the JSON pointer of every number and string in `value`.
fn list_leaf_pointers(value: &Value, prefix: &str) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(name, field)| (name.clone(), field)).collect(),
        Value::Array(items) => (0..).map(|index: usize| index.to_string()).zip(items).collect(),
        _ => return vec![prefix.to_owned()],
    };
    let list_child = |(name, child)| list_leaf_pointers(child, &format!("{prefix}/{name}"));
    children.into_iter().flat_map(list_child).collect()
}

#[test]
fn keygen_writes_owner_only_files_and_never_overwrites() {
    let directory = TempDir::new().unwrap();
    let run = |arguments| run_rampart(directory.path(), arguments);
    let account = run("keygen --output a.key --json").expect_json(0);
    assert_ne!(run("keygen --output b.key --json").expect_json(0), account);
    let path = directory.path().join("a.key");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    let content = fs::read(&path).unwrap();
    let result = run("keygen --output a.key --json");
    result.expect_failure(1, "cannot create a.key: File exists");
    assert_eq!(result.expect_json(1)["code"], "command_failed");
    assert_eq!(fs::read(&path).unwrap(), content);
}

#[test]
fn invalid_arguments_print_one_json_object() {
    let directory = TempDir::new().unwrap();
    let run = |arguments| run_rampart(directory.path(), arguments);
    for arguments in ["keygen --json", "--json unknown", "status --server=none --json"] {
        let result = run(arguments);
        result.expect_failure(2, "error:");
        assert_eq!(result.expect_json(2)["code"], "invalid_arguments");
    }
    assert_eq!(run("keygen").stdout, "");
    assert!(run("keygen --json --help").expect_success().contains("Usage:"));
}

#[test]
fn submit_exits_with_0_for_every_verdict() {
    let cluster = start_cluster(4);
    run_in(&cluster, "keygen --output new.key").expect_success();
    let cases = [
        ("@0 --key new.key --kind vote", "unknown_account"),
        ("@1 --key new.key --kind registration", "accepted"),
        ("@2 --key new.key --kind registration", "already_registered"),
        ("@3 --key new.key --kind post --body -early", "account_too_young"),
        ("@0 --key aged.key --kind moderation", "accepted"),
    ];
    for ((arguments, verdict), position) in cases.into_iter().zip(1..) {
        let receipt = run_in(&cluster, &format!("submit {arguments} --json")).expect_json(0);
        assert_eq!(receipt["entry"]["verdict"], verdict);
        assert_eq!(receipt["entry"]["position"], position);
    }
}

#[test]
fn signed_event_takes_one_position_in_any_text_encoding() {
    let cluster = start_cluster(4);
    let key = fs::read_to_string(cluster.get_directory().join("aged.key")).unwrap();
    write_file(&cluster, "windows.key", format!("\u{feff}{}\r\n", key.replace('\n', "\r\n")));
    let event =
        run_in(&cluster, "sign @0 --key windows.key --kind post --body héllo").expect_json(0);
    let text = format!("\u{feff}{event:#}\n").replace('\n', "\r\n");
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (index, content) in [event.to_string().into(), text.into(), utf16].iter().enumerate() {
        write_file(&cluster, "event.json", content);
        let result = run_in(&cluster, &format!("submit @{index} --event event.json --json"));
        let entry = &result.expect_json(0)["entry"];
        assert_eq!((&entry["position"], &entry["event"]), (&json!(1), &event));
    }
}

#[test]
fn submit_exits_with_3_when_refused() {
    let mut cluster = start_cluster(1);
    let event = run_in(&cluster, "sign @0 --key aged.key --kind vote").expect_json(0);
    let changes = [
        ("nonce", "00".repeat(8), "invalid_signature"),
        ("body", "00".to_owned(), "invalid_event"),
        ("body", "00".repeat(16_385), "too_large"),
    ];
    for (field, value, code) in changes {
        let mut altered = event.clone();
        altered[field] = value.into();
        write_file(&cluster, "event.json", altered.to_string());
        let result = run_in(&cluster, "submit @0 --event event.json --json");
        assert_eq!(result.expect_json(3)["code"], code);
    }
    let arguments = format!("submit @0 --key aged.key --kind post --body {}", "x".repeat(16_385));
    run_in(&cluster, &arguments).expect_failure(3, "the limit is 16384");
    cluster.kill(0);
    run_in(&cluster, "submit @0 --key aged.key --kind vote").expect_failure(3, "cannot connect");
}

#[test]
fn submit_exits_with_4_when_unknown_and_prints_the_event_for_a_retry() {
    let mut cluster = start_cluster(4);
    let event = run_in(&cluster, "sign @0 --key aged.key --kind vote").expect_json(0);
    write_file(&cluster, "event.json", event.to_string());
    // The kernel accepts the connection of a paused server, so the request may have arrived.
    cluster.pause(0);
    let arguments =
        "submit @0 --genesis genesis.json --event event.json --timeout-seconds 1 --json";
    assert_eq!(run_in(&cluster, arguments).expect_json(4)["event"], event);
    cluster.resume(0);
    cluster.wait_until_current(&[0, 1]);
    let receipt = run_in(&cluster, "submit @1 --event event.json --json").expect_json(0);
    assert_eq!(receipt["entry"]["position"], 1);
}

#[test]
fn verify_checks_every_field_offline() {
    let mut cluster = start_cluster(1);
    run_in(&cluster, "submit @0 --key aged.key --kind vote").expect_success();
    let receipt = run_in(&cluster, "submit @0 --key aged.key --kind post --body hi").expect_json(0);
    cluster.kill(0);
    let verify = |content: &Value| {
        write_file(&cluster, "receipt.json", content.to_string());
        run_in(&cluster, "verify --genesis genesis.json receipt.json --json")
    };
    assert_eq!(verify(&receipt).expect_json(0)["entry"], receipt["entry"]);
    verify(&json!({ "receipt": receipt, "state": "current" })).expect_json(0);
    verify(&json!({ "receipt": receipt, "entry": {} })).expect_failure(1, "malformed receipt");

    let pointers = list_leaf_pointers(&receipt, "");
    assert!(pointers.len() >= 23, "{pointers:?}");
    for pointer in pointers {
        let mut altered = receipt.clone();
        let field = altered.pointer_mut(&pointer).unwrap();
        *field = match field.as_str() {
            None => json!(field.as_u64().unwrap() + 1),
            Some("post") => json!("vote"),
            Some("accepted") => json!("account_too_young"),
            Some(hex) => json!(format!("{}{}", u8::from(hex.starts_with('0')), &hex[1..])),
        };
        verify(&altered).expect_failure(1, "is not a valid receipt");
    }

    write_file(&cluster, "receipt.json", receipt.to_string());
    let other_cluster = TestCluster::start(1, 0);
    let arguments =
        format!("verify --genesis {} receipt.json", other_cluster.get_genesis_path().display());
    run_in(&cluster, &arguments).expect_failure(1, "is not a valid receipt");
}

#[test]
fn tail_prints_history_then_live_entries_across_a_restart() {
    let mut cluster = start_cluster(4);
    let submit = |cluster: &TestCluster| {
        let arguments = "submit @0 --key aged.key --kind post --body a\u{1b}[2J\nb --json";
        run_in(cluster, arguments).expect_json(0)["entry"].take()
    };
    let mut expected = vec![submit(&cluster), submit(&cluster)];
    let arguments = expand_servers(&cluster, "tail @3 --from 2 --count 2 --json");
    let mut tail = RunningCommand::start(cluster.get_directory(), &arguments);
    tail.wait_for_output("\"position\":2");
    cluster.kill(3);
    expected.push(submit(&cluster));
    cluster.restart(3);
    let stdout = tail.wait_for_result().expect_success();
    let entries: Vec<Value> = stdout.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(entries, expected[1..]);

    let text = run_in(&cluster, "tail @1 --from 1 --count 1").expect_success();
    assert!(text.starts_with(r#"position 1, day 0: post "a\u{1b}[2J\nb" by "#), "{text}");
}

#[test]
fn status_watch_returns_once_a_wiped_server_is_current() {
    let mut cluster = start_cluster(4);
    run_in(&cluster, "submit @0 --key aged.key --kind vote").expect_success();
    cluster.wipe(2);
    let arguments = expand_servers(&cluster, "status @2 --watch --json");
    let mut watch = RunningCommand::start(cluster.get_directory(), &arguments);
    // The command's first connection must precede the server's start.
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.restart(2);
    let status = watch.wait_for_result().expect_json(0);
    assert_eq!(status["state"], "current");
    assert_eq!((&status["server_index"], &status["committed_position"]), (&json!(2), &json!(1)));
    assert!(run_in(&cluster, "status @2").expect_success().contains("position        1\n"));
}

#[test]
fn failures_name_their_cause() {
    let directory = TempDir::new().unwrap();
    let ports = find_free_ports(1).unwrap();
    let server = format!("--server http://127.0.0.1:{}", ports.base_port);
    fs::write(directory.path().join("empty"), "").unwrap();
    let digits = "00".repeat(32);
    let corrupt_key = json!({ "version": 1, "account": digits, "secret_seed": digits });
    fs::write(directory.path().join("corrupt.key"), corrupt_key.to_string()).unwrap();
    let cases = [
        ("status SERVER", 1, "cannot connect"),
        ("tail SERVER", 1, "cannot connect"),
        ("status --server 127.0.0.1", 2, "expected http://HOST:PORT"),
        ("sign SERVER --key absent --kind vote", 1, "cannot read absent"),
        ("sign SERVER --key empty --kind vote", 1, "empty is not a valid account key file"),
        ("sign SERVER --key corrupt.key --kind vote", 1, "secret_seed does not match account"),
        ("sign SERVER --key empty --kind day_end", 2, "registration, vote, post, moderation"),
        ("submit SERVER --event empty", 1, "empty is not a valid signed event"),
        ("submit SERVER --event empty --key empty", 2, "cannot be used with"),
        ("submit SERVER --kind vote", 2, "--key"),
        ("verify --genesis empty empty", 1, "empty is not a valid genesis file"),
        ("run --home absent", 1, "cannot read absent/"),
    ];
    for (arguments, exit_code, cause) in cases {
        run_rampart(directory.path(), &arguments.replace("SERVER", &server))
            .expect_failure(exit_code, cause);
    }
}
