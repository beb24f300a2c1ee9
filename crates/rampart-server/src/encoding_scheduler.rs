//! Runs the encoding of stripes so that it takes little CPU time from consensus (H2).

use crate::idle_thread::IdleThreads;
use std::time::Duration;

/// The pause after a job while the server is short of CPU time, in multiples of the job's CPU time. A
/// hypervisor's limit also counts the time of idle threads. 2% of a core encodes over 5,000 entries a second.
const PAUSE_FACTOR: u32 = 49;
/// The limit on that pause, which a stripe of large entries reaches.
const MAX_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct EncodingScheduler(IdleThreads);

impl EncodingScheduler {
    pub fn start() -> std::io::Result<Self> {
        IdleThreads::start("idle-encoder").map(Self)
    }

    /// Runs `job`, which returns its result and its CPU time, on an idle core unless it `is_overdue`.
    /// The calling thread must have no other work.
    pub fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> (T, Duration) + Send + 'static,
        is_overdue: bool,
        is_short_of_cpu_time: bool,
    ) -> T {
        let (result, cpu_time) = if is_overdue { job() } else { self.0.run_job(job) };
        if is_short_of_cpu_time {
            std::thread::sleep((cpu_time * PAUSE_FACTOR).min(MAX_PAUSE));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{thread, time::Instant};

    #[test]
    fn an_overdue_job_waits_for_no_idle_core_but_pauses_in_a_shortage() {
        let (scheduler, cpu_time) = (EncodingScheduler::start().unwrap(), Duration::from_millis(2));
        let started_at = Instant::now();
        let thread_id = scheduler.run_job(move || (thread::current().id(), cpu_time), true, true);
        assert_eq!(thread_id, thread::current().id());
        assert!(started_at.elapsed() >= cpu_time * PAUSE_FACTOR);

        let started_at = Instant::now();
        scheduler.run_job(|| ((), MAX_PAUSE), true, false);
        assert!(started_at.elapsed() < MAX_PAUSE);
    }
}
