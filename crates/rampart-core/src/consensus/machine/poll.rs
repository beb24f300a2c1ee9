//! Runs the components in the order in which data flows through them.

use super::Consensus;
use crate::Timestamp;
use crate::consensus::proposer::ProposalWait;
use rampart_types::Round;
use std::time::Duration;

/// The shortest life of a segment of the write-ahead log.
const MIN_SEGMENT_DURATION: Duration = Duration::from_secs(1);

impl Consensus {
    pub(super) fn run_components(&mut self) {
        self.view.peers.lift_expired_bans(self.view.now);
        self.view.followers = self.follower_peers.expire_leases(self.view.now);
        self.accept_vertices();
        self.recovery.check_latest_vertex(&self.view, &mut self.effects);
        self.recovery.try_finish(&self.view, &mut self.effects);
        // The vertex that completes a quorum also completes a commit and a certificate. Every peer
        // waits for the proposal, so the driver gets it before that work starts.
        let is_continuation = std::mem::take(&mut self.schedule.is_poll_unfinished);
        if self.sign_and_write() && !is_continuation {
            self.schedule.is_poll_unfinished = true;
            self.schedule.deadline = self.view.now;
            return;
        }
        if !self.recovery.is_suspended() && !self.follower_mode.is_active() {
            self.order_commits();
        }
        self.certifier.certify_checkpoints(
            &self.view,
            &mut self.effects,
            &mut self.invalid_signers,
        );
        self.start_share_checks();
        self.update_follower_mode();
        let Self { view, effects, .. } = self;
        let needs_floor = self.attestations.has_pipelined_walk();
        self.catch_up.update_target(
            view,
            effects,
            &self.certifier,
            self.network_round,
            needs_floor,
        );
        self.effects.write_ahead(self.write_ahead_bytes);
        self.request_missing();
        self.forward_excess();
        // A follower leaves its backlog of batches unverified, and the floor passes them.
        if !self.follower_mode.is_active() {
            self.run_availability();
        }
        self.resolve_stall();
        self.recall_followers();
        // A follower's lease pauses the batches too.
        let needs_pause = self.catch_up.is_following() && !self.follower_mode.is_active();
        self.batch_pauses.send_requests(&self.view, &mut self.effects, needs_pause);
        self.send_follower_messages();
        let has_advanced = std::mem::take(&mut self.schedule.has_advanced);
        let is_confirmed = self.freshness.confirm_probes();
        self.report_status(has_advanced || is_confirmed);
        self.schedule_next_poll();
        if self.certifier.has_pending_checks() {
            self.schedule.deadline = self.view.now;
        }
    }

    /// Returns whether this server may sign a vertex on the DAG as it is.
    pub(super) fn may_propose(&self) -> bool {
        let dag = &self.view.dag;
        let has_joined = dag.get_quorum_round() > dag.get_floor() || dag.get_floor() == Round(0);
        self.recovery.may_sign()
            && has_joined
            && dag.get_quorum_round() >= self.recovery.get_signing_floor()
            && dag.get_quorum_round() >= self.follower_mode.get_join_round()
            && !self.is_paused()
            && !self.is_too_late_to_propose()
            && !self.catch_up.is_following()
    }

    fn run_availability(&mut self) {
        let proposal_due_at = self.get_proposal_time();
        let Self { view, effects, .. } = self;
        let (target_index, may_request) =
            (self.catch_up.get_target_index(), !self.catch_up.is_following());
        self.batches.review_batches(view, effects, &self.committer, target_index, may_request);
        self.batches.start_jobs(view, effects, proposal_due_at);
        self.batches.send_pin_report(view, effects, self.mempool.iter_expired_batches());
    }

