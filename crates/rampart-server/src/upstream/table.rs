//! What a mirror's upstream servers have reported, and the freshness that follows from it (M11).

use rampart_core::Timestamp;
use rampart_types::Position;
use rampart_types::api::{Label, PeerCounts, ServerState};
use std::{collections::VecDeque, time::Duration};

/// An upstream's claim that the log up to `position` holds all that was saved before `complete_until`.
struct Claim {
    position: Position,
    complete_until: Timestamp,
    /// If `false`, the claim does not count toward the mirror's freshness.
    is_current: bool,
    received_at: Timestamp,
}

/// The state of one upstream.
#[derive(Default)]
pub(crate) struct UpstreamState {
    /// That of the last poll, or `None` if that failed or has not ended.
    pub label: Option<Label>,
    /// Why the last poll failed.
    pub error: Option<String>,
    replied_at: Timestamp,
    /// The claims whose positions the mirror lacks, oldest first.
    claims: VecDeque<Claim>,
    /// The latest `complete_until` among the claims whose positions the mirror holds.
    confirmed_at: Option<Timestamp>,
    /// Like `confirmed_at`, but also counts the replies that are not `current`.
    reached_at: Option<Timestamp>,
    /// Whether its last reply said that it is downloading erasure orders.
    is_downloading: bool,
    /// When it last lost a relayed event, or did not answer a submission.
    relay_failed_at: Option<Timestamp>,
}

/// The states of all upstreams, in the order of `config.toml`.
pub(crate) struct UpstreamTable {
    states: Vec<UpstreamState>,
    freshness_bound: Duration,
    /// The position that the mirror serves.
    position: Position,
}

impl UpstreamTable {
    pub fn new(upstream_count: usize, freshness_bound: Duration) -> Self {
        let states = (0..upstream_count).map(|_| UpstreamState::default()).collect();
        Self { states, freshness_bound, position: Position(0) }
    }

    pub fn get_states(&self) -> &[UpstreamState] {
        &self.states
    }

    pub fn get_majority(&self) -> usize {
        self.states.len() / 2 + 1
    }

    pub fn count_upstreams(&self) -> PeerCounts {
        PeerCounts {
            connected_count: self.states.iter().filter(|state| state.label.is_some()).count(),
            total_count: self.states.len(),
            required_count: self.get_majority(),
        }
    }

    /// Records a reply whose log holds all that was saved before `complete_until`.
    pub(super) fn record_reply(
        &mut self,
        index: usize,
        label: Label,
        complete_until: Option<Timestamp>,
        now: Timestamp,
    ) {
        let state = &mut self.states[index];
        (state.label, state.error, state.replied_at) = (Some(label), None, now);
        state.claims.retain(|claim| claim.received_at + self.freshness_bound >= now);
        state.claims.extend(complete_until.map(|time| Claim {
            position: label.committed_position,
            complete_until: time.min(now),
            is_current: label.state == ServerState::Current,
            received_at: now,
        }));
    }

    pub(super) fn record_error(&mut self, index: usize, error: String) {
        (self.states[index].label, self.states[index].error) = (None, Some(error));
    }

    /// The upstream stays connected, because its chain may explain them.
    pub(super) fn record_unknown_signers(&mut self, index: usize) {
        let error = "its certificate has unknown signers; it may belong to another federation";
        self.states[index].error = Some(error.to_owned());
    }

    /// Confirms the claims up to `position`, which the mirror serves.
    pub(super) fn confirm_claims(&mut self, position: Position) {
        self.position = position;
        for UpstreamState { claims, confirmed_at, reached_at, .. } in &mut self.states {
            for claim in claims.iter().filter(|claim| claim.position <= position) {
                let time = Some(claim.complete_until);
                *reached_at = time.max(*reached_at);
                *confirmed_at = time.filter(|_| claim.is_current).max(*confirmed_at);
            }
            claims.retain(|claim| claim.position > position);
        }
    }

