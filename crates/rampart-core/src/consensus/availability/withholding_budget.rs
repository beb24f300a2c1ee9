//! Limits an author's batches to what other servers can upload in its place (B6,
//! journal/partial-batches.md).
//!
//! One honest acknowledgement can get a batch ordered, so each server charges every batch that the
//! author proposes, whether or not it has received it. Liars can cause a limit for an honest
//! author, so a batch above it is delayed rather than ignored, and the author is told.

use super::batch_store::Proposal;
use super::complaints::{Complaints, EXPIRY_ROUNDS, REFRESH_ROUNDS};
use crate::consensus::common::Environment;
use crate::protocol::ConsensusMessage;
use rampart_types::{BatchHeader, Round, ServerIndex};
use std::collections::{BTreeMap, VecDeque};

/// The part of the reply budgets that withheld batches may use.
const REPLY_BUDGET_UTILIZATION: f64 = 0.6;
/// The author budget divided by this is the lowest limit.
const MIN_LIMIT_DIVISOR: usize = 16;
/// The rounds after which a delayed batch is ignored. Its author proposes it again (B4).
const MAX_DELAY_ROUNDS: u64 = 10;
/// The limit of an author's debt, in batches of the maximum size.
const MAX_DEBT_BATCHES: i64 = 2;
/// A limit is sent again when it has changed by its inverse.
const NOTICE_CHANGE_DIVISOR: usize = 8;

/// A peer whose batches are limited, or were until lately.
#[derive(Default)]
struct LimitedAuthor {
    /// The bytes that may be acknowledged at once. Others' acknowledgements can make it negative.
    credit_bytes: i64,
    /// The batches that wait for credit, each with the round since which it does.
    delayed: VecDeque<(Proposal, Round)>,
    /// The limit that the author was last told, and in which round.
    notice: Option<(usize, Round)>,
}

/// The limits of this server's peers, and the one that they set for it.
#[derive(Default)]
pub struct WithholdingBudget {
    authors: BTreeMap<ServerIndex, LimitedAuthor>,
    /// The batches that wait for `f + 1` acknowledgements.
    ignored: Vec<Proposal>,
    /// The limit that each peer has set for this server, and the round of its notice.
    notices: BTreeMap<ServerIndex, (usize, Round)>,
    /// The mean size of this server's batches, while `f + 1` peers limit it.
    own_limit_bytes: Option<usize>,
    own_credit_bytes: usize,
    updated_in: Round,
}

impl WithholdingBudget {
    /// Records the limit that `sender` has set for this server.
    pub fn receive_notice(&mut self, environment: &Environment, sender: ServerIndex, bytes: u32) {
        self.notices.insert(sender, (bytes as usize, environment.get_base_round()));
    }

    /// Charges a peer's batch, and returns whether it must wait for [`Self::take_released`].
    pub fn try_delay(&mut self, environment: &Environment, proposal: Proposal) -> bool {
        let Some(author) = self.authors.get_mut(&proposal.1) else { return false };
        let has_credit = author.has_credit(&proposal.2);
        match has_credit {
            true => author.charge(&proposal.2),
            false => author.delayed.push_back((proposal, environment.get_base_round())),
        }
        !has_credit
    }

    /// Watches a batch that this server does not acknowledge on its own, although others may.
    pub fn ignore_batch(&mut self, proposal: Proposal) {
        self.ignored.push(proposal);
    }

    /// Removes the delayed batches that have their credit, and all batches that `f + 1` servers
    /// acknowledge, which a commit will order anyway.
    pub fn take_released(&mut self, environment: &Environment) -> Vec<Proposal> {
        let weak_quorum = environment.get_committee().get_weak_quorum();
        let is_acknowledged = |(round, author, _): Proposal| {
            environment.view.dag.count_acknowledgers(round, author) >= weak_quorum
        };
        let round = environment.get_base_round();
        self.ignored.retain(|(proposed_in, ..)| *proposed_in > environment.view.dag.get_floor());
        let mut released: Vec<_> = self.ignored.extract_if(.., |it| is_acknowledged(*it)).collect();
        // Servers whose limits differ would otherwise together acknowledge more than any of them.
        for (_, author, header) in &released {
            self.authors.entry(*author).and_modify(|author| author.charge(header));
        }
        for author in self.authors.values_mut() {
            for (proposal, since) in std::mem::take(&mut author.delayed) {
                if author.has_credit(&proposal.2) || is_acknowledged(proposal) {
                    author.charge(&proposal.2);
                    released.push(proposal);
                } else if since + MAX_DELAY_ROUNDS > round {
                    author.delayed.push_back((proposal, since));
                } else {
                    self.ignored.push(proposal);
                }
            }
        }
        released
    }