    fn order_commits(&mut self) {
        // A wait must be registered before the delivery of its batch.
        self.forwarder.await_batches(&self.view, &mut self.effects, &mut self.mempool);
        for (round, author, batch) in self.batches.take_newly_available() {
            self.mempool.duplicates.index.add_batch((round, author), &batch, None);
            self.forwarder.observe_proposal(&self.view, &mut self.mempool, round, author, &batch);
        }
        let federation = self.view.context.federation.clone();
        while let Some(commit) = self.committer.pop_commit(
            &federation,
            &self.view.dag,
            &mut self.effects.counters,
            |round| {
                self.coins.find_coin(
                    &self.view.context,
                    &self.view.dag,
                    round,
                    &mut self.invalid_signers,
                )
            },
        ) {
            self.batches.require_batches(&self.view, &mut self.effects, &commit);
            for batch in &commit.batches {
                if batch.author == self.view.context.own_index {
                    self.mempool.release_batch(commit.index, batch.header);
                }
            }
            self.mempool.observe_commit(self.view.now);
            self.mempool.expire_batches(commit.gc_round);
            let own_round = self.committer.find_latest_round(self.view.context.own_index);
            let parent_round = self.committer.get_resume_state().round - 1;
            self.own_vertex_lag = (parent_round - own_round.unwrap_or(commit.gc_round).0).0;
            let created_at = own_round.and_then(|round| self.proposer.get_creation_time(round));
            self.own_vertex_age = self.view.now.saturating_sub(created_at.unwrap_or_default());
            self.first_own_commit = self.first_own_commit.or(created_at.and(Some(commit.index)));
            self.delivery.push(commit, created_at);
        }
        self.coins.send_combined(&self.view, &mut self.effects, self.invalid_signers);
        self.delivery.deliver_commits(
            &mut self.effects,
            &self.batches,
            |commit_index, slot @ (_, author), batch| {
                self.mempool.duplicates.index.add_batch(slot, batch, Some(commit_index));
                self.forwarder.observe_delivery(author, batch)
            },
            self.certifier.get_executed_index(),
        );
    }

    /// Signs the shares and the vertex that are due, and returns whether a group commit has started.
    fn sign_and_write(&mut self) -> bool {
        if self.recovery.may_sign() {
            self.certifier.sign_checkpoints(&self.view, &mut self.effects);
        }
        self.observe_progress();
        self.proposal_wait = self.propose_vertex();
        let write_deadline = self.effects.get_write_deadline();
        let is_write_due = write_deadline.is_some_and(|due_at| due_at <= self.view.now);
        if is_write_due {
            self.write_records();
        }
        is_write_due
    }

    fn write_records(&mut self) {
        let (floor, (segment_floor, segment_started_at)) =
            (self.view.dag.get_floor(), self.schedule.segment_start);
        let starts_segment = floor >= segment_floor + self.view.get_parameters().gc_depth / 2
            && self.view.now >= segment_started_at + MIN_SEGMENT_DURATION;
        if starts_segment {
            self.schedule.segment_start = (floor, self.view.now);
            for record in self.view.authors.to_records().chain(self.recovery.to_records()) {
                self.effects.append_record(record);
            }
        }
        self.certifier.start_write(self.view.now);
        let attachments = match self.effects.has_volatile_vertex() {
            true => self.take_freshness_envelopes(self.needs_vertex_probe()),
            false => Vec::new(),
        };
        self.effects.start_write(
            self.view.get_other_voters(),
            self.batch_pauses.get_paused_peers(),
            starts_segment.then_some(floor),
            attachments,
        );
    }

    fn request_missing(&mut self) {
        let is_periodic = self.view.now >= self.schedule.next_repair_at;
        self.request_vertices(is_periodic);
        if !is_periodic {
            return;
        }
        self.schedule.next_repair_at = self.view.now + self.view.timing.get_repair_interval();
        let network_round = self.network_round;
        let parameters = self.view.get_parameters();
        let is_lagging = network_round
            > self.stored.resume_state.round + 3 * parameters.wave_length
            || self.catch_up.has_uncovered_pause(self.certifier.get_executed_index());
        if !self.follower_mode.is_active() {
            self.certifier.request_overdue(&self.view, &mut self.effects, is_lagging);
        }
        self.retry_late_forwards();
    }

