//! Finds out whether the log is complete while consensus cannot prove that (E4).
//!
//! Every quorum includes one of any `f + 1` members. If none of those has a longer log, no order was
//! approved without this server, even while the federation has no quorum.

use super::effects::Effects;
use crate::Timestamp;
use crate::link::PeerDirectory;
use crate::protocol::{DataRequest, LedgerMessage};
use rampart_types::{MemberId, Position, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// The age at which an unconfirmed survey starts again, because its result would be of little use.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct HeadSurvey {
    /// `None` on a mirror.
    member_id: Option<MemberId>,
    /// `None` unless a survey runs.
    started_at: Option<Timestamp>,
    /// The size that the log must reach for each peer's reply to count.
    log_sizes: BTreeMap<ServerIndex, Position>,
    confirmed_at: Option<Timestamp>,
}

impl HeadSurvey {
    pub fn new(member_id: Option<MemberId>) -> Self {
        Self { member_id, ..Self::default() }
    }

    /// Returns the start of the last survey that has confirmed the log.
    pub fn get_confirmed_time(&self) -> Option<Timestamp> {
        self.confirmed_at
    }

    /// Starts a survey unless one runs, and asks those of `members` that have not replied.
    pub fn request_heads(&mut self, members: ServerSet, effects: &mut Effects) {
        if self.started_at.is_none_or(|time| time + SURVEY_TIMEOUT <= effects.now) {
            self.started_at = Some(effects.now);
            self.log_sizes.clear();
        }
        let recipients = members - self.log_sizes.keys().copied().collect();
        effects.multicast(recipients, LedgerMessage::Request(DataRequest::Head));
    }

    /// Records the reply of `sender`. It needs no verification, since a false one only affects that vote.
    pub fn record_log_size(&mut self, sender: ServerIndex, log_size: Position) {
        self.log_sizes.entry(sender).or_insert(log_size);
    }

    /// Ends the survey if `served_size` covers enough replies, and returns whether it has. Those must be
    /// of all but `f` of the `reachable` members, so that liars neither decide it nor prevent it.
    pub fn confirm_log(
        &mut self,
        served_size: Position,
        directory: &PeerDirectory,
        reachable: ServerSet,
    ) -> bool {
        let Some(started_at) = self.started_at else { return false };
        let (members, committee) =
            (directory.get_members().collect_peers(), directory.get_members().get_committee());
        let own_index = self.member_id.and_then(|id| directory.find_by_id(&id));
        let own_count = usize::from(own_index.is_some_and(|it| members.contains(it)));
        let required_count = (committee.get_weak_quorum() - own_count)
            .max((reachable & members).len().saturating_sub(committee.get_max_faulty()));
        let covered_replies =
            self.log_sizes.iter().filter(|it| members.contains(*it.0) && *it.1 <= served_size);
        let is_confirmed = covered_replies.count() >= required_count;
        if is_confirmed {
            (self.started_at, self.confirmed_at) = (None, Some(started_at));
        }
        is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a log of 10 entries is confirmed among seven members, if the peers 1, 2 and so on
    /// are reachable and reply with `log_sizes`.
    fn run_survey(is_member: bool, log_sizes: &[u64]) -> bool {
        let context = crate::create_test_contexts(7, Default::default()).remove(0);
        let directory = PeerDirectory::new(&context.federation.configuration);
        let mut survey = HeadSurvey::new(is_member.then(|| directory.get_entries()[0].id));
        let peers: ServerSet = (1..=log_sizes.len() as u16).map(ServerIndex).collect();
        survey.request_heads(peers, &mut Effects::default());
        for (peer, log_size) in peers.iter().zip(log_sizes) {
            survey.record_log_size(peer, Position(*log_size));
        }
        survey.confirm_log(Position(10), &directory, peers)
    }

    #[test]
    fn a_confirmation_needs_f_plus_one_members_without_a_longer_log() {
        assert!(run_survey(true, &[10, 9]));
        assert!(!run_survey(true, &[10]));
        assert!(!run_survey(true, &[10, 11]));
        assert!(run_survey(false, &[10, 10, 10]));
        assert!(!run_survey(false, &[10, 10]));
    }

    #[test]
    fn f_liars_neither_confirm_an_old_log_nor_prevent_a_confirmation() {
        assert!(!run_survey(true, &[0, 0, 11, 11, 11]));
        assert!(run_survey(true, &[u64::MAX, u64::MAX, 10, 10]));
    }
}
