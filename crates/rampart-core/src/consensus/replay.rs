//! Computes, without a network, the commits that stored parts of a DAG decide (R6).

use super::committer::{CoinExchange, Committer};
use super::{ConsensusCounters, Dag};
use crate::protocol::{Commit, Payload, WalContents, WalRecord};
use crate::{Context, InvalidSigners};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    Batch, BatchHeader, CertifiedState, CommitIndex, CommitRules, Epoch, MAX_SERVER_COUNT,
    ResumeState, Round, ServerIndex, Vertex, VertexId,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The limit on the versions of one (round, author) in another server's excerpt. A replay takes
/// quadratic time in their number. It is four times the size of the largest committee.
const MAX_VERSION_COUNT: usize = 4 * MAX_SERVER_COUNT;

/// An excerpt that is too expensive to replay.
#[derive(Debug, thiserror::Error)]
#[error(
    "server {author} has more than {MAX_VERSION_COUNT} versions of its vertex of round {round}"
)]
pub struct TooManyVersions {
    author: ServerIndex,
    round: Round,
}

/// Vertices and batches of one server. A replay verifies all that it uses of them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct DagExcerpt {
    /// The signed epoch, which also names the configuration (M1).
    epoch: Epoch,
    /// Selects the rules of the first commit. Later ones follow the previous commit's.
    is_legacy: bool,
    /// Each vertex with its twin parents, in the order of acceptance.
    vertices: Vec<(Arc<Vertex>, Vec<VertexId>)>,
    batches: Vec<Payload>,
}

impl DagExcerpt {
    /// Fails if an excerpt from an untrusted source must not be applied.
    pub fn check_limits(&self) -> Result<(), TooManyVersions> {
        let mut version_counts = BTreeMap::<_, usize>::new();
        for (vertex, _) in &self.vertices {
            let count = version_counts.entry((vertex.round, vertex.author)).or_default();
            *count += 1;
            if *count > MAX_VERSION_COUNT {
                return Err(TooManyVersions { author: vertex.author, round: vertex.round });
            }
        }
        Ok(())
    }
}

impl From<&WalContents> for DagExcerpt {
    fn from(wal: &WalContents) -> Self {
        let (epoch, is_legacy) =
            (WalRecord::find_epoch(&wal.records).unwrap_or_default(), wal.is_legacy());
        let mut excerpt = Self { epoch, is_legacy, ..Self::default() };
        for record in wal.records.iter().cloned() {
            match record {
                WalRecord::Vertex { vertex, twin_parents } => {
                    excerpt.vertices.push((vertex, twin_parents))
                }
                WalRecord::Batch { payload, .. } => excerpt.batches.push(payload),
                _ => {}
            }
        }
        excerpt
    }
}

/// The commits that follow a stored log.
pub struct CommitReplay {
    context: Context,
    /// The index, GC round and resume state of the last stored or replayed commit.
    tip: Option<(CommitIndex, Round, ResumeState)>,
    /// Whether a certificate fixes the commit rules. Otherwise an excerpt selects them.
    has_certified_rules: bool,
    pub commits: Vec<Commit>,
    /// The parts of the applied excerpts that produce `commits` again.
    pub excerpts: Vec<DagExcerpt>,
}

impl CommitReplay {
    /// Starts after `head`, whose epoch and configuration must be those of `context`.
    pub fn new(context: Context, head: Option<CertifiedState>) -> Self {
        let tip = head.map(|CertifiedState { certificate, resume_state }| {
            (certificate.checkpoint.commit_index, certificate.checkpoint.gc_round, resume_state)
        });
        Self {
            context,
            has_certified_rules: tip.is_some(),
            tip,
            commits: Vec::new(),
            excerpts: Vec::new(),
        }
    }

    /// Returns the index of the last stored or replayed commit.
    pub fn get_index(&self) -> CommitIndex {
        self.tip.as_ref().map_or(CommitIndex(0), |(index, ..)| *index)
    }

