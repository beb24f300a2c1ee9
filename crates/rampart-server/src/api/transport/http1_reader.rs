//! Reads the requests of an HTTP/1 connection (RFC 9112). `httparse` checks the syntax.
//!
//! Thousands of connections wait at a time, so a connection holds a buffer only while it has unread
//! input.

use super::{MAX_BUFFER_BYTES, Socket};
use crate::api::request::{RequestBody, RequestHead, has_list_item};
use bytes::Bytes;
use httparse::Status;
use std::io::{self, ErrorKind};
use std::task::{Poll, ready};
use std::{future::poll_fn, mem::MaybeUninit, pin::Pin};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

const MAX_HEADER_COUNT: usize = 100;

/// The reason that no request could be read.
#[derive(Debug, thiserror::Error)]
pub(super) enum HeadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("request is not valid HTTP/1: {0}")]
    Malformed(String),
    #[error("request headers exceed {MAX_BUFFER_BYTES} bytes or {MAX_HEADER_COUNT} lines")]
    TooLarge,
}

/// What the head of the current request says about its body and its connection.
#[derive(Default)]
struct Framing {
    /// The unread bytes of the body, or of its current chunk.
    remaining_bytes: u64,
    /// `None` if no further chunk follows.
    next_chunk: Option<Chunk>,
    expects_continue: bool,
    is_persistent: bool,
    /// Whether another connection waits for this one to close.
    is_preempted: bool,
    is_http10: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Chunk {
    First,
    Subsequent,
}

pub(super) struct Http1Reader<S> {
    pub socket: S,
    buffer: Vec<u8>,
    /// The offset of the unread input in `buffer`.
    offset: usize,
    framing: Framing,
}

impl<S: Socket> Http1Reader<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, buffer: Vec::new(), offset: 0, framing: Framing::default() }
    }

    /// Returns the socket and its unread input.
    pub fn into_parts(self) -> (S, Bytes) {
        (self.socket, Bytes::from(self.buffer).slice(self.offset..))
    }

    /// Returns whether the client cannot decode a chunked reply.
    pub fn is_http10(&self) -> bool {
        self.framing.is_http10
    }

    /// Returns whether the input starts with `prefix`, and leaves it unread.
    pub async fn starts_with(&mut self, prefix: &[u8]) -> io::Result<bool> {
        while self.get_input().len() < prefix.len() && prefix.starts_with(self.get_input()) {
            self.fill_buffer().await?;
        }
        Ok(self.get_input().starts_with(prefix))
    }

    /// Reads the head of the next request.
    pub async fn read_head(&mut self) -> Result<RequestHead, HeadError> {
        self.framing = Framing::default();
        loop {
            if let Some((head, framing, length)) = parse_head(self.get_input())? {
                self.consume_input(length);
                self.framing = framing;
                return Ok(head);
            }
            self.fill_buffer().await?;
        }
    }

    /// Makes the current request the last one, because another connection needs the socket.
    pub fn preempt_connection(&mut self) {
        (self.framing.is_persistent, self.framing.is_preempted) = (false, true);
    }

    /// Returns whether the connection is preempted, its request is read, and no other has followed.
    pub fn can_close_at_once(&self) -> bool {
        let Framing { is_preempted, remaining_bytes, next_chunk, .. } = self.framing;
        is_preempted && remaining_bytes == 0 && next_chunk.is_none() && self.get_input().is_empty()
    }

    /// Skips the rest of the body if it has arrived. Returns whether another request may follow.
    pub fn finish_request(&mut self) -> bool {
        let length = self.framing.remaining_bytes.min(self.get_input().len() as u64);
        self.consume_input(length as usize);
        self.framing.remaining_bytes -= length;
        self.framing.is_persistent && self.framing.remaining_bytes == 0
    }

    /// Returns an error once the client has closed the connection. Input beyond one buffer hides
    /// the close.
    pub async fn wait_for_close(&mut self) -> io::Error {
        while self.get_input().len() < MAX_BUFFER_BYTES {
            if let Err(error) = self.fill_buffer().await {
                return error;
            }
        }
        std::future::pending().await
    }

    /// Discards input until the client closes the connection.
    pub async fn discard_input(&mut self) {
        loop {
            self.consume_input(self.get_input().len());
            if self.fill_buffer().await.is_err() {
                return;
            }
        }
    }

    fn get_input(&self) -> &[u8] {
        &self.buffer[self.offset..]
    }

    fn consume_input(&mut self, length: usize) {
        self.offset += length;
        if self.offset == self.buffer.len() {
            (self.buffer, self.offset) = (Vec::new(), 0);
        }
    }

    /// Adds at least one byte to the input, and keeps it within [`MAX_BUFFER_BYTES`]. A full buffer
    /// and the end of the connection are errors.
    fn fill_buffer(&mut self) -> impl Future<Output = io::Result<()>> {
        poll_fn(|context| {
            let mut bytes = [MaybeUninit::uninit(); MAX_BUFFER_BYTES];
            let mut bytes = ReadBuf::uninit(&mut bytes[self.get_input().len()..]);
            if bytes.remaining() == 0 {
                return Poll::Ready(Err(io::Error::other("a line is too long")));
            }
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut bytes))?;
            if bytes.filled().is_empty() {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            (self.buffer, self.offset) = ([self.get_input(), bytes.filled()].concat(), 0);
            Poll::Ready(Ok(()))
        })
    }

    /// Reads the size of the next chunk, and after the last one the trailer fields.
    async fn start_chunk(&mut self, chunk: Chunk) -> io::Result<()> {
        loop {
            if let Some((length, size)) = parse_chunk_start(self.get_input(), chunk)? {
                self.consume_input(length);
                self.framing.remaining_bytes = size;
                self.framing.next_chunk = (size > 0).then_some(Chunk::Subsequent);
                return Ok(());
            }
            self.fill_buffer().await?;
        }
    }
}

