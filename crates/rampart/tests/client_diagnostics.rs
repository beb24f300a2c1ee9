//! What the client commands print and omit, and their requests through a proxy.

use std::io::{BufRead, BufReader, Write};
use std::{net::TcpListener, process::Command, sync::mpsc};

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
