//! HTTP servers with scripted replies.

use rampart_types::api::BINARY_ENTRIES_MEDIA_TYPE;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{sync::Arc, thread};

/// Starts a server that sends what `respond` returns for each request line, or nothing for `None`.
/// A connection stays open until the client closes it.
pub fn start_mock_server(
    respond: impl Fn(&str) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> String {
    start_streaming_server(move |request_line, mut stream| {
        stream.write_all(&respond(request_line).unwrap_or_default())
    })
}

/// Like [`start_mock_server`], but `respond` writes to the connection itself.
pub fn start_streaming_server(
    respond: impl Fn(&str, &TcpStream) -> std::io::Result<()> + Send + Sync + 'static,
) -> String {
    start_server_with_headers(move |request_line, _, stream| respond(request_line, stream))
}

/// Like [`start_streaming_server`], but `respond` also gets the header lines.
pub fn start_server_with_headers(
    respond: impl Fn(&str, &[String], &TcpStream) -> std::io::Result<()> + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, respond) = (format!("http://{}", listener.local_addr().unwrap()), Arc::new(respond));
    thread::spawn(move || {
        for mut stream in listener.incoming().map_while(Result::ok) {
            let respond = Arc::clone(&respond);
            thread::spawn(move || {
                let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let request_line = lines.next().unwrap_or_default();
                let headers = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                // The client may leave early, which is its decision.
                let _ = respond(&request_line, &headers, &stream);
                let _ = std::io::copy(&mut stream, &mut std::io::sink());
            });
        }
    });
    url
}

/// Starts a server that accepts connections and never answers.
pub fn start_frozen_server() -> String {
    start_mock_server(|_| None)
}

/// Returns the whole reply of the server at `url` to a request without a body. Pages are binary.
pub fn relay_request(url: &str, request_line: &str) -> Option<Vec<u8>> {
    let (mut stream, mut reply) = (TcpStream::connect(url.replace("http://", "")).ok()?, vec![]);
    let headers = format!("Host: mock\r\nAccept: {BINARY_ENTRIES_MEDIA_TYPE}\r\nConnection: close");
    write!(stream, "{request_line}\r\n{headers}\r\n\r\n").ok()?;
    stream.read_to_end(&mut reply).ok().and(Some(reply))
}

/// Returns an HTTP reply with a valid label.
pub fn build_reply(status: u16, state: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "HTTP/1.1 {status} Mock\r\nRampart-Position: 9\r\nRampart-Day: 0\r\nRampart-State: {state}\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}
