//! Applies faults to a running simulation.

use super::checker::Violation;
use super::network::draw_uniform;
use super::scenario::choose;
use super::simulation::Action;
use super::{CrashKind, Fault, FaultKind, LinkRule, PlantedBug, RuleId, Simulation};
use crate::memory_disk::MemoryDisk;
use rampart_core::resume::ResumeRecords;
use rampart_types::{ServerIndex, ServerSet, crypto::Signer};
use rand::RngExt;
use std::sync::Arc;

impl Simulation {
    /// Ends a server's process. [`Simulation::start_server`] starts a new one.
    pub fn crash_server(&mut self, server: ServerIndex, kind: CrashKind) {
        let now = self.get_time();
        tracing::debug!(time = ?now, %server, ?kind, "crash");
        let state = &mut self.servers[server.as_usize()];
        state.process = None;
        state.armed_crash = None;
        state.disk.clear_failure();
        if kind == CrashKind::PowerLoss {
            state.disk.cut_power(self.random.random());
            state.power_lost_at = Some(now);
        }
        self.workload.release_obligations(server);
        let max_delay = self.scenario.consensus_config.round_interval;
        let max_delay = max_delay * choose(&mut self.random, &[0, 1, 20]);
        let noticed_at = now + draw_uniform(&mut self.random, max_delay);
        self.queue.push(noticed_at, Action::UpdateLinks(server));
    }

    /// Makes a server crash in the middle of the disk operation after the next `operation_count`.
    pub fn arm_crash(&mut self, server: ServerIndex, kind: CrashKind, operation_count: u64) {
        let state = &mut self.servers[server.as_usize()];
        state.armed_crash = Some(kind);
        state.disk.fail_after(operation_count);
    }

    /// Ends a server's process for the rest of the run.
    pub fn stop_server(&mut self, server: ServerIndex) {
        self.scenario.stopped_servers.insert(server);
        self.servers[server.as_usize()].outage_count += 1;
        self.crash_server(server, CrashKind::Kill);
    }

    /// Starts or ends a [`FaultKind::CpuShortage`] of `servers`.
    pub fn set_cpu_shortage(&mut self, servers: ServerSet, is_active: bool) {
        let peer_count = (self.scenario.committee.get_size() as u32 - 1).max(1);
        let duration = self.scenario.consensus_config.round_interval * 2 / peer_count;
        for server in servers.iter() {
            self.servers[server.as_usize()].vertex_duration = duration * u32::from(is_active);
        }
    }

    /// Suspends a server's process. Its clock keeps counting.
    pub fn pause_server(&mut self, server: ServerIndex) {
        self.servers[server.as_usize()].pause_count += 1;
    }

    /// Undoes one [`Simulation::pause_server`].
    pub fn resume_server(&mut self, server: ServerIndex) {
        let state = &mut self.servers[server.as_usize()];
        state.pause_count -= 1;
        let now = self.queue.get_time();
        for process in state.process.iter_mut() {
            process.suspended_actions.drain(..).for_each(|action| self.queue.push(now, action));
        }
    }

    /// Ends a server's process and replaces its disk with an empty one.
    pub fn wipe_disk(&mut self, server: ServerIndex) {
        self.checker.observe_disk_loss(server, None);
        self.replace_disk(server, MemoryDisk::new());
    }

    /// Copies a server's disk for [`Simulation::restore_backup`].
    pub fn back_up_disk(&mut self, server: ServerIndex) {
        let state = &mut self.servers[server.as_usize()];
        state.backup = Some((state.disk.copy(), self.checker.get_sent_round(server)));
    }

    /// Ends a server's process and replaces its disk with the last copy.
    pub fn restore_backup(&mut self, server: ServerIndex) {
        let (disk, round) = self.servers[server.as_usize()].backup.take().expect("a copy exists");
        if self.scenario.planted_bug != Some(PlantedBug::RollBackDisk) {
            self.checker.observe_disk_loss(server, Some(round));
        }
        self.replace_disk(server, disk);
    }

    /// Tells the checker that a script has removed stored entries of a stopped server. Its signed
    /// vertices still count.
    pub fn report_log_loss(&mut self, server: ServerIndex) {
        self.checker.observe_log_loss(server);
    }

    /// Restarts a liar with another signer.
    pub fn replace_signer(
        &mut self,
        liar: ServerIndex,
        signer: Arc<dyn Signer>,
    ) -> Result<(), Violation> {
        self.servers[liar.as_usize()].context.signer = signer;
        self.crash_server(liar, CrashKind::Kill);
        self.start_server(liar)
    }

