//! Tells the peers whether this member lacks shards, and counts the members that do (H5).

use super::Scope;
use crate::ledger::control::ControlState;
use crate::protocol::{LedgerMessage, ShardReport};
use crate::{LinkEvent, Timestamp};
use rampart_types::{
    Committee, ConfigurationNumber, DECODING_FRAGMENT_COUNT, ServerIndex, ServerSet,
};
use std::time::Duration;

/// A report is repeated this often, because a link may drop it.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// A release with a lower protocol version sends no report.
const MIN_REPORTING_VERSION: u32 = 9;

/// Who lacks shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardStatus {
    /// Whether this member counts as a lost disk until it has its shards, and so is not `current`.
    pub is_awaiting_shards: bool,
    /// The active configuration. The status is published when it changes, with the new counts of shards.
    pub configuration_number: ConfigurationNumber,
    /// By their indexes in that configuration, including this one.
    pub members_without_shards: ServerSet,
}

#[derive(Default)]
pub(super) struct ShardReports {
    /// The peers that have reported on their present link.
    reporting_peers: ServerSet,
    /// Those of them that store all entries.
    peers_with_all_entries: ServerSet,
    /// The peers that lack shards by their last report, also on an earlier link.
    peers_without_shards: ServerSet,
    /// The last own report, and the peers that have been sent it.
    own_report: Option<ShardReport>,
    informed_peers: ServerSet,
    next_report_at: Timestamp,
}

/// Returns whether history survives `f` further faults although `lacking_count` members lack their
/// shards, and would if twice as many did. A seal proves the shards of only a quorum. The
/// `silent_count` members that have not reported may be at most half of those faults.
fn has_slack(committee: Committee, lacking_count: usize, silent_count: usize) -> bool {
    let decoding_count = DECODING_FRAGMENT_COUNT.div_ceil(committee.get_shard_fragment_count());
    let max_faulty_count = committee.get_max_faulty();
    2 * lacking_count + max_faulty_count + decoding_count <= committee.get_quorum()
        && 2 * silent_count <= max_faulty_count
}

/// Returns whether all members implement [`MIN_REPORTING_VERSION`], by their last announcements.
pub(super) fn has_only_upgraded_members(state: &ControlState) -> bool {
    let configuration = state.get_configuration();
    configuration.protocol_version >= MIN_REPORTING_VERSION
        || state.count_members_with_version(MIN_REPORTING_VERSION) == configuration.members.len()
}

impl ShardReports {
    pub fn handle_link(&mut self, peer: ServerIndex, event: LinkEvent) {
        if !matches!(event, LinkEvent::RoundTrip(_)) {
            self.reporting_peers.remove(peer);
            self.peers_with_all_entries.remove(peer);
            self.informed_peers.remove(peer);
        }
    }

    pub fn handle_report(&mut self, sender: ServerIndex, report: ShardReport) {
        self.reporting_peers.insert(sender);
        for (peers, is_included) in [
            (&mut self.peers_without_shards, report.lacks_shards),
            (&mut self.peers_with_all_entries, report.has_all_entries),
        ] {
            peers.remove(sender);
            *peers |= ServerSet::from_iter(is_included.then_some(sender));
        }
    }

    /// Returns the reachable peers whose release may precede the reports.
    pub fn collect_legacy_peers(&self, scope: &Scope) -> ServerSet {
        match has_only_upgraded_members(&scope.goal.control_state) {
            true => ServerSet::EMPTY,
            false => scope.sources.get_reachable() - self.reporting_peers,
        }
    }

    /// Discards the earlier reports of members whose announced release cannot replace them.
    fn discard_obsolete_reports(&mut self, scope: &Scope) {
        let (members, state) = (scope.directory.get_members(), &scope.goal.control_state);
        for peer in (self.peers_without_shards - self.reporting_peers).iter() {
            let announcement = members.find_member(peer).and_then(|index| {
                let member = state.get_configuration().members.get(index.as_usize())?;
                state.get_announcement(&member.identity_key)
            });
            if announcement.is_none_or(|it| it.highest_version < MIN_REPORTING_VERSION) {
                self.peers_without_shards.remove(peer);
            }
        }
    }

    /// Sends `own_report`, unless it is unknown or this server is no member. A member that
    /// `has_lost_shards` awaits its shards unless the others leave slack.
    pub fn poll(
        &mut self,
        scope: &mut Scope,
        own_report: Option<ShardReport>,
        has_lost_shards: bool,
    ) -> ShardStatus {
        let (members, now) = (scope.directory.get_members(), scope.effects.now);
        let own_peer = scope.goal.member_id.and_then(|id| scope.directory.find_by_id(&id));
        let own_peer = ServerSet::from_iter(own_peer);
        // The interval needs no timer, because the ledger polls at least once a second.
        if self.own_report != own_report || now >= self.next_report_at {
            (self.own_report, self.informed_peers) = (own_report, ServerSet::EMPTY);
            self.next_report_at = now + REPORT_INTERVAL;
        }
        if let Some(report) = own_report {
            let recipients = scope.sources.get_reachable() - self.informed_peers;
            scope.effects.multicast(recipients, LedgerMessage::ShardReport(report));
            self.informed_peers |= recipients;
        }
        self.discard_obsolete_reports(scope);
        let mut lacking_peers = self.peers_without_shards;
        if has_lost_shards || own_report.is_some_and(|it| it.lacks_shards) {
            lacking_peers |= own_peer;
        }
        let members_without_shards: ServerSet =
            lacking_peers.iter().filter_map(|peer| members.find_member(peer)).collect();
        let has_slack = || {
            let silent_peers = members.collect_peers() - self.reporting_peers - lacking_peers;
            let committee = members.get_committee();
            // Two complete copies then outlast `f` faults.
            let copy_count = (members.collect_peers() & self.peers_with_all_entries).len();
            copy_count >= committee.get_max_faulty() + 2
                || has_slack(committee, members_without_shards.len(), silent_peers.len())
        };
        ShardStatus {
            is_awaiting_shards: has_lost_shards && !has_slack(),
            configuration_number: scope.goal.control_state.get_configuration().number,
            members_without_shards,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_federation_has_slack_for_members_without_shards() {
        let count_slack = |size, silent_count| {
            let committee = Committee::new(size).unwrap();
            (1..size).take_while(|count| has_slack(committee, *count, silent_count)).count()
        };
        let sizes = [4, 7, 16, 31, 100, 400, 1000];
        assert_eq!(sizes.map(|size| count_slack(size, 0)), [0, 0, 0, 1, 5, 24, 103]);
        assert_eq!([16, 17].map(|silent_count| count_slack(100, silent_count)), [5, 0]);
    }
}
