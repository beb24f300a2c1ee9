//! Pools submissions into check jobs, and decides on arrival which ones are refused for overload.
//!
//! The queues are fair among connections. A full queue refuses submissions of the connection that
//! has the most events in it. Light senders bypass both the queue and the refusal, within a reserve.

use super::Api;
use super::admission::{Submission, is_overloaded, process_submissions};
use super::fair_queue::FairQueue;
use std::{collections::BTreeMap, collections::VecDeque, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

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
/// The queue does not grow while more events than one of these counts are queued, the oldest for
/// the time beside it.
const BACKLOG_LIMITS: [(usize, Duration); 2] = [
    (JOB_EVENT_COUNT, Duration::from_millis(500)),
    (8 * JOB_EVENT_COUNT, Duration::from_millis(100)),
];
/// The bytes of the admission limit for which one event may wait after an overload. Typical events
/// then take a fifth of that limit.
const LIMIT_BYTES_PER_WAITING_EVENT: usize = 1024;
/// For this long after an overload, one job verifies signatures and few events may wait.
/// Admission reopens for moments, and more events would overfill the queue of consensus.
const SHORT_QUEUE_DURATION: Duration = Duration::from_secs(2);

/// The submissions that wait for one kind of job.
struct JobQueue {
    /// Each with its key in `arrival_times`.
    submissions: FairQueue<(Submission, u64)>,
    /// When each queued submission arrived, oldest first.
    arrival_times: BTreeMap<u64, Instant>,
    /// Those that use the reserve of light senders. They precede `submissions`.
    reserved_submissions: VecDeque<Submission>,
    permits: Arc<Semaphore>,
    /// Whether a job only answers, and so is useless once its request has ended.
    drops_abandoned: bool,
    pooling_interval: Duration,
    next_job_at: Instant,
}

impl JobQueue {
    fn new(pooling_interval: Duration) -> Self {
        Self {
            submissions: FairQueue::default(),
            arrival_times: BTreeMap::new(),
            reserved_submissions: VecDeque::new(),
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_JOB_COUNT)),
            drops_abandoned: false,
            pooling_interval,
            next_job_at: Instant::now(),
        }
    }

    fn get_event_count(&self) -> usize {
        self.submissions.get_total_cost()
    }

    fn push(&mut self, submission: Submission, now: Instant) {
        let key = self.arrival_times.last_key_value().map_or(0, |(key, _)| key + 1);
        self.arrival_times.insert(key, now);
        let (connection_id, event_count) =
            (submission.lease.connection_id, submission.events.len());
        self.submissions.push(connection_id, event_count, (submission, key));
    }

    /// Forgets the arrival of an item that has left `submissions`.
    fn complete_removal(&mut self, (submission, key): (Submission, u64)) -> Submission {
        self.arrival_times.remove(&key);
        submission
    }

    fn is_backlogged(&self, now: Instant) -> bool {
        let Some((_, since)) = self.arrival_times.first_key_value() else { return false };
        BACKLOG_LIMITS
            .iter()
            .any(|(count, delay)| self.get_event_count() > *count && now > *since + *delay)
    }

    fn is_empty(&self) -> bool {
        self.get_event_count() == 0 && self.reserved_submissions.is_empty()
    }

    /// Waits until a job may start. A job that `is_exclusive` counts as a small one.
    async fn wait_for_permit(&self, is_exclusive: bool) -> OwnedSemaphorePermit {
        if self.is_empty() {
            std::future::pending::<()>().await;
        }
        if self.get_event_count() < JOB_EVENT_COUNT && Instant::now() < self.next_job_at {
            sleep_until(self.next_job_at).await;
        }
        let is_small = is_exclusive || self.get_event_count() < JOB_EVENT_COUNT;
        let permit_count = if is_small { SMALL_JOB_PERMIT_COUNT } else { 1 };
        let permit = self.permits.clone().acquire_many_owned(permit_count).await;
        permit.expect("it is never closed")
    }

    fn pop_submission(&mut self) -> Option<Submission> {
        (self.reserved_submissions.pop_front())
            .or_else(|| self.submissions.pop_first().map(|item| self.complete_removal(item)))
    }

    /// Removes the submissions of the next job.
    fn take_job(&mut self) -> Vec<Submission> {
        let (mut submissions, mut event_count) = (Vec::new(), 0);
        while event_count < JOB_EVENT_COUNT
            && let Some(submission) = self.pop_submission()
        {
            let is_useless = self.drops_abandoned && submission.outcomes.is_closed();
            if !is_useless && submission.claim.try_acquire() {
                event_count += submission.events.len();
                submissions.push(submission);
            }
        }
        if event_count < JOB_EVENT_COUNT {
            self.next_job_at = Instant::now() + self.pooling_interval;
        }
        submissions
    }
}

