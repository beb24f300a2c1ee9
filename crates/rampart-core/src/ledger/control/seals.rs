//! Counts `seal` records (H2).

use super::ControlState;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    ConfigurationNumber, Digest, Entry, IdentityKey, Position, Record, Seal, ServerIndex,
};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// A new generation counts only for a segment with one of this many longest outdated stripes.
const MAX_RESEALED_COUNT: usize = 16;
/// From this protocol version on, a record counts for any of the first [`MAX_OPEN_SEGMENT_COUNT`]
/// unsealed segments, so that one commit can seal several.
const MIN_EARLY_VOTE_VERSION: u32 = 9;
const MAX_OPEN_SEGMENT_COUNT: u64 = 16;

/// A stripe whose canonical form has changed since its segment's last seal.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct OutdatedStripe {
    first_order_position: Position,
    last_order_position: Position,
}

/// The subject of a member's one open vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Ballot {
    FirstUnsealedSegment,
    /// The sealed segment with the outdated stripe that starts at this position.
    OutdatedStripe(Position),
    /// The unsealed segment with this index, which is not the first.
    LaterSegment(u64),
    /// Replaces `LaterSegment` once a quorum has voted for this seal, and takes no vote. The seal
    /// takes effect together with that of the previous segment.
    DecidedSegment(Seal),
}

/// The seals' part of the control state. It holds no segment boundary: each record names its
/// positions, and a quorum of equal records includes honest ones.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SealState {
    /// The latest seal of the last sealed segment.
    newest_seal: Option<Seal>,
    /// The seal that has most recently reached its quorum, and the number of all such seals.
    latest_seal: Option<Seal>,
    seal_count: u64,
    /// By first position.
    outdated_stripes: BTreeMap<Position, OutdatedStripe>,
    /// The configuration whose members have cast `votes`.
    voting_number: ConfigurationNumber,
    votes: BTreeMap<Ballot, BTreeMap<ServerIndex, Digest>>,
    /// The seals that the last quorum has put into effect, for [`ControlState::apply_entry_and_list_seals`].
    #[borsh(skip)]
    new_seals: Vec<Seal>,
}

impl SealState {
    /// Returns the latest seal of the last sealed segment.
    pub fn get_newest_seal(&self) -> Option<&Seal> {
        self.newest_seal.as_ref()
    }

    /// Returns the seal that has most recently taken effect. One entry can put several into effect.
    pub fn get_latest_seal(&self) -> Option<&Seal> {
        self.latest_seal.as_ref()
    }

    /// Returns the seals that the last quorum has put into effect, or none if this state was decoded since.
    pub fn get_new_seals(&self) -> &[Seal] {
        &self.new_seals
    }

    /// Returns the number of seals of all segments and generations.
    pub fn get_seal_count(&self) -> u64 {
        self.seal_count
    }

    /// Returns the number of sealed segments, which form a prefix of the log.
    pub fn get_sealed_segment_count(&self) -> u64 {
        self.newest_seal.map_or(0, |seal| seal.segment_index + 1)
    }

    /// Returns the last position of the sealed segments.
    pub fn get_sealed_size(&self) -> Position {
        self.newest_seal.map_or(Position(0), |seal| seal.last_position)
    }

    /// Returns the generation that the next seal of the segment with `positions` must have, unless
    /// none of its stripes is outdated.
    pub fn find_generation(&self, positions: RangeInclusive<Position>) -> Option<Position> {
        let stripes = (!positions.is_empty()).then(|| self.outdated_stripes.range(positions))?;
        stripes.map(|(_, stripe)| stripe.last_order_position).max()
    }

    fn find_decided_seal(&self, segment_index: u64) -> Option<Seal> {
        self.votes.keys().find_map(|ballot| match ballot {
            Ballot::DecidedSegment(seal) if seal.segment_index == segment_index => Some(*seal),
            _ => None,
        })
    }

    /// Returns the ballot of `seal`, if the first `open_count` unsealed segments take votes.
    fn find_ballot(&self, seal: &Seal, open_count: u64) -> Option<Ballot> {
        let positions = seal.first_position..=seal.last_position;
        if positions.is_empty()
            || seal.generation != self.find_generation(positions.clone()).unwrap_or_default()
        {
            return None;
        }
        let (sealed_count, sealed_size) = (self.get_sealed_segment_count(), self.get_sealed_size());
        if (seal.segment_index, seal.first_position) == (sealed_count, sealed_size + 1) {
            return Some(Ballot::FirstUnsealedSegment);
        }
        if (sealed_count + 1..sealed_count + open_count).contains(&seal.segment_index) {
            let is_open = self.find_decided_seal(seal.segment_index).is_none();
            return is_open.then_some(Ballot::LaterSegment(seal.segment_index));
        }
        if seal.segment_index >= sealed_count || seal.last_position > sealed_size {
            return None;
        }
        self.list_resealed_stripes()
            .into_iter()
            .find(|it| positions.contains(it))
            .map(Ballot::OutdatedStripe)
    }

    /// Returns whether the segment of `seal` has an open vote for it, and one for another seal.
    pub fn is_disputed(&self, seal: &Seal) -> bool {
        let votes = self.find_ballot(seal, 1).and_then(|ballot| self.votes.get(&ballot));
        votes.is_some_and(|votes| {
            let digest = seal.compute_digest();
            (1..votes.len()).contains(&votes.values().filter(|vote| **vote == digest).count())
        })
    }

