//! Thread pools that grow with demand and shrink when idle.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::{collections::VecDeque, io, sync::Arc, time::Duration};

const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(3);

type Job = Box<dyn FnOnce() + Send>;

/// The scheduling priority of a pool's threads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    /// Yields to consensus and the ledger when CPU is short.
    Low,
    /// Gets about 3% of a core that a thread of normal priority needs.
    Background,
    /// Runs on cores that would otherwise be idle. Unlike with a high nice value, the kernel treats
    /// such a core as free when it wakes another thread.
    Lowest,
}

impl Priority {
    #[cfg(target_os = "linux")]
    fn apply_to_thread(self) -> io::Result<()> {
        const LOW_NICE_VALUE: i32 = 5;
        const BACKGROUND_NICE_VALUE: i32 = 15;
        match self {
            Self::Normal => Ok(()),
            Self::Low => Ok(rustix::process::setpriority_process(None, LOW_NICE_VALUE)?),
            Self::Background => {
                Ok(rustix::process::setpriority_process(None, BACKGROUND_NICE_VALUE)?)
            }
            Self::Lowest => {
                // SAFETY: `sched_param` holds only integers, and outlives the call that reads it.
                #[allow(unsafe_code)]
                let code = unsafe {
                    let parameters = std::mem::zeroed();
                    libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_IDLE, &parameters)
                };
                if code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(code)) }
            }
        }
    }

    /// Only Linux has a nice value and a scheduling class for each thread.
    #[cfg(not(target_os = "linux"))]
    fn apply_to_thread(self) -> io::Result<()> {
        Ok(())
    }
}

/// Runs jobs in order on up to `max_thread_count` threads. Each caller bounds its own jobs.
pub(crate) struct WorkerPool {
    name: &'static str,
    priority: Priority,
    max_thread_count: usize,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    jobs: VecDeque<Job>,
    thread_count: usize,
    /// The most recently used thread is woken first, so that surplus threads time out.
    idle_threads: Vec<Arc<Condvar>>,
}

impl WorkerPool {
    /// Returns a pool that has no threads yet.
    pub fn new(name: &'static str, priority: Priority, max_thread_count: usize) -> Arc<Self> {
        Arc::new(Self { name, priority, max_thread_count, state: Mutex::default() })
    }

    /// Queues `job`.
    pub fn spawn_job(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.jobs.push_back(Box::new(job));
        if let Some(idle_thread) = state.idle_threads.pop() {
            idle_thread.notify_one();
        } else if state.thread_count < self.max_thread_count {
            let pool = self.clone();
            match std::thread::Builder::new().name(self.name.into()).spawn(move || pool.run_jobs())
            {
                Ok(_) => state.thread_count += 1,
                // The job stays queued for a running thread, or the next attempt to start one.
                Err(error) => tracing::error!(pool = self.name, %error, "cannot start a thread"),
            }
        }
    }

    /// Queues `job`, and waits for its result.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn_job(move || drop(sender.send(job())));
        receiver.await.expect("a job of the pool panicked")
    }

    /// Returns the number of jobs that wait for a thread.
    pub fn get_queue_length(&self) -> usize {
        self.state.lock().jobs.len()
    }

    fn run_jobs(&self) {
        if let Err(error) = self.priority.apply_to_thread() {
            tracing::warn!(pool = self.name, %error, "cannot lower the thread's priority");
        }
        let wake_signal = Arc::new(Condvar::new());
        let mut state = self.state.lock();
        loop {
            while let Some(job) = state.jobs.pop_front() {
                MutexGuard::unlocked(&mut state, job);
            }
            state.idle_threads.push(wake_signal.clone());
            wake_signal.wait_for(&mut state, IDLE_THREAD_TIMEOUT);
            let is_own = |signal: &Arc<Condvar>| Arc::ptr_eq(signal, &wake_signal);
            if let Some(index) = state.idle_threads.iter().position(is_own) {
                state.idle_threads.remove(index);
                state.thread_count -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc};

    #[test]
    #[cfg(target_os = "linux")]
    fn a_thread_of_the_lowest_priority_has_the_idle_scheduling_class() {
        let (sender, receiver) = mpsc::channel();
        let read_status = move || sender.send(std::fs::read_to_string("/proc/thread-self/stat"));
        WorkerPool::new("test", Priority::Lowest, 1).spawn_job(move || read_status().unwrap());
        let status = receiver.recv().unwrap().unwrap();
        assert_eq!(status.split(' ').nth(40), Some(libc::SCHED_IDLE.to_string().as_str()));
    }

    #[test]
    fn a_pool_grows_to_its_limit_and_its_idle_threads_exit() {
        let pool = WorkerPool::new("test", Priority::Normal, 3);
        let (barrier, (sender, receiver)) = (Arc::new(Barrier::new(3)), mpsc::channel());
        for index in 0..9 {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            pool.spawn_job(move || {
                barrier.wait();
                sender.send(index).unwrap();
            });
            assert!(pool.state.lock().thread_count <= 3);
        }
        assert_eq!(receiver.iter().take(9).sum::<u32>(), 36);
        while pool.state.lock().thread_count > 0 {
            std::thread::sleep(Duration::from_millis(50));
        }
        pool.spawn_job(move || sender.send(9).unwrap());
        assert_eq!(receiver.recv(), Ok(9));
    }
}
