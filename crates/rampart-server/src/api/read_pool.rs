//! The threads on which each class of requests reads the log.

use super::fair_queue::FairQueue;
use super::shares::{ConnectionId, RequestClass};
use crate::pool::{Priority, WorkerPool};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::oneshot;

/// The threads of a pool whose jobs are short, but may wait for the disk.
const THREAD_COUNT: usize = 2;
/// History gets one thread for this many workers, and at least one.
const WORKERS_PER_HISTORY_THREAD: usize = 4;

type Job = Box<dyn FnOnce() + Send>;

/// Threads that serve all connections at equal cost. Leases bound its queue.
pub(super) struct ReadPool {
    threads: Arc<WorkerPool>,
    jobs: Arc<Mutex<FairQueue<Job>>>,
}

/// One pool for each class, so that no class waits for the jobs of another.
pub(super) struct ReadPools {
    proofs: ReadPool,
    live: ReadPool,
    point_reads: ReadPool,
    history: ReadPool,
}

impl ReadPools {
    pub fn new(worker_count: usize) -> Self {
        let create_pool = |name, priority, thread_count| ReadPool {
            threads: WorkerPool::new(name, priority, thread_count),
            jobs: Arc::default(),
        };
        let history_thread_count = (worker_count / WORKERS_PER_HISTORY_THREAD).max(1);
        Self {
            proofs: create_pool("api-proof", Priority::Normal, THREAD_COUNT),
            live: create_pool("api-live", Priority::Normal, THREAD_COUNT),
            point_reads: create_pool("api-read", Priority::Normal, THREAD_COUNT),
            history: create_pool("api-history", Priority::Low, history_thread_count),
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
    /// Runs `job` at its connection's turn, unless its caller has gone by then.
    pub async fn run_job<T: Send + 'static>(
        &self,
        connection_id: ConnectionId,
        cost: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let run_if_awaited = move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        };
        self.jobs.lock().push(connection_id, cost, Box::new(run_if_awaited));
        let jobs = self.jobs.clone();
        self.threads.spawn_job(move || {
            let job = jobs.lock().pop_first();
            job.expect("each call has queued a job")()
        });
        receiver.await.expect("a read job panicked")
    }
}
