//! Signs events shortly before their send times, and starts each request on time.

use super::{
    Session,
    accounts::{Accounts, Registration},
    submission::{SignedEvent, submit_events},
};
use crate::cluster::history::{GeneratorSummary, TimeMs};
use crate::workload::PlannedEvent;
use anyhow::{Context, Result};
use futures::future::{OptionFuture, join_all};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rampart_types::api::{MAX_BULK_EVENT_COUNT, MAX_BULK_REQUEST_BYTES};
use rampart_types::{AccountKey, Event, EventHeader, Position, ServerIndex, Signature};
use rand::Rng;
use rayon::prelude::*;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use std::{collections::BTreeMap, time::Duration};
use tokio::{runtime::Handle, sync::Semaphore, task::JoinHandle};

/// The events of at least this interval are signed together.
const SIGNING_INTERVAL_MS: u64 = 50;
const MAX_SIGNING_INTERVAL_MS: u64 = 500;
/// Signing runs this far ahead, which absorbs bursts.
const SIGNING_LEAD_MS: TimeMs = 1000;
/// The limit on events without an outcome. At the limit the schedule lags.
const MAX_PENDING_EVENT_COUNT: u32 = 3_000_000;

/// The thread that signs, and the requests that it has started.
pub(super) struct Pacer {
    shared: Arc<Shared>,
    /// Returns the CPU time of the process during the schedule.
    thread: JoinHandle<Result<Duration>>,
}

struct Shared {
    session: Arc<Session>,
    accounts: Accounts,
    should_stop: AtomicBool,
    permits: Arc<Semaphore>,
    lags_us: Mutex<Histogram<u64>>,
}

/// The send time, the origin, and for a JSON request the sequence number of its event.
type RequestKey = (TimeMs, ServerIndex, Option<u32>);

impl Pacer {
    pub fn start(
        session: Arc<Session>,
        accounts: Accounts,
        events: impl Iterator<Item = PlannedEvent> + Send + 'static,
        thread_count: usize,
    ) -> Result<Self> {
        let shared = Arc::new(Shared {
            session,
            accounts,
            should_stop: AtomicBool::new(false),
            permits: Arc::new(Semaphore::new(MAX_PENDING_EVENT_COUNT as usize)),
            lags_us: Mutex::new(Histogram::new(2)?),
        });
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        let thread_shared = shared.clone();
        let thread = tokio::task::spawn_blocking(move || thread_shared.run_schedule(events, &pool));
        Ok(Self { shared, thread })
    }

    pub fn request_stop(&self) {
        self.shared.should_stop.store(true, Relaxed);
    }

    pub async fn wait_for_outcomes(&mut self) -> Result<GeneratorSummary> {
        let cpu_time = (&mut self.thread).await.context("the signing thread failed")??;
        drop(self.shared.permits.acquire_many(MAX_PENDING_EVENT_COUNT).await?);
        let lags_us = self.shared.lags_us.lock();
        let refusal_times_us = self.shared.session.refusal_times_us.lock();
        Ok(GeneratorSummary {
            lag_p99_us: lags_us.value_at_quantile(0.99),
            lag_max_us: lags_us.max(),
            refusal_p50_us: refusal_times_us.value_at_quantile(0.5),
            refusal_p99_us: refusal_times_us.value_at_quantile(0.99),
            cpu_time_ms: cpu_time.as_millis() as u64,
        })
    }
}

impl Drop for Pacer {
    fn drop(&mut self) {
        self.request_stop();
    }
}

