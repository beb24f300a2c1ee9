//! Answers the requests of one HTTP/1 connection, in order.
//!
//! Behind a proxy each waiting submission has a connection of its own, whose state has left the CPU
//! cache when its reply is due. So that state is one small task. See `journal/public-server.md`.

use super::http1_reader::{HeadError, Http1Reader};
use super::{HEADER_TIMEOUT, Socket, WRITE_TIMEOUT};
use crate::api::reply::{self, HeaderContent, Reply, ReplyBody};
use crate::api::request::RequestHead;
use crate::api::shares::{ConnectionId, RequestClass};
use crate::api::{Api, service};
use bytes::{Buf, Bytes};
use futures::{StreamExt, stream::BoxStream};
use http::{Method, StatusCode};
use rampart_types::api::{ErrorCode, ErrorReply};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{pin::pin, time::Duration};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep_until, timeout};

/// The time for which input is discarded before a close. A close with unread input resets the
/// connection, and the client might not see the last reply.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(250);
/// Holds the head of a typical reply.
const INITIAL_HEAD_BYTES: usize = 512;

/// Serves requests until the connection ends. Sets `has_stream` when one asks for a stream.
pub(super) async fn serve_connection(
    api: &Arc<Api>,
    id: ConnectionId,
    mut reader: Http1Reader<impl Socket>,
    first_header_deadline: Instant,
    has_stream: &AtomicBool,
) -> io::Result<()> {
    // Postponing a timer costs less than registering one.
    let mut header_timer = pin!(sleep_until(first_header_deadline));
    loop {
        let result = tokio::select! {
            biased;
            result = reader.read_head() => result,
            () = &mut header_timer => return Ok(()),
        };
        let is_persistent = match result {
            Ok(head) => serve_request(api, id, &mut reader, head, has_stream).await?,
            Err(HeadError::Io(error)) => return Err(error),
            Err(error) => write_reply(&mut reader, build_head_refusal(api, error), true).await?,
        };
        if !is_persistent {
            // Waiting a round trip for each client's close would limit the rate of accepted sockets.
            if reader.can_close_at_once() {
                return Ok(());
            }
            reader.socket.shutdown().await?;
            return Ok(timeout(DISCARD_TIMEOUT, reader.discard_input()).await?);
        }
        header_timer.as_mut().reset(Instant::now() + HEADER_TIMEOUT);
        // A client that pipelines gets one request in each turn of the event loop, like any other.
        tokio::task::yield_now().await;
    }
}

/// Returns whether another request may follow.
async fn serve_request(
    api: &Arc<Api>,
    id: ConnectionId,
    reader: &mut Http1Reader<impl Socket>,
    head: RequestHead,
    has_stream: &AtomicBool,
) -> io::Result<bool> {
    let has_body = head.method != Method::HEAD;
    let (reply, _lease) = match service::wait_for_admission(api, id, head).await {
        Ok(mut request) => {
            if request.lease.class == RequestClass::Stream {
                has_stream.store(true, Ordering::Relaxed);
            }
            service::receive_body(&mut request, reader).await;
            let reply = tokio::select! {
                biased;
                reply = service::answer_request(api, &mut request) => reply,
                error = reader.wait_for_close() => return Err(error),
            };
            (reply, request.lease)
        }
        Err(error) => service::build_refusal(api, id, error).map_err(io::Error::other)?,
    };
    if api.shares.is_socket_needed() {
        reader.preempt_connection();
    }
    write_reply(reader, reply, has_body).await
}