    /// Sets the limits from `complaints`, adds the credit of the rounds since the last call, and
    /// sends the notices that are due.
    pub fn update_limits(&mut self, environment: &mut Environment, complaints: &Complaints) {
        let round = environment.get_base_round();
        let round_count = (round - std::mem::replace(&mut self.updated_in, round).0).0 as usize;
        self.update_own_limit(environment, round_count);
        let holder_capacity = complaints.estimate_holder_capacity(environment);
        if self.authors.is_empty() && holder_capacity.is_none() {
            return;
        }
        let federation = environment.view.context.federation.clone();
        let budget_bytes = federation.get_author_bytes_per_round();
        let bytes_per_holder = REPLY_BUDGET_UTILIZATION * holder_capacity.unwrap_or_default();
        for peer in environment.get_other_servers().iter() {
            let limit_bytes = match complaints.get_count(peer) {
                0 => budget_bytes,
                count => {
                    // The honest servers that do not complain have the batch, and each copy that
                    // they send makes another holder in time.
                    let quorum = federation.committee.get_quorum();
                    let holder_count = (2 * quorum.saturating_sub(count)).min(quorum);
                    let limit_bytes = (bytes_per_holder * holder_count as f64) as usize;
                    limit_bytes.clamp(budget_bytes.div_ceil(MIN_LIMIT_DIVISOR), budget_bytes)
                }
            };
            if limit_bytes == budget_bytes && !self.authors.contains_key(&peer) {
                continue;
            }
            let author = self.authors.entry(peer).or_default();
            let max_bytes = (federation.get_max_batch_bytes() + limit_bytes) as i64;
            author.credit_bytes = (author.credit_bytes + (round_count * limit_bytes) as i64)
                .clamp(-MAX_DEBT_BATCHES * max_bytes, max_bytes);
            let is_lifted = limit_bytes == budget_bytes && author.delayed.is_empty();
            if round_count > 0 && is_lifted || author.is_notice_due(limit_bytes, round) {
                author.notice = Some((limit_bytes, round));
                environment.effects.send(peer, ConsensusMessage::BatchLimit(limit_bytes as u32));
            }
            if round_count > 0 && is_lifted {
                self.authors.remove(&peer);
            }
        }
    }

    /// Obeys the limit that `f + 1` peers have set, which is at least the lowest honest one. With
    /// fewer, `f + 1` honest servers acknowledge at once, and the others follow them.
    fn update_own_limit(&mut self, environment: &Environment, round_count: usize) {
        let federation = &environment.view.context.federation;
        let (round, budget_bytes) = (self.updated_in, federation.get_author_bytes_per_round());
        self.notices.retain(|_, (bytes, sent_in)| {
            *bytes < budget_bytes && *sent_in + EXPIRY_ROUNDS > round
        });
        let mut limits: Vec<_> = self.notices.values().map(|(bytes, _)| *bytes).collect();
        limits.sort_unstable();
        // The margin lets the batches that were sent before the notices catch up.
        let limit = limits.get(federation.committee.get_max_faulty());
        self.own_limit_bytes = limit.map(|bytes| (bytes * 7).div_ceil(8));
        self.own_credit_bytes = self.own_limit_bytes.map_or(0, |limit_bytes| {
            (self.own_credit_bytes + round_count * limit_bytes)
                .min(federation.get_max_batch_bytes())
        });
    }
}

impl LimitedAuthor {
    /// Returns whether the batch `header` is within the credit, and no earlier one waits.
    fn has_credit(&self, header: &BatchHeader) -> bool {
        self.delayed.is_empty() && self.credit_bytes >= i64::from(header.size)
    }

    fn charge(&mut self, header: &BatchHeader) {
        self.credit_bytes -= i64::from(header.size);
    }

    /// Allows one notice a round, so that changing complaints cannot cause many.
    fn is_notice_due(&self, limit_bytes: usize, round: Round) -> bool {
        self.notice.is_none_or(|(sent_bytes, sent_in)| {
            let has_changed = sent_bytes.abs_diff(limit_bytes) > sent_bytes / NOTICE_CHANGE_DIVISOR;
            has_changed && sent_in < round || sent_in + REFRESH_ROUNDS <= round
        })
    }
}
