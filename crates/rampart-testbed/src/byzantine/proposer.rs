//! Builds the vertices that an honest proposer would not sign.

use super::partial_batches::{EventSigner, PartialBatches, choose_holders, delay_acknowledgements};
use super::{Behaviour, LiarPlan, archive::Archive, build_envelope};
use bytes::Bytes;
use rampart_core::consensus::{Consensus, ConsensusConfig, Dag, DagRound};
use rampart_core::protocol::{ConsensusMessage, Envelope, Payload};
use rampart_core::{Context, Timestamp};
use rampart_types::{
    AuthorRate, BatchHeader, Digest, EdgeGroup, Federation, MAX_EDGES_PER_SERVER, Round,
    ServerIndex, ServerSet, Vertex, VertexBody, VertexId, hash_parents,
};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

/// The limit on the versions that are kept of one accomplice's round.
const MAX_VERSION_COUNT: usize = 8;

/// What the liars signed in one round, including versions that the inner DAG refuses.
#[derive(Default)]
struct RoundRecord {
    versions: BTreeMap<ServerIndex, Vec<Arc<Vertex>>>,
    /// The strong parents and their digests, for each own version.
    parent_digests: BTreeMap<Digest, (ServerSet, Vec<[u8; 32]>)>,
    /// The own batches that honest servers may fetch.
    payloads: BTreeMap<Digest, Bytes>,
}

/// A batch, and whether honest servers get it.
struct ProposedBatch {
    bytes: Bytes,
    is_revealed: bool,
}

/// Proposes on the DAG of a consensus machine that signs nothing itself.
pub(super) struct Proposer {
    plan: LiarPlan,
    /// Has the signer of [`LiarPlan::wrap_signer`].
    context: Context,
    round_interval: Duration,
    round: Round,
    proposed_at: Timestamp,
    /// The size of the largest batch that receivers acknowledge at once in `round`.
    batch_allowance: usize,
    records: BTreeMap<Round, RoundRecord>,
    /// Forwarded events for the next batch under [`Behaviour::BatchForAccomplices`].
    forwarded_events: Vec<u8>,
    partial_batches: PartialBatches,
    /// Messages that leave with the next vertex.
    pub attachments: Vec<ConsensusMessage>,
}

impl Proposer {
    pub fn new(
        plan: LiarPlan,
        context: Context,
        config: &ConsensusConfig,
        sign_event: EventSigner,
    ) -> Self {
        let rate =
            AuthorRate::for_receiver(&context.federation, config.federation_link_bytes_per_second);
        Self {
            plan,
            context,
            round_interval: config.round_interval,
            round: Round(0),
            proposed_at: Timestamp::ZERO,
            batch_allowance: 0,
            records: BTreeMap::new(),
            forwarded_events: Vec::new(),
            partial_batches: PartialBatches::new(sign_event, rate),
            attachments: Vec::new(),
        }
    }

    /// Keeps a liar's vertex, so that forks can reference it.
    pub fn store_version(&mut self, vertex: &Arc<Vertex>) {
        if vertex.round <= self.round + 2 {
            let record = self.records.entry(vertex.round).or_default();
            let versions = record.versions.entry(vertex.author).or_default();
            if versions.len() < MAX_VERSION_COUNT && !versions.contains(vertex) {
                versions.push(vertex.clone());
            }
        }
    }

    /// Adds forwarded events to the next batch, if they fit.
    pub fn store_forwarded_events(&mut self, events: &[u8]) {
        if self.forwarded_events.len() + events.len()
            <= self.context.federation.get_max_batch_bytes()
        {
            self.forwarded_events.extend(events);
        }
    }

    /// Returns the message with the Byzantine vertex `id`, which the inner DAG may have refused.
    pub fn find_version(&self, id: &VertexId) -> Option<ConsensusMessage> {
        let mut versions = self.records.get(&id.round)?.versions.get(&id.author)?.iter();
        versions.find(|vertex| vertex.get_id() == *id).cloned().map(ConsensusMessage::Vertex)
    }

    /// Answers a request for data that only the proposer has.
    pub fn answer_request(&self, request: &ConsensusMessage) -> Option<ConsensusMessage> {
        match *request {
            ConsensusMessage::ParentsRequest(ref request) if request.depth == 1 => {
                let (round, record) =
                    (request.vertex.round - 1, self.records.get(&request.vertex.round)?);
                let (authors, digests) = record.parent_digests.get(&request.vertex.digest)?;
                let parents = (authors.iter().zip(digests)).map(|(author, digest)| VertexId {
                    round,
                    author,
                    digest: Digest(*digest),
                });
                Some(request.build_reply(&request.find_differences(parents)))
            }
            ConsensusMessage::BatchRequest { header, .. } => {
                let bytes =
                    self.records.values().find_map(|record| record.payloads.get(&header.digest))?;
                Some(ConsensusMessage::Batch(Payload(bytes.clone())))
            }
            _ => None,
        }
    }

