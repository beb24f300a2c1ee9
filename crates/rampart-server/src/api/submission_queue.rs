//! Pools submissions into check jobs, and keeps refusals from waiting behind signature checks.

use super::Api;
use super::admission::{Submission, is_overloaded, process_submissions};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

/// The shortest time between two check jobs. Signatures of concurrent requests are then verified
/// in one batch, while a request to an idle server does not wait.
const MIN_POOLING_INTERVAL: Duration = Duration::from_millis(2);
/// With long rounds that time grows, up to this fraction of the round interval and this limit.
const POOLING_INTERVALS_PER_ROUND: u32 = 12;
const MAX_POOLING_INTERVAL: Duration = Duration::from_millis(20);
/// A job takes no further request once it has this many events.
const JOB_EVENT_COUNT: usize = 2048;
const MAX_CONCURRENT_JOB_COUNT: usize = 4;
/// A job that is not full takes this many permits, so it never runs beside another such job. The
/// longer a job waits for a core, the more signatures the next one verifies together.
const SMALL_JOB_PERMIT_COUNT: u32 = MAX_CONCURRENT_JOB_COUNT as u32 / 2 + 1;
/// New events are refused while more than a job's events are queued, the oldest for this long.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);

/// The submissions that wait for one kind of job.
struct JobQueue {
    submissions: VecDeque<(Submission, Instant)>,
    event_count: usize,
    permits: Arc<Semaphore>,
    pooling_interval: Duration,
    next_job_at: Instant,
}

impl JobQueue {
    fn new(pooling_interval: Duration) -> Self {
        Self {
            submissions: VecDeque::new(),
            event_count: 0,
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_JOB_COUNT)),
            pooling_interval,
            next_job_at: Instant::now(),
        }
    }

    fn push(&mut self, submission: Submission, now: Instant) {
        self.event_count += submission.events.len();
        self.submissions.push_back((submission, now));
    }

    fn is_backlogged(&self, now: Instant) -> bool {
        self.event_count > JOB_EVENT_COUNT
            && self.submissions.front().is_some_and(|(_, since)| now > *since + MAX_QUEUE_DELAY)
    }

    /// Waits until a job may start, and removes its submissions. Cancellation loses none.
    async fn take_job(&mut self) -> (Vec<Submission>, OwnedSemaphorePermit) {
        if self.submissions.is_empty() {
            std::future::pending::<()>().await;
        }
        if self.event_count < JOB_EVENT_COUNT && Instant::now() < self.next_job_at {
            sleep_until(self.next_job_at).await;
        }
        let permit_count =
            if self.event_count < JOB_EVENT_COUNT { SMALL_JOB_PERMIT_COUNT } else { 1 };
        let permit = self.permits.clone().acquire_many_owned(permit_count).await;
        let permit = permit.expect("it is never closed");
        let (mut submissions, mut event_count) = (Vec::new(), 0);
        while event_count < JOB_EVENT_COUNT
            && let Some((submission, _)) = self.submissions.pop_front()
        {
            event_count += submission.events.len();
            submissions.push(submission);
        }
        self.event_count -= event_count;
        if event_count < JOB_EVENT_COUNT {
            self.next_job_at = Instant::now() + self.pooling_interval;
        }
        (submissions, permit)
    }
}

/// Runs the checks of submissions until `receiver` closes.
///
/// A submission to be refused still needs a job, because its events may be saved or pending.
pub(super) async fn admit_submissions(
    api: &Arc<Api>,
    mut receiver: mpsc::UnboundedReceiver<Submission>,
) {
    let config =
        api.handle.get_config().build_consensus_config(api.handle.get_federation().committee);
    let mut verifications = JobQueue::new(
        (config.round_interval / POOLING_INTERVALS_PER_ROUND)
            .clamp(MIN_POOLING_INTERVAL, MAX_POOLING_INTERVAL),
    );
    let mut refusals = JobQueue::new(MIN_POOLING_INTERVAL);
    loop {
        // Receiving first lets a job take all that has arrived. Budgets bound that amount.
        let ((submissions, permit), is_refusing) = tokio::select! {
            biased;
            submission = receiver.recv() => {
                let (Some(submission), now) = (submission, Instant::now()) else { return };
                match is_overloaded(api) || verifications.is_backlogged(now) {
                    true => refusals.push(submission, now),
                    false => verifications.push(submission, now),
                }
                continue;
            }
            job = refusals.take_job() => (job, true),
            job = verifications.take_job() => (job, false),
        };
        let api = api.clone();
        tokio::spawn(async move {
            process_submissions(&api, submissions, is_refusing).await;
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{EventKind, FederationId, Nonce, Position, crypto::AccountSigner};

    fn build_submission(event_count: usize) -> Submission {
        let event = AccountSigner::for_test_account(0)
            .sign_event(&FederationId::default(), EventKind::Vote, Position(1), Nonce([0; 8]), b"")
            .unwrap();
        Submission {
            events: vec![event; event_count],
            outcomes: mpsc::unbounded_channel().0,
            is_checked: tokio::sync::oneshot::channel().0,
            _request_bytes: Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(),
        }
    }

    #[tokio::test]
    async fn a_queue_is_backlogged_only_while_it_is_both_long_and_old() {
        let (mut queue, now) = (JobQueue::new(Duration::ZERO), Instant::now());
        let later = now + 2 * MAX_QUEUE_DELAY;
        queue.push(build_submission(JOB_EVENT_COUNT), now);
        assert!(!queue.is_backlogged(later));
        queue.push(build_submission(1), now);
        assert!(queue.is_backlogged(later) && !queue.is_backlogged(now));
        assert_eq!(queue.take_job().await.0.len(), 1);
        assert!(!queue.is_backlogged(later));
    }

    #[tokio::test]
    async fn only_a_full_job_starts_beside_a_small_one() {
        use futures::FutureExt;
        let (mut queue, now) = (JobQueue::new(Duration::ZERO), Instant::now());
        queue.push(build_submission(1), now);
        let _running_job = queue.take_job().await;
        queue.push(build_submission(1), now);
        assert!(queue.take_job().now_or_never().is_none());
        queue.push(build_submission(JOB_EVENT_COUNT), now);
        assert_eq!(queue.take_job().await.0.len(), 2);
    }
}
