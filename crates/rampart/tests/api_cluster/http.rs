//! Raw HTTP requests, for what the typed client cannot send or hides.

use crate::support::TestCluster;
use rampart_types::Event;
use rampart_types::api::{BULK_EVENTS_MEDIA_TYPE, JsonEvent};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::{collections::BTreeMap, net::TcpStream};

/// A reply whose label headers have been read, and whose body is still unread.
pub struct OpenReply {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    pub reader: BufReader<TcpStream>,
}

/// A JSON reply whose label agrees with its headers.
#[derive(Debug)]
pub struct JsonReply {
    pub status: u16,
    pub body: Value,
}

impl TestCluster {
    pub fn open_connection(&self, index: usize) -> TcpStream {
        let stream = TcpStream::connect(self.get_url(index).trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(crate::TIMEOUT)).unwrap();
        stream
    }

    /// Sends a request of HTTP/1.0, whose reply has no chunked encoding. Each line of `headers`
    /// ends in CRLF.
    pub fn send_request(
        &self,
        index: usize,
        target: &str,
        headers: &str,
        body: &[u8],
    ) -> TcpStream {
        let mut stream = self.open_connection(index);
        let head = format!("{target} HTTP/1.0\r\nContent-Length: {}\r\n{headers}\r\n", body.len());
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        stream
    }

    pub fn get_json(&self, index: usize, path: &str) -> JsonReply {
        read_json(self.send_request(index, &format!("GET {path}"), "", b""))
    }

    pub fn post_json(&self, index: usize, body: &[u8], wait_ms: u64) -> JsonReply {
        read_json(self.send_request(index, &format!("POST /v1/events?wait_ms={wait_ms}"), "", body))
    }

    pub fn post_event(&self, index: usize, event: &Event, wait_ms: u64) -> JsonReply {
        self.post_json(index, json!(JsonEvent::from(event)).to_string().as_bytes(), wait_ms)
    }

    /// Sends a bulk request that is expected to fail as a whole.
    pub fn post_refused_bulk(&self, index: usize, body: &[u8]) -> JsonReply {
        let headers = format!("Content-Type: {BULK_EVENTS_MEDIA_TYPE}\r\n");
        read_json(self.send_request(index, "POST /v1/events", &headers, body))
    }

    /// Returns whether the server listens yet.
    pub fn is_listening(&self, index: usize) -> bool {
        TcpStream::connect(self.get_url(index).trim_start_matches("http://")).is_ok()
    }
}

pub fn read_head(stream: TcpStream) -> OpenReply {
    let mut reader = BufReader::new(stream);
    let mut lines = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let status = lines.next().unwrap().split(' ').nth(1).unwrap().parse().unwrap();
    let split_header = |line: String| {
        let (name, value) = line.split_once(": ").unwrap();
        (name.to_lowercase(), value.to_owned())
    };
    let headers: BTreeMap<_, _> = lines.map(split_header).collect();
    for name in ["rampart-position", "rampart-day", "rampart-state", "access-control-allow-origin"]
    {
        assert!(headers.contains_key(name), "a reply of status {status} lacks {name}");
    }
    assert_eq!(headers.contains_key("retry-after"), [408, 429, 503].contains(&status));
    OpenReply { status, headers, reader }
}

pub fn read_json(stream: TcpStream) -> JsonReply {
    let OpenReply { status, headers, reader } = read_head(stream);
    let body: Value =
        serde_json::from_reader(reader.take(headers["content-length"].parse().unwrap())).unwrap();
    assert_eq!(body["committed_position"].to_string(), headers["rampart-position"]);
    assert_eq!(body["day"].to_string(), headers["rampart-day"]);
    assert_eq!(body["state"], headers["rampart-state"]);
    JsonReply { status, body }
}

impl JsonReply {
    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str, message_part: &str) {
        assert_eq!((self.status, &self.body["code"]), (status, &json!(code)), "{self:?}");
        assert!(self.body["message"].as_str().unwrap().contains(message_part), "{self:?}");
    }
}