    /// Returns the latest time before which the mirror's log is complete, by the claims of
    /// `upstream_count` upstreams.
    pub(super) fn find_confirmed_time(&self, upstream_count: usize) -> Option<Timestamp> {
        let mut times: Vec<_> = self.states.iter().map(|state| state.confirmed_at).collect();
        times.sort_unstable();
        times[times.len() - upstream_count]
    }

    /// Returns the latest time before which the mirror's log is complete, by the claims in any state of
    /// as many upstreams as half of the connected ones. Each claim has an age, so a cycle of mirrors ages.
    /// An upstream that is neither `current` nor ahead has no order to supply, and counts as disconnected.
    pub fn find_time_confirmed_by_connected(&self) -> Option<Timestamp> {
        let mut times: Vec<_> = self.states.iter().map(|state| state.reached_at).collect();
        times.sort_unstable();
        let labels = self.states.iter().filter_map(|state| state.label);
        let source_count = labels
            .filter(|it| it.state == ServerState::Current || it.committed_position > self.position)
            .count();
        times.into_iter().nth_back(source_count.saturating_sub(1) / 2)?
    }

    pub(super) fn set_downloading(&mut self, index: usize, is_downloading: bool) {
        self.states[index].is_downloading = is_downloading;
    }

    /// Returns whether some upstream is connected, and all such are downloading erasure orders.
    pub fn are_upstreams_downloading(&self) -> bool {
        let mut states = self.states.iter().filter(|it| it.label.is_some()).peekable();
        states.peek().is_some() && states.all(|it| it.is_downloading)
    }

    pub(super) fn record_relay_failure(&mut self, index: usize, now: Timestamp) {
        self.states[index].relay_failed_at = Some(now);
    }

