//! Reads the body of one HTTP/2 request, and sends its reply or its refusal.

use super::http2_charges::StreamCharge;
use crate::api::reply::{HeaderContent, Reply, ReplyBody};
use crate::api::request::{BODY_TIMEOUT, Request, RequestBody};
use crate::api::shares::{ConnectionId, Lease};
use crate::api::{Api, service};
use bytes::{Buf, Bytes};
use futures::{StreamExt, stream::BoxStream};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use http::{HeaderName, HeaderValue, Method, Response};
use rampart_types::api::MAX_JSON_REQUEST_BYTES;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::{cell::RefCell, future::poll_fn, io};

/// The refusals that one lease covers at most. Each lease locks the table of shares twice.
const MAX_REFUSALS_PER_LEASE: usize = 32;

/// The sending half of a request's stream.
pub(super) struct Http2Stream {
    responder: SendResponse<ReplyPart>,
    has_body: bool,
    charge: StreamCharge,
}

/// A part of a reply's body. It keeps the lease, because a connection may buffer it long after the
/// handler has ended. The last part keeps the stream's charge too.
pub(super) struct ReplyPart {
    bytes: Bytes,
    _lease: Arc<Lease>,
    _charge: Option<StreamCharge>,
}

/// A refusal that is encoded once for many requests.
pub(super) struct RefusalTemplate {
    head: Response<()>,
    body: Bytes,
    lease: Option<Arc<Lease>>,
    sent_count: usize,
    leased_count: usize,
}

impl RefusalTemplate {
    pub fn new(reply: Reply) -> Self {
        let head = convert_reply_head(&reply);
        let ReplyBody::Whole(body) = reply.body else { unreachable!("no error is streamed") };
        Self { head, body, lease: None, sent_count: 0, leased_count: 0 }
    }

    /// Returns the lease of one more refusal, or `None` if the client has too many unread ones.
    fn acquire_lease(&mut self, api: &Api, id: ConnectionId) -> Option<Arc<Lease>> {
        if self.sent_count == self.leased_count {
            let refusal_count = self.sent_count.clamp(1, MAX_REFUSALS_PER_LEASE);
            self.lease = Some(service::acquire_refusal_lease(api, id, refusal_count).ok()?);
            self.leased_count += refusal_count;
        }
        self.sent_count += 1;
        self.lease.clone()
    }
}

impl Http2Stream {
    pub fn new(responder: SendResponse<ReplyPart>, method: &Method, charge: StreamCharge) -> Self {
        Self { responder, has_body: method != Method::HEAD, charge }
    }

    /// Sends the reply of `template` without a task.
    pub fn refuse_request(
        mut self,
        body: RecvStream,
        template: &mut RefusalTemplate,
        api: &Api,
        id: ConnectionId,
    ) {
        let Some(lease) = template.acquire_lease(api, id) else {
            return self.responder.send_reset(Reason::REFUSED_STREAM);
        };
        discard_body(body, &lease, &self.charge);
        // An error concerns that stream alone.
        let _ = self.send_whole_reply(template.head.clone(), template.body.clone(), lease);
    }

    /// Answers `request` in a task, which ends early if the client resets the stream.
    pub fn spawn_handler(mut self, api: Arc<Api>, mut request: Request, body: RecvStream) {
        // `h2` buffers the unread data of a body until that body is dropped.
        let body = request.route.get_max_body_bytes(&request.head).map(|_| body);
        tokio::spawn(async move {
            if let Some(mut body) = body {
                service::receive_body(&mut request, &mut body).await;
                if request.body.is_err() {
                    discard_body(body, &request.lease, &self.charge);
                }
            }
            let reply = tokio::select! {
                biased;
                reply = service::answer_request(&api, &mut request) => reply,
                result = poll_fn(|context| self.responder.poll_reset(context)) => {
                    return result.map(drop);
                }
            };
            let head = convert_reply_head(&reply);
            match reply.body {
                ReplyBody::Whole(bytes) => self.send_whole_reply(head, bytes, request.lease),
                ReplyBody::Streamed(_) if !self.has_body => {
                    self.send_whole_reply(head, Bytes::new(), request.lease)
                }
                ReplyBody::Streamed(parts) => {
                    let sender = self.responder.send_response(head, false)?;
                    send_parts(sender, parts, request.lease, self.charge).await
                }
            }
        });
    }

