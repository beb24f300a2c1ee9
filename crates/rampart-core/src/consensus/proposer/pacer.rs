//! Decides when the next proposal is due (V4).

use super::fork_timeout::compute_fork_timeout;
use crate::Timestamp;
use crate::consensus::common::Environment;
use rampart_types::{Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The rounds below the quorum round on which a proposal may still build.
const MAX_FILLED_ROUNDS: u64 = 2;

/// While authors are avoided, a server skips rounds only if the others exceed a quorum by the
/// number of live authors divided by this.
const SKIP_MARGIN_DIVISOR: usize = 4;

/// The authors whose vertices would make peers fetch their ancestors on the critical path.
pub struct Suspects {
    /// Selective authors, and late ones that reference an equivocator. Avoided for a few rounds.
    pub minor: ServerSet,
    /// Authors that reference a long chain of equivocators' vertices. Avoided like equivocators.
    pub major: ServerSet,
}

/// What the next proposal waits for.
#[derive(Clone, Debug)]
pub enum ProposalWait {
    /// The server may not propose, or has a write outstanding.
    Input,
    /// The pacing interval or the wait for trusted parents, which ends at this time.
    Timer(Timestamp),
    /// A quorum in this server's latest round, not counting `avoided` authors before `timeout_at`.
    Quorum { since: Timestamp, timeout_at: Option<Timestamp>, avoided: Box<ServerSet> },
}

/// Aligns this server's proposals with those of the earliest `f + 1` authors.
///
/// A server that merely followed the vertices that it receives would propose one link delay late,
/// and its vertices would reach the others another delay later, too late for a strong edge.
#[derive(Default)]
pub struct Pacer {
    proposed_at: Option<Timestamp>,
    /// For each recent round, when its authors sent their vertices: arrival minus half a round trip.
    send_times: BTreeMap<Round, Vec<Timestamp>>,
}

impl Pacer {
    /// Notes the first arrival of the vertex of a recent (`round`, `author`) from its author.
    pub fn observe_arrival(
        &mut self,
        environment: &Environment,
        round: Round,
        author: ServerIndex,
    ) {
        let oldest_round = environment.get_base_round();
        self.send_times.retain(|round, _| *round >= oldest_round);
        let sent_at =
            environment.view.now.saturating_sub(environment.view.peers.get_round_trip(author) / 2);
        let send_times = self.send_times.entry(round).or_default();
        send_times.insert(send_times.partition_point(|earlier| *earlier <= sent_at), sent_at);
    }

    /// Notes that this server has proposed at `now`.
    pub fn observe_proposal(&mut self, now: Timestamp) {
        self.proposed_at = Some(now);
    }

    /// Returns the round of the next proposal if it may be made now, and otherwise what it waits for.
    ///
    /// Building on an equivocator (V8) or on an author that `find_suspects` returns (V7) makes
    /// other servers fetch its vertex on the critical path. Their vertices complete a quorum only
    /// after a timeout, and no server skips a round because of them: that round would then lack a
    /// quorum without them.
    pub fn schedule_proposal(
        &self,
        environment: &Environment,
        backlog_deadline: Timestamp,
        find_suspects: impl FnOnce(Round) -> Suspects,
    ) -> Result<Round, ProposalWait> {
        let (dag, now, quorum) =
            (&environment.view.dag, environment.view.now, environment.get_committee().get_quorum());
        let (quorum_round, own_round) = (dag.get_quorum_round(), environment.get_own_round());
        let due_at = self.get_due_time(environment, backlog_deadline);
        if now < due_at {
            return Err(ProposalWait::Timer(due_at));
        }
        let Some(proposed_at) = self.proposed_at else {
            return if quorum_round >= own_round {
                Ok(quorum_round + 1)
            } else {
                Err(ProposalWait::Input)
            };
        };
        let lowest_round = own_round.max(dag.get_floor() + 1).max(quorum_round - MAX_FILLED_ROUNDS);
        let suspects = find_suspects(lowest_round);
        let live = dag.get_authors(own_round)
            | dag.get_authors(own_round - 1)
            | dag.get_authors(own_round - 2);
        let add_if_spare = |avoided: ServerSet, authors: ServerSet| {
            if (live - avoided - authors).len() >= quorum { avoided | authors } else { avoided }
        };
        let excluded = add_if_spare(environment.get_excluded(), suspects.major);
        let avoided = add_if_spare(excluded, suspects.minor);
        // Servers avoid different authors, so a round that has a quorum here may lack one elsewhere.
        let may_skip = avoided.is_empty()
            || (live - avoided).len() > quorum + live.len() / SKIP_MARGIN_DIVISOR;
        let find_quorum = |avoided| {
            let mut rounds = (lowest_round.0..=quorum_round.0)
                .map(Round)
                .filter(|round| (dag.get_authors(*round) - avoided).len() >= quorum);
            if may_skip { rounds.next_back() } else { rounds.next() }
        };
        // Once `f + 1` others are in a round, waiting only keeps that round from a quorum without
        // the avoided authors.
        let weak_quorum = environment.get_committee().get_weak_quorum();
        let find_entered = || {
            let mut rounds = (lowest_round.0..=quorum_round.0).map(Round);
            rounds.find(|round| (dag.get_authors(*round + 1) - avoided).len() >= weak_quorum)
        };
        let (round, delay) =
            match (find_quorum(avoided).or_else(find_entered), find_quorum(excluded)) {
                (Some(round), _) => return Ok(round + 1),
                (None, Some(round)) => (round, environment.view.timing.get_avoidance_timeout()),
                (None, None) => (quorum_round, compute_fork_timeout(environment, quorum_round)),
            };
        match (quorum_round >= own_round).then_some(proposed_at + delay) {
            Some(timeout_at) if now >= timeout_at => Ok(round + 1),
            timeout_at => Err(ProposalWait::Quorum {
                since: due_at.max(proposed_at),
                timeout_at,
                avoided: Box::new(avoided),
            }),
        }
    }

    fn get_due_time(&self, environment: &Environment, backlog_deadline: Timestamp) -> Timestamp {
        let (own_round, weak_quorum) =
            (environment.get_own_round(), environment.get_committee().get_weak_quorum());
        let is_overtaken = environment.view.dag.get_quorum_round() > own_round
            || environment.view.dag.get_authors(own_round + 1).len() >= weak_quorum;
        let Some(proposed_at) = self.proposed_at.filter(|_| !is_overtaken) else {
            return Timestamp::ZERO;
        };
        let interval = environment.view.timing.get_pacing_interval();
        let round_start =
            self.send_times.get(&own_round).and_then(|send_times| send_times.get(weak_quorum - 1));
        let phase = round_start.map_or(proposed_at, |start| {
            (*start).clamp(proposed_at.saturating_sub(interval / 2), proposed_at)
        });
        (phase + interval).max(backlog_deadline)
    }
}
