//! Counts the ordered events against the quotas: each saved event against its account, and samples
//! wherever a lookup is needed.
//!
//! An event that is ordered after its expiry uses capacity too, and counts. It counts toward its own
//! account only once, because a Byzantine server can order any event again. A duplicate of a saved
//! event counts toward no quota, because an honest retry causes one.

use super::{AccountAge, Quotas, debt_file::AccountDebts};
use crate::api::Api;
use crate::handle::OrderedBatches;
use crate::{Home, ServerHandle, pool::WorkerPool, read_clock};
use foldhash::fast::RandomState;
use parking_lot::Mutex;
use rampart_core::Timestamp;
use rampart_core::ledger::CertifiedBlock;
use rampart_types::{
    CommitIndex, Day, Entry, EntryContent, Event, EventId, MAX_EVENT_BYTES, Position,
};
use std::collections::HashSet;
use std::{hash::BuildHasher, io::ErrorKind, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::broadcast::{self, error::RecvError, error::TryRecvError};

/// The mean distance between the sampled bytes of the log. A sample costs an account lookup.
const SAMPLE_INTERVAL_BYTES: usize = 16 << 10;
/// The entries that are counted under one acquisition of the quotas' lock.
const ENTRIES_PER_LOCK: usize = 256;
/// The sampled events without a position that are remembered. They stand for 1 GiB or more.
const MAX_DROPPED_ID_COUNT: usize = 1 << 16;
/// The shortest time between two writes of the accounts' debts.
const DEBT_WRITE_INTERVAL: Duration = Duration::from_secs(5);
/// An idle server writes this much later, because the time of the write bounds its next downtime.
const IDLE_DEBT_WRITE_DELAY: Duration = Duration::from_secs(25);
/// A start counts the entries after the stored debts in this many reads of 1 MiB at most, which cover
/// that interval at the peak load.
const MAX_RECOUNT_READ_COUNT: usize = 64;

/// Selects bytes of the log at random distances, which no client can predict.
#[derive(Default)]
pub(super) struct LogSampler {
    bytes_until_sample: usize,
    /// Selects events by a secret hash of their ID, so that repeating one does not select it.
    id_hasher: RandomState,
    dropped_ids: HashSet<EventId, RandomState>,
}

/// An ordered event, with the bytes that it stands for in each quota.
pub(super) struct Sample {
    event: Event,
    has_position: bool,
    account_bytes: usize,
    young_bytes: usize,
}

impl LogSampler {
    /// Returns the number of bytes that `event` stands for. Its mean is the event's size.
    fn draw_weight(&mut self, event: &Event) -> usize {
        let (byte_count, mut weight) = (event.get_submitted_length(), 0);
        while self.bytes_until_sample < byte_count {
            self.bytes_until_sample += rand::random_range(1..2 * SAMPLE_INTERVAL_BYTES);
            weight += SAMPLE_INTERVAL_BYTES;
        }
        self.bytes_until_sample -= byte_count;
        weight
    }

    /// Like [`Self::draw_weight`], but 0 for an event that has been drawn before.
    fn draw_weight_once(&mut self, event: &Event) -> usize {
        if self.dropped_ids.len() == MAX_DROPPED_ID_COUNT {
            self.dropped_ids.clear();
        }
        let (id, byte_count) = (event.get_id(), event.get_submitted_length());
        let is_drawn = (self.id_hasher.hash_one(id) as usize) % SAMPLE_INTERVAL_BYTES < byte_count;
        if is_drawn && self.dropped_ids.insert(id) {
            byte_count.max(SAMPLE_INTERVAL_BYTES)
        } else {
            0
        }
    }

    /// Returns the sample of an ordered `event`, if it is selected.
    pub fn draw_sample(&mut self, event: &Event, has_position: bool) -> Option<Sample> {
        let young_bytes = self.draw_weight(event);
        let account_bytes = if has_position { young_bytes } else { self.draw_weight_once(event) };
        (account_bytes + young_bytes > 0).then(|| Sample {
            event: event.clone(),
            has_position,
            account_bytes,
            young_bytes,
        })
    }
}

impl Sample {
    /// Counts an event that was ordered at or after `ordered_at`. `is_saved` states whether the log
    /// holds the event, possibly from an earlier commit.
    pub fn count_against(
        &self,
        quotas: &mut Quotas,
        (age, is_saved): (AccountAge, bool),
        ordered_at: Timestamp,
        now: Timestamp,
    ) {
        if is_saved && !self.has_position {
            return;
        }
        if !self.has_position && self.account_bytes > 0 {
            quotas.count_for_account((&self.event, age), self.account_bytes, ordered_at, now);
        } else if self.has_position && age == AccountAge::Aged {
            // `Quotas::count_saved_event` covers the account's other buckets.
            quotas.count_for_sustained(&self.event, self.account_bytes, ordered_at, now);
        }
        if age == AccountAge::Young && self.young_bytes > 0 {
            quotas.count_for_young(&self.event, self.young_bytes, ordered_at);
        }
    }
}

/// Returns the `ordered` events that have taken none of the positions of `saved`.
pub(super) fn list_dropped_events<'a>(
    ordered: impl Iterator<Item = &'a Event> + Clone,
    saved: impl Iterator<Item = &'a Event> + Clone,
) -> Vec<&'a Event> {
    if ordered.clone().count() == saved.clone().count() {
        return Vec::new();
    }
    let mut saved_ids: HashSet<_, RandomState> = saved.map(Event::get_id).collect();
    ordered.filter(|event| !saved_ids.remove(&event.get_id())).collect()
}

