//! Measures for how long this server has missed each member, and each endorsement's age (M3).

use super::{ControlState, VotePolicy};
use crate::Timestamp;
use rampart_types::{ConfigurationNumber, EventId, MemberId, Round, ServerSet};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// What consensus knows about the members of one configuration at one time.
pub struct DagSample<'a> {
    pub configuration_number: ConfigurationNumber,
    /// The round of each member's latest vertex.
    pub latest_rounds: &'a [Round],
    /// The members that are present without vertices: the followers (Y2) and this server.
    pub present_members: ServerSet,
    /// Whether this server is a current voter, and so receives every vertex.
    pub is_complete: bool,
}

/// The durations that outlast a restart. They grow only while this server is a current voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observations {
    /// The time since the last vertex of each member that had none in the latest sample.
    pub absent_ms: BTreeMap<MemberId, u64>,
    /// The time for which a majority of [`VotePolicy::followed_members`] has supported each proposal.
    pub endorsed_ms: BTreeMap<EventId, u64>,
}

/// Derives [`Observations`] from samples.
pub struct MemberObserver {
    observations: Observations,
    /// A longer interval between two samples is a pause of this process, and counts as this much.
    freshness_bound: Duration,
    previous: Option<(Timestamp, ConfigurationNumber, Vec<Round>)>,
    /// The time that this process has added to the observations.
    observed_duration: Duration,
    active_members: ServerSet,
}

impl MemberObserver {
    /// Continues the `observations` of an earlier process.
    pub fn new(observations: Observations, freshness_bound: Duration) -> Self {
        Self {
            observations,
            freshness_bound,
            previous: None,
            observed_duration: Duration::ZERO,
            active_members: ServerSet::EMPTY,
        }
    }

    /// Returns the members that were present in the latest sample.
    pub fn get_active_members(&self) -> ServerSet {
        self.active_members
    }

    /// Returns whether this process has sampled for a freshness bound.
    pub fn is_confirmed(&self) -> bool {
        self.observed_duration >= self.freshness_bound
    }

    /// Returns the observations without the absences below a freshness bound. They are empty until
    /// this process has sampled that long, because a member may have returned since they were stored.
    pub fn collect_confirmed_observations(&self) -> Observations {
        if !self.is_confirmed() {
            return Observations::default();
        }
        let mut observations = self.observations.clone();
        observations.absent_ms.retain(|_, it| Duration::from_millis(*it) >= self.freshness_bound);
        observations
    }

    /// Adds the time since the previous sample.
    pub fn add_sample(
        &mut self,
        now: Timestamp,
        sample: &DagSample,
        state: &ControlState,
        policy: &VotePolicy,
    ) {
        let (configuration, number) = (state.get_configuration(), sample.configuration_number);
        self.active_members = ServerSet::EMPTY;
        if number != configuration.number
            || sample.latest_rounds.len() != configuration.members.len()
        {
            return;
        }
        // The first sample has the rounds of the write-ahead log, which prove no presence.
        let Some((previous_time, previous_number, previous_rounds)) =
            self.previous.replace((now, number, sample.latest_rounds.to_vec()))
        else {
            return;
        };
        let interval = match sample.is_complete {
            true => (now - previous_time).min(self.freshness_bound),
            false => Duration::ZERO,
        };
        self.observed_duration += interval;
        let interval_ms = interval.as_millis() as u64;
        let Observations { absent_ms, endorsed_ms } = &mut self.observations;

        let (absent, active): (Vec<_>, Vec<_>) =
            configuration.iter_members().partition(|(index, _)| {
                let previous_round = match previous_number == number {
                    true => previous_rounds[index.as_usize()],
                    false => Round(0),
                };
                sample.latest_rounds[index.as_usize()] <= previous_round
                    && !sample.present_members.contains(*index)
            });
        *absent_ms = extend_durations(absent_ms, absent.iter().map(|it| it.1.id), interval_ms);
        self.active_members = active.iter().map(|it| it.0).collect();

        let endorsed = state.get_proposals().values().filter(|proposal| {
            proposal.progress.is_voting() && policy.is_endorsed(configuration, proposal)
        });
        *endorsed_ms = extend_durations(endorsed_ms, endorsed.map(|it| it.id), interval_ms);
    }
}

/// Returns the durations of `keys`, each longer by `interval_ms`.
fn extend_durations<K: Ord>(
    durations_ms: &BTreeMap<K, u64>,
    keys: impl Iterator<Item = K>,
    interval_ms: u64,
) -> BTreeMap<K, u64> {
    let extend_duration = |key| {
        let duration_ms = durations_ms.get(&key).unwrap_or(&0).saturating_add(interval_ms);
        (key, duration_ms)
    };
    keys.map(extend_duration).collect()
}
