//! Bounds the bytes that young accounts, and that each account, add through all honest servers.
//!
//! Servers exchange nothing for this: each one measures in its log what all have admitted. A quota
//! closes once the log shows more than its rate, and stays closed until the excess is made up.

use super::Api;
use crate::{Config, ServerHandle, read_clock};
use rampart_core::Timestamp;
use rampart_core::ledger::CertifiedBlock;
use rampart_core::link::TokenBucket;
use rampart_types::api::ServerState;
use rampart_types::{AccountKey, Day, EntryContent, Event, MAX_EVENT_BYTES};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::broadcast::{self, error::RecvError};

/// 8,600 registrations a second.
const DEFAULT_YOUNG_BYTES_PER_SECOND: u64 = 1_000_000;
/// 25 votes a second.
const DEFAULT_ACCOUNT_BYTES_PER_SECOND: u64 = 4000;
/// Young accounts have a second quota for longer bodies, so that these cannot stop sign-ups.
const MAX_SHORT_BODY_BYTES: usize = 1024;
/// The ratio of the rate for short bodies to that for long ones.
const LONG_BODY_RATE_DIVISOR: f64 = 4.0;
/// A quota admits this long a time's bytes at once, and at least [`MIN_BURST_BYTES`].
const BURST_SECONDS: f64 = 10.0;
const MIN_BURST_BYTES: usize = 1 << 20;
/// Exceeds what all honest servers can admit before the log shows it. Byzantine servers ignore
/// quotas, and this limits how long their excess keeps one closed.
const MAX_EXCESS_BYTES: usize = 256 << 20;
/// A server may always admit one byte of young accounts' short events for this many of aged ones.
const AGED_BYTES_PER_EARNED_BYTE: usize = 32;
/// Young accounts yield to aged ones for this long after the last event of an aged account.
const AGED_PRIORITY_DURATION: Duration = Duration::from_secs(10);
/// The mean distance between the sampled bytes of the log. A sample costs an account lookup.
const SAMPLE_INTERVAL_BYTES: usize = 16 << 10;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

/// Whether an account has reached the age from which it may post, and at least one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AccountAge {
    /// Includes unregistered keys.
    Young,
    Aged,
}

/// The reason that an event is beyond a quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum QuotaError {
    #[error("the account has exceeded api_account_bytes_per_second")]
    Account,
    #[error("unregistered and young accounts have exceeded api_young_bytes_per_second")]
    YoungAccounts,
    #[error("this server's queue is half full, and the rest is reserved for aged accounts")]
    Priority,
}

/// One rate, applied to this server's admissions and to the log.
#[derive(Clone, Copy)]
struct Quota {
    admitted: TokenBucket,
    logged: TokenBucket,
}

struct YoungQuota {
    shared: Quota,
    /// This server's `1 / n` of the rate, which nothing in the log can take away.
    guaranteed: TokenBucket,
}

/// The state of all quotas.
pub(super) struct Quotas {
    /// For short bodies and for long ones.
    young: [YoungQuota; 2],
    /// See [`AGED_BYTES_PER_EARNED_BYTE`].
    earned_bytes: usize,
    aged_priority_until: Timestamp,
    /// The accounts whose quota is not full.
    accounts: HashMap<AccountKey, Quota, foldhash::fast::RandomState>,
    full_account_quota: Quota,
    max_exempt_body_bytes: Option<u64>,
    cleaned_at: Timestamp,
}

impl AccountAge {
    /// Returns the age of the author of `event` on `day`. A failed lookup gives `Young`.
    pub fn look_up(handle: &ServerHandle, event: &Event, day: Day) -> Self {
        let min_age = handle.get_federation().get_parameters().post_min_age.max(1);
        match handle.get_log_reader().get_registration_day(&event.get_header().account) {
            Ok(Some(first_day)) if i64::from(day.0) - first_day >= min_age.into() => Self::Aged,
            _ => Self::Young,
        }
    }
}

fn get_balance(bucket: &TokenBucket, min_burst_bytes: usize, now: Timestamp) -> usize {
    let burst_bytes = (bucket.get_bytes_per_second() * BURST_SECONDS) as usize;
    bucket.get_balance(burst_bytes.max(min_burst_bytes), now)
}

impl Quota {
    fn new(bytes_per_second: f64) -> Self {
        let bucket = TokenBucket::new(bytes_per_second);
        Self { admitted: bucket, logged: bucket }
    }

    fn has_room(&self, byte_count: usize, now: Timestamp) -> bool {
        let buckets = [&self.admitted, &self.logged];
        buckets.iter().all(|bucket| get_balance(bucket, MIN_BURST_BYTES, now) >= byte_count)
    }

    fn is_unused(&self, now: Timestamp) -> bool {
        [&self.admitted, &self.logged].iter().all(|bucket| bucket.get_balance(1, now) == 1)
    }

    fn count_logged(&mut self, byte_count: usize, now: Timestamp) {
        self.logged.spend(byte_count.min(self.logged.get_balance(MAX_EXCESS_BYTES, now)), now);
    }
}

impl Quotas {
    pub fn new(config: &Config, server_count: usize) -> Self {
        let get_rate = |value: Option<u64>, default| value.unwrap_or(default) as f64;
        let young_rate =
            get_rate(config.api_young_bytes_per_second, DEFAULT_YOUNG_BYTES_PER_SECOND);
        let account_rate =
            get_rate(config.api_account_bytes_per_second, DEFAULT_ACCOUNT_BYTES_PER_SECOND);
        Self {
            young: [young_rate, young_rate / LONG_BODY_RATE_DIVISOR].map(|rate| YoungQuota {
                shared: Quota::new(rate),
                guaranteed: TokenBucket::new(rate / server_count as f64),
            }),
            earned_bytes: 0,
            aged_priority_until: Timestamp::ZERO,
            accounts: HashMap::default(),
            full_account_quota: Quota::new(account_rate),
            max_exempt_body_bytes: config.api_quota_exempt_body_bytes,
            cleaned_at: Timestamp::ZERO,
        }
    }