    /// Returns when the pacing interval ends, if that is after `now`.
    pub fn get_deadline(&self, now: Timestamp) -> Timestamp {
        Some(self.proposed_at + self.round_interval)
            .filter(|due| *due > now)
            .unwrap_or(Timestamp::MAX)
    }

    /// Signs the next round if it is due. Returns the messages that carry the first version, and
    /// the envelopes for peers.
    pub fn try_propose(
        &mut self,
        now: Timestamp,
        consensus: &Consensus,
        archive: &Archive,
    ) -> Option<(Vec<ConsensusMessage>, Vec<Envelope>)> {
        let (dag, federation) = (consensus.get_dag(), self.context.federation.clone());
        let round = dag.get_quorum_round() + 1;
        let is_due =
            now >= self.proposed_at + self.round_interval || dag.get_highest_round() >= round;
        let parents = dag.get_authors(round - 1) - self.plan.get_victims();
        let has_quorum = round == Round(1) || parents.len() >= federation.committee.get_quorum();
        if round <= self.round || !is_due || !has_quorum {
            return None;
        }
        (self.round, self.proposed_at) = (round, now);
        self.batch_allowance = self.partial_batches.get_allowance(&self.plan, now);
        self.records = self.records.split_off(&(round - 2 * federation.get_parameters().gc_depth));

        let previous = dag.get_round(round - 1);
        let unacknowledged = previous.map_or(ServerSet::EMPTY, |previous| {
            self.find_unacknowledged(consensus, previous, parents)
        });
        let mut body = VertexBody {
            round,
            author: self.context.own_index,
            edges: Vec::new(),
            suspected: match self.plan.has_behaviour(Behaviour::FalseReports) {
                true => self.plan.honest,
                false => ServerSet::EMPTY,
            },
            batch: None,
            coin_share: self.context.signer.sign_coin_share(round),
            day_certificate: None,
        };
        if self.plan.has_behaviour(Behaviour::Replay) {
            // An ended day's certificate, in every other round relabelled as the next day's.
            body.day_certificate = archive.day_certificate.clone();
            body.day_certificate
                .iter_mut()
                .for_each(|old| old.day = old.day + (round.0 % 2) as u32);
        }
        let versions: Vec<_> = (0..self.plan.get_version_count(round))
            .map(|version| {
                let parents = self.choose_authors(parents, version);
                let digests =
                    previous.map(|previous| self.choose_parents(previous, parents, version));
                let mut body = body.clone();
                body.edges.extend(digests.iter().map(|digests| EdgeGroup {
                    depth: 1,
                    parents,
                    unacknowledged: unacknowledged & parents,
                    parents_digest: hash_parents(digests),
                }));
                delay_acknowledgements(&self.plan, dag, &mut body);
                if self.plan.has_behaviour(Behaviour::WideVertices) {
                    add_weak_edges(dag, &federation, &mut body);
                }
                self.sign_version(body, digests, version, archive)
            })
            .collect();
        let envelopes = self.address_versions(&versions);
        let envelopes = self.partial_batches.withhold_batches(&self.plan, round, envelopes);
        Some((versions[0].clone(), envelopes))
    }

    /// Liars acknowledge each other's batches without having them.
    fn find_unacknowledged(
        &self,
        consensus: &Consensus,
        previous: &DagRound,
        parents: ServerSet,
    ) -> ServerSet {
        if self.plan.has_behaviour(Behaviour::NoAcks) {
            return parents;
        }
        let lacks_batch = |author: &ServerIndex| {
            let batch = previous.get_versions(*author)[0].vertex.batch;
            batch.is_some_and(|batch| !consensus.has_batch(&batch))
        };
        (parents & previous.batch_authors & self.plan.honest).iter().filter(lacks_batch).collect()
    }

    /// Twins omit different honest authors, so that they vote differently.
    fn choose_authors(&self, authors: ServerSet, version: usize) -> ServerSet {
        let spare_count =
            authors.len().saturating_sub(self.context.federation.committee.get_quorum());
        let honest = authors & self.plan.honest;
        let offset = (self.plan.derive_number(self.round.0) + version) % honest.len().max(1);
        let omitted = honest.iter().chain(honest.iter()).skip(offset);
        authors - omitted.take(if version == 0 { 0 } else { spare_count }).collect()
    }

    /// Fork `version` references the same fork of each liar, so it drags in all its ancestors.
    fn choose_parents(
        &self,
        previous: &DagRound,
        parents: ServerSet,
        version: usize,
    ) -> Vec<[u8; 32]> {
        let record = self.records.get(&(self.round - 1)).filter(|_| version > 0);
        let forks = record.into_iter().flat_map(|record| record.versions.values());
        let substitutes: Vec<VertexId> =
            forks.filter_map(|versions| Some(versions.get(version)?.get_id())).collect();
        previous.collect_digests(&parents, &substitutes)
    }

