//! The rounds in which a leader slot is decided, and where its anchor is.

use rampart_types::{Committee, Parameters, Round};

/// The length of a short wave, whose coin an adversary can learn before the votes are fixed.
const SHORT_WAVE_LENGTH: u64 = 4;
/// The length of the waves that guarantee an anchor for short waves under any schedule.
pub const FALLBACK_WAVE_LENGTH: u64 = 6;
/// The number of short waves in a chain of anchors before the fallback waves.
const SHORT_ANCHOR_COUNT: u8 = 2;

/// The rounds from a leader slot to its certifying round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wave {
    /// The round of the leader slots.
    pub round: Round,
    length: u64,
    /// The position of a short wave in its chain of anchors, and 0 for a wave that forms a commit.
    /// Waves that differ only in it have the same votes but different anchors.
    anchor_depth: u8,
}

impl Wave {
    /// Returns the wave whose committed slots form the commit of `round`.
    pub fn for_commit(parameters: &Parameters, round: Round) -> Self {
        Self { round, length: parameters.wave_length, anchor_depth: 0 }
    }

    /// Returns whether a slot can commit in the voting round, and every author has a slot.
    pub fn is_short(self) -> bool {
        self.length == SHORT_WAVE_LENGTH
    }

    /// C7: returns whether demoted authors come last. An anchor is decided before the commits that
    /// precede its round, so its order cannot depend on them.
    pub fn has_candidate_set(self) -> bool {
        self.is_short() && self.anchor_depth == 0
    }

    /// Returns the round of the votes. The certifying round follows it.
    pub fn get_voting_round(self) -> Round {
        self.round + (self.length - 2)
    }

    /// C1: returns the round whose shares form the coin. No slot is decided before that round.
    pub fn get_coin_round(self) -> Round {
        self.get_voting_round() + u64::from(!self.is_short())
    }

    /// Returns the number of leader slots.
    pub fn get_slot_count(self, parameters: &Parameters, committee: Committee) -> usize {
        if parameters.wave_length == SHORT_WAVE_LENGTH {
            committee.get_size()
        } else {
            committee.get_size().min(parameters.leader_slot_count as usize)
        }
    }

    /// Returns the wave of the same length in the next round.
    pub fn get_next(self) -> Self {
        Self { round: self.round + 1, ..self }
    }

    /// C4: returns the first wave that can hold an anchor for this one.
    ///
    /// A short anchor is decided three rounds before a fallback anchor, but an adversary can keep
    /// every short wave undecided. Each chain of anchors therefore changes to fallback waves.
    pub fn get_anchor_wave(self) -> Self {
        let round = self.round + self.length;
        match (self.is_short(), self.anchor_depth) {
            (false, _) => Self { round, ..self },
            (true, SHORT_ANCHOR_COUNT) => {
                Self { round, length: FALLBACK_WAVE_LENGTH, anchor_depth: 0 }
            }
            (true, depth) => Self { round, anchor_depth: depth + 1, ..self },
        }
    }
}