    fn is_exempt(&self, event: &Event) -> bool {
        Some(event.get_body().len() as u64) <= self.max_exempt_body_bytes
    }

    fn get_young_quota(&mut self, event: &Event) -> &mut YoungQuota {
        &mut self.young[usize::from(event.get_body().len() > MAX_SHORT_BODY_BYTES)]
    }

    fn get_account_quota(&mut self, event: &Event, now: Timestamp) -> &mut Quota {
        if now >= self.cleaned_at + CLEANUP_INTERVAL {
            self.cleaned_at = now;
            self.accounts.shrink_to(2 * self.accounts.len());
            self.accounts.retain(|_, quota| !quota.is_unused(now));
        }
        self.accounts.entry(event.get_header().account).or_insert(self.full_account_quota)
    }

    /// Charges a new event, whose signature is verified, to its quotas. `is_congested` states that
    /// this server's queue is at least half full.
    pub fn admit_event(
        &mut self,
        event: &Event,
        age: AccountAge,
        is_congested: bool,
        now: Timestamp,
    ) -> Result<(), QuotaError> {
        let (byte_count, is_exempt) = (event.as_bytes().len(), self.is_exempt(event));
        if !is_exempt && !self.get_account_quota(event, now).has_room(byte_count, now) {
            return Err(QuotaError::Account);
        }
        match age {
            AccountAge::Young => self.admit_young_event(event, is_congested, now)?,
            AccountAge::Aged => {
                self.aged_priority_until = now + AGED_PRIORITY_DURATION;
                self.earned_bytes += byte_count / AGED_BYTES_PER_EARNED_BYTE;
                self.earned_bytes = self.earned_bytes.min(MIN_BURST_BYTES);
            }
        }
        if !is_exempt {
            self.get_account_quota(event, now).admitted.spend(byte_count, now);
        }
        Ok(())
    }

    fn admit_young_event(
        &mut self,
        event: &Event,
        is_congested: bool,
        now: Timestamp,
    ) -> Result<(), QuotaError> {
        let byte_count = event.as_bytes().len();
        if event.get_body().len() <= MAX_SHORT_BODY_BYTES && self.earned_bytes >= byte_count {
            self.earned_bytes -= byte_count;
        } else if is_congested && now < self.aged_priority_until {
            return Err(QuotaError::Priority);
        } else if !self.is_exempt(event) {
            let quota = self.get_young_quota(event);
            if get_balance(&quota.guaranteed, MAX_EVENT_BYTES, now) >= byte_count {
                quota.guaranteed.spend(byte_count, now);
            } else if !quota.shared.has_room(byte_count, now) {
                return Err(QuotaError::YoungAccounts);
            }
            quota.shared.admitted.spend(byte_count, now);
        }
        Ok(())
    }

    /// Counts `byte_count` bytes of the log against the quotas of `event`.
    fn count_logged(&mut self, event: &Event, age: AccountAge, byte_count: usize, now: Timestamp) {
        self.get_account_quota(event, now).count_logged(byte_count, now);
        if age == AccountAge::Young {
            self.get_young_quota(event).shared.count_logged(byte_count, now);
        }
    }
}

/// Selects bytes of the log at random distances, which no client can predict.
#[derive(Default)]
struct LogSampler {
    bytes_until_sample: usize,
}

impl LogSampler {
    /// Returns the number of bytes that `event` stands for. Its mean is the event's size.
    fn draw_weight(&mut self, event: &Event) -> usize {
        let (byte_count, mut weight) = (event.as_bytes().len(), 0);
        while self.bytes_until_sample < byte_count {
            self.bytes_until_sample += rand::random_range(1..2 * SAMPLE_INTERVAL_BYTES);
            weight += SAMPLE_INTERVAL_BYTES;
        }
        self.bytes_until_sample -= byte_count;
        weight
    }
}

/// Counts samples of the served blocks against the quotas, until the server stops.
pub(super) async fn measure_log(api: &Api, mut blocks: broadcast::Receiver<Arc<CertifiedBlock>>) {
    let mut sampler = LogSampler::default();
    loop {
        let block = match blocks.recv().await {
            Err(RecvError::Closed) => return,
            Ok(block) if api.handle.get_label().state == ServerState::Current => block,
            // A server that catches up serves old entries faster than they were admitted.
            _ => continue,
        };
        let draw_sample = |entry: &rampart_types::Entry| {
            let EntryContent::Event { event, .. } = &entry.content else { return None };
            let weight = sampler.draw_weight(event);
            (weight > 0 && !api.quotas.lock().is_exempt(event))
                .then(|| (event.clone(), entry.day, weight))
        };
        let samples: Vec<_> = block.entries.iter().filter_map(draw_sample).collect();
        if samples.is_empty() {
            continue;
        }
        let (handle, quotas) = (api.handle.clone(), api.quotas.clone());
        let count_samples = move || {
            for (event, day, weight) in samples {
                let age = AccountAge::look_up(&handle, &event, day);
                quotas.lock().count_logged(&event, age, weight, read_clock());
            }
        };
        api.handle.0.workers.spawn_job(count_samples);
    }
}

#[cfg(test)]
mod tests;
