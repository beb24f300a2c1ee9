//! Fetches the digest lists and the twins that pending vertices wait for (V1, V8).

use super::slot_fetcher::SlotFetcher;
use super::{ConsensusMessage, environment::Environment, intake::Intake, pending::Blocker};
use crate::Timestamp;
use rampart_types::{Round, ServerIndex, ServerSet, VertexId};
use std::collections::{BTreeMap, BTreeSet};

/// The number of digest lists of one round that are requested at once. The other vertices wait
/// for [`GUESS_WAIT_INTERVALS`], because these lists probably resolve them too.
const IMMEDIATE_LIST_COUNT: usize = 4;
/// That wait, in repair intervals.
const GUESS_WAIT_INTERVALS: u32 = 3;
/// The number of rounds below a missing twin that are requested with it.
const MAX_PREFETCH_ROUNDS: u64 = 8;

/// The pending vertices that reference versions other than this server's first ones.
#[derive(Default)]
pub struct TwinFetcher {
    forked_ids: BTreeSet<VertexId>,
    /// For each referenced round, the number of vertices that have needed a digest list.
    mismatch_counts: BTreeMap<Round, usize>,
    /// When the latest request for each twin times out.
    requested_until: BTreeMap<VertexId, Timestamp>,
    /// The slots that [`Self::prefetch_chains`] has requested.
    prefetched: BTreeMap<Round, ServerSet>,
}

impl TwinFetcher {
    /// Adds the forked vertices `ids`, and sends their requests that are due.
    pub fn request_changed(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        slots: &SlotFetcher,
        mut ids: Vec<VertexId>,
    ) {
        ids.sort_by_key(|id| environment.peers.get_round_trip(id.author));
        let guess_wait = environment.timing.get_repair_interval() * GUESS_WAIT_INTERVALS;
        for id in &ids {
            if self.forked_ids.insert(*id)
                && let Some(pending) = intake.pending.get_mut(id)
                && let Blocker::Mismatch { depth, .. } = pending.blocker
            {
                let count = self.mismatch_counts.entry(id.round - u64::from(depth)).or_default();
                *count += 1;
                if *count > IMMEDIATE_LIST_COUNT {
                    pending.retry.postpone(environment.now + guess_wait);
                }
            }
        }
        self.request_due(environment, intake, slots, ids);
    }

    /// Forgets what is not needed any more, and sends all requests that are due.
    pub fn request_all(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        slots: &SlotFetcher,
    ) {
        self.mismatch_counts = self.mismatch_counts.split_off(&environment.dag.get_floor());
        self.prefetched = self.prefetched.split_off(&environment.dag.get_floor());
        self.requested_until.retain(|_, until| *until > environment.now);
        let mut due_ids = Vec::new();
        self.forked_ids.retain(|id| {
            let Some(pending) = intake.pending.get_mut(id) else { return false };
            due_ids.extend(pending.retry.is_due(environment.now).then_some(*id));
            true
        });
        self.request_due(environment, intake, slots, due_ids);
    }

    fn request_due(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        slots: &SlotFetcher,
        ids: Vec<VertexId>,
    ) {
        if ids.is_empty() {
            return;
        }
        let (now, slack) = (environment.now, environment.timing.get_active_round_duration() / 2);
        let excluded = environment.get_excluded();
        let usable = environment.peers.get_reachable() - environment.get_ignored_suppliers();
        let mut balances: Vec<_> =
            environment.get_committee().iter().map(|it| intake.twins.get_balance(it)).collect();
        let has_balance = |peer: &ServerIndex| balances[peer.as_usize()] > 0;
        let mut suppliers: ServerSet = usable.iter().filter(has_balance).collect();
        for id in ids {
            let Some(pending) = intake.pending.get_mut(&id) else { continue };
            let mut sources = pending.sources;
            if !excluded.contains(id.author) {
                sources |= slots.get_sources(id.round, id.author);
            }
            sources &= match pending.blocker {
                Blocker::MissingAuthors => ServerSet::EMPTY,
                Blocker::Mismatch { .. } => usable,
                Blocker::MissingTwins(_) => suppliers,
            };
            pending.retry.restart_on_new_source(|| sources, now);
            if sources.is_empty() || !pending.retry.is_due(now) {
                continue;
            }
            let is_first_attempt = pending.retry.get_attempt_count() == 0;
            let Some(peer) =
                pending.retry.start_attempt(&mut environment.peers, sources, slack, now)
            else {
                continue;
            };
            match pending.blocker.clone() {
                Blocker::MissingAuthors => {}
                Blocker::Mismatch { depth, .. } => {
                    environment.counters.repair_request_count += 1;
                    let request = ConsensusMessage::ParentsRequest { vertex: id, depth };
                    environment.outbox.send(peer, request);
                }
                Blocker::MissingTwins(twins) => {
                    let balance = &mut balances[peer.as_usize()];
                    self.request_twins(
                        environment,
                        intake,
                        peer,
                        &twins,
                        is_first_attempt,
                        balance,
                    );
                    if *balance == 0 {
                        suppliers.remove(peer);
                    }
                }
            }
        }
    }

    /// Asks `peer` for up to `balance` of `twins`, and lowers `balance`. Many vertices name the same
    /// twins, so a first attempt omits those with an outstanding request. A later attempt does not,
    /// or a liar could attract every request.
    fn request_twins(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        peer: ServerIndex,
        twins: &[VertexId],
        is_first_attempt: bool,
        balance: &mut usize,
    ) {
        let timeout =
            environment.peers.get_round_trip(peer) + environment.timing.get_repair_interval();
        let mut requested_ids = Vec::new();
        for id in twins {
            let is_held =
                environment.dag.find_node(id).is_some() || intake.pending.add_source(id, peer);
            let is_outstanding = is_first_attempt
                && self.requested_until.get(id).is_some_and(|until| *until > environment.now);
            if !is_held && !is_outstanding && *balance > 0 {
                *balance -= 1;
                self.requested_until.insert(*id, environment.now + timeout);
                intake.request_version(environment, peer, *id);
                requested_ids.push(*id);
            }
        }
        self.prefetch_chains(environment, intake, peer, &requested_ids, balance);
    }

    /// Asks `peer` once for its first versions of the forked slots below `twins`, which are probably
    /// their ancestors. Following such a chain link by link costs two round trips a round.
    fn prefetch_chains(
        &mut self,
        environment: &mut Environment,
        intake: &mut Intake,
        peer: ServerIndex,
        twins: &[VertexId],
        balance: &mut usize,
    ) {
        let mut requests = BTreeMap::<Round, ServerSet>::new();
        for id in twins {
            let Some(fork_round) = environment.authors.get_equivocation_round(id.author) else {
                continue;
            };
            let lowest_round =
                fork_round.max(id.round - MAX_PREFETCH_ROUNDS).max(environment.dag.get_floor() + 1);
            for round in (lowest_round.0..id.round.0).rev().map(Round) {
                let versions =
                    environment.dag.get_round(round).map(|it| it.get_versions(id.author));
                if *balance == 0
                    || versions.is_some_and(|versions| versions.len() > 1)
                    || !self.prefetched.entry(round).or_default().insert(id.author)
                {
                    break;
                }
                *balance -= 1;
                requests.entry(round).or_default().insert(id.author);
            }
        }
        for (round, authors) in requests {
            intake.request_vertices(environment, peer, round, authors);
        }
    }
}