/// The submissions that are checked together.
struct Job {
    submissions: Vec<Submission>,
    is_refusing: bool,
    permit: OwnedSemaphorePermit,
}

/// All submissions that wait for a job.
struct SubmissionQueues {
    verifications: JobQueue,
    /// A submission to be refused still needs a job, because its events may be saved or pending.
    refusals: JobQueue,
    short_queue_until: Instant,
    /// The events that may wait until then.
    short_queue_count: usize,
}

impl SubmissionQueues {
    fn new(pooling_interval: Duration) -> Self {
        Self {
            verifications: JobQueue::new(pooling_interval),
            refusals: JobQueue { drops_abandoned: true, ..JobQueue::new(MIN_POOLING_INTERVAL) },
            short_queue_until: Instant::now(),
            short_queue_count: JOB_EVENT_COUNT,
        }
    }

    fn push(&mut self, submission: Submission, is_overloaded: bool, now: Instant) {
        if submission.uses_reserve {
            return self.verifications.reserved_submissions.push_back(submission);
        }
        if is_overloaded {
            self.short_queue_until = now + SHORT_QUEUE_DURATION;
            return self.refusals.push(submission, now);
        }
        let queue = &mut self.verifications;
        let event_count = queue.get_event_count();
        let is_full = now < self.short_queue_until && event_count >= self.short_queue_count
            || queue.is_backlogged(now);
        queue.push(submission, now);
        while is_full
            && queue.get_event_count() > event_count
            && let Some(item) = queue.submissions.pop_from_longest()
        {
            self.refusals.push(queue.complete_removal(item), now);
        }
    }

    /// Returns the next job, or `None` once `receiver` closes. `classify_submission` may set
    /// `uses_reserve`, and returns whether the server is overloaded.
    ///
    /// A job that may start has priority over receiving, so no rate of arrivals can delay it.
    async fn wait_for_job(
        &mut self,
        receiver: &mut mpsc::UnboundedReceiver<Submission>,
        classify_submission: impl Fn(&mut Submission) -> bool,
    ) -> Option<Job> {
        loop {
            let is_queue_short = Instant::now() < self.short_queue_until;
            let is_idle = self.verifications.is_empty() && self.refusals.is_empty();
            let (mut first_submission, mut job_start) = (None, None);
            tokio::select! {
                biased;
                permit = self.verifications.wait_for_permit(is_queue_short) => {
                    job_start = Some((permit, false))
                }
                permit = self.refusals.wait_for_permit(false) => job_start = Some((permit, true)),
                submission = receiver.recv(), if is_idle => first_submission = Some(submission?),
                // Awaiting `receiver` would wake this thread for each submission.
                () = sleep(MIN_POOLING_INTERVAL), if !is_idle => {}
            }
            let (arrival_count, now) = (receiver.len(), Instant::now());
            let arrivals = (0..arrival_count).map_while(|_| receiver.try_recv().ok());
            for mut submission in first_submission.into_iter().chain(arrivals) {
                let is_overloaded = classify_submission(&mut submission);
                self.push(submission, is_overloaded, now);
            }
            if let Some((permit, is_refusing)) = job_start {
                let queue = if is_refusing { &mut self.refusals } else { &mut self.verifications };
                return Some(Job { submissions: queue.take_job(), is_refusing, permit });
            }
        }
    }
}

