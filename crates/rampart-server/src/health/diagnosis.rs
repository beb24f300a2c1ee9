//! Derives the present causes from what the server's threads have published.

use super::disk_space;
use crate::network::PeerMismatch;
use crate::{PEER_PROTOCOL_VERSION, ServerHandle};
use rampart_core::{
    Timestamp,
    consensus::{Admission, ResumeCause},
};
use rampart_types::ServerIndex;
use rampart_types::api::{CauseCode, Role, ServerState, UpstreamDiagnostics};
use std::{collections::BTreeMap, time::Duration};

/// The limit on the servers that one message names.
const MAX_LISTED_SERVER_COUNT: usize = 8;
/// A quorum that is this late in every round adds seconds to a commit. Distance alone causes 0.2 s.
const MIN_REPORTED_LATENESS: Duration = Duration::from_millis(400);

/// Returns the message of each present cause.
pub(super) fn diagnose_server(
    handle: &ServerHandle,
    state: ServerState,
    now: Timestamp,
) -> BTreeMap<CauseCode, String> {
    let mut diagnosis = Diagnosis { handle, now, messages: BTreeMap::new() };
    diagnosis.check_stalls();
    diagnosis.check_disk_space();
    if let Some((code, reason)) = handle.0.health.halt.get() {
        let effect = "this server has halted: it signs nothing and serves only its stored log";
        diagnosis.add_cause(*code, format!("{reason}; {effect}"));
    } else {
        diagnosis.check_consensus();
        diagnosis.check_membership();
        diagnosis.check_proposals();
        diagnosis.check_margin();
        diagnosis.check_resume();
        diagnosis.check_evidence();
        diagnosis.check_peers();
        diagnosis.check_lateness();
        diagnosis.check_upstreams();
        diagnosis.check_repair();
        diagnosis.check_sealing();
        diagnosis.check_storage();
        diagnosis.check_day();
        diagnosis.explain_state(state);
    }
    diagnosis.messages
}

/// Returns the time for which the condition of `code` is normal, and is not reported.
pub(super) fn get_grace_period(handle: &ServerHandle, code: CauseCode) -> Duration {
    match code {
        CauseCode::DayOverdue => {
            get_day_duration(handle) / 10 + handle.get_config().get_freshness_bound() * 2
        }
        // The first attempt of a repair can precede the links to the peers, and a burst delays rounds.
        CauseCode::PruningDelayed
        | CauseCode::RepairingShards
        | CauseCode::MissingEntries
        | CauseCode::ConflictingCopies
        | CauseCode::SlowServers => handle.get_config().get_freshness_bound(),
        // It outlasts the restart of a member.
        CauseCode::QuorumMarginLow => handle.get_config().get_freshness_bound() * 12,
        _ => Duration::ZERO,
    }
}

fn get_day_duration(handle: &ServerHandle) -> Duration {
    Duration::from_millis(handle.get_day_parameters().min_duration_ms)
}

struct Diagnosis<'a> {
    handle: &'a ServerHandle,
    now: Timestamp,
    messages: BTreeMap<CauseCode, String>,
}

