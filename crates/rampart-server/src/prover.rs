//! Runs the current day's hash chain on idle CPU time while that keeps it on schedule.
//!
//! An unprivileged thread cannot leave the idle scheduling class. So a thread of normal priority
//! gives each job to an idle one, and computes it itself if no result has arrived when it is due.

use crate::clock::{measure_cpu_time, read_thread_cpu_time};
use crate::handle::SharedState;
use crate::idle_thread::{IdleThread, IdleThreads};
use crate::read_clock;
use parking_lot::Mutex;
use rampart_core::ledger::{LedgerJob, LedgerJobResult};
use rampart_types::{Day, Digest, day_proof::DayProver};
use std::sync::Arc;
use std::time::Duration;

/// The weight of one job in [`ChainSpeed`].
const SAMPLE_WEIGHT: f64 = 0.125;

/// Returns the chain steps that one core of this machine computes in a second.
pub fn measure_chain_speed() -> f64 {
    const SAMPLE_STEP_COUNT: u64 = 20_000;
    let time_sample = |_| {
        let mut prover = DayProver::new(Day(0), Digest::default(), SAMPLE_STEP_COUNT);
        let initial_cpu_time = read_thread_cpu_time();
        prover.advance(SAMPLE_STEP_COUNT);
        std::hint::black_box(prover);
        read_thread_cpu_time() - initial_cpu_time
    };
    // The fastest sample is the one that other processes disturbed least.
    compute_speed(SAMPLE_STEP_COUNT, (0..5).map(time_sample).min().expect("there are samples"))
}

fn compute_speed(step_count: u64, duration: Duration) -> f64 {
    step_count as f64 / duration.max(Duration::from_nanos(1)).as_secs_f64()
}

/// A moving average of the steps a second that the prover achieves when it must.
pub(crate) struct ChainSpeed(Mutex<f64>);

impl Default for ChainSpeed {
    fn default() -> Self {
        Self(Mutex::new(measure_chain_speed()))
    }
}

impl ChainSpeed {
    /// Returns the time of `step_count` steps.
    pub fn estimate_duration_ms(&self, step_count: u64) -> u64 {
        (1e3 * step_count as f64 / *self.0.lock()) as u64
    }

    fn add_sample(&self, step_count: u64, duration: Duration) {
        let mut speed = self.0.lock();
        *speed += SAMPLE_WEIGHT * (compute_speed(step_count, duration) - *speed);
    }
}

/// The threads that use idle CPU time for day proofs. Each method blocks a thread of normal
/// priority, which passes the result on.
pub(crate) struct IdleProver {
    chain_thread: IdleThread,
    /// Separate from `chain_thread`, so that past days cannot delay the current one.
    verifier_threads: IdleThreads,
}

impl IdleProver {
    pub fn new() -> std::io::Result<Arc<Self>> {
        let chain_thread = IdleThread::start("idle-prover")?;
        Ok(Arc::new(Self { chain_thread, verifier_threads: IdleThreads::start("proof-verifier")? }))
    }

    /// Returns the result of a chain job: the idle thread's, or else the calling thread's.
    pub fn run_job(&self, shared: &Arc<SharedState>, job: LedgerJob) -> LedgerJobResult {
        let step_count = job.get_iteration_count();
        let (result, duration) = self.try_run_until_due(shared, &job).unwrap_or_else(|| {
            let started_at = read_clock();
            (run_metered_job(shared, job).0, read_clock() - started_at)
        });
        shared.health.chain_speed.add_sample(step_count, duration);
        result
    }

    /// Returns the result of a job on the proof of a past day.
    pub fn run_verification_job(
        &self,
        shared: Arc<SharedState>,
        job: LedgerJob,
    ) -> LedgerJobResult {
        self.verifier_threads.run_job(move || run_metered_job(&shared, job).0)
    }

    fn try_run_until_due(
        &self,
        shared: &Arc<SharedState>,
        job: &LedgerJob,
    ) -> Option<(LedgerJobResult, Duration)> {
        let (copy, due_at) =
            job.duplicate_chain_job().filter(|(_, due_at)| read_clock() < *due_at)?;
        let shared = shared.clone();
        self.chain_thread.run_job(move || run_metered_job(&shared, copy), due_at)
    }
}

/// Runs a job on a day proof, and returns its result and its CPU time, which the metrics count.
fn run_metered_job(shared: &SharedState, job: LedgerJob) -> (LedgerJobResult, Duration) {
    measure_cpu_time(&shared.metrics.prover_cpu_seconds, || job.run(&shared.context))
}
