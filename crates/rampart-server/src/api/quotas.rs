//! Bounds the bytes that young accounts, and that each account, add through all honest servers.
//!
//! Servers exchange nothing for this: each one measures in its commits what all have admitted. A quota
//! closes once the log shows more than its rate, and stays closed until the excess is made up.

mod debt_file;
mod meter;

pub(super) use meter::measure_log;

use super::slot_map::SlotMap;
use crate::{Config, ServerHandle};
use rampart_core::Timestamp;
use rampart_core::link::TokenBucket;
use rampart_types::{AccountKey, Day, Event, MAX_EVENT_BYTES};
use std::time::Duration;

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
/// quotas, and this limits how long their excess keeps that of young accounts closed.
const MAX_EXCESS_BYTES: usize = 256 << 20;
/// An account is heavy once it has exceeded its rate, divided by this, by [`MIN_BURST_BYTES`].
const HEAVY_RATE_DIVISOR: f64 = 16.0;
/// A server may always admit one byte of young accounts' short events for this many of aged ones.
const AGED_BYTES_PER_EARNED_BYTE: usize = 32;
/// Young accounts yield to aged ones, and heavy to light ones, for this long after an event of those.
const AGED_PRIORITY_DURATION: Duration = Duration::from_secs(10);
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
    #[error(
        "this server's queue is half full, and the rest is reserved for accounts that add less"
    )]
    HeavyAccount,
    #[error("the key has exceeded its quota of control events")]
    ControlKey,
}

/// One rate, applied to this server's admissions and to the log.
#[derive(Clone, Copy)]
struct Quota {
    admitted: TokenBucket,
    logged: TokenBucket,
}

#[derive(Clone, Copy)]
struct AccountQuota {
    quota: Quota,
    /// An aged account's events, against the rate of [`HEAVY_RATE_DIVISOR`].
    sustained: TokenBucket,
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
    light_priority_until: Timestamp,
    /// The accounts that have less room than `unused_account_quota`.
    accounts: SlotMap<(AccountKey, AccountQuota)>,
    /// The quota of an account that this process has not seen.
    unused_account_quota: AccountQuota,
    max_exempt_body_bytes: Option<u64>,
    cleaned_at: Timestamp,
    /// When the previous process stored the debts that this one has loaded, if since the last boot.
    debts_captured_at: Option<Timestamp>,
    /// Whether a boot ID proves that the clock has not restarted since `debts_captured_at`.
    is_boot_confirmed: bool,
}

impl AccountAge {
    /// Returns the age of the author of each of `events` on `day`.
    pub fn look_up_authors<'a>(
        handle: &ServerHandle,
        events: impl Iterator<Item = &'a Event>,
        day: Day,
    ) -> Vec<Self> {
        let min_age = handle.get_parameters().map_or(1, |it| it.post_min_age.max(1));
        let authors: Vec<_> = events.map(|event| event.get_header().account).collect();
        let classify_day = |registration_day: Option<i64>| match registration_day {
            Some(first_day) if i64::from(day.0) - first_day >= min_age.into() => Self::Aged,
            _ => Self::Young,
        };
        handle
            .get_log_reader()
            .get_registration_days(&authors)
            .into_iter()
            .map(classify_day)
            .collect()
    }
}

fn get_burst_bytes(bucket: &TokenBucket, min_burst_bytes: usize) -> usize {
    min_burst_bytes.max((bucket.get_bytes_per_second() * BURST_SECONDS) as usize)
}

fn get_balance(bucket: &TokenBucket, min_burst_bytes: usize, now: Timestamp) -> usize {
    bucket.get_balance(get_burst_bytes(bucket, min_burst_bytes), now)
}

fn get_debt(bucket: &TokenBucket, now: Timestamp) -> usize {
    usize::MAX - bucket.get_balance(usize::MAX, now)
}