impl<S: Socket> RequestBody for Http1Reader<S> {
    async fn append_part(&mut self, bytes: &mut Vec<u8>) -> io::Result<bool> {
        if std::mem::take(&mut self.framing.expects_continue) {
            self.socket.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
        }
        if let (0, Some(chunk)) = (self.framing.remaining_bytes, self.framing.next_chunk) {
            self.start_chunk(chunk).await?;
        }
        if self.framing.remaining_bytes == 0 {
            return Ok(false);
        }
        if self.get_input().is_empty() {
            self.fill_buffer().await?;
        }
        let length = self.framing.remaining_bytes.min(self.get_input().len() as u64);
        bytes.extend_from_slice(&self.get_input()[..length as usize]);
        self.consume_input(length as usize);
        self.framing.remaining_bytes -= length;
        Ok(true)
    }
}

/// The method, the target and the body of a request.
pub type Http1Request = (http::Method, http::Uri, Vec<u8>);

/// Returns the requests that the server would read from `socket`. It is public for the fuzz target.
pub async fn read_http1_requests(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Vec<Http1Request> {
    let (mut reader, mut requests) = (Http1Reader::new(socket), Vec::new());
    let mut read_request = async || {
        let (head, mut body) = (reader.read_head().await.ok()?, Vec::new());
        while reader.append_part(&mut body).await.ok()? {}
        requests.push((head.method, head.uri, body));
        Some(reader.finish_request())
    };
    while read_request().await == Some(true) {}
    requests
}

/// Returns the head at the start of `input` with its length, or `None` if it is incomplete.
fn parse_head(input: &[u8]) -> Result<Option<(RequestHead, Framing, usize)>, HeadError> {
    if input.is_empty() {
        return Ok(None);
    }
    let mut headers = [MaybeUninit::uninit(); MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut []);
    let length = match request.parse_with_uninit_headers(input, &mut headers) {
        Ok(Status::Complete(length)) => length,
        Ok(Status::Partial) if input.len() < MAX_BUFFER_BYTES => return Ok(None),
        Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
            return Err(HeadError::TooLarge);
        }
        Err(error) => return Err(build_syntax_error(error)),
    };
    let mut head = RequestHead::new(
        request.method.unwrap_or_default().parse().map_err(build_syntax_error)?,
        request.path.unwrap_or_default().parse().map_err(build_syntax_error)?,
    );
    request.headers.iter().for_each(|header| head.add_header(header.name, header.value));
    Ok(Some((head, parse_framing(request.headers, request.version == Some(0))?, length)))
}

/// Refuses every head whose body a proxy could delimit differently, which would let a client
/// inject a request into a connection that the proxy shares among its users.
fn parse_framing(headers: &[httparse::Header<'_>], is_http10: bool) -> Result<Framing, HeadError> {
    let mut framing = Framing { is_persistent: !is_http10, is_http10, ..Framing::default() };
    let mut length_header_count = 0;
    for httparse::Header { name, value } in headers {
        if name.eq_ignore_ascii_case("content-length") {
            let digits = str::from_utf8(value).ok().filter(|text| !text.starts_with('+'));
            framing.remaining_bytes = (digits.and_then(|digits| digits.parse().ok()))
                .ok_or_else(|| build_syntax_error("Content-Length is not a length"))?;
            length_header_count += 1;
        } else if name.eq_ignore_ascii_case("transfer-encoding") {
            if is_http10 || !value.eq_ignore_ascii_case(b"chunked") {
                return Err(build_syntax_error("Transfer-Encoding must be chunked, in HTTP/1.1"));
            }
            // Parsers of chunks differ in details, so nothing is read after such a body.
            (framing.next_chunk, framing.is_persistent) = (Some(Chunk::First), false);
            length_header_count += 1;
        } else if name.eq_ignore_ascii_case("connection") {
            framing.is_persistent &= !has_list_item(value, "close");
        } else if name.eq_ignore_ascii_case("expect") {
            framing.expects_continue = !is_http10 && value.eq_ignore_ascii_case(b"100-continue");
        }
    }
    match length_header_count {
        0 | 1 => Ok(framing),
        _ => Err(build_syntax_error("more than one header gives the body's length")),
    }
}

/// Returns the length of what precedes a chunk's data in `input`, and the chunk's size. Returns
/// `None` if `input` is incomplete.
fn parse_chunk_start(input: &[u8], chunk: Chunk) -> io::Result<Option<(usize, u64)>> {
    let build_error = || io::Error::other("a chunk is malformed");
    let separator: &[u8] = if chunk == Chunk::First { b"" } else { b"\r\n" };
    if input.len() <= separator.len() {
        return Ok(None);
    }
    let line = input.strip_prefix(separator).filter(|line| line[0].is_ascii_hexdigit());
    let line = line.ok_or_else(build_error)?;
    let Status::Complete((length, size)) =
        httparse::parse_chunk_size(line).map_err(|_| build_error())?
    else {
        return Ok(None);
    };
    if size > 0 {
        return Ok(Some((separator.len() + length, size)));
    }
    let mut trailers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    match httparse::parse_headers(&line[length..], &mut trailers).map_err(|_| build_error())? {
        Status::Complete((trailer_bytes, _)) => {
            Ok(Some((separator.len() + length + trailer_bytes, 0)))
        }
        Status::Partial => Ok(None),
    }
}

fn build_syntax_error(cause: impl ToString) -> HeadError {
    HeadError::Malformed(cause.to_string())
}
