//! One next member's part in the selection of dealings: it deals, and checks the others' (M5).

use super::job::{CoinJob, Participant};
use crate::Timestamp;
use crate::ledger::control::KeyGeneration;
use crate::ledger::effects::Effects;
use rampart_types::{Digest, Record, ServerIndex, ServerSet};
use std::{sync::Arc, time::Duration};

/// A job checks at most this many dealings, about 0.2 s at 400 members, so approvals leave steadily.
const MAX_CHECKS_PER_JOB: usize = 16;
/// Each rank delays a dealing by this fraction of a request timeout, which is at least four rounds.
const RANKS_PER_TIMEOUT: u32 = 16;
/// The approvals of this many members together leave once in a request timeout.
const APPROVALS_PER_TIMEOUT: u32 = 200;

pub(super) struct Dealer {
    pub change_id: Digest,
    pub participant: Arc<Participant>,
    deal_at: Timestamp,
    pub dealing: Option<Vec<u8>>,
    checked_dealers: ServerSet,
    pub valid_dealers: ServerSet,
    /// The dealers of the latest approval. Further ones wait for `next_approval_at`.
    approved_dealers: ServerSet,
    next_approval_at: Timestamp,
    approval_interval: Duration,
}

impl Dealer {
    /// The members deal in a hash order, so that few more than `f + 1` dealings enter the log.
    pub fn new(
        change_id: Digest,
        participant: Arc<Participant>,
        request_timeout: Duration,
        now: Timestamp,
    ) -> Self {
        let get_key =
            |member: ServerIndex| Digest::compute_sha256(&[&change_id.0, &member.0.to_le_bytes()]);
        let (own_key, committee) = (get_key(participant.own_index), participant.committee);
        let rank = committee.iter().filter(|member| get_key(*member) < own_key).count() as u32;
        let (checked_dealers, valid_dealers, approved_dealers) = Default::default();
        Self {
            change_id,
            participant,
            deal_at: now + request_timeout * rank / RANKS_PER_TIMEOUT,
            dealing: None,
            checked_dealers,
            valid_dealers,
            approved_dealers,
            next_approval_at: now,
            approval_interval: request_timeout * committee.get_size() as u32
                / APPROVALS_PER_TIMEOUT,
        }
    }

    /// Returns the next computation, if one is due.
    pub fn take_job(
        &mut self,
        generation: &KeyGeneration,
        effects: &mut Effects,
    ) -> Option<CoinJob> {
        let own_index = self.participant.own_index;
        if self.dealing.is_none()
            && generation.lacks_dealing(own_index)
            && effects.check_deadline(self.deal_at)
        {
            return Some(CoinJob::Deal);
        }
        let unchecked = generation
            .iter_unapproved(own_index)
            .filter(|(dealer, _)| self.checked_dealers.insert(*dealer));
        let dealings: Vec<_> =
            unchecked.take(MAX_CHECKS_PER_JOB).map(|(dealer, it)| (dealer, it.clone())).collect();
        (!dealings.is_empty()).then_some(CoinJob::Check(dealings))
    }

    /// Returns the parts and the approval that `generation` lacks.
    pub fn list_missing_records(
        &mut self,
        generation: &KeyGeneration,
        now: Timestamp,
    ) -> Vec<Record> {
        let own_index = self.participant.own_index;
        let mut records =
            generation.list_missing_parts(own_index, self.dealing.as_deref().unwrap_or_default());
        let missing = self.valid_dealers
            & generation.iter_unapproved(own_index).map(|(dealer, _)| dealer).collect();
        if !missing.is_subset(&self.approved_dealers) && now >= self.next_approval_at {
            (self.approved_dealers, self.next_approval_at) =
                (missing, now + self.approval_interval);
        }
        if !(missing & self.approved_dealers).is_empty() {
            records.push(generation.build_approval(self.approved_dealers));
        }
        records
    }
}