impl Diagnosis<'_> {
    fn add_cause(&mut self, code: CauseCode, message: impl Into<String>) {
        self.messages.entry(code).or_insert(message.into());
    }

    /// Returns the index and the name of a member. A removal shifts the later indexes.
    fn describe_member(&self, index: ServerIndex) -> String {
        match self.handle.get_configuration().members.get(index.as_usize()) {
            Some(member) => format!("{index} ({})", member.name),
            None => index.to_string(),
        }
    }

    fn describe_members(&self, indexes: impl Iterator<Item = ServerIndex>) -> String {
        format_list(&Vec::from_iter(indexes.map(|index| self.describe_member(index))))
    }

    fn check_stalls(&mut self) {
        for (detector, code, operation) in self.handle.0.health.list_detectors() {
            let duration = detector.get_duration();
            if duration >= self.handle.get_config().get_freshness_bound() {
                let seconds = duration.as_secs();
                self.add_cause(code, format!("{operation} has not returned for {seconds} s"));
            }
        }
    }

    fn check_disk_space(&mut self) {
        let Some(disk) = self.handle.0.health.get_disk_space().filter(disk_space::is_low) else {
            return;
        };
        let [free, total, growth] = [disk.free_bytes, disk.total_bytes, disk.growth_bytes_per_day]
            .map(|bytes| bytes as f64 / 1e9);
        let mut message = format!("the file system of data/ has {free:.2} of {total:.2} GB free");
        if growth > 0.0 {
            let hours = 24.0 * free / growth;
            message += &format!(", which lasts {hours:.1} h at {growth:.2} GB a day");
        }
        self.add_cause(CauseCode::LowDiskSpace, message);
    }

    fn check_consensus(&mut self) {
        let status = self.handle.get_consensus_status();
        if let Some(exclusion) = self.handle.find_own_exclusion() {
            let message = format!(
                "this server's key signed two vertices of one round, so a second process has used \
                 it; this server is excluded and refuses submissions until round {}",
                exclusion.excluded_until
            );
            self.add_cause(CauseCode::Excluded, message);
        }
        if status.is_recovering {
            let message = "data/ was missing, stale or damaged; this server signs nothing until \
                           a quorum of peers has reported what it may have signed";
            self.add_cause(CauseCode::RecoveringDisk, message);
        } else if status.is_unconfirmed_copy {
            let message = "data/ may be an old copy, so this server signs nothing until its peers \
                           confirm it; if it was only moved or upgraded, stop the server and run \
                           `rampart confirm-intact --home HOME`; on a restored backup or snapshot \
                           that can void receipts";
            self.add_cause(CauseCode::RecoveringDisk, message);
        } else if self.handle.may_lack_batches(self.handle.get_view().certificate.as_deref()) {
            let message = format!(
                "this server lost its data, and counts as faulty until commits ignore round {}",
                status.signing_floor
            );
            self.add_cause(CauseCode::RecoveringDisk, message);
        }
        if status.is_follower {
            let message = "this server is short of CPU time, so it downloads the log and forwards \
                           its clients' events; it votes again when a quorum needs it";
            self.add_cause(CauseCode::FollowerMode, message);
        }
        if self.handle.get_admission() == Admission::Overloaded {
            let queued_bytes = status.queued_event_bytes;
            let message = format!("submissions are refused while {queued_bytes} bytes are queued");
            self.add_cause(CauseCode::Overloaded, message);
        }
    }

    fn check_membership(&mut self) {
        let (code, message) = match self.handle.get_role() {
            Role::Leaving => (
                CauseCode::Leaving,
                "this server is no member any more; keep it running until it reports `removed`, because the members may still need its data",
            ),
            Role::Removed => (
                CauseCode::Removed,
                "this server is no member any more; you may stop it and delete its home",
            ),
            // Only the control state tells a joiner from a member that has joined or rotated its keys.
            Role::Mirror
                if !self.handle.uses_upstreams() && self.handle.get_control_state().is_some() =>
            {
                (
                    CauseCode::Joining,
                    "this server is no member yet; the members link to it once a proposal to add it has passed, and it then joins by itself",
                )
            }
            Role::Member if self.handle.lacks_member_keys() => (
                CauseCode::KeysMissing,
                "keys/ lacks the keys that the newest configuration names for this member, so it cannot sign; restore the backup of keys/ from after the last rotation, or see docs/operations.md",
            ),
            Role::Member if self.handle.get_ledger_status().is_share_missing => (
                CauseCode::ShareMissing,
                "this server derives its share of the coin key, or recovers it from its peers, and signs nothing until then",
            ),
            _ => return,
        };
        self.add_cause(code, message);
    }

    fn check_proposals(&mut self) {
        let Some(state) = self.handle.get_control_state() else { return };
        let Some(own_index) =
            self.handle.get_member_id().and_then(|id| state.get_configuration().find_member(&id))
        else {
            return;
        };
        let proposals = state.get_proposals().values();
        let unvoted_count = proposals.clone().filter(|it| it.lacks_vote(own_index)).count();
        if unvoted_count > 0 {
            let message = format!(
                "this member has not voted on {unvoted_count} of the open proposals; see `rampart proposal list`"
            );
            self.add_cause(CauseCode::VoteRequested, message);
        }
        let mut progress = proposals
            .map(|it| &it.progress)
            .chain(state.get_requests().values().map(|it| &it.progress));
        if progress.any(|it| it.is_passed() && it.abort_count > 0) {
            let message = "a change has timed out before a quorum of its members was ready, and is retried; see `rampart proposal list`";
            self.add_cause(CauseCode::ChangeStalled, message);
        }
    }

    fn check_margin(&mut self) {
        let report = self.handle.get_member_report();
        let (failed, max_faulty_count) =
            (report.find_failed_members(self.handle), report.status.max_faulty_count);
        if !failed.is_empty() && 2 * failed.len() >= max_faulty_count {
            let effect = match failed.len() == max_faulty_count {
                true => ", so the next failure can stop commits",
                false => "",
            };
            let message = format!(
                "{} members are absent or excluded, or lack shards (servers {}), and the federation \
                 tolerates {max_faulty_count}{effect}; see `rampart member list`",
                failed.len(),
                self.describe_members(failed.iter())
            );
            self.add_cause(CauseCode::QuorumMarginLow, message);
        }
    }

    fn check_resume(&mut self) {
        let federation = self.handle.get_federation();
        let (code, message) = match self.handle.get_consensus_status().resume_cause {
            None => return,
            Some(ResumeCause::LegacyData) => (
                CauseCode::UpgradeRequired,
                "the log follows the commit rules of release 0.1.0, so this server only serves reads"
                    .into(),
            ),
            Some(ResumeCause::LostDisks(servers)) => {
                let message = format!(
                    "servers {} report lost or old disks, and the federation tolerates {}, so \
                     commits have stopped; for a data/ that was only moved, run `rampart \
                     confirm-intact`",
                    self.describe_members(servers.iter()),
                    self.handle.get_configuration().get_committee().get_max_faulty()
                );
                (CauseCode::TooManyLostDisks, message)
            }
            Some(ResumeCause::EpochNotStarted) => (
                CauseCode::EpochNotStarted,
                format!("this server's log has not reached the start of epoch {}", federation.epoch),
            ),
            Some(ResumeCause::ResumeUnfinished) => (
                CauseCode::EpochNotStarted,
                format!(
                    "after `rampart resume sign` or `follow`, this server only serves and downloads \
                     the log of epoch {}; it needs `rampart resume finish`",
                    federation.epoch
                ),
            ),
        };
        self.add_cause(
            code,
            format!("{message}; see `rampart resume --help` and docs/guides/recover.md"),
        );
    }

    fn check_evidence(&mut self) {
        let Some(checkpoint) = self.handle.get_ledger_status().unreached_checkpoint else { return };
        let message = format!(
            "a client has the certificate of commit {} with entries up to position {}; this server \
             signs no checkpoint until its log has reached it; if no server has those entries, the \
             federation was rolled back, see docs/resume.md",
            checkpoint.commit_index, checkpoint.log_size
        );
        self.add_cause(CauseCode::UnreachedCertificate, message);
    }

    fn check_sealing(&mut self) {
        let health = &self.handle.0.health;
        let reports = [
            (CauseCode::ShardStoreFailed, &health.shard_store),
            (CauseCode::ExportFailed, &health.export),
        ];
        for (code, error) in reports.map(|(code, report)| (code, report.get_error())) {
            error.into_iter().for_each(|error| self.add_cause(code, error));
        }
        let status = self.handle.get_ledger_status();
        if let Some(error) = status.joining.error.clone().or(status.sealing.error.clone()) {
            self.add_cause(CauseCode::SealingDelayed, error);
        }
    }

    fn check_storage(&mut self) {
        let status = self.handle.get_storage_status();
        let [used, capacity] =
            [status.used_bytes, status.capacity_bytes.unwrap_or(0)].map(|it| it as f64 / 1e9);
        if status.is_full {
            let message = "the file system of data/ is full except for its reserve; this server accepts \
                           only control events, and stores no new shard";
            self.add_cause(CauseCode::DiskFull, message);
        }
        if let Some(wait) = status.pruning_wait {
            let error = status.pruning_error.map(|it| format!(": {it}")).unwrap_or_default();
            let message = format!(
                "data/ has {used:.2} GB, above its limit of {capacity:.2} GB, because {wait}{error}"
            );
            self.add_cause(CauseCode::PruningDelayed, message);
        } else if let Some(day_count) = status.max_bytes.and(status.days_until_full)
            && day_count < disk_space::PRUNING_WARNING_DAY_COUNT
        {
            let message = format!(
                "the data that is never pruned reaches the limit of {capacity:.2} GB in {day_count} days"
            );
            self.add_cause(CauseCode::LowDiskSpace, message);
        }
        let count = status.missing_shard_count;
        match status.shard_error {
            Some(error) => self.add_cause(
                CauseCode::ShardRepairDelayed,
                format!("this member lacks {count} shards; {error}"),
            ),
            None if count > 0 => self.add_cause(
                CauseCode::RepairingShards,
                format!(
                    "this member is restoring {count} shards, and until then counts as a lost disk for pruned entries"
                ),
            ),
            None => {}
        }
    }

    fn check_repair(&mut self) {
        let Some(range) = self.handle.get_ledger_status().unrepaired_range else { return };
        let (code, reason) = match range.has_conflicting_copies {
            true => (CauseCode::ConflictingCopies, "the peers' copies lack the certified root"),
            false => (CauseCode::MissingEntries, "no reachable peer has one of them"),
        };
        let position = range.first_missing_position;
        self.add_cause(
            code,
            format!("stored entries from position {position} on are corrupt, and {reason}"),
        );
    }

    fn check_peers(&mut self) {
        if self.handle.0.peers.has_duplicate_process() {
            let message = "a second process has this server's keys, and the two take the links to \
                           peers from each other; stop one of them";
            self.add_cause(CauseCode::DuplicateProcess, message);
        }
        let (mut protocols, mut identities, mut epochs) = (Vec::new(), Vec::new(), Vec::new());
        let (own_epoch, mut later_count) = (self.handle.get_federation().epoch, 0);
        for peer in self.handle.list_peers() {
            let Some(mismatch) = peer.mismatch else { continue };
            let (index, member) = (peer.index, self.describe_member(peer.index));
            match mismatch {
                PeerMismatch::Protocol(version) => {
                    protocols.push(format!("server {member} has {version}"));
                }
                PeerMismatch::Federation => {
                    identities.push(format!("server {member} has another genesis.json"));
                }
                PeerMismatch::Epoch(epoch) => {
                    epochs.push(format!("server {member} is in {epoch}"));
                    later_count += usize::from(epoch > own_epoch);
                }
                PeerMismatch::Key => {
                    // The status is public, so it names no address.
                    identities.push(format!("peers[{index}] lacks the key of server {member}"));
                }
            }
        }
        if !protocols.is_empty() {
            let peers = format_list(&protocols);
            let message = format!("this server has peer protocol {PEER_PROTOCOL_VERSION}; {peers}");
            self.add_cause(CauseCode::PeerProtocolMismatch, message);
        }
        if !epochs.is_empty() {
            // Any other role follows the epoch by itself, and `f` peers can state a false one.
            let needs_finish = self.handle.get_role() == Role::Member
                && later_count > self.handle.get_configuration().get_committee().get_max_faulty();
            let advice = match needs_finish {
                true => {
                    "stop this server and run `rampart resume finish` with the files of that \
                     resume, also if it has voided the change that added this server; "
                }
                false => "",
            };
            let peers = format_list(&epochs);
            let message =
                format!("this server is in epoch {own_epoch}; {peers}; {advice}see docs/resume.md");
            self.add_cause(CauseCode::PeerEpochMismatch, message);
        }
        if !identities.is_empty() {
            self.add_cause(CauseCode::PeerIdentityMismatch, format_list(&identities));
        }
    }

    fn check_lateness(&mut self) {
        let status = self.handle.get_consensus_status();
        let lateness = &status.lateness;
        // Paced servers need not be in phase, and a follower takes no samples.
        if lateness.quorum <= status.pacing_interval.max(MIN_REPORTED_LATENESS)
            || status.is_follower
        {
            return;
        }
        let message = format!(
            "a round waits {} on average for the last vertex of its quorum; late servers: {}",
            format_duration(lateness.quorum),
            self.describe_members(lateness.limiting_authors.iter())
        );
        self.add_cause(CauseCode::SlowServers, message);
    }

    fn check_upstreams(&mut self) {
        // The status is public, so it names no URL.
        let names = self.list_upstreams(|it| it.error.is_some());
        if !names.is_empty() {
            let message =
                format!("the last request to {names} failed; /v1/diagnostics has the error");
            self.add_cause(CauseCode::UpstreamFailed, message);
        }
    }

    fn list_upstreams(&self, is_listed: impl Fn(&UpstreamDiagnostics) -> bool) -> String {
        let upstreams = self.handle.0.upstreams.list_diagnostics().into_iter().enumerate();
        let listed = upstreams.filter(|(_, upstream)| is_listed(upstream));
        format_list(&Vec::from_iter(listed.map(|(index, _)| format!("upstreams[{index}]"))))
    }

    fn check_day(&mut self) {
        let step_count = self.handle.get_day_parameters().iterations;
        let chain_ms = self.handle.0.health.chain_speed.estimate_duration_ms(step_count);
        let (chain, day) = (Duration::from_millis(chain_ms), get_day_duration(self.handle));
        if chain > day {
            let [chain, day] = [chain, day].map(format_duration);
            let message = format!(
                "the prover is too slow for the day: day_iterations ({step_count}) takes {chain} \
                 at its present speed, and day_min_duration is {day}"
            );
            self.add_cause(CauseCode::SlowProver, message);
        }
        let progress = self.handle.get_ledger_status().day_progress;
        if progress.is_signed {
            let message = format!(
                "this server has signed the end of day {}, and has {} of the {} required signatures",
                progress.day,
                progress.share_count,
                self.handle.get_configuration().get_committee().get_quorum()
            );
            self.add_cause(CauseCode::DayOverdue, message);
        }
    }

    /// Adds the immediate cause of `state`, unless that is `Current`.
    fn explain_state(&mut self, state: ServerState) {
        let (handle, started_at) = (self.handle, self.handle.0.health.started_at);
        let (view, bound) = (handle.get_view(), handle.get_config().get_freshness_bound());
        let served_at = handle.watch_head().borrow().served_at;
        let commit_age = self.now.saturating_sub(served_at.unwrap_or(started_at));
        let (code, message) = match (state, handle.get_ledger_status().catch_up_target) {
            (ServerState::Current, _) => return,
            _ if self.messages.contains_key(&CauseCode::DuplicateProcess) => return,
            _ if [CauseCode::Removed, CauseCode::Leaving, CauseCode::KeysMissing]
                .iter()
                .any(|it| self.messages.contains_key(it)) =>
            {
                return;
            }
            (ServerState::NoQuorum, _) if self.messages.contains_key(&CauseCode::Joining) => return,
            _ if view.log_state == ServerState::Current && view.label.state != view.log_state => {
                let status = handle.get_storage_status();
                let message = format!(
                    "this member votes, but counts as a lost disk until it has restored {} shards and checked {}",
                    status.missing_shard_count, status.unchecked_shard_count
                );
                (CauseCode::AwaitingShards, message)
            }
            _ if view.staleness.is_none() && self.now < started_at + bound => {
                (CauseCode::Starting, "this server connects to its peers and joins them".into())
            }
            (ServerState::NoQuorum, _) => (CauseCode::TooFewPeers, self.describe_reachability()),
            _ if let Some(snapshot) = handle.get_ledger_status().joining.snapshot => {
                let message = format!(
                    "{} of the {} chunks of the snapshot at position {} are stored",
                    snapshot.stored_chunk_count, snapshot.chunk_count, snapshot.position
                );
                (CauseCode::DownloadingLog, message)
            }
            (_, Some(target)) => {
                let position = view.label.committed_position;
                (
                    CauseCode::DownloadingLog,
                    format!("the log is at position {position} of {target}"),
                )
            }
            _ if handle.uses_upstreams() => {
                let is_current = |it: &UpstreamDiagnostics| {
                    it.label.is_some_and(|it| it.state == ServerState::Current)
                };
                let mut message = format!(
                    "this mirror lacks the positions that a majority of its upstreams labelled \
                     current within freshness_bound_ms ({})",
                    bound.as_millis()
                );
                let names = self.list_upstreams(|it| !is_current(it));
                if !names.is_empty() {
                    message += &format!("; not current: {names}");
                }
                (CauseCode::Lagging, message)
            }
            _ if [CauseCode::RecoveringDisk, CauseCode::Joining, CauseCode::ShareMissing]
                .iter()
                .any(|it| self.messages.contains_key(it)) =>
            {
                return;
            }
            _ if handle.get_consensus_status().is_waiting_for_absent_peers => {
                let message = format!(
                    "no quorum signs yet, so this server waits up to {} s for absent servers, \
                     which may have a longer log",
                    rampart_core::consensus::RECOVERY_GRACE_PERIOD.as_secs()
                );
                (CauseCode::Starting, message)
            }
            // Freshness lapses a commit latency before the last commit is as old as the bound.
            _ if commit_age > bound / 2 => {
                let seconds = commit_age.as_secs();
                let message = format!("a quorum is reachable, but no commit came for {seconds} s");
                (CauseCode::NoCommits, message)
            }
            _ => {
                let message = format!(
                    "commits arrive, but none holds a vertex that this server created within \
                     freshness_bound_ms ({})",
                    bound.as_millis()
                );
                (CauseCode::Lagging, message)
            }
        };
        self.add_cause(code, message);
    }

    fn describe_reachability(&self) -> String {
        if self.handle.uses_upstreams() {
            let counts = self.handle.count_peers();
            return format!(
                "this mirror reaches {} of {} upstreams, and a majority is {}",
                counts.connected_count, counts.total_count, counts.required_count
            );
        }
        let peers = self.handle.list_peers();
        let unreachable = peers.iter().filter(|peer| !peer.is_connected);
        let unreachable: Vec<_> = unreachable.map(|peer| peer.index).collect();
        let advice = match unreachable.len() == peers.len() {
            true => {
                "; if this server has moved, or all of those have moved or left, run `rampart member set-address --home HOME --server URL HOST:PORT` with any member's API"
            }
            false => "",
        };
        format!(
            "this server reaches {} of {} peers, and a quorum needs {}; unreachable servers: {}{advice}",
            peers.len() - unreachable.len(),
            peers.len(),
            self.handle.count_peers().required_count,
            self.describe_members(unreachable.iter().copied())
        )
    }
}

fn format_duration(duration: Duration) -> String {
    match duration.as_secs_f64() {
        seconds @ ..3600.0 => format!("{seconds:.2} s"),
        seconds => format!("{:.1} h", seconds / 3600.0),
    }
}

fn format_list(items: &[String]) -> String {
    match items.split_at(items.len().min(MAX_LISTED_SERVER_COUNT)) {
        (listed, []) => listed.join(", "),
        (listed, omitted) => format!("{} and {} more", listed.join(", "), omitted.len()),
    }
}