impl Shared {
    fn run_schedule(
        self: Arc<Self>,
        events: impl Iterator<Item = PlannedEvent>,
        pool: &rayon::ThreadPool,
    ) -> Result<Duration> {
        let (recorder, group_interval_ms) =
            (&self.session.recorder, self.session.options.group_interval_ms);
        let chunk_interval_us = SIGNING_INTERVAL_MS.next_multiple_of(group_interval_ms) * 1000;
        let mut events = (0..u32::MAX).zip(events).peekable();
        let mut initial_cpu_time = None;
        while let Some((_, first_event)) = events.peek() {
            // On a busy machine each hand-over to the pool waits for the scheduler, so a late
            // thread signs everything that is due at once.
            let first_us = first_event.send_offset_us;
            let due_us = (recorder.clock.get_time_us() + SIGNING_LEAD_MS * 1000).max(0) as u64;
            let chunk_end_us = (due_us.clamp(first_us, first_us + MAX_SIGNING_INTERVAL_MS * 1000)
                + 1)
            .next_multiple_of(chunk_interval_us);
            let delay = recorder
                .clock
                .compute_delay((first_event.send_offset_us / 1000) as TimeMs - SIGNING_LEAD_MS);
            if self.should_stop.load(Relaxed) {
                break;
            } else if !delay.is_zero() {
                std::thread::sleep(delay.min(Duration::from_millis(SIGNING_INTERVAL_MS)));
                continue;
            }
            initial_cpu_time.get_or_insert_with(read_process_cpu_time);
            let chunk: Vec<_> = std::iter::from_fn(|| {
                events.next_if(|(_, event)| event.send_offset_us < chunk_end_us)
            })
            .collect();
            let expiry_position =
                self.session.compute_expiry_position(recorder.get_known_position());
            let signed_events = pool.install(|| {
                let sign = |(sequence, event): &(u32, PlannedEvent)| {
                    self.sign_event(*sequence, event, expiry_position)
                };
                chunk.par_iter().with_min_len(128).map(sign).collect::<Result<Vec<_>>>()
            })?;
            let mut requests = BTreeMap::<RequestKey, Vec<_>>::new();
            for ((sequence, planned), event) in chunk.into_iter().zip(signed_events) {
                let key = self.select_request(sequence, planned.origin, event.send_time_ms);
                requests.entry(key).or_default().push(event);
            }
            for (key, events) in requests {
                split_at_limits(events).try_for_each(|events| self.start_request(key, events))?;
            }
        }
        Ok(initial_cpu_time.map_or(Duration::ZERO, |initial| read_process_cpu_time() - initial))
    }

    fn select_request(&self, sequence: u32, origin: ServerIndex, time_ms: TimeMs) -> RequestKey {
        if self.session.get_public_clients(origin).is_some() {
            return (time_ms + 1, origin, Some(sequence));
        }
        let options = &self.session.options;
        let is_json = sequence.checked_rem(options.json_period) == Some(0);
        let time_ms = (time_ms as u64 + 1).next_multiple_of(options.group_interval_ms) as TimeMs;
        (time_ms, origin, is_json.then_some(sequence))
    }

    fn sign_event(
        &self,
        sequence: u32,
        planned: &PlannedEvent,
        expiry_position: Position,
    ) -> Result<SignedEvent> {
        let mut body = vec![0; planned.body_size_bytes];
        rand::rng().fill_bytes(&mut body);
        let (federation_id, nonce) =
            (&self.session.get_federation().id, self.session.build_nonce(sequence));
        let kind = planned.kind;
        let (event, registration) = if self.session.options.is_opaque {
            let account = AccountKey(rand::random());
            let header = EventHeader { account, kind, expiry_position, nonce };
            let draw_signature = |_: &[u8]| Signature(rand::random());
            (Event::new(federation_id, &header, &body, draw_signature)?, Registration::Ignored)
        } else {
            let (signer, registration) = self.accounts.derive_signer(planned.author);
            (signer.sign_event(federation_id, kind, expiry_position, nonce, &body)?, registration)
        };
        Ok(SignedEvent {
            sequence,
            send_time_ms: (planned.send_offset_us / 1000) as TimeMs,
            registration,
            event,
        })
    }

    fn start_request(self: &Arc<Self>, key: RequestKey, events: Vec<SignedEvent>) -> Result<()> {
        let (time_ms, origin, json_sequence) = key;
        let runtime = Handle::current();
        let permit =
            runtime.block_on(self.permits.clone().acquire_many_owned(events.len() as u32))?;
        let shared = self.clone();
        runtime.spawn(async move {
            let clock = &shared.session.recorder.clock;
            clock.sleep_until(time_ms).await;
            let lag_us = (clock.get_time_us() - time_ms * 1000).max(0) as u64;
            shared.lags_us.lock().record(lag_us).expect("the histogram resizes itself");
            let session = &shared.session;
            let point_reads = session.get_public_clients(origin).map(|clients| {
                join_all(
                    (0..session.options.reads_per_event).map(|_| clients.run_point_read(session)),
                )
            });
            let submission = submit_events(session, origin, events, json_sequence.is_some());
            tokio::join!(submission, OptionFuture::from(point_reads));
            drop(permit);
        });
        Ok(())
    }
}

/// Splits `events` into requests within the limits of the bulk form.
fn split_at_limits(events: Vec<SignedEvent>) -> impl Iterator<Item = Vec<SignedEvent>> {
    let mut events = events.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fits_request = |signed: &SignedEvent, byte_count: &mut usize| {
            *byte_count += signed.event.as_bytes().len();
            *byte_count <= MAX_BULK_REQUEST_BYTES
        };
        let request =
            std::iter::from_fn(|| events.next_if(|signed| fits_request(signed, &mut byte_count)));
        Some(request.take(MAX_BULK_EVENT_COUNT).collect::<Vec<_>>())
            .filter(|request| !request.is_empty())
    })
}

fn read_process_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}
