//! Builds the consensus machine from the write-ahead log and the stored checkpoint (R1).

use super::*;
use crate::Context;
use crate::consensus::common::{ConsensusConfig, Effects, Timing, View};
use crate::consensus::dag::Authors;
use crate::link::{DownlinkMeter, PeerTable};
use crate::protocol::{WalContents, WalRecord};
use rampart_types::{Batch, CertifiedState, Committee};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{mem::discriminant, sync::Arc};

impl Consensus {
    /// Restores a server. `head` is the state at which its stored log ends, and `seed` is random.
    pub fn new(
        context: Context,
        config: ConsensusConfig,
        wal: WalContents,
        head: Option<CertifiedState>,
        seed: [u8; 32],
        now: Timestamp,
    ) -> Self {
        let committee = context.federation.committee;
        let authors = restore_authors(&context, &wal.records);
        let own_vertex = authors.get_latest_vertex(context.own_index).map(|vertex| vertex.get_id());
        let mut random = ChaCha8Rng::from_seed(seed);
        let effects = Effects::new(random.next_u64());
        let mut consensus = Self {
            recovery: Recovery::new(
                context.federation.clone(),
                &wal,
                own_vertex,
                random.next_u64(),
            ),
            synchronizer: Synchronizer::new(committee, random.next_u64()),
            attestations: Attestations::new(committee, &wal.records),
            batches: Availability::new(&config, &context.federation, || random.next_u64()),
            batch_pauses: Default::default(),
            link_rates: LinkRates::new(&config, &context.federation),
            forwarder: Forwarder::new(committee, || random.next_u64()),
            relay: Relay::new(committee),
            proposer: Proposer::new(committee),
            proposal_wait: ProposalWait::Input,
            slow_disks: SlowDisks::default(),
            coins: CoinExchange::default(),
            committer: Committer::new(),
            delivery: Delivery::default(),
            certifier: Certifier::default(),
            invalid_signers: Default::default(),
            share_check_count: 0,
            catch_up: Default::default(),
            follower_mode: FollowerMode::new(committee),
            follower_peers: FollowerPeers::default(),
            has_abandoned_batches: false,
            is_short_of_cpu_time: false,
            is_chain_throttled: false,
            own_vertex_lag: 0,
            own_vertex_age: Default::default(),
            freshness: Freshness::new(context.own_index, committee.get_quorum(), random.next_u64()),
            mempool: Mempool::new(&config, &context.federation, random.next_u64()),
            first_own_commit: None,
            downlink: DownlinkMeter::new(committee, config.upload_bytes_per_second),
            schedule: Schedule {
                last_stall_check_at: now,
                certified_at: now,
                ..Schedule::default()
            },
            unreplayed_vertices: Vec::new(),
            unreplayed_charges: BTreeMap::new(),
            stored: StoredCommit::default(),
            network_round: Round(0),
            load_meter: LoadMeter::new(committee, now),
            lateness_meter: super::lateness::LatenessMeter::new(committee),
            reported_admission: None,
            write_ahead_bytes: config.write_ahead_bytes,
            view: View {
                context,
                now,
                dag: Dag::new(committee),
                authors,
                peers: PeerTable::new(committee),
                followers: Default::default(),
                cpu_shortage: Default::default(),
                timing: Timing::new(config, now),
            },
            effects,
        };
        if consensus.recovery.is_recovering() {
            consensus.recovery.start_recovering(&consensus.view, &mut consensus.effects);
        }
        if let Some(head) = head {
            consensus.advance_to_stored(&head);
        }
        if !consensus.recovery.is_suspended() && wal.get_epoch().is_none() {
            let [epoch, _] = consensus.recovery.to_records();
            consensus.effects.append_record(epoch);
        }
        if !(consensus.recovery.is_suspended() && wal.is_legacy()) {
            consensus.replay_records(wal.records);
        }
        consensus
    }

    fn replay_records(&mut self, records: Vec<WalRecord>) {
        let floor = self.view.dag.get_floor();
        for record in records.into_iter().filter(|record| record.get_round() > floor) {
            match record {
                WalRecord::Batch { round, payload } => {
                    if let Ok(batch) = Batch::decode(&self.view.context.federation.id, payload.0) {
                        self.batches.restore_batch(Arc::new(batch), round);
                    }
                }
                WalRecord::Vertex { vertex, twin_parents } => {
                    self.unreplayed_vertices.push((vertex, twin_parents))
                }
                WalRecord::TwinCharge { id, charge } => {
                    // A twin that was still pending at an earlier restart has been charged twice.
                    let charges = self.unreplayed_charges.entry(id).or_default();
                    charges.retain(|it| discriminant(it) != discriminant(&charge));
                    charges.push(charge);
                }
                _ => {}
            }
        }
        self.replay_vertices();
    }

    /// Accepts the vertices of the write-ahead log whose parents are accepted or collected. The
    /// others wait, because a damaged log ends before their rounds and no peer may have them.
    pub(super) fn replay_vertices(&mut self) {
        let floor = self.view.dag.get_floor();
        let vertices = std::mem::take(&mut self.unreplayed_vertices).into_iter();
        for (vertex, twin_parents) in vertices.filter(|(vertex, _)| vertex.round > floor) {
            if self.view.dag.try_restore(&vertex, &twin_parents) {
                self.synchronizer.observe_acceptance(&self.view, &vertex);
                self.attestations.observe_acceptance(&self.view, &vertex);
                for charge in self.unreplayed_charges.remove(&vertex.get_id()).unwrap_or_default() {
                    self.synchronizer.restore_charge(&vertex, charge);
                    self.attestations.restore_charge(&self.view, &vertex, charge);
                }
                let Self { view, effects, .. } = self;
                self.batches.restore_vertex(view, effects, &vertex);
            } else {
                self.unreplayed_vertices.push((vertex, twin_parents));
            }
        }
        self.unreplayed_charges.retain(|id, _| id.round > floor);
        self.attestations.replay_records(&self.view);
    }
}

/// Returns the authors' state in `records`.
fn restore_authors(context: &Context, records: &[WalRecord]) -> Authors {
    let all = replay_authors(context.federation.committee, records.iter());
    // Release 0.2.0 stored a peer's latest vertex whatever its round.
    let is_kept = |record: &&WalRecord| match record {
        WalRecord::LatestVertex(it) => {
            it.author == context.own_index || !all.is_far_ahead(it.round)
        }
        _ => true,
    };
    replay_authors(context.federation.committee, records.iter().filter(is_kept))
}

fn replay_authors<'a>(
    committee: Committee,
    records: impl Iterator<Item = &'a WalRecord>,
) -> Authors {
    let mut authors = Authors::new(committee);
    for record in records {
        match record {
            WalRecord::Vertex { vertex, .. } | WalRecord::LatestVertex(vertex) => {
                authors.observe_vertex(vertex)
            }
            WalRecord::EarlierExclusion(exclusion) => authors.restore_exclusion(*exclusion),
            WalRecord::Equivocation(equivocation) => {
                authors.restore_equivocation(equivocation.clone())
            }
            _ => {}
        }
    }
    authors
}