    /// Repeats to all peers what a lost message may have kept from them. Liveness rests on this
    /// and on [`crate::link::RequestTracker`], never on the first transmission.
    fn resolve_stall(&mut self) {
        let (now, timeout) = (self.view.now, self.view.timing.get_stall_timeout());
        if now < self.schedule.last_stall_check_at + timeout {
            return;
        }
        self.schedule.last_stall_check_at = now;
        self.replay_vertices();
        let reachable = self.view.peers.get_reachable();
        self.recovery.send_requests(&self.view, &mut self.effects, reachable);
        // A download needs no group commit, so the duration of one would remain unknown.
        let commit_timeout = self.view.timing.get_commit_timeout();
        let is_storing = now < self.schedule.certified_at + commit_timeout;
        if self.catch_up.is_following() && is_storing && self.recovery.may_sign() {
            self.effects.schedule_write(now);
        }
        // Peers must not slow their rounds for a follower.
        let write_duration = match self.follower_mode.is_active() {
            true => Duration::ZERO,
            false => self.certifier.get_write_duration(),
        };
        self.slow_disks.send_report(&self.view, &mut self.effects, write_duration);
        let mut messages = Vec::new();
        // The announcement makes peers wait for this server, which cannot propose on a blocked disk.
        let is_disk_blocked =
            self.effects.is_writing() && now >= self.certifier.get_write_start() + timeout;
        if self.view.timing.is_stalled(now) && !self.catch_up.skips_vertices() && !is_disk_blocked {
            messages.extend(self.build_own_tip());
        }
        if now >= self.schedule.certified_at + 2 * commit_timeout {
            messages.extend(self.certifier.build_stall_messages());
            self.review_pause();
        }
        self.effects.multicast(reachable, messages);
    }

    /// Returns when the next proposal is due, if it waits for nothing else but a write.
    pub(super) fn get_proposal_time(&self) -> Option<Timestamp> {
        match self.proposal_wait {
            ProposalWait::Timer(due_at) => Some(due_at),
            ProposalWait::Input if self.effects.is_writing() => {
                Some(self.proposer.get_due_time(&self.view))
            }
            ProposalWait::Input | ProposalWait::Backlog(_) | ProposalWait::Quorum { .. } => None,
        }
    }

    fn schedule_next_poll(&mut self) {
        let needs_repair = self.synchronizer.get_pending_count() > 0
            || self.network_round > self.view.get_base_round() + 1
            || self.forwarder.is_busy()
            || self.attestations.is_busy(&self.view)
            || (matches!(self.proposal_wait, ProposalWait::Quorum { .. })
                && !self.view.timing.is_stalled(self.view.now));
        // A follower repairs no DAG, and the timer of its certificate requests suffices for retries.
        let needs_repair = (needs_repair && !self.follower_mode.is_active())
            || (self.is_serving_by_download() && self.mempool.get_own_bytes() > 0);
        let proposal_due_at = match self.proposal_wait {
            ProposalWait::Timer(due_at) | ProposalWait::Backlog(due_at) => Some(due_at),
            ProposalWait::Quorum { timeout_at, .. } => timeout_at,
            ProposalWait::Input => None,
        };
        let imprecise_deadlines = [
            needs_repair.then_some(self.schedule.next_repair_at),
            self.get_vertex_request_deadline(),
            self.batches.get_deadline().filter(|_| !self.follower_mode.is_active()),
        ];
        let slack = self.view.timing.get_timer_slack();
        let deadlines = [
            imprecise_deadlines.into_iter().flatten().min().map(|due_at| due_at + slack),
            proposal_due_at,
            self.recovery.get_deadline(),
            self.is_serving_by_download().then(|| self.follower_mode.get_request_time()),
            self.follower_peers.get_deadline(),
            self.effects.get_write_deadline(),
        ];
        let stall_check_at =
            self.schedule.last_stall_check_at + self.view.timing.get_stall_timeout();
        self.schedule.deadline = deadlines.into_iter().flatten().fold(stall_check_at, Ord::min);
    }
}