    /// Adds the further commits that `excerpt` decides and has all batches of.
    ///
    /// Returns the round of this server's last vertex in `excerpt` if a gap separates it from the
    /// log. The server may then have signed commits that the replay lacks.
    pub fn apply_excerpt(&mut self, excerpt: &DagExcerpt) -> Option<Round> {
        let federation = self.context.federation.clone();
        let own_vertex = (excerpt.vertices.iter().map(|(vertex, _)| vertex))
            .filter(|vertex| vertex.author == self.context.own_index)
            .max_by_key(|vertex| vertex.round);
        let [excerpt_dag, own_dag] =
            [excerpt.epoch, federation.get_signed_epoch()].map(Epoch::split_configuration);
        if excerpt_dag != own_dag {
            return own_vertex.filter(|_| excerpt_dag > own_dag).map(|it| it.round);
        }
        let (index, gc_round, resume_state) = self.tip.clone().unwrap_or_else(|| {
            let rules = if excerpt.is_legacy { CommitRules::Legacy } else { CommitRules::Current };
            (CommitIndex(0), Round(0), ResumeState { rules, ..ResumeState::default() })
        });
        let mut dag = Dag::new(federation.committee);
        dag.raise_floor(gc_round, gc_round);
        let vertices = insert_valid_vertices(&self.context, &mut dag, &excerpt.vertices);
        let mut used = DagExcerpt { vertices, batches: Vec::new(), ..*excerpt };
        let payloads: BTreeMap<_, _> = excerpt
            .batches
            .iter()
            .map(|payload| (BatchHeader::compute(&payload.0), payload))
            .collect();
        // On a DAG of the current rules, the legacy ones can order a batch that nobody has verified.
        let is_unverified = resume_state.rules == CommitRules::Legacy && !self.has_certified_rules;
        let verifier = self.context.verifier.clone();
        let decode_batch = |header| {
            let batch = Batch::decode(&federation.id, payloads.get(&header)?.0.clone()).ok()?;
            let events: Vec<_> = batch.events.iter().filter(|_| is_unverified).collect();
            verifier.find_invalid_events(&events).is_empty().then(|| Arc::new(batch))
        };
        let (mut committer, mut coins) = (Committer::new(), CoinExchange::default());
        committer.resume_at(index, gc_round, &resume_state);
        let counters = &mut ConsensusCounters::default();
        let mut invalid_signers = InvalidSigners::default();
        while let Some(ordered) = committer.pop_commit(&federation, &dag, counters, |round| {
            coins.find_coin_blocking(&self.context, &dag, round, &mut invalid_signers)
        }) {
            let batches = ordered.batches.iter().map(|batch| decode_batch(batch.header));
            let Some(batches) = batches.collect::<Option<Vec<_>>>() else { break };
            used.batches.extend(batches.iter().map(|batch| Payload(batch.bytes.clone())));
            self.tip = Some((ordered.index, ordered.gc_round, ordered.resume_state.clone()));
            self.commits.push(ordered.into_commit(batches, None));
        }
        if self.get_index() > index {
            self.excerpts.push(used);
        }
        let is_detached = |id: &VertexId| id.round > gc_round && dag.find_node(id).is_none();
        own_vertex.map(|vertex| vertex.get_id()).filter(is_detached).map(|id| id.round)
    }
}

/// Inserts and returns those of `vertices` that are valid and whose parents are among them.
fn insert_valid_vertices(
    context: &Context,
    dag: &mut Dag,
    vertices: &[(Arc<Vertex>, Vec<VertexId>)],
) -> Vec<(Arc<Vertex>, Vec<VertexId>)> {
    let mut vertices = vertices.to_vec();
    vertices.retain(|(vertex, twin_parents)| {
        vertex.round > dag.get_floor()
            && vertex.validate(&context.federation).is_ok()
            && are_distinct_edges(vertex, twin_parents)
    });
    let signed: Vec<_> = vertices.iter().map(|(vertex, _)| &**vertex).collect();
    if !context.verifier.find_invalid_vertices(&signed).is_empty() {
        return Vec::new();
    }
    // A vertex that a recovery has fetched again follows its children in the write-ahead log.
    vertices.sort_by_key(|(vertex, _)| vertex.round);
    vertices.retain(|(vertex, twin_parents)| dag.try_restore(vertex, twin_parents));
    vertices
}

/// The edge hashes cover a twin parent only if it is the only one of a referenced (round, author).
fn are_distinct_edges(vertex: &Vertex, twin_parents: &[VertexId]) -> bool {
    let mut slots = BTreeSet::new();
    twin_parents.iter().all(|parent| {
        let mut groups = vertex.edges.iter();
        slots.insert((parent.round, parent.author))
            && groups.any(|group| {
                vertex.get_parent_round(group) == parent.round
                    && group.parents.contains(parent.author)
            })
    })
}
