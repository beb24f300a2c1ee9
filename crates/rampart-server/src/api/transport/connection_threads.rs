//! The threads that serve clients' connections. Each connection stays on one of them.
//!
//! Work that is already admitted has priority over new requests: another thread wakes the task of a
//! due reply, and each event loop runs such tasks before those that a socket has woken. The dispatch
//! of signature checks is not on these threads at all. See `journal/api-overload.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::{future::pending, io, thread};
use tokio::runtime::{Builder, Handle};
use tokio::{sync::Semaphore, task::yield_now};

const MAX_THREAD_COUNT: usize = 4;
/// A thread is saturated once it has read this many HTTP/2 submissions without being idle. That is
/// the largest burst of one connection, and about 0.3 s of work.
const SATURATION_SUBMISSION_COUNT: usize = 16_384;
/// The backlogged HTTP/2 connections that read in one turn of a saturated thread's event loop.
const READERS_PER_TURN: usize = 2;

thread_local! {
    /// The HTTP/2 submissions that this thread has read since it was last idle.
    static SUBMISSION_COUNT: Cell<usize> = const { Cell::new(0) };
    static READ_TURNS: Arc<Semaphore> = Arc::new(Semaphore::new(READERS_PER_TURN));
}

/// Starts the threads, which run until the process exits. They leave at least a quarter of
/// `core_count` to consensus, however many requests arrive.
pub(super) fn start_threads(core_count: usize) -> io::Result<Vec<Handle>> {
    let start_thread = |_| {
        let runtime = Builder::new_current_thread()
            .global_queue_interval(1)
            .on_thread_park(|| SUBMISSION_COUNT.set(0))
            .enable_io()
            .enable_time()
            .build()?;
        // A failed `spawn` would drop an owned runtime, which panics in an asynchronous caller.
        let runtime = &*Box::leak(Box::new(runtime));
        thread::Builder::new()
            .name("api".into())
            .spawn(move || runtime.block_on(pending::<()>()))?;
        Ok(runtime.handle().clone())
    };
    (0..(core_count * 3 / 4).clamp(1, MAX_THREAD_COUNT)).map(start_thread).collect()
}

/// Counts an HTTP/2 submission that the calling thread has read.
pub(super) fn count_submission() {
    SUBMISSION_COUNT.set(SUBMISSION_COUNT.get().saturating_add(1));
}

/// Returns whether submissions arrive faster than the calling thread serves them.
pub(super) fn is_saturated() -> bool {
    SUBMISSION_COUNT.get() > SATURATION_SUBMISSION_COUNT
}

/// Waits, in order of arrival, until the caller is one of the [`READERS_PER_TURN`] of a turn.
pub(super) async fn wait_for_read_turn() {
    let _permit = READ_TURNS.with(Arc::clone).acquire_owned().await;
    yield_now().await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    #[test]
    fn tasks_that_another_thread_wakes_run_before_local_ones() {
        let runtime = start_threads(1).unwrap().remove(0);
        let ((sender, receiver), remote_handle) = (mpsc::channel(), runtime.clone());
        let spawn_tasks = move |name| {
            for sender in std::iter::repeat_n(sender.clone(), 100) {
                remote_handle.spawn(async move { sender.send(name) });
            }
        };
        runtime.spawn(async move {
            spawn_tasks("local");
            thread::spawn(move || spawn_tasks("remote")).join()
        });
        assert!(receiver.iter().eq([["remote"; 100], ["local"; 100]].concat()));
    }

    #[test]
    fn saturation_ends_when_the_thread_is_idle() {
        let task = start_threads(1).unwrap()[0].spawn(async {
            for _ in 0..=SATURATION_SUBMISSION_COUNT {
                assert!(!is_saturated());
                count_submission();
                wait_for_read_turn().await;
            }
            assert!(is_saturated());
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            assert!(!is_saturated());
        });
        futures::executor::block_on(task).unwrap();
    }
}