/// The commits that this server has ordered itself, and not yet served.
struct CommitReader {
    receiver: broadcast::Receiver<OrderedBatches>,
    next_commit: Option<OrderedBatches>,
    served_index: CommitIndex,
}

impl CommitReader {
    /// Returns the known commits of the block that ends at `index` and follows the previous call's.
    fn take_commits(&mut self, index: CommitIndex) -> Vec<OrderedBatches> {
        let (previous_index, mut commits) =
            (std::mem::replace(&mut self.served_index, index), Vec::new());
        loop {
            match self.next_commit.take().map_or_else(|| self.receiver.try_recv(), Ok) {
                Ok(commit) if commit.index > index => {
                    self.next_commit = Some(commit);
                    return commits;
                }
                Ok(commit) if commit.index > previous_index => commits.push(commit),
                Ok(_) | Err(TryRecvError::Lagged(_)) => {}
                Err(_) => return commits,
            }
        }
    }
}

fn get_event(entry: &Entry) -> Option<&Event> {
    let EntryContent::Event { event, .. } = &entry.content else { return None };
    Some(event)
}

/// Counts the served commits against the quotas, until the server stops.
pub(in crate::api) async fn measure_log(
    api: &Api,
    mut blocks: broadcast::Receiver<Arc<CertifiedBlock>>,
    file_pool: Arc<WorkerPool>,
    home: Arc<Home>,
) {
    let (handle, mut sampler) = (&api.handle, LogSampler::default());
    let (receiver, served_index) = (handle.subscribe_commits(), CommitIndex::default());
    let mut commit_reader = CommitReader { receiver, next_commit: None, served_index };
    let (mut current_at, mut has_missed_block) = (None, false);
    let mut counted_position = handle.get_label().committed_position;
    // The entries of the downtime count from the time in the file, so no block may precede this read.
    let (quotas, job_home) = (api.quotas.clone(), home.clone());
    let mut restored_position = counted_position;
    if let Some(debts) = file_pool.run_job(move || restore_debts(&quotas, &job_home)).await {
        restored_position = debts.position.max(counted_position);
        let (handle, quotas) = (handle.clone(), api.quotas.clone());
        file_pool.spawn_job(move || recount_entries(&handle, &quotas, &debts, counted_position));
    }
    let (mut next_write_at, mut written_position) = (Timestamp::ZERO, counted_position);
    loop {
        if current_at.is_none() {
            let reader = handle.get_log_reader();
            let max_bytes = reader.get_log_size().0.saturating_mul(MAX_EVENT_BYTES as u64);
            let byte_count = max_bytes.min(reader.estimate_stored_bytes()) as usize;
            api.quotas.lock().assume_used(byte_count, read_clock());
        }
        let block = match blocks.recv().await {
            Ok(block) => block,
            Err(RecvError::Closed) => return,
            Err(RecvError::Lagged(_)) => {
                has_missed_block = true;
                continue;
            }
        };
        let checkpoint = &block.state.certificate.checkpoint;
        let mut commits = commit_reader.take_commits(checkpoint.commit_index);
        if std::mem::take(&mut has_missed_block) {
            commits.clear();
        }
        counted_position = checkpoint.log_size;
        let mut write_job = None;
        if handle.is_log_current() {
            let now = *current_at.insert(read_clock());
            if now >= next_write_at
                && (written_position < counted_position
                    || now >= next_write_at + IDLE_DEBT_WRITE_DELAY)
                && file_pool.get_queue_length() == 0
            {
                (next_write_at, written_position) = (now + DEBT_WRITE_INTERVAL, counted_position);
                let (quotas, home) = (api.quotas.clone(), home.clone());
                write_job = Some(move || store_debts(&quotas, &home, counted_position));
            }
        }
        // A server that catches up serves entries faster than they were admitted. They count from
        // the last time at which it was current, so all the refill since then is credited.
        let saved = block.entries.iter().filter_map(get_event);
        // After a loss of data, the download repeats entries that the restored debts include.
        let is_downloaded = current_at.is_none() || commits.is_empty();
        let is_counted = |entry: &Entry| is_downloaded && entry.position <= restored_position;
        let new_entries = &block.entries[block.entries.partition_point(is_counted)..];
        let Some(ordered_at) = current_at else {
            count_entries(&api.quotas, new_entries, |quotas, event, now| {
                quotas.count_downloaded_event(event, event.get_submitted_length(), now);
            });
            continue;
        };
        count_entries(&api.quotas, new_entries, |quotas, event, now| {
            quotas.count_saved_event(event, ordered_at, now);
        });
        let batches = commits.iter().flat_map(|commit| commit.batches.iter());
        let dropped = list_dropped_events(batches.flat_map(|batch| &batch.events), saved.clone());
        let events =
            saved.map(|event| (event, true)).chain(dropped.into_iter().map(|event| (event, false)));
        let samples: Vec<_> = events
            .filter_map(|(event, has_position)| sampler.draw_sample(event, has_position))
            .filter(|sample| !api.quotas.lock().is_exempt(&sample.event))
            .collect();
        if !samples.is_empty() || write_job.is_some() {
            let (job_handle, quotas, day) = (handle.clone(), api.quotas.clone(), checkpoint.day);
            let file_pool = file_pool.clone();
            handle.0.workers.spawn_job(move || {
                count_samples(&job_handle, &quotas, &samples, day, ordered_at);
                write_job.into_iter().for_each(|job| file_pool.spawn_job(job));
            });
        }
    }
}