/// Spends `byte_count` tokens, but only up to a debt of `max_debt_bytes`.
fn spend_up_to(bucket: &mut TokenBucket, byte_count: usize, max_debt_bytes: usize, now: Timestamp) {
    bucket.spend(byte_count.min(bucket.get_balance(max_debt_bytes, now)), now);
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

    /// Assumes that the log has just grown by `byte_count` of this quota, but leaves room for one event.
    fn assume_used(&mut self, byte_count: usize, now: Timestamp) {
        let max_debt_bytes = get_burst_bytes(&self.logged, MIN_BURST_BYTES) - MAX_EVENT_BYTES;
        spend_up_to(&mut self.logged, byte_count, byte_count.min(max_debt_bytes), now);
    }
}

impl AccountQuota {
    /// Returns whether this quota has as much room as `unused`.
    fn is_unused(&self, unused: &Self, now: Timestamp) -> bool {
        let get_room = |account: &Self| get_balance(&account.quota.logged, MIN_BURST_BYTES, now);
        get_room(self) >= get_room(unused)
            && [&self.quota.admitted, &self.sustained].iter().all(|it| it.get_balance(1, now) == 1)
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
            light_priority_until: Timestamp::ZERO,
            accounts: SlotMap::new(),
            unused_account_quota: AccountQuota {
                quota: Quota::new(account_rate),
                sustained: TokenBucket::new(account_rate / HEAVY_RATE_DIVISOR),
            },
            max_exempt_body_bytes: config.api_quota_exempt_body_bytes,
            cleaned_at: Timestamp::ZERO,
            debts_captured_at: None,
            is_boot_confirmed: false,
        }
    }

    fn is_exempt(&self, event: &Event) -> bool {
        // Control events have their own quotas.
        event.get_kind() == rampart_types::EventKind::Control
            || Some(event.get_body_length() as u64) <= self.max_exempt_body_bytes
    }

    fn get_young_quota(&mut self, event: &Event) -> &mut YoungQuota {
        &mut self.young[usize::from(event.get_body_length() > MAX_SHORT_BODY_BYTES)]
    }

    fn get_account_quota(&mut self, event: &Event, now: Timestamp) -> &mut AccountQuota {
        if now >= self.cleaned_at + CLEANUP_INTERVAL {
            self.cleaned_at = now;
            self.accounts.retain_values(|(_, it)| !it.is_unused(&self.unused_account_quota, now));
        }
        self.get_or_insert_quota(event.get_header().account)
    }

    fn get_or_insert_quota(&mut self, account: AccountKey) -> &mut AccountQuota {
        &mut self.accounts.get_or_insert_value(&account, || (account, self.unused_account_quota)).1
    }

    /// Loads into the CPU cache the headers of `events`, and what finding their quotas reads.
    pub fn prefetch_accounts<'a>(&self, events: impl Iterator<Item = &'a Event> + Clone) {
        Event::prefetch_headers(events.clone());
        let events = events.filter(|event| !self.is_exempt(event));
        self.accounts.prefetch_buckets(events.map(|event| event.get_header().account));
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
        let (byte_count, is_exempt) = (event.get_submitted_length(), self.is_exempt(event));
        let mut is_heavy = false;
        if !is_exempt {
            let account = *self.get_account_quota(event, now);
            // A burst that may have been used before the start is not available to admissions either.
            let burst_bytes =
                get_balance(&self.unused_account_quota.quota.logged, MIN_BURST_BYTES, now);
            if !account.quota.has_room(byte_count, now)
                || account.quota.admitted.get_balance(burst_bytes, now) < byte_count
            {
                return Err(QuotaError::Account);
            }
            is_heavy = account.sustained.get_balance(MIN_BURST_BYTES, now) == 0;
        }
        if is_heavy && is_congested && now < self.light_priority_until {
            return Err(QuotaError::HeavyAccount);
        }
        match age {
            AccountAge::Young => self.admit_young_event(event, is_congested, now)?,
            AccountAge::Aged => {
                self.aged_priority_until = now + AGED_PRIORITY_DURATION;
                if !is_heavy {
                    self.light_priority_until = self.aged_priority_until;
                }
                self.earned_bytes += byte_count / AGED_BYTES_PER_EARNED_BYTE;
                self.earned_bytes = self.earned_bytes.min(MIN_BURST_BYTES);
            }
        }
        if !is_exempt {
            self.get_account_quota(event, now).quota.admitted.spend(byte_count, now);
        }
        Ok(())
    }

    fn admit_young_event(
        &mut self,
        event: &Event,
        is_congested: bool,
        now: Timestamp,
    ) -> Result<(), QuotaError> {
        let byte_count = event.get_submitted_length();
        if event.get_body_length() <= MAX_SHORT_BODY_BYTES && self.earned_bytes >= byte_count {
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

    /// Assumes that young accounts may just have added the `byte_count` bytes of a log whose growth
    /// this process has not watched. Otherwise each restart would renew their burst.
    fn assume_used(&mut self, byte_count: usize, now: Timestamp) {
        self.young.iter_mut().for_each(|quota| quota.shared.assume_used(byte_count, now));
    }

    /// Counts `byte_count` bytes, ordered at or after `ordered_at`, against the account of `event`.
    fn count_for_account(
        &mut self,
        (event, age): (&Event, AccountAge),
        byte_count: usize,
        ordered_at: Timestamp,
        now: Timestamp,
    ) {
        let quota = &mut self.get_account_quota(event, now).quota;
        // Only the account's own signatures cause this excess, so it needs no limit.
        quota.logged.spend(byte_count, ordered_at);
        // What other servers have admitted also shortens the burst of this one.
        let logged_debt = get_debt(&quota.logged, now);
        spend_up_to(&mut quota.admitted, logged_debt, logged_debt, now);
        if age == AccountAge::Aged {
            self.count_for_sustained(event, byte_count, ordered_at, now);
        }
    }

    /// Counts `byte_count` bytes of the aged account of `event` against its `sustained` bucket only.
    fn count_for_sustained(
        &mut self,
        event: &Event,
        byte_count: usize,
        ordered_at: Timestamp,
        now: Timestamp,
    ) {
        let sustained = &mut self.get_account_quota(event, now).sustained;
        spend_up_to(sustained, byte_count, 2 * MIN_BURST_BYTES, ordered_at);
    }

    /// Counts the exact size of a saved `event` against its account.
    fn count_saved_event(&mut self, event: &Event, ordered_at: Timestamp, now: Timestamp) {
        // `Young` leaves `sustained` to the samples, for which the age is looked up.
        self.count_for_account(
            (event, AccountAge::Young),
            event.get_submitted_length(),
            ordered_at,
            now,
        );
    }

    /// Counts `byte_count` bytes that were saved between the stored debts and this start against the
    /// account of `event`. An undetected reboot hides a part of that time, so room for one event remains.
    fn count_for_downtime(&mut self, event: &Event, byte_count: usize, now: Timestamp) {
        let Some(captured_at) = self.debts_captured_at else { return };
        let logged = self.get_account_quota(event, now).quota.logged;
        let max_byte_count =
            get_balance(&logged, MIN_BURST_BYTES, captured_at).saturating_sub(MAX_EVENT_BYTES);
        // `Young` leaves `sustained` unchanged, which has no such limit.
        self.count_for_account(
            (event, AccountAge::Young),
            byte_count.min(max_byte_count),
            captured_at,
            now,
        );
    }

    /// Counts `byte_count` bytes of the first catch-up against the account of `event`. If the length
    /// of the downtime is known, all its refill is credited, so whatever remains is a real debt.
    fn count_downloaded_event(&mut self, event: &Event, byte_count: usize, now: Timestamp) {
        match self.debts_captured_at.filter(|_| self.is_boot_confirmed) {
            Some(time) => self.count_for_account((event, AccountAge::Young), byte_count, time, now),
            None => self.count_for_downtime(event, byte_count, now),
        }
    }

    /// Counts `byte_count` bytes, ordered at or after `ordered_at`, against all young accounts.
    fn count_for_young(&mut self, event: &Event, byte_count: usize, ordered_at: Timestamp) {
        let logged = &mut self.get_young_quota(event).shared.logged;
        spend_up_to(logged, byte_count, MAX_EXCESS_BYTES, ordered_at);
    }
}

#[cfg(test)]
mod tests;
