//! The server's reader of HTTP/1 requests, on the bytes of one connection.
//!
//! Its result must not depend on how the bytes are divided into reads, and each request that `hyper`
//! also accepts must have the same method, target and body there.

use crate::prefix_selector;
use futures::executor::block_on;
use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use rampart_server::api::{Http1Request, read_http1_requests};
use std::io::{self, Cursor};
use std::task::{Context, Poll};
use std::{cell::RefCell, pin::Pin};
use tokio::io::{AsyncRead, ReadBuf, join, sink};

/// Returns at most `read_length` bytes in each read.
struct FragmentedReader {
    bytes: bytes::Bytes,
    read_length: usize,
}

impl AsyncRead for FragmentedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let length = self.bytes.len().min(self.read_length).min(buffer.remaining());
        buffer.put_slice(&self.bytes.split_to(length));
        Poll::Ready(Ok(()))
    }
}

/// The first byte selects the length of the reads.
pub fn check_input(input: &[u8]) -> bool {
    let Some((selector, bytes)) = input.split_first() else { return false };
    let [requests, fragmented_requests] =
        [usize::MAX, usize::from(*selector) + 1].map(|read_length| {
            let reader = FragmentedReader { bytes: bytes.to_vec().into(), read_length };
            block_on(read_http1_requests(join(reader, sink())))
        });
    assert_eq!(requests, fragmented_requests);
    for (request, expected) in requests.iter().zip(read_with_hyper(bytes)) {
        assert_eq!(*request, expected);
    }
    !requests.is_empty()
}

fn read_with_hyper(bytes: &[u8]) -> Vec<Http1Request> {
    let requests = RefCell::new(Vec::new());
    let service = service_fn(async |request: Request<Incoming>| {
        let (parts, body) = request.into_parts();
        let body = body.collect().await?.to_bytes().into();
        requests.borrow_mut().push((parts.method, parts.uri, body));
        hyper::Result::Ok(Response::new(String::new()))
    });
    let socket = TokioIo::new(join(Cursor::new(bytes), sink()));
    // An error ends the list, as in the server's reader.
    let _ = block_on(http1::Builder::new().half_close(true).serve_connection(socket, service));
    requests.into_inner()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let long_header = format!("GET / HTTP/1.1\r\nCookie: {}\r\n\r\n", "x".repeat(16_350));
    let seeds = [
        "GET /v1/stream?from=1 HTTP/1.1\r\nLast-Event-ID: 7\r\nAccept: */*\r\n\r\nHEAD / HTTP/1.0\r\n\r\n",
        "POST /v1/events HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n{}\
         GET http://localhost/ HTTP/1.1\r\nConnection: keep-alive, close\r\n\r\n",
        "POST /v1/events HTTP/1.1\r\nContent-Type: application/vnd.rampart.events.v1\r\n\
         Transfer-Encoding: chunked\r\n\r\n2;name=value\r\nab\r\nA\r\n0123456789\r\n0\r\nTrailer: 1\r\n\r\n",
        &long_header.repeat(2),
    ];
    [0, 2, 6, 255]
        .into_iter()
        .zip(seeds)
        .map(|(selector, seed)| prefix_selector(selector, seed))
        .collect()
}
