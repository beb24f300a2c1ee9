//! What the client commands print and omit, and their requests through a proxy.

use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::{net::TcpListener, process::Command, sync::mpsc};

const GENESIS_PATH: &str = "../../docs/vectors/genesis.json";

/// Starts a proxy that answers every request with `status_and_headers`. Returns its address, and
/// the head of each request in lower case.
fn start_refusing_proxy(status_and_headers: &'static str) -> (String, mpsc::Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (sender, receiver)) = (listener.local_addr().unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map_while(Result::ok) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let _ = sender.send(head.join("\n").to_lowercase());
            let end = "Connection: close\r\nContent-Length: 0\r\n\r\n";
            let _ = write!(stream, "HTTP/1.1 {status_and_headers}\r\n{end}");
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    (address.to_string(), receiver)
}

/// Returns the exit code of a command, and its standard output and error.
fn run_rampart(arguments: &str) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
    let output = command.args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), text)
}

#[test]
fn a_password_reaches_the_server_and_no_output() {
    let (address, requests) = start_refusing_proxy("401 Unauthorized");
    let url = format!("http://reader:hunter2@{address}");
    for command in ["status", "tail"] {
        for options in [
            format!("--server {url}"),
            format!("--server={url}?query"),
            format!("--server=reader:hunter2@{address}"),
            format!("--server http://reader:hunter2#@{address}"),
            format!("--server {url} {url}"),
            format!("--server {url} --genesis {url}/v1/genesis"),
            format!("--server {url} --count={url}"),
        ] {
            let (exit_code, text) = run_rampart(&format!("{command} --json {options}"));
            assert!(exit_code != 0 && !text.contains("hunter2"), "{text}");
        }
        let heads: Vec<_> = requests.try_iter().collect();
        let expected = "authorization: Basic cmVhZGVyOmh1bnRlcjI=".to_lowercase();
        assert!(!heads.is_empty() && heads.iter().all(|head| head.contains(&expected)));
    }
}

#[test]
fn commands_name_themselves_and_repeat_a_request_after_the_delay_of_a_proxy() {
    let (address, requests) = start_refusing_proxy("429 Too Many Requests\r\nRetry-After: 2");
    for command in ["status", "tail"] {
        let (_, text) = run_rampart(&format!("{command} --server http://{address}"));
        assert!(text.contains("overloaded"), "{text}");
        let heads: Vec<_> = requests.try_iter().collect();
        assert!((2..=3).contains(&heads.len()), "{heads:?}");
        assert!(heads.iter().all(|head| head.contains("user-agent: rampart-client/")));
    }
}

fn read_receipt_vector() -> Value {
    let vectors: Value = include_str!("../../../docs/vectors/receipts.json").parse().unwrap();
    vectors["valid"][0]["receipt"].clone()
}

/// Runs `command` with the vectors' genesis and a file that holds `content` as its last argument.
fn run_with_file(command: &str, content: impl ToString) -> (i32, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content.to_string()).unwrap();
    run_rampart(&format!("{command} {} --genesis {GENESIS_PATH}", file.path().display()))
}

#[test]
fn submit_finds_the_event_in_saved_output_and_reports_the_refusal_of_a_proxy() {
    let (address, _requests) = start_refusing_proxy("429 Too Many Requests");
    let receipt = read_receipt_vector();
    let outcome = json!({"outcome": "unknown", "message": "", "event": receipt["entry"]["event"]});
    for content in [&outcome, &receipt["entry"], &receipt, &json!({"receipt": receipt})] {
        let command =
            format!("submit --server http://{address} --timeout-seconds 1 --json --event");
        let (exit_code, text) = run_with_file(&command, content);
        assert!(exit_code == 3 && text.contains(r#""code":"overloaded""#), "{text}");
    }
}

#[test]
fn verify_names_the_content_of_a_saved_reply() {
    let receipt = read_receipt_vector();
    let reply = json!({"committed_position": 7, "receipt": receipt}).to_string();
    let build_inclusion_reply = |position: u64| {
        let mut reply = receipt.clone();
        reply["log_size"] = receipt["certificate"]["checkpoint"]["log_size"].clone();
        (reply["state"], reply["position"]) = (json!("current"), json!(position));
        reply.to_string()
    };
    for (content, expected) in [
        (&reply[..700], "truncated"),
        (&format!("{reply}\n200\n"), "exactly one JSON value"),
        (&format!("HTTP/1.1 200 OK\r\n\r\n{reply}"), "HTTP headers"),
        (r#"{"committed_position": 7, "id": "00"}"#, "pending"),
        (r#"{"committed_position": 7, "code": "not_found", "message": "x"}"#, "not_found: x"),
        (&receipt["entry"].to_string(), "log entry"),
        (&build_inclusion_reply(1), "Valid: position 1"),
        (&build_inclusion_reply(2), "differs"),
    ] {
        let (exit_code, text) = run_with_file("verify", content);
        assert!(text.contains(expected), "{text}");
        assert_eq!(exit_code == 0, expected.starts_with("Valid"));
    }
}

#[test]
fn a_closed_pipe_ends_a_command_without_a_message_even_if_it_has_nothing_to_print() {
    let silent_server = TcpListener::bind("127.0.0.1:0").unwrap();
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        (format!("tail --server http://{}", silent_server.local_addr().unwrap()), 0),
        (format!("keygen --output {}/key", directory.path().display()), 141),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rampart"));
        let (_, writer) = std::io::pipe().unwrap();
        let output = command.args(arguments.split(' ')).stdout(writer).output().unwrap();
        assert_eq!((output.status.code(), output.stderr), (Some(expected), Vec::new()));
    }
}