pub(super) fn build_head_refusal(api: &Api, error: HeadError) -> Reply {
    let (code, status) = match error {
        HeadError::TooLarge => (ErrorCode::TooLarge, StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
        _ => (ErrorCode::InvalidRequest, StatusCode::BAD_REQUEST),
    };
    Reply { status, ..reply::build_error(api.handle.get_label(), ErrorReply::new(code, error)) }
}

/// Returns whether another request may follow.
async fn write_reply(
    reader: &mut Http1Reader<impl Socket>,
    reply: Reply,
    has_body: bool,
) -> io::Result<bool> {
    let is_persistent = reader.finish_request();
    let is_chunked = reply.body.get_length().is_none() && !reader.is_http10();
    let head = encode_head(&reply, is_persistent, is_chunked);
    match reply.body {
        _ if !has_body => write_all(&mut reader.socket, &head[..]).await?,
        ReplyBody::Whole(body) => {
            write_all(&mut reader.socket, Buf::chain(&head[..], body)).await?
        }
        ReplyBody::Streamed(parts) => {
            write_all(&mut reader.socket, &head[..]).await?;
            write_parts(reader, parts, is_chunked).await?
        }
    }
    Ok(is_persistent)
}

fn encode_head(reply: &Reply, is_persistent: bool, is_chunked: bool) -> Vec<u8> {
    let mut head = Vec::with_capacity(INITIAL_HEAD_BYTES);
    let mut append_line = |parts: &[&str]| {
        parts.iter().for_each(|part| head.extend_from_slice(part.as_bytes()));
        head.extend_from_slice(b"\r\n");
    };
    let reason = reply.status.canonical_reason().unwrap_or_default();
    append_line(&["HTTP/1.1 ", reply.status.as_str(), " ", reason]);
    reply.visit_headers(|name, value| match value {
        HeaderContent::Text(text) => append_line(&[name, ": ", text]),
        HeaderContent::Number(number) => {
            append_line(&[name, ": ", itoa::Buffer::new().format(number)])
        }
    });
    if is_chunked {
        append_line(&["Transfer-Encoding: chunked"]);
    }
    if !is_persistent {
        append_line(&["Connection: close"]);
    }
    append_line(&[]);
    head
}

/// Polls `parts` only while no write is blocked. Other streams may wait for a part that this one has
/// started to load, so a slow reader must not suspend that.
async fn write_parts(
    reader: &mut Http1Reader<impl Socket>,
    mut parts: BoxStream<'static, Bytes>,
    is_chunked: bool,
) -> io::Result<()> {
    loop {
        let part = tokio::select! {
            biased;
            part = parts.next() => part,
            error = reader.wait_for_close() => return Err(error),
        };
        match part {
            // An empty chunk would end the body.
            Some(part) if is_chunked && !part.is_empty() => {
                let size_line = format!("{:x}\r\n", part.len());
                let chunk = Buf::chain(size_line.as_bytes(), part).chain(&b"\r\n"[..]);
                write_all(&mut reader.socket, chunk).await?
            }
            Some(part) => write_all(&mut reader.socket, part).await?,
            None if is_chunked => return write_all(&mut reader.socket, &b"0\r\n\r\n"[..]).await,
            None => return Ok(()),
        }
    }
}

async fn write_all(socket: &mut impl Socket, mut bytes: impl Buf) -> io::Result<()> {
    while bytes.has_remaining() {
        if timeout(WRITE_TIMEOUT, socket.write_buf(&mut bytes)).await?? == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::AtomicUsize;
    use tokio::{net::UnixStream, task::yield_now};

    #[tokio::test]
    async fn a_blocked_write_suspends_no_part_that_is_being_produced() {
        // The count is odd while a part is being produced.
        static STEP_COUNT: AtomicUsize = AtomicUsize::new(0);
        const TURN_COUNT: usize = 10_000;
        let parts = futures::stream::repeat(()).then(async |()| {
            STEP_COUNT.fetch_add(1, Ordering::Relaxed);
            yield_now().await;
            STEP_COUNT.fetch_add(1, Ordering::Relaxed);
            Bytes::from_static(&[0; 4096])
        });
        let (socket, _unread_peer) = UnixStream::pair().unwrap();
        tokio::spawn(async {
            write_parts(&mut Http1Reader::new(socket), parts.boxed(), true).await
        });
        for _ in 0..TURN_COUNT {
            yield_now().await;
        }
        let step_count = STEP_COUNT.load(Ordering::Relaxed);
        assert!((2..TURN_COUNT / 2).contains(&step_count), "no write blocked: {step_count} steps");
        assert_eq!(step_count % 2, 0);
    }
}