    fn choose_batch(&mut self, version: usize, archive: &Archive) -> Option<ProposedBatch> {
        let number =
            self.plan.derive_number(self.round.0) + self.context.own_index.as_usize() + version;
        let max_bytes = self.context.federation.get_max_batch_bytes();
        let (bytes, is_revealed) = if !self.forwarded_events.is_empty() {
            let is_hidden = self.plan.is_withholding(Behaviour::BatchForAccomplices, self.round);
            (std::mem::take(&mut self.forwarded_events).into(), !is_hidden)
        } else if choose_holders(&self.plan, self.round).is_some() {
            let certificate = archive.certificate.as_ref();
            let log_size = certificate.map(|it| it.checkpoint.log_size).unwrap_or_default();
            (
                self.partial_batches.build_batch(
                    &self.plan,
                    self.round,
                    log_size,
                    self.batch_allowance,
                )?,
                true,
            )
        } else if self.plan.has_behaviour(Behaviour::WithholdBatches) {
            (number.to_le_bytes().repeat(32).into(), false)
        } else if self.plan.has_behaviour(Behaviour::ForgeBatches) {
            (archive.forge_payload(number)?, true)
        } else if self.plan.is_withholding(Behaviour::Flood, self.round) {
            (archive.fill_payload(number, max_bytes)?, true)
        } else if self.plan.is_withholding(Behaviour::FloodWithinRules, self.round) {
            (archive.fill_payload(number, self.batch_allowance)?, true)
        } else if self.plan.has_behaviour(Behaviour::Replay) || version == 1 {
            (archive.choose_payload(number)?, true)
        } else {
            return None;
        };
        Some(ProposedBatch { bytes, is_revealed })
    }

    /// Returns the messages that carry one version.
    fn sign_version(
        &mut self,
        mut body: VertexBody,
        parent_digests: Option<Vec<[u8; 32]>>,
        version: usize,
        archive: &Archive,
    ) -> Vec<ConsensusMessage> {
        let batch = self.choose_batch(version, archive);
        body.batch = batch.as_ref().map(|batch| BatchHeader::compute(&batch.bytes));
        if let Some(header) = body.batch.filter(|_| version == 0) {
            self.partial_batches.charge_batch(header, self.proposed_at);
        }
        // The bits of the version number make the bodies differ.
        if version > 0 {
            body.suspected = ServerSet::from_words([version as u64].into_iter());
        }
        let vertex = Arc::new(Vertex::new(body, |digest| self.context.signer.sign_vertex(digest)));
        self.store_version(&vertex);
        let record = self.records.entry(self.round).or_default();
        record.parent_digests.extend(
            parent_digests
                .map(|digests| (*vertex.get_digest(), (vertex.get_strong_parents(), digests))),
        );
        let mut messages = vec![ConsensusMessage::Vertex(vertex.clone())];
        if let (Some(header), Some(ProposedBatch { bytes, is_revealed: true })) =
            (vertex.batch, batch)
        {
            record.payloads.insert(header.digest, bytes.clone());
            messages.push(ConsensusMessage::Batch(Payload(bytes)));
        }
        messages
    }

    /// Accomplices get all versions. Each part of the honest servers gets a different one first.
    fn address_versions(&mut self, versions: &[Vec<ConsensusMessage>]) -> Vec<Envelope> {
        let attachments = std::mem::take(&mut self.attachments);
        let build = |recipients, first_index, count| {
            let chosen = versions.iter().cycle().skip(first_index).take(count).flatten();
            build_envelope(recipients, attachments.iter().chain(chosen).cloned())
        };
        if versions.len() == 1 {
            return vec![build(self.plan.get_peers(), 0, 1)];
        }
        let count = if self.plan.has_behaviour(Behaviour::ForkBomb) { versions.len() } else { 1 };
        (0..versions.len())
            .map(|index| build(self.plan.choose_recipients(index, versions.len()), index, count))
            .chain([build(self.plan.get_accomplices(), 0, versions.len().min(MAX_VERSION_COUNT))])
            .collect()
    }
}

/// Spreads the edges that `body` may still have over all deeper rounds above the floor of `dag`.
fn add_weak_edges(dag: &Dag, federation: &Federation, body: &mut VertexBody) {
    let gc_depth = federation.get_parameters().gc_depth as u16;
    let edge_count: usize = body.edges.iter().map(|group| group.parents.len()).sum();
    let mut spare_count =
        (MAX_EDGES_PER_SERVER * federation.committee.get_size()).saturating_sub(edge_count);
    let group_size = spare_count.div_ceil(gc_depth.into());
    for depth in body.edges.last().map_or(1, |group| group.depth) + 1..=gc_depth {
        let round = body.round - depth.into();
        let Some(vertices) = dag.get_round(round).filter(|_| round > dag.get_floor()) else {
            return;
        };
        let parents: ServerSet =
            vertices.authors.iter().take(group_size.min(spare_count)).collect();
        if parents.is_empty() {
            return;
        }
        spare_count -= parents.len();
        let parents_digest = hash_parents(&vertices.collect_digests(&parents, &[]));
        body.edges.push(EdgeGroup { depth, parents, unacknowledged: parents, parents_digest });
    }
}
