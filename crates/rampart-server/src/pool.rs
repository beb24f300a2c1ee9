//! Thread pools that grow with demand and shrink to one thread when idle.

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
    /// such a core as free when it wakes another thread. Only for an `IdleThread`: a pool has a lock.
    Lowest,
}

impl Priority {
    #[cfg(target_os = "linux")]
    pub fn apply_to_thread(self) -> io::Result<()> {
        // Relative to the process, whose own nice value may exceed both.
        const LOW_NICE_INCREMENT: i32 = 5;
        const BACKGROUND_NICE_INCREMENT: i32 = 15;
        match self {
            Self::Normal => Ok(()),
            Self::Low => Ok(rustix::process::nice(LOW_NICE_INCREMENT).map(drop)?),
            Self::Background => Ok(rustix::process::nice(BACKGROUND_NICE_INCREMENT).map(drop)?),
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
    pub fn apply_to_thread(self) -> io::Result<()> {
        Ok(())
    }
}

/// Runs jobs in order on up to `max_thread_count` threads. Each caller bounds its own jobs.
///
/// The last thread never exits, so jobs run also while the system refuses to start threads.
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
    /// Returns a pool with its first thread.
    pub fn new(
        name: &'static str,
        priority: Priority,
        max_thread_count: usize,
    ) -> io::Result<Arc<Self>> {
        assert!(
            priority != Priority::Lowest,
            "callers of the {name} pool would wait for idle cores"
        );
        let state = Mutex::new(PoolState { thread_count: 1, ..PoolState::default() });
        let pool = Arc::new(Self { name, priority, max_thread_count, state });
        pool.start_thread().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot start the {name} thread: {error}"))
        })?;
        Ok(pool)
    }

    fn start_thread(self: &Arc<Self>) -> io::Result<()> {
        let pool = self.clone();
        std::thread::Builder::new().name(self.name.into()).spawn(move || pool.run_jobs()).map(drop)
    }

    /// Queues `job`.
    pub fn spawn_job(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.jobs.push_back(Box::new(job));
        if let Some(idle_thread) = state.idle_threads.pop() {
            idle_thread.notify_one();
        } else if state.thread_count < self.max_thread_count {
            match self.start_thread() {
                Ok(()) => state.thread_count += 1,
                // The job stays queued for a running thread.
                Err(error) => tracing::debug!(pool = self.name, %error, "cannot start a thread"),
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
                if state.thread_count > 1 {
                    state.idle_threads.remove(index);
                    state.thread_count -= 1;
                    return;
                }
                wake_signal.wait(&mut state);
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
    fn a_low_priority_is_relative_to_the_nice_value_of_the_process() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let check_pool = move || {
            let own_value = rustix::process::nice(10).unwrap();
            let (sender, receiver) = mpsc::channel();
            let pool = WorkerPool::new("test", Priority::Low, 1).unwrap();
            pool.spawn_job(move || sender.send(get_nice_value()).unwrap());
            assert_eq!(receiver.recv().unwrap(), (own_value + 5).min(19));
        };
        std::thread::spawn(check_pool).join().unwrap();
    }

    #[test]
    fn a_job_after_an_idle_period_needs_no_new_thread() {
        let pool = WorkerPool::new("test", Priority::Normal, 1).unwrap();
        let get_thread_id = || {
            let (sender, receiver) = mpsc::channel();
            pool.spawn_job(move || sender.send(std::thread::current().id()).unwrap());
            receiver.recv().unwrap()
        };
        let first_id = get_thread_id();
        std::thread::sleep(IDLE_THREAD_TIMEOUT + Duration::from_millis(500));
        assert_eq!(get_thread_id(), first_id);
    }

    #[test]
    fn a_pool_grows_to_its_limit_and_its_idle_threads_exit() {
        let pool = WorkerPool::new("test", Priority::Normal, 3).unwrap();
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
        while pool.state.lock().thread_count > 1 {
            std::thread::sleep(Duration::from_millis(50));
        }
        pool.spawn_job(move || sender.send(9).unwrap());
        assert_eq!(receiver.recv(), Ok(9));
    }
}
