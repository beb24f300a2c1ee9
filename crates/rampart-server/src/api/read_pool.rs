//! The threads on which each class of requests reads the log.
//!
//! Waking a thread costs more than a lookup, so under load jobs and results move in batches. See
//! `journal/public-server.md`.

use super::fair_queue::FairQueue;
use super::shares::{Lease, RequestClass};
use crate::pool::{Priority, WorkerPool};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::{runtime::Handle, sync::oneshot};

/// The threads of a pool whose jobs are short, but may wait for the disk.
const THREAD_COUNT: usize = 2;
/// History gets one thread for this many workers, and at least one.
const WORKERS_PER_HISTORY_THREAD: usize = 4;
/// The cost of a lookup or a proof, where an entry of a page costs 1.
pub(super) const LOOKUP_COST: usize = 32;
/// The cost of one batch, which takes about 1 ms. Each queued batch starts another thread.
const BATCH_COST: usize = 1024;
/// A thread that has found this many jobs lets further ones collect for [`COLLECTION_DELAY`].
const MIN_BUSY_JOB_COUNT: usize = 4;
const COLLECTION_DELAY: Duration = Duration::from_millis(1);
/// After each batch, history pauses for this many turns of the API's event loop, up to the limit.
const HISTORY_PAUSE_TURN_COUNT: u32 = 8;
const MAX_HISTORY_PAUSE: Duration = Duration::from_millis(100);

/// Sends a job's result to its caller.
type Delivery = Box<dyn FnOnce() + Send>;

struct Job {
    cost: usize,
    /// Returns `None` if the caller has gone.
    run: Box<dyn FnOnce() -> Option<Delivery> + Send>,
    /// Covers the job while it is queued, also after its request has ended.
    lease: Arc<Lease>,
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
    /// The API's runtime, also when a stream thread queues the job.
    runtime: Handle,
    is_history: bool,
}

/// One pool for each class, so that no class waits for the jobs of another. When CPU time is short,
/// history yields first, and then point reads.
pub(super) struct ReadPools {
    proofs: ReadPool,
    streams: ReadPool,
    live_pages: ReadPool,
    point_reads: ReadPool,
    history: ReadPool,
}

impl ReadPools {
    pub fn new(worker_count: usize) -> std::io::Result<Self> {
        let create_pool = |name, priority, thread_count| {
            std::io::Result::Ok(ReadPool {
                threads: WorkerPool::new(name, priority, thread_count)?,
                max_thread_count: thread_count,
                state: Arc::default(),
                runtime: Handle::current(),
                is_history: matches!(priority, Priority::Background),
            })
        };
        let history_thread_count = (worker_count / WORKERS_PER_HISTORY_THREAD).max(1);
        Ok(Self {
            proofs: create_pool("api-proof", Priority::Normal, THREAD_COUNT)?,
            streams: create_pool("api-chunk", Priority::Normal, THREAD_COUNT)?,
            live_pages: create_pool("api-live", Priority::Normal, THREAD_COUNT)?,
            point_reads: create_pool("api-read", Priority::Low, THREAD_COUNT)?,
            history: create_pool("api-history", Priority::Background, history_thread_count)?,
        })
    }

    pub fn get_pool(&self, class: RequestClass) -> &ReadPool {
        match class {
            RequestClass::Write => &self.proofs,
            RequestClass::Stream => &self.streams,
            RequestClass::LivePage => &self.live_pages,
            RequestClass::History => &self.history,
            _ => &self.point_reads,
        }
    }
}

impl ReadPool {
    /// Runs `job`, which reads about `entry_count` entries, at its connection's turn, unless its
    /// caller has gone by then.
    pub async fn run_job<T: Send + 'static>(
        &self,
        lease: &Arc<Lease>,
        entry_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let run = Box::new(move || -> Option<Delivery> {
            let result = (!sender.is_closed()).then(job)?;
            Some(Box::new(move || drop(sender.send(result))))
        });
        self.queue_job(Job { cost: LOOKUP_COST + entry_count, run, lease: lease.clone() });
        match receiver.await {
            Ok(result) => result,
            // The runtime drops deliveries while it shuts down.
            Err(_) => std::future::pending().await,
        }
    }

    fn queue_job(&self, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push(job.lease.connection_id, job.cost, job);
        let batch_count = state.jobs.get_total_cost().div_ceil(BATCH_COST);
        if state.active_thread_count < batch_count.min(self.max_thread_count) {
            state.active_thread_count += 1;
            drop(state);
            let (state, runtime, is_history) =
                (self.state.clone(), self.runtime.clone(), self.is_history);
            self.threads.spawn_job(move || run_until_idle(&state, &runtime, is_history));
        }
    }
}

