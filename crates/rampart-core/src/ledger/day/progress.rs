//! Stores the progress of the day's chain and clock, so that restarts cannot starve a day (D3).

use super::{CurrentDay, RecordWriter, read_seed};
use crate::ledger::effects::Effects;
use crate::ledger::{DayRecordKey, LedgerStore, StoreError};
use crate::{Context, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::day_proof::DayProver;
use rampart_types::{Day, Digest, MemberId, ServerIndex, encode};
use std::time::Duration;

/// The format version of the progress record. Version 1 has no [`Origin`].
const PROGRESS_VERSION: u8 = 2;
/// The first write follows the start by 1/32 of a day, within these limits.
const FIRST_INTERVAL_LIMITS_MS: (u64, u64) = (20, 1_000);
/// A process that has run for long writes four times a day, within these limits.
const STEADY_INTERVAL_LIMITS_MS: (u64, u64) = (1_000, 60_000);

#[derive(Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Progress {
    day: Day,
    counted_ms: u64,
    verified_day: Day,
    prover: Option<DayProver>,
}

/// The server and the log to which a [`Progress`] belongs.
#[derive(BorshSerialize, BorshDeserialize)]
struct Origin {
    /// The result of [`derive_owner`].
    server: ServerIndex,
    /// The seed of `verified_day`, which depends on the proofs of all earlier days.
    verified_seed: Digest,
}

/// Returns a number that no rotation changes: a founder's index in the genesis, or else one above
/// all indexes, from the member ID. Mirrors have no ID, and share a number.
fn derive_owner(context: &Context, member_id: Option<MemberId>) -> ServerIndex {
    const MIRROR_OWNER: u16 = 1 << 14;
    let Some(id) = member_id else { return ServerIndex(MIRROR_OWNER) };
    let number =
        u16::from_le_bytes(id.0.as_chunks().0[0]) % (ServerIndex::NONE.0 - MIRROR_OWNER - 1);
    context
        .federation
        .configuration
        .find_member(&id)
        .unwrap_or(ServerIndex(MIRROR_OWNER + 1 + number))
}

/// Returns the stored progress if it is this server's. `verified_day` is 0 unless the log has the
/// seed that the record names. [`CurrentDay`] checks the seed of the chain and its clock.
fn read_progress(
    store: &dyn LedgerStore,
    context: &Context,
    owner: ServerIndex,
) -> Result<Progress, StoreError> {
    let record = store.read_day_record(DayRecordKey::Progress)?.unwrap_or_default();
    let (mut progress, day_seed) = if let Ok((PROGRESS_VERSION, progress, origin)) =
        borsh::from_slice::<(u8, Progress, Origin)>(&record)
        // Release 0.4.0 has stored `own_index`, which is `NONE` without a founder's first keys.
        && [owner, context.own_index].contains(&origin.server)
    {
        let day_seed = (progress.verified_day, origin.verified_seed);
        (progress, Some(day_seed))
    } else if let Ok((1, progress)) = borsh::from_slice::<(u8, Progress)>(&record) {
        let day_seed = progress.prover.as_ref().map(|it| (it.get_day(), it.get_seed()));
        (progress, day_seed)
    } else {
        (Progress::default(), None)
    };
    let is_of_this_log = match day_seed {
        Some((day, seed)) => read_seed(store, &context.federation.id, day)? == Some(seed),
        None => false,
    };
    if !is_of_this_log {
        progress.verified_day = Day(0);
    }
    Ok(progress)
}

/// Writes progress at intervals of half the process's uptime, within limits. A server that
/// restarts often keeps at least half of its work, and a stable one rarely fsyncs.
pub(in crate::ledger) struct ProgressRecorder {
    context: Context,
    owner: ServerIndex,
    /// The progress of the last write, which may be pending.
    stored_progress: Progress,
    durable_verified_day: Day,
    started_at: Timestamp,
    min_interval: Duration,
    max_interval: Duration,
    next_write_at: Timestamp,
}

impl ProgressRecorder {
    /// Reads the stored progress, and resumes `current_day` from it. A lost record costs time only.
    pub fn open(
        store: &dyn LedgerStore,
        (context, member_id): (Context, Option<MemberId>),
        current_day: &mut CurrentDay,
        now: Timestamp,
    ) -> Result<Self, StoreError> {
        let owner = derive_owner(&context, member_id);
        let progress = read_progress(store, &context, owner)?;
        let prover = progress.prover.clone().filter(|_| progress.day == current_day.get_day());
        let counted_ms = if prover.is_some() { progress.counted_ms } else { 0 };
        current_day.resume(prover, Duration::from_millis(counted_ms));
        let day_ms = context.federation.get_parameters().day_min_duration_ms;
        let divide_day = |divisor: u64, (min_ms, max_ms)| {
            Duration::from_millis((day_ms / divisor).clamp(min_ms, max_ms))
        };
        let min_interval = divide_day(32, FIRST_INTERVAL_LIMITS_MS);
        Ok(Self {
            context,
            owner,
            durable_verified_day: progress.verified_day,
            stored_progress: progress,
            started_at: now,
            min_interval,
            max_interval: divide_day(4, STEADY_INTERVAL_LIMITS_MS),
            next_write_at: now + min_interval,
        })
    }

    /// Returns the `verified_day` from which a restart continues.
    pub fn get_stored_verified_day(&self) -> Day {
        self.durable_verified_day
    }

    /// Writes the progress if it has changed: `verified_day` at once, the rest when a write is due.
    pub fn poll(
        &mut self,
        store: &dyn LedgerStore,
        writer: &mut RecordWriter,
        current_day: &CurrentDay,
        verified_day: Day,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        if writer.is_pending(DayRecordKey::Progress) {
            return Ok(());
        }
        self.durable_verified_day = self.stored_progress.verified_day;
        let is_verified_day_stored = verified_day == self.durable_verified_day;
        if is_verified_day_stored && !effects.check_deadline(self.next_write_at) {
            return Ok(());
        }
        let uptime = effects.now.saturating_sub(self.started_at);
        self.next_write_at = effects.now + (uptime / 2).clamp(self.min_interval, self.max_interval);
        effects.schedule_poll(self.next_write_at);
        let progress = Progress {
            day: current_day.get_day(),
            counted_ms: current_day.get_counted_duration(effects.now).as_millis() as u64,
            verified_day,
            prover: current_day.get_prover().cloned(),
        };
        if progress != self.stored_progress {
            // If a corrupt entry hides the seed, a restart verifies all proofs again.
            let seed = read_seed(store, &self.context.federation.id, verified_day)?;
            let origin = Origin { server: self.owner, verified_seed: seed.unwrap_or_default() };
            let record = encode(&(PROGRESS_VERSION, &progress, origin));
            writer.queue_record(DayRecordKey::Progress, record);
            self.stored_progress = progress;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn joiners_mirrors_and_founders_have_different_owners() {
        let context = crate::create_test_contexts(4, Default::default()).remove(0);
        let founder_id = context.federation.configuration.members[2].id;
        assert_eq!(derive_owner(&context, Some(founder_id)), ServerIndex(2));
        let ids = [0, 1, 255].map(|byte| Some(MemberId([byte; 32])));
        let owners = ids.into_iter().chain([None]).map(|id| derive_owner(&context, id));
        let others = context.federation.committee.iter().chain([ServerIndex::NONE]);
        assert_eq!(BTreeSet::from_iter(owners.chain(others)).len(), 9);
    }
}