    /// Returns the upstream for a submission's attempt number `attempt_index`. Attempts cycle through
    /// the `current` upstreams that have replied since `min_reply_time`, least recent failure first.
    pub(super) fn select_relay(
        &self,
        attempt_index: usize,
        min_reply_time: Timestamp,
    ) -> Option<usize> {
        let is_usable = |index: &usize| {
            let state = &self.states[*index];
            state.label.is_some_and(|label| label.state == ServerState::Current)
                && state.replied_at >= min_reply_time
        };
        let mut indexes: Vec<_> = (0..self.states.len()).filter(is_usable).collect();
        indexes.sort_by_key(|index| self.states[*index].relay_failed_at);
        indexes.into_iter().cycle().nth(attempt_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUND: Duration = Duration::from_secs(5);

    fn record_claim(table: &mut UpstreamTable, index: usize, position: u64, seconds: u64) {
        let (state, time) = (ServerState::Current, Duration::from_secs(seconds));
        let label =
            Label { committed_position: Position(position), day: Default::default(), state };
        table.record_reply(index, label, Some(time), time);
    }

    fn confirm_claims(table: &mut UpstreamTable, position: u64) -> Option<u64> {
        table.confirm_claims(Position(position));
        table.find_confirmed_time(table.get_majority()).map(|time| time.as_secs())
    }

    #[test]
    fn one_of_three_upstreams_neither_confirms_an_old_log_nor_prevents_a_confirmation() {
        for false_position in [0, u64::MAX] {
            let mut table = UpstreamTable::new(3, BOUND);
            record_claim(&mut table, 0, false_position, 3);
            record_claim(&mut table, 1, 10, 1);
            record_claim(&mut table, 2, 20, 2);
            assert_eq!(confirm_claims(&mut table, 9), None);
            let expected_seconds = if false_position == 0 { 2 } else { 1 };
            assert_eq!(confirm_claims(&mut table, 20), Some(expected_seconds));
        }
    }

    #[test]
    fn a_claim_needs_the_state_current_and_never_lies_in_the_future() {
        let (mut table, now) = (UpstreamTable::new(1, BOUND), Duration::from_secs(7));
        for (state, expected) in [(ServerState::Halted, None), (ServerState::Current, Some(7))] {
            let label = Label { committed_position: Position(0), day: Default::default(), state };
            table.record_reply(0, label, Some(now * 100), now);
            assert_eq!(confirm_claims(&mut table, 0), expected);
        }
    }

    #[test]
    fn a_minority_confirms_the_log_until_most_connected_upstreams_are_ahead() {
        let mut table = UpstreamTable::new(5, BOUND);
        assert_eq!(table.find_time_confirmed_by_connected(), None);
        record_claim(&mut table, 0, 10, 1);
        assert_eq!(confirm_claims(&mut table, 10), None);
        assert_eq!(table.find_time_confirmed_by_connected(), Some(Duration::from_secs(1)));
        (1..3).for_each(|index| record_claim(&mut table, index, 20, 2));
        assert_eq!(table.find_time_confirmed_by_connected(), None);
    }

    #[test]
    fn an_upstream_that_is_not_current_confirms_only_the_time_that_it_has_confirmed() {
        let (mut table, now) = (UpstreamTable::new(1, BOUND), Duration::from_secs(99));
        let state = ServerState::CatchingUp;
        let label = Label { committed_position: Position(10), day: Default::default(), state };
        for complete_until in [None, Some(Duration::from_secs(2))] {
            table.record_reply(0, label, complete_until, now);
            assert_eq!(confirm_claims(&mut table, 10), None);
            assert_eq!(table.find_time_confirmed_by_connected(), complete_until);
        }
    }

    #[test]
    fn stale_upstreams_delay_no_read_once_the_mirror_has_their_logs() {
        let (mut table, time) = (UpstreamTable::new(3, BOUND), Duration::from_secs(99));
        record_claim(&mut table, 0, 5, 99);
        let state = ServerState::CatchingUp;
        let label = Label { committed_position: Position(10), day: Default::default(), state };
        (1..3).for_each(|index| table.record_reply(index, label, Some(Duration::ZERO), time));
        let times = [9, 10].map(|position| {
            table.confirm_claims(Position(position));
            table.find_time_confirmed_by_connected()
        });
        assert_eq!(times, [None, Some(time)]);
    }

    #[test]
    fn an_upstream_without_a_quorum_delays_no_read_beside_a_current_one() {
        let (mut table, time) = (UpstreamTable::new(2, BOUND), Duration::from_secs(2));
        record_claim(&mut table, 0, 10, 2);
        let state = ServerState::NoQuorum;
        let label = Label { committed_position: Position(9), day: Default::default(), state };
        table.record_reply(1, label, Some(Duration::ZERO), time);
        assert_eq!(confirm_claims(&mut table, 9), None);
        assert_eq!(table.find_time_confirmed_by_connected(), Some(Duration::ZERO));
        assert_eq!(confirm_claims(&mut table, 10), None);
        assert_eq!(table.find_time_confirmed_by_connected(), Some(time));
    }

    #[test]
    fn unconfirmed_claims_expire() {
        let mut table = UpstreamTable::new(1, BOUND);
        (0..100).for_each(|seconds| record_claim(&mut table, 0, 1, seconds));
        assert_eq!(table.states[0].claims.len(), 6);
    }

    #[test]
    fn attempts_skip_silent_upstreams_and_try_a_failed_one_last() {
        let mut table = UpstreamTable::new(3, BOUND);
        [9, 1, 9]
            .into_iter()
            .enumerate()
            .for_each(|(it, time)| record_claim(&mut table, it, 0, time));
        table.record_relay_failure(0, BOUND);
        let selections = [0, 1, 2].map(|attempt_index| table.select_relay(attempt_index, BOUND));
        assert_eq!(selections, [Some(2), Some(0), Some(2)]);
        assert_eq!(table.select_relay(0, 2 * BOUND), None);
    }
}
