//! Threads that run only on idle cores, and share no lock with any other thread.
//!
//! On a busy host such a thread may not run for seconds, so whoever waited for a lock that it
//! holds would stall as long. Jobs and results therefore pass through atomic pointers.

use crate::pool::Priority;
use crate::read_clock;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use rampart_core::Timestamp;
use std::thread::{self, Thread};
use std::{io, sync::Arc, time::Duration};

/// The time between two attempts to get a thread while the system refuses to start one.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Parking does not count suspend, so a long wait is split to re-read the clock.
const MAX_WAIT: Duration = Duration::from_secs(10);

type Slot<T> = Arc<AtomicCell<Option<Box<T>>>>;
type Job = Box<dyn FnOnce() + Send>;

const _: () = assert!(AtomicCell::<Option<Box<Job>>>::is_lock_free());

/// One thread of [`Priority::Lowest`], which never exits. Its jobs must take no lock either.
pub(crate) struct IdleThread {
    next_job: Slot<Job>,
    thread: Thread,
}

impl IdleThread {
    pub fn start(name: &'static str) -> io::Result<Self> {
        let next_job = Slot::<Job>::default();
        let slot = next_job.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = Priority::Lowest.apply_to_thread() {
                tracing::warn!(thread = name, %error, "cannot lower the thread's priority");
            }
            loop {
                match slot.take() {
                    Some(job) => job(),
                    None => thread::park(),
                }
            }
        })?;
        Ok(Self { next_job, thread: handle.thread().clone() })
    }

    /// Returns the result of `job`, or `None` at `deadline`. A job that has not started by then is
    /// dropped. Calls must not overlap.
    pub fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
        deadline: Timestamp,
    ) -> Option<T> {
        let result = Slot::<T>::default();
        let (slot, caller) = (result.clone(), thread::current());
        self.next_job.store(Some(Box::new(Box::new(move || {
            slot.store(Some(Box::new(job())));
            caller.unpark();
        }))));
        self.thread.unpark();
        loop {
            if let Some(result) = result.take() {
                return Some(*result);
            }
            let Some(timeout) = deadline.checked_sub(read_clock()) else {
                self.next_job.take();
                return None;
            };
            thread::park_timeout(timeout.min(MAX_WAIT));
        }
    }
}

/// One [`IdleThread`] for each concurrent caller.
pub(crate) struct IdleThreads {
    name: &'static str,
    /// Only the callers lock this.
    unused_threads: Mutex<Vec<IdleThread>>,
}

impl IdleThreads {
    /// Starts the first thread, so that jobs run also while the system refuses further ones.
    pub fn start(name: &'static str) -> io::Result<Self> {
        Ok(Self { name, unused_threads: Mutex::new(vec![IdleThread::start(name)?]) })
    }

    /// Returns the result of `job`. The calling thread must have no other work.
    pub fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let idle_thread = loop {
            let unused_thread = self.unused_threads.lock().pop();
            match unused_thread.or_else(|| IdleThread::start(self.name).ok()) {
                Some(idle_thread) => break idle_thread,
                None => thread::sleep(RETRY_INTERVAL),
            }
        };
        let result = idle_thread.run_job(job, Timestamp::MAX).expect("the job has no deadline");
        self.unused_threads.lock().push(idle_thread);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_job_runs_in_the_idle_scheduling_class() {
        let read_status = || std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let status = IdleThreads::start("test").unwrap().run_job(read_status);
        assert_eq!(status.split(' ').nth(40), Some(libc::SCHED_IDLE.to_string().as_str()));
    }

    #[test]
    fn a_thread_that_does_not_run_delays_no_caller_and_accumulates_no_jobs() {
        let idle_thread = IdleThread::start("test").unwrap();
        let ((started_sender, started), (release, released)) = (mpsc::channel(), mpsc::channel());
        idle_thread.next_job.store(Some(Box::new(Box::new(move || {
            started_sender.send(()).unwrap();
            released.recv().unwrap()
        }))));
        idle_thread.thread.unpark();
        started.recv().unwrap();
        let (sender, receiver) = mpsc::channel();
        for sender in [sender.clone(), sender] {
            let deadline = read_clock() + Duration::from_millis(1);
            assert!(idle_thread.run_job(move || sender.send(()), deadline).is_none());
        }
        assert_eq!(receiver.try_recv(), Err(mpsc::TryRecvError::Disconnected));
        release.send(()).unwrap();
        assert_eq!(idle_thread.run_job(|| 7, Timestamp::MAX), Some(7));
    }
}