/// Runs the checks of submissions until `receiver` closes.
pub(super) async fn admit_submissions(
    api: &Arc<Api>,
    mut receiver: mpsc::UnboundedReceiver<Submission>,
) {
    let mut queues = SubmissionQueues::new(MIN_POOLING_INTERVAL);
    let classify_submission = |submission: &mut Submission| {
        let byte_count = submission.count_bytes();
        submission.uses_reserve =
            api.sender_usage.lock().record_submission(&submission.lease, byte_count);
        is_overloaded(api)
    };
    while let Some(job) = queues.wait_for_job(&mut receiver, classify_submission).await {
        let Job { submissions, is_refusing, permit } = job;
        let status = api.handle.get_consensus_status();
        if !is_refusing {
            let unreserved = submissions.iter().filter(|submission| !submission.uses_reserve);
            let byte_count = unreserved.map(Submission::count_bytes).sum();
            api.sender_usage.lock().refill_reserves(byte_count, status.admission_limit_bytes);
        }
        let round_interval = status.round_interval;
        queues.short_queue_count = (status.admission_limit_bytes / LIMIT_BYTES_PER_WAITING_EVENT)
            .clamp(1, JOB_EVENT_COUNT);
        queues.verifications.pooling_interval = (round_interval / POOLING_INTERVALS_PER_ROUND)
            .clamp(MIN_POOLING_INTERVAL, MAX_POOLING_INTERVAL);
        if !submissions.is_empty() {
            let api = api.clone();
            tokio::spawn(async move {
                process_submissions(&api, submissions, is_refusing, permit).await
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::{RequestClass::Write, create_test_lease};
    use rampart_types::{EventKind, FederationId, Nonce, Position, crypto::AccountSigner};

    /// Returns a submission of a new connection.
    fn build_submission(event_count: usize) -> Submission {
        let event = AccountSigner::for_test_account(0)
            .sign_event(&FederationId::default(), EventKind::Vote, Position(1), Nonce([0; 8]), b"")
            .unwrap();
        Submission {
            events: vec![event; event_count],
            outcomes: Default::default(),
            lease: create_test_lease(Write),
            deadline: Instant::now(),
            claim: Default::default(),
            uses_reserve: false,
        }
    }

    #[tokio::test]
    async fn a_queue_is_backlogged_only_while_it_is_both_long_and_old() {
        let (mut queue, now) = (JobQueue::new(Duration::ZERO), Instant::now());
        let later = now + 2 * BACKLOG_LIMITS[0].1;
        queue.push(build_submission(JOB_EVENT_COUNT), now);
        assert!(!queue.is_backlogged(later));
        queue.push(build_submission(1), now);
        assert!(queue.is_backlogged(later) && !queue.is_backlogged(now));
        assert_eq!(queue.take_job().len(), 2);
        assert!(!queue.is_backlogged(later));
    }

    #[tokio::test]
    async fn a_job_starts_although_submissions_arrive_without_a_pause() {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let received_count = std::cell::Cell::new(0);
        let send_submission = || assert!(sender.send(build_submission(1)).is_ok());
        let replace_submission = |_: &mut Submission| {
            received_count.update(|count| count + 1);
            assert!(received_count.get() < 10, "receiving starves the job");
            send_submission();
            false
        };
        send_submission();
        let mut queues = SubmissionQueues::new(Duration::ZERO);
        let job = queues.wait_for_job(&mut receiver, replace_submission).await.unwrap();
        assert_eq!((job.submissions.len(), job.is_refusing), (received_count.get(), false));
    }

    #[test]
    fn a_submission_that_uses_the_reserve_is_verified_first_in_an_overload() {
        let (mut queues, now) = (SubmissionQueues::new(Duration::ZERO), Instant::now());
        queues.push(build_submission(1), false, now);
        queues.push(Submission { uses_reserve: true, ..build_submission(2) }, true, now);
        assert!(queues.verifications.take_job().iter().map(|it| it.events.len()).eq([2, 1]));
    }

    #[test]
    fn a_queue_of_many_jobs_is_backlogged_sooner() {
        let (mut queue, now) = (JobQueue::new(Duration::ZERO), Instant::now());
        let (event_count, delay) = BACKLOG_LIMITS[1];
        queue.push(build_submission(event_count), now);
        assert!(!queue.is_backlogged(now + 2 * delay));
        queue.push(build_submission(1), now);
        assert!(queue.is_backlogged(now + 2 * delay) && !queue.is_backlogged(now));
    }

    #[test]
    fn only_one_job_may_queue_shortly_after_an_overload() {
        let (mut queues, started_at) = (SubmissionQueues::new(Duration::ZERO), Instant::now());
        let mut count_accepted = |is_overloaded, elapsed| {
            for _ in 0..5 {
                let submission = build_submission(JOB_EVENT_COUNT / 2);
                queues.push(submission, is_overloaded, started_at + elapsed);
            }
            std::mem::replace(&mut queues.verifications, JobQueue::new(Duration::ZERO))
                .arrival_times
                .len()
        };
        assert_eq!(count_accepted(false, Duration::ZERO), 5);
        assert_eq!(count_accepted(true, Duration::ZERO), 0);
        assert_eq!(count_accepted(false, SHORT_QUEUE_DURATION / 2), 2);
        assert_eq!(count_accepted(false, SHORT_QUEUE_DURATION), 5);
    }

    #[test]
    fn a_backlogged_queue_refuses_a_large_submission_in_place_of_a_small_one() {
        let (mut queues, now) = (SubmissionQueues::new(Duration::ZERO), Instant::now());
        queues.push(build_submission(2 * JOB_EVENT_COUNT), false, now);
        for event_count in [3 * JOB_EVENT_COUNT, 1] {
            queues.push(build_submission(event_count), false, now + 2 * BACKLOG_LIMITS[0].1);
        }
        let event_counts =
            [&queues.verifications, &queues.refusals].map(|queue| queue.get_event_count());
        assert_eq!(event_counts, [1, 5 * JOB_EVENT_COUNT]);
    }

    #[tokio::test]
    async fn only_a_full_job_starts_beside_a_small_one() {
        use futures::FutureExt;
        let (mut queue, now) = (JobQueue::new(Duration::ZERO), Instant::now());
        queue.push(build_submission(1), now);
        let _running_job = (queue.wait_for_permit(false).await, queue.take_job());
        queue.push(build_submission(1), now);
        assert!(queue.wait_for_permit(false).now_or_never().is_none());
        queue.push(build_submission(JOB_EVENT_COUNT), now);
        assert!(queue.wait_for_permit(true).now_or_never().is_none());
        assert!(queue.wait_for_permit(false).now_or_never().is_some());
        assert_eq!(queue.take_job().len(), 2);
    }

    #[tokio::test]
    async fn no_job_takes_a_withdrawn_submission_or_the_refusal_of_an_ended_request() {
        let (mut queues, now) = (SubmissionQueues::new(Duration::ZERO), Instant::now());
        let withdrawn = build_submission(1);
        assert!(withdrawn.claim.try_acquire());
        queues.push(withdrawn, false, now);
        queues.push(build_submission(2), false, now);
        queues.push(build_submission(3), true, now);
        let submissions = queues.verifications.take_job();
        assert!(submissions.iter().map(|submission| submission.events.len()).eq([2]));
        assert!(queues.refusals.take_job().is_empty());
    }
}