    /// Returns a handle to a server's disk.
    pub fn get_disk(&self, server: ServerIndex) -> MemoryDisk {
        self.servers[server.as_usize()].disk.clone()
    }

    /// Ends all faults, stops the scenario's `stopped_servers` and starts all others.
    pub fn heal_faults(&mut self) -> Result<(), Violation> {
        tracing::debug!(time = ?self.get_time(), "heal");
        self.is_healed = true;
        self.set_cpu_shortage(self.scenario.committee.to_set(), false);
        self.network.list_rules().into_iter().for_each(|id| self.remove_rule(id));
        for server in self.scenario.committee.iter() {
            while self.servers[server.as_usize()].pause_count > 0 {
                self.resume_server(server);
            }
            self.trigger_armed_crash(server);
            self.set_disk_full(server, false);
            let state = &mut self.servers[server.as_usize()];
            (state.outage_count, state.slowdown_factor) = (0, 1);
            if self.scenario.stopped_servers.contains(server) {
                self.stop_server(server);
            }
            self.start_server(server)?;
        }
        Ok(())
    }

    /// Activates `kind`, if it is a link fault.
    pub(super) fn add_link_fault(&mut self, kind: FaultKind) -> Option<RuleId> {
        let FaultKind::Link { senders, recipients, effect, class } = kind else { return None };
        let rule = LinkRule::new(senders, recipients, effect);
        Some(self.add_rule(rule.with_selector(move |message| class.contains(message))))
    }

    pub(super) fn begin_fault(&mut self, index: usize) -> Result<(), Violation> {
        let Fault { duration, kind, .. } = self.scenario.faults[index].clone();
        tracing::debug!(time = ?self.get_time(), ?kind, "begin fault");
        let mut rule_id = None;
        match kind {
            FaultKind::Link { .. } => rule_id = self.add_link_fault(kind),
            FaultKind::Crash { servers, kind, after_operation_count } => {
                for server in servers.iter() {
                    let state = &mut self.servers[server.as_usize()];
                    state.outage_count += 1;
                    match after_operation_count {
                        Some(count) => self.arm_crash(server, kind, count),
                        None => self.crash_server(server, kind),
                    }
                }
            }
            FaultKind::Pause(servers) => {
                servers.iter().for_each(|server| self.pause_server(server))
            }
            FaultKind::Slowdown { server, factor } => {
                self.servers[server.as_usize()].slowdown_factor = factor;
            }
            FaultKind::CpuShortage(servers) => self.set_cpu_shortage(servers, true),
            FaultKind::FullDisk(server) => self.set_disk_full(server, true),
            FaultKind::WipedDisk(server) => {
                if self.can_lose_disk(server) {
                    self.wipe_disk(server);
                }
                self.servers[server.as_usize()].outage_count += 1;
            }
            FaultKind::CorruptDisk(server) => {
                if self.can_lose_disk(server) {
                    self.corrupt_disk(server);
                }
                self.servers[server.as_usize()].outage_count += 1;
            }
            FaultKind::RestoredDisk(server) => self.back_up_disk(server),
            FaultKind::DamagedLogs(servers) => {
                self.damage_logs(servers);
                self.begin_outages(servers);
            }
            FaultKind::DamagedEntries(servers) => {
                self.damage_different_entries(servers);
                self.damage_redundant_pages(servers);
                self.begin_outages(servers);
            }
            FaultKind::ForgedFrames(servers) => {
                self.tear_forged_writes(servers);
                self.begin_outages(servers);
            }
        }
        self.queue.push(self.get_time() + duration, Action::EndFault(index, rule_id));
        Ok(())
    }