/// Returns the directories of `account-debts`. The home's file outlasts a loss or restore of `data/`.
fn list_debt_directories(home: &Home) -> [PathBuf; 2] {
    [home.get_directory().to_owned(), home.get_data_directory()]
}

/// A failed write is no error, because the home may be read-only.
pub(super) fn store_debts(quotas: &Mutex<Quotas>, home: &Home, position: Position) {
    let debts = AccountDebts::from_quotas(&quotas.lock(), position, read_clock());
    for directory in list_debt_directories(home) {
        if let Err(error) = debts.write_file(&directory) {
            tracing::debug!(%error, ?directory, "cannot write account-debts");
        }
    }
}

/// Adds the debts of the newer file to `quotas`, and returns them. After a reboot, `data/` has priority.
pub(super) fn restore_debts(quotas: &Mutex<Quotas>, home: &Home) -> Option<AccountDebts> {
    let read_debts = |directory: PathBuf| {
        let result = AccountDebts::read_file(&directory, read_clock());
        if let Some(error) = result.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, ?directory, "cannot read account-debts; bursts may be renewed");
        }
        result.ok()
    };
    let files = list_debt_directories(home).into_iter().filter_map(read_debts);
    let debts = files.max_by_key(|debts| debts.captured_at.map(|time| (time, debts.position)))?;
    debts.add_to_quotas(&mut quotas.lock());
    Some(debts)
}

/// Counts the entries after `debts`, up to `log_size`. [`Quotas::assume_used`] covers the young accounts.
fn recount_entries(
    handle: &ServerHandle,
    quotas: &Mutex<Quotas>,
    debts: &AccountDebts,
    log_size: Position,
) {
    let mut position = debts.position;
    for _ in 0..MAX_RECOUNT_READ_COUNT {
        if position >= log_size {
            return;
        }
        let Ok(entries) = handle.get_log_reader().read_entries(position + 1..=log_size, 1 << 20)
        else {
            return;
        };
        position = entries.last().map_or(log_size, |entry| entry.position);
        count_entries(quotas, &entries, |quotas, event, now| {
            quotas.count_for_downtime(event, event.get_submitted_length(), now);
        });
    }
}

/// Calls `count_event` with each event of `entries` that is not exempt, and the current time.
fn count_entries(
    quotas: &Mutex<Quotas>,
    entries: &[Entry],
    count_event: impl Fn(&mut Quotas, &Event, Timestamp),
) {
    for chunk in entries.chunks(ENTRIES_PER_LOCK) {
        let (mut quotas, now) = (quotas.lock(), read_clock());
        quotas.prefetch_accounts(chunk.iter().filter_map(get_event));
        for event in chunk.iter().filter_map(get_event) {
            if !quotas.is_exempt(event) {
                count_event(&mut quotas, event, now);
            }
        }
    }
}

fn count_samples(
    handle: &ServerHandle,
    quotas: &Mutex<Quotas>,
    samples: &[Sample],
    day: Day,
    ordered_at: Timestamp,
) {
    let ages = AccountAge::look_up_authors(handle, samples.iter().map(|it| &it.event), day);
    for (sample, age) in samples.iter().zip(ages) {
        let is_saved = sample.has_position
            || !matches!(
                handle.get_log_reader().find_event(&sample.event),
                Ok(None) | Err(rampart_core::ledger::StoreError::Pruned(_))
            );
        sample.count_against(&mut quotas.lock(), (age, is_saved), ordered_at, read_clock());
    }
}
