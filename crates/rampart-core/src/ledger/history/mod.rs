//! Reads sealed stripes from peers, repairs this member's shards, and prunes segments (H3 to H5, H7).
//! See `docs/pruning.md`.

mod fragment_server;
mod pruner;
mod shard_check;
mod shard_rebuild;
mod shard_repair;
mod shard_reports;
mod shard_survey;
mod stripe;
mod stripe_assembly;
mod stripe_fetcher;

pub use pruner::{DiskUsage, RETAINED_SEGMENT_COUNT, compute_reserve};
pub use shard_reports::ShardStatus;
pub use stripe::SealedStripe;
pub(super) use stripe_fetcher::StripeFetcher;

use super::effects::Effects;
use super::job::{StoreJob, StoreResult, Work};
use super::joining::Joining;
use super::log::Log;
use super::sealing::{Goal, HistoryStores};
use super::sync::Sources;
use super::{LedgerConfig, LedgerOutput};
use crate::link::PeerDirectory;
use crate::protocol::{FragmentReply, FragmentRequest, ShardReport};
use crate::{Context, LinkEvent, Timestamp};
use fragment_server::{FragmentServer, ServingStep};
use pruner::{Pruner, PruningStep};
use rampart_types::api::StorageStatus;
use rampart_types::{MemberId, Position, ServerIndex};
use shard_repair::{RepairStep, ShardRepair};
use shard_reports::ShardReports;
use shard_survey::{ShardSurvey, SurveyStep};
use std::{collections::BTreeMap, time::Duration};
use stripe_fetcher::{FetchStep, OwnReadStep};

/// The wait after a failed read or write of a job.
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The request timeouts without new data after which a reader learns that the peers have not supplied its stripe.
const READ_TIMEOUT_COUNT: u32 = 20;

/// What a job returns to its component.
pub(super) enum Step {
    Fetch(FetchStep),
    OwnRead(OwnReadStep),
    Serving(ServingStep),
    Repair(RepairStep),
    Survey(SurveyStep),
    Pruning(PruningStep),
}

fn start_job(
    stores: &HistoryStores,
    effects: &mut Effects,
    run: impl FnOnce(&Context, &HistoryStores) -> Step + Send + 'static,
) {
    effects.start_job(Work::History(StoreJob::new(stores, run)));
}

/// What the components read and use in one poll.
struct Scope<'a> {
    stores: &'a HistoryStores,
    goal: &'a Goal,
    log: &'a Log,
    directory: &'a PeerDirectory,
    sources: &'a mut Sources,
    effects: &'a mut Effects,
}

pub(super) struct History {
    /// `None` for a store that seals nothing.
    stores: Option<HistoryStores>,
    member_id: Option<MemberId>,
    pub fetcher: StripeFetcher,
    server: FragmentServer,
    repair: ShardRepair,
    survey: ShardSurvey,
    reports: ShardReports,
    pub shard_status: ShardStatus,
    pruner: Pruner,
    /// The earliest deadline of each [`super::LedgerInput::ReadStripe`] without a result.
    reads: BTreeMap<Position, Timestamp>,
    read_timeout: Duration,
    replay_window: u64,
}

impl History {
    pub fn new(
        context: &Context,
        config: &LedgerConfig,
        log: &Log,
        (member_id, seed): (Option<MemberId>, u64),
    ) -> Self {
        let stores = log.store.get_history_stores();
        Self {
            member_id,
            fetcher: StripeFetcher::new(context, config, stores.clone()),
            server: FragmentServer::new(config),
            repair: ShardRepair::new(config, seed),
            survey: ShardSurvey::default(),
            reports: ShardReports::default(),
            shard_status: ShardStatus::default(),
            pruner: Pruner::new(context, config),
            reads: BTreeMap::new(),
            read_timeout: config.request_timeout * READ_TIMEOUT_COUNT,
            replay_window: context.federation.get_parameters().replay_window,
            stores,
        }
    }

    pub fn get_status(&self, log: &Log) -> StorageStatus {
        StorageStatus {
            missing_shard_count: self.repair.count_missing_shards(),
            unchecked_shard_count: (log.control.get_state())
                .map_or(0, |state| self.repair.count_unchecked_shards(state)),
            shard_error: (self.fetcher.find_void_stripe())
                .map(|position| {
                    format!(
                        "a resume has voided an erasure order for the stripe at position {position}; repeat that order"
                    )
                })
                .or_else(|| self.repair.error.clone()),
            ..self.pruner.get_status()
        }
    }

    /// Returns whether the backfill may store another segment. A repair of shards that makes progress
    /// goes first, except for the entries that a retry of a recent event needs.
    pub fn has_room_for_segment(&self) -> bool {
        let is_repairing = self.repair.lacks_shards() && self.repair.error.is_none();
        let lacks_recent_entries = |it: &HistoryStores| {
            it.log.get_first_position() + self.replay_window > it.log.get_log_size()
        };
        self.pruner.has_room_for_segment()
            && (!is_repairing || self.stores.as_ref().is_some_and(lacks_recent_entries))
    }