    /// Returns the first positions of the sealed stripes whose segments may get a new seal.
    pub fn list_resealed_stripes(&self) -> Vec<Position> {
        let stripes = self.outdated_stripes.range(..=self.get_sealed_size());
        let mut stripes: Vec<_> =
            stripes.map(|(first, it)| (it.first_order_position, *first)).collect();
        if stripes.len() > MAX_RESEALED_COUNT {
            stripes.select_nth_unstable(MAX_RESEALED_COUNT);
            stripes.truncate(MAX_RESEALED_COUNT);
        }
        stripes.sort_unstable();
        stripes.into_iter().map(|(_, first_position)| first_position).collect()
    }

    /// Starts a new generation of the segment whose stripe starts at `first_position`, for the order
    /// that is enacted at `order_position`. Open votes for that segment can no longer be joined.
    pub fn outdate_stripe(&mut self, first_position: Position, order_position: Position) {
        let stripe = OutdatedStripe {
            first_order_position: order_position,
            last_order_position: order_position,
        };
        self.outdated_stripes.entry(first_position).or_insert(stripe).last_order_position =
            order_position;
    }

    /// Takes the `seal` for which a quorum has voted on `ballot`, and the decided seals that follow it.
    fn close_ballot(&mut self, seal: Seal, ballot: Ballot) {
        if let Ballot::LaterSegment(_) = ballot {
            self.votes.remove(&ballot);
            self.votes.insert(Ballot::DecidedSegment(seal), BTreeMap::new());
            return;
        }
        self.new_seals.clear();
        self.record_seal(seal, ballot);
        while let Some(seal) = self.find_decided_seal(self.get_sealed_segment_count()) {
            self.votes.remove(&Ballot::DecidedSegment(seal));
            // An order may have outdated it since its quorum.
            if let Some(ballot @ Ballot::FirstUnsealedSegment) = self.find_ballot(&seal, 1) {
                self.record_seal(seal, ballot);
            }
        }
        if let Some(votes) =
            self.votes.remove(&Ballot::LaterSegment(self.get_sealed_segment_count()))
        {
            self.votes.insert(Ballot::FirstUnsealedSegment, votes);
        }
    }

    fn record_seal(&mut self, seal: Seal, ballot: Ballot) {
        let positions = seal.first_position..=seal.last_position;
        self.outdated_stripes.retain(|first_position, _| !positions.contains(first_position));
        let open_stripes = self.list_resealed_stripes();
        self.votes.retain(|other, _| match other {
            Ballot::FirstUnsealedSegment => *other != ballot,
            Ballot::OutdatedStripe(first_position) => open_stripes.contains(first_position),
            Ballot::LaterSegment(_) | Ballot::DecidedSegment(_) => true,
        });
        if seal.segment_index + 1 >= self.get_sealed_segment_count() {
            self.newest_seal = Some(seal);
        }
        (self.latest_seal, self.seal_count) = (Some(seal), self.seal_count + 1);
        self.new_seals.push(seal);
    }
}

impl ControlState {
    /// Returns which segments are sealed.
    pub fn get_seals(&self) -> &SealState {
        &self.seals
    }

    /// Returns the number of unsealed segments for which a `seal` record counts.
    pub fn count_open_segments(&self) -> u64 {
        match self.get_configuration().protocol_version {
            MIN_EARLY_VOTE_VERSION.. => MAX_OPEN_SEGMENT_COUNT,
            _ => 1,
        }
    }

    /// Like [`Self::apply_entry`], and returns the seals that `entry` puts into effect, in order.
    pub fn apply_entry_and_list_seals(self: &mut Arc<Self>, entry: &Entry) -> Vec<Seal> {
        let seal_count = self.seals.seal_count;
        self.apply_entry(entry);
        if self.seals.seal_count > seal_count { self.seals.new_seals.clone() } else { Vec::new() }
    }

    /// Returns the voter and the ballot of a record that counts. A record of an earlier
    /// configuration attests to the fragments of another assignment.
    fn find_seal_vote(
        &self,
        key: &IdentityKey,
        number: ConfigurationNumber,
        seal: &Seal,
    ) -> Option<(ServerIndex, Ballot)> {
        let (voter, _) = self.members.find_by_key(key)?;
        let ballot = self.seals.find_ballot(seal, self.count_open_segments())?;
        (number == self.get_configuration().number).then_some((voter, ballot))
    }

    pub(super) fn count_seal_record(
        &mut self,
        key: &IdentityKey,
        number: ConfigurationNumber,
        seal: Seal,
    ) {
        let Some((voter, ballot)) = self.find_seal_vote(key, number, &seal) else { return };
        let quorum = self.get_configuration().get_committee().get_quorum();
        if std::mem::replace(&mut self.seals.voting_number, number) != number {
            self.seals.votes.clear();
        }
        let (votes, digest) = (self.seals.votes.entry(ballot).or_default(), seal.compute_digest());
        votes.insert(voter, digest);
        if votes.values().filter(|vote| **vote == digest).count() >= quorum {
            self.seals.close_ballot(seal, ballot);
        }
    }

    /// Returns the record with which the member of `key` attests to `seal` under the assignment of
    /// configuration `number`, if that record would count and is not counted yet.
    pub fn find_missing_seal_record(
        &self,
        key: &IdentityKey,
        (configuration_number, seal): (ConfigurationNumber, Seal),
    ) -> Option<Record> {
        let (voter, ballot) = self.find_seal_vote(key, configuration_number, &seal)?;
        let vote = self.seals.votes.get(&ballot).and_then(|votes| votes.get(&voter));
        let is_counted = self.seals.voting_number == configuration_number
            && vote == Some(&seal.compute_digest());
        (!is_counted && !self.is_dormant()).then_some(Record::Seal { configuration_number, seal })
    }
}
