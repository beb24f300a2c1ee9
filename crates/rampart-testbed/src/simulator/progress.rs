//! The check of progress while the load and the fault of a [`Phase`] continue.

use super::checker::Violation;
use super::{Burst, CrashKind, LastingFault, LinkEffect, LinkRule, Phase, RuleId, Simulation};
use rampart_types::{CommitIndex, MAX_BODY_BYTES, ServerIndex, ServerSet, VerifiedEvent};
use std::time::Duration;

/// The longest pause of the commits while a quorum is up to date (P4).
const MAX_COMMIT_PAUSE: Duration = Duration::from_secs(5);
/// The time in which every running server must catch up and get its events saved.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Simulation {
    /// Runs the scenario's phases. Then the load stops, and every queue of events must drain.
    pub(super) fn run_phases(&mut self) -> Result<(), Violation> {
        let (mut fault, mut rule_id) = (LastingFault::None, None);
        for phase in self.scenario.phases.clone() {
            tracing::debug!(time = ?self.get_time(), ?phase, "begin phase");
            // A server that returns or a burst may delay commits by the transfer of the backlog.
            let is_up_to_date = fault.get_inactive_servers().is_empty() && phase.burst.is_none();
            self.end_lasting_fault(fault, rule_id)?;
            (fault, rule_id) = (phase.fault, self.begin_lasting_fault(phase.fault));
            phase.burst.into_iter().try_for_each(|burst| self.submit_burst(burst))?;
            self.check_progress(
                &phase,
                if is_up_to_date { MAX_COMMIT_PAUSE } else { PROGRESS_TIMEOUT },
            )?;
        }
        self.workload.is_stopped = true;
        let servers = self.scenario.committee.to_set() - fault.get_inactive_servers();
        self.run_until("every queue of events is empty", |simulation| {
            let mut views = servers.iter().filter_map(|server| simulation.get_view(server));
            views.all(|view| view.consensus.queued_event_bytes == 0)
        })
    }

    fn begin_lasting_fault(&mut self, fault: LastingFault) -> Option<RuleId> {
        match fault {
            LastingFault::None => {}
            LastingFault::Stopped(servers) => {
                servers.iter().for_each(|server| self.crash_server(server, CrashKind::Kill))
            }
            LastingFault::Paused(servers) => servers.iter().for_each(|it| self.pause_server(it)),
            LastingFault::Cut([servers, peers]) => {
                return Some(self.add_rule(LinkRule::new(servers, peers, LinkEffect::Disconnect)));
            }
        }
        None
    }

    fn end_lasting_fault(
        &mut self,
        fault: LastingFault,
        rule_id: Option<RuleId>,
    ) -> Result<(), Violation> {
        rule_id.into_iter().for_each(|id| self.remove_rule(id));
        if let LastingFault::Paused(servers) = fault {
            servers.iter().for_each(|server| self.resume_server(server));
        }
        fault.get_inactive_servers().iter().try_for_each(|server| self.start_server(server))
    }

    fn submit_burst(&mut self, burst: Burst) -> Result<(), Violation> {
        let servers = self.scenario.committee.to_set();
        let rule_id = self.add_rule(LinkRule::new(servers, servers, LinkEffect::Hold));
        self.run_for(burst.offset)?;
        for _ in 0..burst.event_count {
            self.submit_sized_event(burst.server, Some(MAX_BODY_BYTES));
        }
        self.run_for(burst.stall_duration - burst.offset)?;
        self.remove_rule(rule_id);
        Ok(())
    }

    /// Runs until every running server has admitted a new event, and serves that event, all that it
    /// had admitted before, and a new vertex of its own.
    fn check_progress(&mut self, phase: &Phase, max_pause: Duration) -> Result<(), Violation> {
        let started_at = self.get_time();
        let servers = self.scenario.committee.to_set() - phase.fault.get_inactive_servers();
        let obligations = self.workload.obligations.iter().filter(|it| servers.contains(it.server));
        let mut events: Vec<_> = obligations.map(|it| (it.server, it.event.clone())).collect();
        let (mut unprobed_servers, mut last_commit) = (servers, (CommitIndex(0), started_at));
        loop {
            for server in unprobed_servers.iter() {
                if let Some(event) = self.submit_event(server) {
                    events.push((server, event));
                    unprobed_servers.remove(server);
                }
            }
            events.retain(|(server, event)| {
                let position = self.checker.find_position(&event.get_id());
                position
                    .zip(self.get_view(*server))
                    .is_none_or(|(it, view)| view.get_served_size() < it)
            });
            let (now, index) = (self.get_time(), self.checker.get_certifiable_index());
            if index > last_commit.0 {
                last_commit = (index, now);
            } else if now > last_commit.1 + max_pause {
                return Err(self.build_stall(format!("a commit follows within {max_pause:?}")));
            }
            match self.find_missing_progress(servers, unprobed_servers, &events, started_at) {
                None if now >= started_at + phase.min_duration => return Ok(()),
                Some(goal) if now > started_at + PROGRESS_TIMEOUT => {
                    return Err(self.build_stall(format!("{goal} under {:?}", phase.fault)));
                }
                _ => self.run_for(CHECK_INTERVAL)?,
            }
        }
    }

    /// Describes the first condition of [`Self::check_progress`] that does not hold yet.
    fn find_missing_progress(
        &self,
        servers: ServerSet,
        unprobed_servers: ServerSet,
        unserved_events: &[(ServerIndex, VerifiedEvent)],
        started_at: Duration,
    ) -> Option<String> {
        if !unprobed_servers.is_empty() {
            return Some(format!("servers {unprobed_servers:?} admit an event"));
        }
        if let Some((server, event)) = unserved_events.first() {
            return Some(format!("server {server} serves {event:?}"));
        }
        let is_stale =
            |server: &_| self.get_view(*server).is_none_or(|it| it.fresh_at < Some(started_at));
        let server = servers.iter().find(is_stale)?;
        Some(format!("server {server} serves a vertex created after {started_at:?}"))
    }
}