fn run_until_idle(state: &Mutex<PoolState>, runtime: &Handle, is_history: bool) {
    loop {
        let mut job_count = 0;
        while let Some(batch_job_count) = run_batch(state, runtime) {
            job_count += batch_job_count;
            if is_history {
                pause_while_busy(runtime);
            }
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

/// Leaves a busy API thread to other classes. Sending a page costs that thread about as much as
/// building it costs this one, so a low priority alone does not shed history.
fn pause_while_busy(runtime: &Handle) {
    let started_at = Instant::now();
    // An error means that the server is stopping.
    let _ = runtime.block_on(runtime.spawn(tokio::task::yield_now()));
    let turn_duration = started_at.elapsed().saturating_sub(COLLECTION_DELAY);
    std::thread::sleep(MAX_HISTORY_PAUSE.min(turn_duration * HISTORY_PAUSE_TURN_COUNT));
}

/// Runs the jobs of one batch, and returns their count. Returns `None` if none is queued.
/// Cancelled jobs do not count, so no pause delays their removal.
fn run_batch(state: &Mutex<PoolState>, runtime: &Handle) -> Option<usize> {
    let (mut deliveries, mut cost) = (Vec::new(), 0);
    while cost < BATCH_COST {
        let Some(job) = state.lock().jobs.pop_first() else { break };
        if let Some(delivery) = (job.run)() {
            cost += job.cost;
            deliveries.push(delivery);
        }
    }
    let job_count = Some(deliveries.len()).filter(|count| *count > 0)?;
    let deliver_all = || deliveries.into_iter().for_each(|deliver| deliver());
    match job_count {
        // A stream's chunk is a batch of its own, and must not wait for the API's run queue.
        1 => deliver_all(),
        _ => drop(runtime.spawn(async { deliver_all() })),
    }
    Some(job_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::create_test_lease;
    use futures::{FutureExt, future::join_all};
    use std::sync::mpsc;

    #[tokio::test]
    async fn history_waits_for_a_busy_api_thread_and_point_reads_do_not() {
        let pools = ReadPools::new(1).unwrap();
        for (class, expected_count) in [(RequestClass::PointRead, 3), (RequestClass::History, 1)] {
            let (sender, receiver) = mpsc::channel();
            let leases = [class; 3].map(create_test_lease);
            let mut jobs = join_all(leases.iter().map(|lease| {
                let sender = sender.clone();
                pools.get_pool(class).run_job(lease, BATCH_COST, move || sender.send(()))
            }));
            let has_finished = (&mut jobs).now_or_never().is_some();
            // These calls block the API's thread.
            (0..expected_count).for_each(|_| receiver.recv().unwrap());
            assert!(receiver.recv_timeout(2 * MAX_HISTORY_PAUSE).is_err(), "{class:?}");
            if !has_finished {
                jobs.await;
            }
        }
    }

    /// Occupies all threads of `pool` until the result is dropped.
    fn block_pool(pool: &ReadPool) -> Vec<mpsc::Sender<()>> {
        let block_thread = |_| {
            let (start_sender, start_receiver) = mpsc::channel();
            let (sender, receiver) = mpsc::channel();
            pool.threads.spawn_job(move || {
                start_sender.send(()).unwrap();
                _ = receiver.recv();
            });
            start_receiver.recv().unwrap();
            sender
        };
        (0..pool.max_thread_count).map(block_thread).collect()
    }

    #[tokio::test]
    async fn a_cancelled_job_keeps_its_lease_until_it_leaves_the_queue() {
        let (pools, lease) = (ReadPools::new(1).unwrap(), create_test_lease(RequestClass::History));
        let blockers = block_pool(&pools.history);
        for _ in 0..1000 {
            assert!(pools.history.run_job(&lease, 0, || ()).now_or_never().is_none());
        }
        assert_eq!(Arc::strong_count(&lease), 1001);
        assert_eq!(run_batch(&pools.history.state, &Handle::current()), None);
        assert_eq!(Arc::strong_count(&lease), 1);
        drop(blockers);
    }

    #[tokio::test]
    async fn a_stream_does_not_wait_for_live_pages() {
        let (pools, lease) = (ReadPools::new(1).unwrap(), create_test_lease(RequestClass::Stream));
        let _blockers = block_pool(pools.get_pool(RequestClass::LivePage));
        let job = pools.get_pool(RequestClass::Stream).run_job(&lease, 0, || ());
        tokio::time::timeout(Duration::from_secs(60), job).await.unwrap();
    }
}