    fn send_whole_reply(
        mut self,
        head: Response<()>,
        bytes: Bytes,
        lease: Arc<Lease>,
    ) -> Result<(), h2::Error> {
        if !self.has_body || bytes.is_empty() {
            return self.responder.send_response(head, true).map(drop);
        }
        let part = ReplyPart { bytes, _lease: lease, _charge: Some(self.charge) };
        self.responder.send_response(head, false)?.send_data(part, true)
    }
}

/// Holds at most one of `parts` while the stream can take no more data.
async fn send_parts(
    mut sender: SendStream<ReplyPart>,
    mut parts: BoxStream<'static, Bytes>,
    lease: Arc<Lease>,
    charge: StreamCharge,
) -> Result<(), h2::Error> {
    loop {
        let part = tokio::select! {
            biased;
            result = poll_fn(|context| sender.poll_reset(context)) => return result.map(drop),
            part = parts.next() => part,
        };
        let Some(bytes) = part else {
            let part = ReplyPart { bytes: Bytes::new(), _lease: lease, _charge: Some(charge) };
            return sender.send_data(part, true);
        };
        sender.reserve_capacity(1);
        while sender.capacity() == 0 {
            poll_fn(|context| sender.poll_capacity(context)).await.ok_or(Reason::CANCEL)??;
        }
        sender.send_data(ReplyPart { bytes, _lease: lease.clone(), _charge: None }, false)?;
    }
}

/// Reads the rest of a refused `body`, up to the size of a JSON submission.
///
/// `h2` charges each short DATA frame to a budget of the connection, and refunds only the frames that
/// it has buffered. Frames that arrive for a dropped body would at last close the connection.
fn discard_body(mut body: RecvStream, lease: &Arc<Lease>, charge: &StreamCharge) {
    let mut byte_count = 0;
    let mut poll_end = move |context: &mut Context<'_>| {
        while byte_count <= MAX_JSON_REQUEST_BYTES
            && let Some(Ok(part)) = ready!(body.poll_data(context))
            && body.flow_control().release_capacity(part.len()).is_ok()
        {
            byte_count += part.len();
        }
        Poll::Ready(())
    };
    if poll_end(&mut Context::from_waker(Waker::noop())).is_pending() {
        let guards = (lease.clone(), charge.clone());
        tokio::spawn(async move {
            let _guards = guards;
            tokio::time::timeout(BODY_TIMEOUT, poll_fn(poll_end)).await
        });
    }
}

/// Returns `name` in lowercase, in a form that neither allocates nor counts references when cloned.
fn intern_header_name(name: &'static str) -> HeaderName {
    thread_local!(static NAMES: RefCell<foldhash::HashMap<&'static str, HeaderName>> = RefCell::default());
    let convert_name = || HeaderName::from_static(name.to_ascii_lowercase().leak());
    NAMES.with_borrow_mut(|names| names.entry(name).or_insert_with(convert_name).clone())
}

fn convert_reply_head(reply: &Reply) -> Response<()> {
    let mut headers = http::HeaderMap::with_capacity(Reply::MAX_HEADER_COUNT);
    reply.visit_headers(|name, value| {
        let value = match value {
            HeaderContent::Text(text) => HeaderValue::from_static(text),
            HeaderContent::Number(number) => number.into(),
        };
        headers.insert(intern_header_name(name), value);
    });
    let mut head = Response::new(());
    (*head.status_mut(), *head.headers_mut()) = (reply.status, headers);
    head
}

impl RequestBody for RecvStream {
    async fn append_part(&mut self, bytes: &mut Vec<u8>) -> io::Result<bool> {
        let part = self.data().await.transpose().map_err(io::Error::other)?;
        let Some(part) = part else { return Ok(false) };
        self.flow_control().release_capacity(part.len()).map_err(io::Error::other)?;
        bytes.extend_from_slice(&part);
        Ok(true)
    }
}

impl Buf for ReplyPart {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
    }
}
