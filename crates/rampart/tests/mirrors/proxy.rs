//! An upstream that misbehaves: an HTTP/1 proxy in front of an honest server.

use rampart_core::protocol::{LedgerMessage, Payload, SyncReply};
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode, Label, ServerState};
use rampart_types::{Event, Position, encode};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    /// Changes one bit of each chunk of entries.
    ChangeEntries,
    /// Raises the log size of each certificate.
    ForgeCertificate,
    /// Answers polls, and never answers a download request.
    WithholdEntries,
    /// Calls each submitted event pending, and drops it.
    DropSubmissions,
    /// Repeats the last head as `current`, and answers nothing else.
    RepeatHead,
    /// Refuses each submitted event as `overloaded`, after 4 s.
    RefuseLate,
    /// Refuses each submitted event as `account_refused`.
    RefuseAccount,
    /// Passes submissions on one at a time at [`SLOW_BYTES_PER_SECOND`], and drops those that take 10 s.
    SlowUplink,
}

const SLOW_BYTES_PER_SECOND: f64 = 60_000.0;

pub struct FaultyProxy {
    pub url: String,
    state: Arc<ProxyState>,
}

struct ProxyState {
    server_address: String,
    fault: Mutex<Fault>,
    fault_count: AtomicUsize,
    last_head_reply: Mutex<Vec<u8>>,
    uplink: Mutex<()>,
}

impl FaultyProxy {
    pub fn start(server_url: &str, fault: Fault) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = Arc::new(ProxyState {
            server_address: server_url.trim_start_matches("http://").to_owned(),
            fault: fault.into(),
            fault_count: AtomicUsize::new(0),
            last_head_reply: Mutex::default(),
            uplink: Mutex::default(),
        });
        let shared_state = state.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().map_while(Result::ok) {
                let state = shared_state.clone();
                // Either side may close its connection at any time.
                std::thread::spawn(move || drop(state.answer_request(stream)));
            }
        });
        Self { url, state }
    }

    pub fn set_fault(&self, fault: Fault) {
        *self.state.fault.lock().unwrap() = fault;
    }

    /// Returns the number of replies that the fault has changed.
    pub fn get_fault_count(&self) -> usize {
        self.state.fault_count.load(Relaxed)
    }
}

impl ProxyState {
    /// Returns whether `byte_count` bytes have passed within a server's timeout for a body.
    fn wait_for_uplink(&self, byte_count: usize) -> bool {
        let deadline = Instant::now() + Duration::from_secs(10);
        let _guard = self.uplink.lock().unwrap();
        let duration = Duration::from_secs_f64(byte_count as f64 / SLOW_BYTES_PER_SECOND);
        std::thread::sleep(duration.min(deadline.saturating_duration_since(Instant::now())));
        Instant::now() < deadline
    }

    fn answer_request(&self, mut stream: TcpStream) -> io::Result<()> {
        let (head, body) = read_request(&stream)?;
        let (fault, is_sync) = (*self.fault.lock().unwrap(), head.starts_with("POST /v1/sync"));
        let is_submission = head.starts_with("POST /v1/events");
        if fault == Fault::SlowUplink && is_submission && !self.wait_for_uplink(body.len()) {
            return Ok(());
        }
        let false_reply = match fault {
            Fault::DropSubmissions if is_submission => build_bulk_reply(&body, None),
            Fault::RefuseAccount if is_submission => {
                build_bulk_reply(&body, Some(ErrorCode::AccountRefused))
            }
            Fault::RefuseLate if is_submission => {
                std::thread::sleep(Duration::from_secs(4));
                build_bulk_reply(&body, Some(ErrorCode::Overloaded))
            }
            Fault::RepeatHead if body.is_empty() => self.last_head_reply.lock().unwrap().clone(),
            Fault::WithholdEntries | Fault::RepeatHead if is_sync && !body.is_empty() => Vec::new(),
            _ => {
                let mut server = TcpStream::connect(&self.server_address)?;
                server
                    .write_all(&[head.as_bytes(), b"Connection: close\r\n\r\n", &body].concat())?;
                let mut reply = Vec::new();
                server.read_to_end(&mut reply)?;
                if is_sync && body.is_empty() {
                    self.last_head_reply.lock().unwrap().clone_from(&reply);
                }
                match is_sync.then(|| change_reply(&reply, fault)).flatten() {
                    Some(changed_reply) => changed_reply,
                    None => return stream.write_all(&reply),
                }
            }
        };
        self.fault_count.fetch_add(1, Relaxed);
        stream.write_all(&false_reply)?;
        io::copy(&mut stream, &mut io::sink()).map(drop)
    }
}

/// Returns the head without its empty line, and the body.
fn read_request(stream: &TcpStream) -> io::Result<(String, Vec<u8>)> {
    let (mut reader, mut head) = (BufReader::new(stream), String::new());
    while reader.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    Ok((head.strip_suffix("\r\n").unwrap_or_default().to_owned(), body))
}

/// Each change keeps the length of the body.
fn change_reply(reply: &[u8], fault: Fault) -> Option<Vec<u8>> {
    let (head, body) = reply.split_at(reply.windows(4).position(|it| it == b"\r\n\r\n")? + 4);
    let mut reply = borsh::from_slice(body).ok()?;
    match (&mut reply, fault) {
        (SyncReply::Head { certificate: Some(certificate), .. }, Fault::ForgeCertificate) => {
            certificate.checkpoint.log_size = certificate.checkpoint.log_size + 1000;
        }
        (SyncReply::Message(Some(LedgerMessage::Entries { chunk, .. })), Fault::ChangeEntries) => {
            let mut bytes = chunk.entries.0.to_vec();
            *bytes.last_mut()? ^= 1;
            chunk.entries = Payload(bytes.into());
        }
        _ => return None,
    }
    Some([head, &encode(&reply)].concat())
}

/// Refuses all `events` with `code`, or else calls them pending.
fn build_bulk_reply(mut events: &[u8], code: Option<ErrorCode>) -> Vec<u8> {
    let mut event_indexes = Vec::new();
    while let Ok(length) = Event::get_encoded_length(events) {
        event_indexes.push(event_indexes.len() as u16);
        events = &events[length..];
    }
    let (committed_position, state) = (Position(0), ServerState::Current);
    let label = Label { committed_position, day: Default::default(), state };
    let outcomes = match code {
        Some(code) => BulkOutcomes::Refused { code, event_indexes },
        None => BulkOutcomes::Unknown { event_indexes },
    };
    let body = BulkFrame { label, outcomes }.encode();
    let head = format!(
        "HTTP/1.1 200 OK\r\nRampart-Position: 0\r\nRampart-Day: 0\r\nRampart-State: current\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), &body].concat()
}