    /// Returns whether the file system has more free space than its reserve.
    pub fn has_room_for_shard(&self) -> bool {
        !self.pruner.is_disk_full()
    }

    /// Returns whether this member has read back the tables, fragments, snapshot and unsealed
    /// entries that H7 requires for the active assignment.
    pub fn has_verified_history(&self, log: &Log) -> bool {
        let Some(stores) = &self.stores else { return true };
        // No repair copies the shards of a void order, so their holders must stay.
        self.fetcher.find_void_stripe().is_none()
            && self.build_goal(log).is_some_and(|it| self.repair.has_verified_history(stores, &it))
    }

    fn build_goal(&self, log: &Log) -> Option<Goal> {
        Some(Goal { control_state: log.control.get_state()?.clone(), member_id: self.member_id })
    }

    pub fn start_read(&mut self, position: Position, now: Timestamp) {
        self.reads.insert(position, now + self.read_timeout);
    }

    pub fn handle_link(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.reports.handle_link(peer, event);
    }

    pub fn handle_shard_report(&mut self, sender: ServerIndex, report: ShardReport) {
        self.reports.handle_report(sender, report);
    }

    pub fn handle_request(
        &mut self,
        peer: ServerIndex,
        request: FragmentRequest,
        effects: &mut Effects,
    ) {
        self.server.queue_request(peer, request, effects);
    }

    pub fn handle_reply(
        &mut self,
        sender: ServerIndex,
        reply: FragmentReply,
        effects: &mut Effects,
    ) {
        self.repair.handle_reply(sender, &reply);
        self.fetcher.handle_fragments(sender, reply, effects);
    }

    /// A failure of the stores halts nothing. The step is repeated.
    pub fn handle_result(
        &mut self,
        StoreResult(step): StoreResult<Step>,
        joining: &mut Joining,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        match *step {
            Step::Fetch(step) => self.fetcher.handle_step(step, joining, sources, effects),
            Step::OwnRead(step) => self.fetcher.handle_own_read(step),
            Step::Serving(step) => self.server.handle_step(step, effects),
            Step::Repair(step) => self.repair.handle_step(step, joining, sources, effects),
            Step::Survey(step) => {
                self.repair.merge_record(self.survey.handle_step(step, effects.now))
            }
            Step::Pruning(step) => self.pruner.handle_step(step, &mut self.repair, effects.now),
        }
    }

    /// It must follow all calls of [`StripeFetcher::request_stripe`] in a poll.
    pub fn poll(
        &mut self,
        (log, directory): (&Log, &PeerDirectory),
        joining: &Joining,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        self.reads.retain(|position, deadline| {
            let stripe = self.fetcher.request_stripe(*position);
            let is_pending = stripe.is_none()
                && !(effects.check_deadline(*deadline)
                    && self.fetcher.check_inactivity(*position, self.read_timeout, effects));
            if !is_pending {
                effects.outputs.push(LedgerOutput::Stripe(*position, stripe));
            }
            is_pending
        });
        let Some(stores) = &self.stores else { return };
        let is_pruned = stores.log.get_first_position() > Position(1);
        let Some(goal) = &self.build_goal(log) else {
            return self.shard_status.is_awaiting_shards = is_pruned && self.member_id.is_some();
        };
        let scope = &mut Scope { stores, goal, log, directory, sources, effects };
        self.server.poll(scope, &mut self.fetcher);
        self.repair.update_restoration(scope);
        self.survey.poll(scope, self.repair.get_record());
        let is_member = !goal.get_fragment_indexes().is_empty();
        let is_surveying = is_member && is_pruned && self.survey.is_pending();
        let lacks_shards = self.repair.lacks_shards()
            || (is_pruned && stores.shards.shards.get_revision().is_none());
        let is_known = lacks_shards || !(is_surveying || joining.is_far_behind());
        let has_all_entries = !is_pruned && !joining.is_far_behind();
        let own_report =
            (is_member && is_known).then_some(ShardReport { lacks_shards, has_all_entries });
        let has_lost_shards = self.repair.is_restoring()
            || (is_member && is_pruned && stores.shards.shards.has_unconfirmed_location());
        self.shard_status = self.reports.poll(scope, own_report, has_lost_shards);
        self.shard_status.is_awaiting_shards |= is_surveying && !self.repair.is_restoring();
        // The link belongs to catch-up first, and a resume may void the seals of an earlier epoch.
        let may_download = !joining.is_lagging() && !self.pruner.is_disk_full();
        if log.has_reached_epoch() {
            self.repair.poll(scope, &mut self.fetcher, may_download);
        }
        self.pruner.poll(scope, joining.is_backfilling());
        self.fetcher.legacy_peers = self.reports.collect_legacy_peers(scope);
        self.fetcher.poll(scope);
    }
}