    pub(super) fn end_fault(
        &mut self,
        index: usize,
        rule: Option<RuleId>,
    ) -> Result<(), Violation> {
        let kind = self.scenario.faults[index].kind.clone();
        tracing::debug!(time = ?self.get_time(), ?kind, "end fault");
        match kind {
            FaultKind::Link { .. } => rule.into_iter().for_each(|id| self.remove_rule(id)),
            FaultKind::Crash { servers, kind, .. } => {
                for server in servers.iter() {
                    self.trigger_armed_crash(server);
                    self.interrupt_recovery(server, kind);
                    self.end_outage(server)?;
                }
            }
            FaultKind::Pause(servers) => {
                servers.iter().for_each(|server| self.resume_server(server))
            }
            FaultKind::Slowdown { server, .. } => {
                self.servers[server.as_usize()].slowdown_factor = 1
            }
            FaultKind::CpuShortage(servers) => self.set_cpu_shortage(servers, false),
            FaultKind::FullDisk(server) => {
                self.set_disk_full(server, false);
                self.start_server(server)?;
            }
            FaultKind::WipedDisk(server) | FaultKind::CorruptDisk(server) => {
                self.end_outage(server)?
            }
            FaultKind::DamagedLogs(servers)
            | FaultKind::DamagedEntries(servers)
            | FaultKind::ForgedFrames(servers) => {
                servers.iter().try_for_each(|server| self.end_outage(server))?
            }
            FaultKind::RestoredDisk(server) => self.restore_disk(server)?,
        }
        Ok(())
    }

    fn begin_outages(&mut self, servers: ServerSet) {
        servers.iter().for_each(|server| self.servers[server.as_usize()].outage_count += 1);
    }

    fn end_outage(&mut self, server: ServerIndex) -> Result<(), Violation> {
        self.servers[server.as_usize()].outage_count -= 1;
        self.start_server(server)
    }

    /// Crashes a server whose disk has not reached the operation that was chosen to fail.
    fn trigger_armed_crash(&mut self, server: ServerIndex) {
        if let Some(kind) = self.servers[server.as_usize()].armed_crash {
            self.crash_server(server, kind);
        }
    }

    /// Sometimes crashes a stopped server again, while it opens its storage.
    fn interrupt_recovery(&mut self, server: ServerIndex, kind: CrashKind) {
        if self.get_view(server).is_none() && self.random.random_bool(0.3) {
            self.get_disk(server).fail_after(self.random.random_range(0..8));
            drop(self.open_server_storage(server));
            self.crash_server(server, kind);
        }
    }

    fn set_disk_full(&mut self, server: ServerIndex, is_full: bool) {
        // A failed write that is still to be reported would stop the process after its restart was due.
        // It is undelivered here, because `poll_ledger` requires a halt on delivery.
        let process = self.servers[server.as_usize()].process.as_ref();
        if !is_full && process.is_some_and(|it| it.has_met_full_disk) {
            self.crash_server(server, CrashKind::Kill);
        }
        let state = &mut self.servers[server.as_usize()];
        state.is_disk_full = is_full;
        let capacity =
            is_full.then(|| state.disk.get_used_bytes() + self.random.random_range(0..2000));
        state.disk.set_capacity(capacity);
    }

    /// Returns whether at most `f` servers are faulty, and no entry is lost, if `server` loses its disk.
    fn can_lose_disk(&self, server: ServerIndex) -> bool {
        let mut faulty = self.checker.get_faulty_servers() | self.scenario.stopped_servers;
        faulty |= self.awaiting_servers;
        faulty.insert(server);
        faulty.len() <= self.scenario.get_min_committee().get_max_faulty()
            && self.intact_server != Some(server)
    }

    /// Damage to the last record looks like a torn write if its marker is lost, so it can roll the server back.
    fn corrupt_disk(&mut self, server: ServerIndex) {
        self.crash_server(server, CrashKind::PowerLoss);
        let file_name = self.get_disk(server).flip_random_bit(self.random.random());
        tracing::debug!(%server, ?file_name, "flip a bit");
        self.checker.corrupted_servers.insert(server);
        self.checker.observe_disk_loss(server, Some(self.checker.get_sent_round(server) - 2));
    }

    fn restore_disk(&mut self, server: ServerIndex) -> Result<(), Violation> {
        let is_allowed = self.scenario.planted_bug == Some(PlantedBug::RollBackDisk)
            || self.can_lose_disk(server);
        let backup = &mut self.servers[server.as_usize()].backup;
        if !is_allowed || backup.is_none() {
            *backup = None;
            return Ok(());
        }
        self.restore_backup(server);
        self.start_server(server)
    }

    fn replace_disk(&mut self, server: ServerIndex, disk: MemoryDisk) {
        tracing::debug!(time = ?self.get_time(), %server, "replace disk");
        self.servers[server.as_usize()].disk = disk;
        self.servers[server.as_usize()].resume_records.replace_with(|it| ResumeRecords {
            epochs: it.epochs,
            signed_plan: it.signed_plan.take(),
            ..ResumeRecords::default()
        });
        self.crash_server(server, CrashKind::Kill);
        self.set_disk_full(server, false);
    }
}
