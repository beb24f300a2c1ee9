//! The threads on which each class of requests reads the log.
//!
//! Waking a thread costs more than a lookup, so under load jobs and results move in batches. The
//! API thread takes one batch of each pool in a turn of its event loop. So a backlog of reads waits
//! here, and not in the run queue ahead of submissions, streams and health checks.

use super::fair_queue::FairQueue;
use super::shares::{ConnectionId, RequestClass};
use crate::pool::{Priority, WorkerPool};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// The threads of a pool whose jobs are short, but may wait for the disk.
const THREAD_COUNT: usize = 2;
/// History gets one thread for this many workers, and at least one.
const WORKERS_PER_HISTORY_THREAD: usize = 4;
/// The cost of a lookup or a proof, where an entry of a page costs 1.
const LOOKUP_COST: usize = 32;
/// The cost of one batch, which takes about 1 ms. Each queued batch starts another thread.
const BATCH_COST: usize = 1024;
/// A thread that has found this many jobs lets further ones collect for [`COLLECTION_DELAY`].
const MIN_BUSY_JOB_COUNT: usize = 4;
const COLLECTION_DELAY: Duration = Duration::from_millis(1);
/// The threads of a pool wait while the API thread has not taken this many batches.
const MAX_UNDELIVERED_BATCH_COUNT: usize = 4;

/// Sends a job's result to its caller.
type Delivery = Box<dyn FnOnce() + Send>;

struct Job {
    cost: usize,
    run: Box<dyn FnOnce() -> Option<Delivery> + Send>,
}

#[derive(Default)]
struct PoolState {
    jobs: FairQueue<Job>,
    active_thread_count: usize,
}

/// Threads that serve all connections at equal cost. Leases bound its queue.
pub(super) struct ReadPool {
    threads: Arc<WorkerPool>,
    max_thread_count: usize,
    state: Arc<Mutex<PoolState>>,
    batches: mpsc::Sender<Vec<Delivery>>,
}

/// One pool for each class, so that no class waits for the jobs of another. When CPU time is short,
/// history yields first, and then point reads.
pub(super) struct ReadPools {
    proofs: ReadPool,
    live: ReadPool,
    point_reads: ReadPool,
    history: ReadPool,
}

impl ReadPools {
    pub fn new(worker_count: usize) -> Self {
        let history_thread_count = (worker_count / WORKERS_PER_HISTORY_THREAD).max(1);
        Self {
            proofs: ReadPool::new("api-proof", Priority::Normal, THREAD_COUNT),
            live: ReadPool::new("api-live", Priority::Normal, THREAD_COUNT),
            point_reads: ReadPool::new("api-read", Priority::Low, THREAD_COUNT),
            history: ReadPool::new("api-history", Priority::Background, history_thread_count),
        }
    }

    pub fn get_pool(&self, class: RequestClass) -> &ReadPool {
        match class {
            RequestClass::Write => &self.proofs,
            RequestClass::Stream | RequestClass::LivePage => &self.live,
            RequestClass::History => &self.history,
            _ => &self.point_reads,
        }
    }
}

impl ReadPool {
    fn new(name: &'static str, priority: Priority, max_thread_count: usize) -> Self {
        let (batches, mut receiver) = mpsc::channel::<Vec<Delivery>>(MAX_UNDELIVERED_BATCH_COUNT);
        tokio::spawn(async move {
            while let Some(batch) = receiver.recv().await {
                batch.into_iter().for_each(|deliver| deliver());
                tokio::task::yield_now().await;
            }
        });
        let threads = WorkerPool::new(name, priority, max_thread_count);
        Self { threads, max_thread_count, state: Arc::default(), batches }
    }

    /// Runs `job`, which reads about `entry_count` entries, at its connection's turn, unless its
    /// caller has gone by then.
    pub async fn run_job<T: Send + 'static>(
        &self,
        connection_id: ConnectionId,
        entry_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let run = Box::new(move || -> Option<Delivery> {
            let result = (!sender.is_closed()).then(job)?;
            Some(Box::new(move || drop(sender.send(result))))
        });
        self.queue_job(connection_id, Job { cost: LOOKUP_COST + entry_count, run });
        match receiver.await {
            Ok(result) => result,
            // The runtime drops deliveries while it shuts down.
            Err(_) => std::future::pending().await,
        }
    }

    fn queue_job(&self, connection_id: ConnectionId, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push(connection_id, job.cost, job);
        let batch_count = state.jobs.get_total_cost().div_ceil(BATCH_COST);
        if state.active_thread_count < batch_count.min(self.max_thread_count) {
            state.active_thread_count += 1;
            drop(state);
            let (state, batches) = (self.state.clone(), self.batches.clone());
            self.threads.spawn_job(move || run_until_idle(&state, &batches));
        }
    }
}

fn run_until_idle(state: &Mutex<PoolState>, batches: &mpsc::Sender<Vec<Delivery>>) {
    loop {
        let mut job_count = 0;
        while let Some(batch) = run_batch(state) {
            job_count += batch.len();
            // An error means that the server is stopping.
            let _ = batches.blocking_send(batch);
        }
        if job_count >= MIN_BUSY_JOB_COUNT {
            std::thread::sleep(COLLECTION_DELAY);
        }
        let mut state = state.lock();
        if state.jobs.get_total_cost() == 0 {
            state.active_thread_count -= 1;
            return;
        }
    }
}

/// Runs the jobs of one batch, and returns their results. Returns `None` if none is queued.
fn run_batch(state: &Mutex<PoolState>) -> Option<Vec<Delivery>> {
    let (mut deliveries, mut cost) = (Vec::new(), 0);
    while cost < BATCH_COST {
        let Some(job) = state.lock().jobs.pop_first() else { break };
        cost += job.cost;
        deliveries.extend((job.run)());
    }
    (cost > 0).then_some(deliveries)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn a_backlog_of_results_arrives_one_batch_in_each_turn() {
        let pool = ReadPool::new("test", Priority::Normal, 1);
        let mut jobs: Vec<_> =
            (0..1000).map(|index| Box::pin(pool.run_job(ConnectionId(index), 0, || ()))).collect();
        while !jobs.is_empty() {
            let job_count = jobs.len();
            jobs.retain_mut(|job| tokio::task::unconstrained(job).now_or_never().is_none());
            // This task and the delivering one may change their order between two turns.
            assert!(job_count - jobs.len() <= 2 * BATCH_COST / LOOKUP_COST);
            std::thread::sleep(COLLECTION_DELAY);
            tokio::task::yield_now().await;
        }
    }
}
