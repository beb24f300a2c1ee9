//! The clocks of the process. The time of day is never read.

use prometheus_client::metrics::counter::Counter;
use rampart_core::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use std::{sync::atomic::AtomicU64, time::Duration};

/// Freshness must lapse while the machine is suspended, which Linux's `CLOCK_MONOTONIC` ignores.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

/// Reads the monotonic clock that the state machines and the freshness rule use.
pub fn read_clock() -> Timestamp {
    read(MONOTONIC_CLOCK)
}

/// Returns the CPU time of all threads.
pub(crate) fn read_process_cpu_time() -> Duration {
    read(ClockId::ProcessCPUTime)
}

/// Returns the CPU time of the calling thread.
pub(crate) fn read_thread_cpu_time() -> Duration {
    read(ClockId::ThreadCPUTime)
}

/// Runs `work`, adds its CPU time to `seconds`, and returns its result and that time. It takes no lock.
pub(crate) fn measure_cpu_time<T>(
    seconds: &Counter<f64, AtomicU64>,
    work: impl FnOnce() -> T,
) -> (T, Duration) {
    let initial_cpu_time = read_thread_cpu_time();
    let result = work();
    let cpu_time = read_thread_cpu_time() - initial_cpu_time;
    seconds.inc_by(cpu_time.as_secs_f64());
    (result, cpu_time)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("monotonic clocks are not negative")
}

/// Measures how long the steps of the calling thread wait for a core.
pub(crate) struct CpuWaitMeter {
    completed_at: Timestamp,
    cpu_time: Duration,
}

impl CpuWaitMeter {
    pub fn new() -> Self {
        Self { completed_at: read_clock(), cpu_time: read_thread_cpu_time() }
    }

    /// Ends a step that was due at `due_at`, and returns the time since then and the part of it without CPU use.
    pub fn complete_step(&mut self, due_at: Timestamp) -> (Duration, Duration) {
        let previous = std::mem::replace(self, Self::new());
        let elapsed = self.completed_at.saturating_sub(due_at.max(previous.completed_at));
        (elapsed, elapsed.saturating_sub(self.cpu_time - previous.cpu_time))
    }
}
