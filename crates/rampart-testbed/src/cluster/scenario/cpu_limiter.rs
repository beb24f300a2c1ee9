//! Limits the CPU time of a process with `SIGSTOP` and `SIGCONT`, which needs no privileges.
//!
//! All its threads stop together, as when a hypervisor gives a virtual machine's cores to others.

use super::affinity::NarrowedAffinity;
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const CHECK_INTERVAL: Duration = Duration::from_millis(2);
/// Unused CPU time accumulates for this long: the default period of a cgroup's quota.
const BURST_SECONDS: f64 = 0.1;
/// The longest stop. On a busy machine a check or a signal can be a second late, and the process
/// would otherwise repay that second in one stop that outlasts its links.
const MAX_STOP_SECONDS: f64 = 0.5;

/// Dropping the value lifts the limit.
pub(super) struct CpuLimiter {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
    _affinity: NarrowedAffinity,
}

impl CpuLimiter {
    /// Limits the child process `pid` to `cores` seconds of CPU time a second.
    pub fn start(pid: u32, cores: f64) -> Result<Self> {
        let pid = Pid::from_raw(pid.cast_signed()).context("the process ID is 0")?;
        let _affinity = NarrowedAffinity::new(pid, cores.ceil() as usize)?;
        let (mut used_time, mut checked_at) = (read_cpu_time(pid)?, Instant::now());
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (mut balance_seconds, mut last_signal) = (0.0, Signal::CONT);
            // An error means that the process has exited.
            while let Ok(total_time) = read_cpu_time(pid) {
                let elapsed = std::mem::replace(&mut checked_at, Instant::now()).elapsed();
                balance_seconds = compute_balance(
                    balance_seconds,
                    cores,
                    elapsed,
                    total_time.saturating_sub(used_time),
                );
                used_time = total_time;
                let signal = if balance_seconds < 0.0 { Signal::STOP } else { Signal::CONT };
                if std::mem::replace(&mut last_signal, signal) != signal {
                    let _ = kill_process(pid, signal);
                }
                if stop_receiver.recv_timeout(CHECK_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    let _ = kill_process(pid, Signal::CONT);
                    break;
                }
            }
        });
        Ok(Self { stop_sender, thread: Some(thread), _affinity })
    }
}

/// Returns the balance in seconds of CPU time after `elapsed`, in which the process has used `cpu_time`.
fn compute_balance(balance_seconds: f64, cores: f64, elapsed: Duration, cpu_time: Duration) -> f64 {
    (balance_seconds + cores * elapsed.as_secs_f64() - cpu_time.as_secs_f64())
        .clamp(-cores * MAX_STOP_SECONDS, cores * BURST_SECONDS)
}

impl Drop for CpuLimiter {
    fn drop(&mut self) {
        // An error means that the thread has ended.
        let _ = self.stop_sender.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(target_os = "linux")]
fn read_cpu_time(pid: Pid) -> Result<Duration> {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid.as_raw_pid()))?;
    Ok(clock.now()?.into())
}

#[cfg(not(target_os = "linux"))]
fn read_cpu_time(_: Pid) -> Result<Duration> {
    anyhow::bail!("limit_cpu needs Linux")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_late_check_stops_a_process_for_at_most_half_a_second() {
        let balance = compute_balance(0.0, 0.1, Duration::from_secs(1), Duration::from_secs(2));
        assert!(balance < 0.0);
        assert!(compute_balance(balance, 0.1, Duration::from_millis(501), Duration::ZERO) > 0.0);
    }

    #[test]
    fn a_busy_process_gets_its_limit_until_that_is_lifted() {
        let mut child =
            std::process::Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let pid = Pid::from_child(&child);
        let measure_cores = || {
            let (initial_time, started_at) = (read_cpu_time(pid).unwrap(), Instant::now());
            thread::sleep(Duration::from_secs(1));
            (read_cpu_time(pid).unwrap() - initial_time).div_duration_f64(started_at.elapsed())
        };
        let count_cores = || rustix::thread::sched_getaffinity(Some(pid)).unwrap().count();
        let initial_core_count = count_cores();
        let limiter = CpuLimiter::start(child.id(), 0.03).unwrap();
        let (limited_cores, limited_core_count) = (measure_cores(), count_cores());
        drop(limiter);
        let core_counts = (limited_core_count, count_cores());
        let unlimited_cores = measure_cores();
        child.kill().and(child.wait()).unwrap();
        assert!((0.01..0.08).contains(&limited_cores), "{limited_cores}");
        assert_eq!(core_counts, (1, initial_core_count));
        assert!(unlimited_cores > 0.08, "{unlimited_cores}");
    }
}
