//! Collects the peers' votes on vertices, and decides which twins they justify (V9).

use super::exposure::{compute_max_weight, compute_min_referrer_count, compute_weight};
use crate::consensus::common::{Effects, View};
use crate::protocol::{Attestation, TwinCharge, WalRecord};
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::collections::{BTreeMap, BTreeSet};

/// The servers that have set each flag of an [`Attestation`] for one vertex.
#[derive(Default)]
struct Votes {
    ready: ServerSet,
    referrers: ServerSet,
    sponsors: ServerSet,
}

/// The votes on the vertices that this server has asked about, and the sponsors' charges.
pub struct VoteTable {
    votes: BTreeMap<VertexId, Votes>,
    /// The sponsor and the weight of each accepted twin that is charged.
    charges: BTreeMap<VertexId, (ServerIndex, usize)>,
    /// The sum of the charges of each sponsor.
    charged_weights: Vec<usize>,
    /// The referrers that have justified a version of each slot. Each counts once, so at most three
    /// versions of a slot are free.
    spent_referrers: BTreeMap<(Round, ServerIndex), ServerSet>,
}

impl VoteTable {
    /// Starts without votes.
    pub fn new(committee: Committee) -> Self {
        Self {
            votes: BTreeMap::new(),
            charges: BTreeMap::new(),
            charged_weights: vec![0; committee.get_size()],
            spent_referrers: BTreeMap::new(),
        }
    }

    /// Collects votes on `id` too.
    fn add_subject(&mut self, id: VertexId) {
        self.votes.entry(id).or_default();
    }

    /// Collects votes on `ids` and on the charged twins, and drops all others.
    pub fn set_subjects(&mut self, ids: &BTreeSet<VertexId>) {
        self.votes.retain(|id, _| ids.contains(id) || self.charges.contains_key(id));
        ids.iter().for_each(|id| self.add_subject(*id));
    }

    /// Counts the `attestation` of `voter`, and refunds its vertex if that is now free.
    pub fn add_vote(
        &mut self,
        view: &View,
        effects: &mut Effects,
        voter: ServerIndex,
        attestation: &Attestation,
    ) {
        let Some(votes) = self.votes.get_mut(&attestation.id) else { return };
        for (voters, is_set) in [
            (&mut votes.ready, attestation.is_ready),
            (&mut votes.referrers, attestation.is_parent),
            (&mut votes.sponsors, attestation.is_exposed),
        ] {
            _ = is_set && voters.insert(voter);
        }
        if self.charges.contains_key(&attestation.id) {
            self.try_spend_referrers(view, effects, attestation.id);
        }
    }

    /// Returns whether the votes justify the twin `id`, provided that a sponsor has a balance.
    pub fn has_support(&self, view: &View, id: &VertexId) -> bool {
        self.votes.get(id).is_some_and(|votes| {
            !votes.sponsors.is_empty()
                || votes.ready.len() >= view.get_committee().get_weak_quorum()
                || votes.referrers.len() >= compute_min_referrer_count(view.get_committee())
        })
    }

    /// Returns whether `twin` may be accepted, and charges a sponsor unless it is free.
    pub fn try_admit_twin(&mut self, view: &View, effects: &mut Effects, twin: &Vertex) -> bool {
        let (id, weight) = (twin.get_id(), compute_weight(view, twin));
        let Some(&Votes { ready, sponsors, .. }) = self.votes.get(&id) else { return false };
        if ready.len() >= view.get_committee().get_weak_quorum()
            || self.try_spend_referrers(view, effects, id)
        {
            return true;
        }
        let max_weight = compute_max_weight(view);
        let sponsor =
            sponsors.iter().find(|it| self.charged_weights[it.as_usize()] + weight <= max_weight);
        if let Some(sponsor) = sponsor {
            self.charge_sponsor(id, sponsor, weight);
            effects
                .append_record(WalRecord::TwinCharge { id, charge: TwinCharge::Sponsor(sponsor) });
        }
        sponsor.is_some()
    }

    /// Charges the twin `id` to `sponsor`, in place of any earlier charge.
    pub fn charge_sponsor(&mut self, id: VertexId, sponsor: ServerIndex, weight: usize) {
        self.refund_sponsor(&id);
        self.add_subject(id);
        self.charged_weights[sponsor.as_usize()] += weight;
        self.charges.insert(id, (sponsor, weight));
    }

    /// Counts `referrers` for the slot of the twin `id`, and refunds its sponsor.
    pub fn spend_referrers(&mut self, id: VertexId, referrers: ServerSet) {
        *self.spent_referrers.entry((id.round, id.author)).or_default() |= referrers;
        self.refund_sponsor(&id);
    }

    /// Iterates over the twins that are charged to a sponsor of one of `ids`.
    pub fn iter_charged(&self, ids: &BTreeSet<VertexId>) -> impl Iterator<Item = VertexId> {
        let votes = ids.iter().filter_map(|id| self.votes.get(id));
        let sponsors = votes.fold(ServerSet::EMPTY, |all, votes| all | votes.sponsors);
        self.charges.iter().filter(move |(_, it)| sponsors.contains(it.0)).map(|(id, _)| *id)
    }

    /// Forgets and refunds the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.votes.retain(|id, _| id.round > floor);
        for (_, (sponsor, weight)) in self.charges.extract_if(.., |id, _| id.round <= floor) {
            self.charged_weights[sponsor.as_usize()] -= weight;
        }
        self.spent_referrers = self.spent_referrers.split_off(&(floor + 1, ServerIndex(0)));
    }

    fn refund_sponsor(&mut self, id: &VertexId) {
        if let Some((sponsor, weight)) = self.charges.remove(id) {
            self.charged_weights[sponsor.as_usize()] -= weight;
        }
    }

    fn try_spend_referrers(&mut self, view: &View, effects: &mut Effects, id: VertexId) -> bool {
        let referrers = self.votes.get(&id).map_or(ServerSet::EMPTY, |votes| votes.referrers);
        let spent = self.spent_referrers.entry((id.round, id.author)).or_default();
        let is_free =
            (referrers - *spent).len() >= compute_min_referrer_count(view.get_committee());
        if is_free {
            self.spend_referrers(id, referrers);
            effects.append_record(WalRecord::TwinCharge {
                id,
                charge: TwinCharge::Referrers(referrers),
            });
        }
        is_free
    }
}
