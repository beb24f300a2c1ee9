//! The threads that serve HTTP/1 connections once they carry a stream.
//!
//! A stream sends at most a socket buffer in each turn of an event loop. Beside thousands of short
//! requests a turn takes 50 ms or more, and a subscriber got a tenth of the peak feed.

use std::{future::poll_fn, io, pin::Pin, task::Poll, thread};
use tokio::runtime::{Builder, Handle, Runtime};

const CORES_PER_THREAD: usize = 4;
const MAX_THREAD_COUNT: usize = 4;

/// Starts the threads of streams. The socket of a moved connection stays registered with its first thread.
pub fn build_stream_runtime() -> io::Result<Runtime> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    let thread_count = (core_count / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT);
    builder.worker_threads(thread_count).thread_name("api-stream").enable_time();
    builder.build()
}

/// Runs `connection` in the calling task until `has_stream` holds, and then on `stream_runtime`.
pub(super) async fn run_connection(
    mut connection: Pin<Box<impl Future<Output = ()> + Send + 'static>>,
    has_stream: impl Fn() -> bool,
    stream_runtime: Handle,
) {
    let is_open = poll_fn(|context| match connection.as_mut().poll(context) {
        Poll::Ready(()) => Poll::Ready(false),
        Poll::Pending if has_stream() => Poll::Ready(true),
        Poll::Pending => Poll::Pending,
    });
    if is_open.await {
        stream_runtime.spawn(connection);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    #[tokio::test]
    async fn only_a_connection_with_a_stream_leaves_the_calling_thread() {
        let runtime = build_stream_runtime().unwrap();
        for has_stream in [false, true] {
            let (sender, receiver) = mpsc::channel();
            let connection = async move {
                tokio::task::yield_now().await;
                sender.send(thread::current().id()).unwrap();
            };
            run_connection(Box::pin(connection), || has_stream, runtime.handle().clone()).await;
            assert_eq!(receiver.recv().unwrap() != thread::current().id(), has_stream);
        }
        runtime.shutdown_background();
    }
}
