//! DAGs written as text, for tests.
//!
//! A line is `ROUNDS: VERTEX ...`, where `ROUNDS` is `3` or `3-6`. A vertex is `NAME[+][*][<PARENTS]`.
//! A name is a letter, with one `'` for each twin. `+` adds a batch, and `*` a day certificate,
//! whose proof depends on the number of `*`.
//! Without `<`, the parents are the unprimed vertices of the previous round. A lowercase parent is
//! not acknowledged, and `/2:AB` after the parents adds weak edges to round 2.

use super::{Committer, OrderedCommit, Wave, permute_authors};
use crate::consensus::common::ConsensusCounters;
use crate::consensus::dag::Dag;
use rampart_types::crypto::deal_federation;
use rampart_types::*;
use rand::SeedableRng;
use std::collections::BTreeMap;
use std::sync::Arc;

pub fn create_federation(
    server_count: usize,
    wave_length: u64,
    leader_slot_count: u64,
) -> Federation {
    let parameters =
        Parameters { wave_length, leader_slot_count, gc_depth: 12, ..Parameters::default() };
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    Federation::new(deal_federation(server_count, parameters, None, &mut random).0).unwrap()
}

/// Returns a checkpoint from which a committer resumes after `commit`.
pub fn build_checkpoint(commit: &OrderedCommit) -> Checkpoint {
    Checkpoint {
        commit_index: commit.index,
        gc_round: commit.gc_round,
        log_size: Position(0),
        log_root: Digest::default(),
        day: Day(0),
        committee_digest: Digest::default(),
        resume_digest: commit.resume_state.compute_digest(),
    }
}

fn parse_author(name: &str) -> ServerIndex {
    ServerIndex(u16::from(name.as_bytes()[0].to_ascii_uppercase() - b'A'))
}

fn split_names(text: &str) -> Vec<String> {
    let mut names = Vec::<String>::new();
    for character in text.chars() {
        match character {
            '\'' => names.last_mut().unwrap().push(character),
            _ => names.push(character.to_string()),
        }
    }
    names
}

pub struct TextDag {
    /// In the order of the text.
    pub vertices: Vec<Arc<Vertex>>,
    by_name: BTreeMap<(Round, String), Arc<Vertex>>,
}

impl TextDag {
    pub fn parse(federation: &Federation, text: &str) -> Self {
        let mut dag = Self { vertices: Vec::new(), by_name: BTreeMap::new() };
        for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (rounds, vertices) = line.split_once(':').unwrap();
            let (first, last) = rounds.split_once('-').unwrap_or((rounds, rounds));
            for round in first.parse().unwrap()..=last.parse().unwrap() {
                for vertex in vertices.split_whitespace() {
                    dag.add_vertex(federation, Round(round), vertex);
                }
            }
        }
        dag
    }

    /// Returns the name of `id`, such as `1A'`.
    pub fn get_name(&self, id: &VertexId) -> String {
        let ((round, name), _) =
            self.by_name.iter().find(|(_, vertex)| vertex.get_id() == *id).unwrap();
        format!("{round}{name}")
    }

    /// Returns the name of the vertex that proposes `header`.
    pub fn get_batch_name(&self, header: BatchHeader) -> String {
        self.get_name(
            &self.vertices.iter().find(|vertex| vertex.batch == Some(header)).unwrap().get_id(),
        )
    }

    fn add_vertex(&mut self, federation: &Federation, round: Round, text: &str) {
        let previous_names =
            self.by_name.keys().filter(|(other, name)| *other + 1 == round && name.len() == 1);
        let default_parents: String = previous_names.map(|(_, name)| name.as_str()).collect();
        let (label, parents) = text.split_once('<').unwrap_or((text, &default_parents));
        let name = label.trim_end_matches(['+', '*']);
        let groups = parents.split('/').filter(|group| !group.is_empty()).map(|group| match group
            .split_once(':')
        {
            Some((parent_round, names)) => {
                self.build_group(round, Round(parent_round.parse().unwrap()), names)
            }
            None => self.build_group(round, round - 1, group),
        });
        let body = VertexBody {
            round,
            author: parse_author(name),
            edges: groups.collect(),
            suspected: ServerSet::EMPTY,
            batch: label
                .contains('+')
                .then(|| BatchHeader::compute(format!("{round}{name}").as_bytes())),
            coin_share: SignatureShare([name.len() as u8; 96]),
            day_certificate: label.contains('*').then(|| {
                let quorum = QuorumSignature { signers: vec![0], signature: BlsSignature([0; 48]) };
                let proof_digest = Digest([label.matches('*').count() as u8; 32]);
                Box::new(DayCertificate { day: Day(0), proof_digest, quorum })
            }),
        };
        let vertex = Arc::new(Vertex::new(body, |_| Signature::default()));
        vertex.validate(federation).unwrap();
        self.vertices.push(vertex.clone());
        self.by_name.insert((round, name.to_string()), vertex);
    }

    fn build_group(&self, round: Round, parent_round: Round, text: &str) -> EdgeGroup {
        let mut names = split_names(text);
        names.sort_by_key(|name| parse_author(name));
        let get_digest =
            |name: &String| self.by_name[&(parent_round, name.to_uppercase())].get_digest().0;
        let lowercase_names = names.iter().filter(|name| name.as_bytes()[0].is_ascii_lowercase());
        EdgeGroup {
            depth: (round.0 - parent_round.0) as u16,
            parents: names.iter().map(|name| parse_author(name)).collect(),
            unacknowledged: lowercase_names.map(|name| parse_author(name)).collect(),
            parents_digest: hash_parents(&names.iter().map(get_digest).collect::<Vec<_>>()),
        }
    }
}

/// One server's view: it accepts vertices in any order and commits, with garbage collection.
pub struct Observer<'a> {
    federation: &'a Federation,
    text_dag: &'a TextDag,
    /// The first leader of each round from 1. Later rounds repeat the last one.
    leaders: &'a str,
    dag: Dag,
    pending: Vec<Arc<Vertex>>,
    committer: Committer,
    pub counters: ConsensusCounters,
    pub commits: Vec<OrderedCommit>,
}

impl<'a> Observer<'a> {
    pub fn new(federation: &'a Federation, text_dag: &'a TextDag, leaders: &'a str) -> Self {
        let (dag, pending) = (Dag::new(federation.committee), Vec::new());
        let counters = ConsensusCounters::default();
        Self {
            federation,
            text_dag,
            leaders,
            dag,
            pending,
            committer: Committer::new(),
            counters,
            commits: Vec::new(),
        }
    }

    /// Selects the rules. The legacy ones have no candidate set, so more slots need an anchor.
    pub fn with_rules(mut self, rules: CommitRules) -> Self {
        self.committer.resume_state.rules = rules;
        self
    }

    /// Starts as a server that has downloaded the log up to `commit`.
    pub fn join_after(&mut self, commit: &OrderedCommit) {
        self.committer.resume(&build_checkpoint(commit), &commit.resume_state);
        self.dag.raise_floor(commit.gc_round, commit.gc_round);
    }

    pub fn receive_all(mut self, vertices: &[Arc<Vertex>]) -> Self {
        for vertex in vertices {
            if vertex.round > self.dag.get_floor() {
                self.pending.push(vertex.clone());
            }
            while self.accept_vertex() {}
            self.commit_slots();
        }
        self
    }

    /// Returns the committed leaders, such as `1A 3B'`.
    pub fn format_leaders(&self) -> String {
        let leaders = self.commits.iter().flat_map(|commit| {
            commit
                .resume_state
                .leaders
                .iter()
                .filter(|leader| leader.round == commit.resume_state.round)
        });
        leaders.map(|leader| self.text_dag.get_name(leader)).collect::<Vec<_>>().join(" ")
    }

    /// Returns each ordered batch with the round of its commit, such as `1A@3`.
    pub fn format_batches(&self) -> String {
        let batches = self.commits.iter().flat_map(|commit| {
            let round = commit.resume_state.round;
            commit
                .batches
                .iter()
                .map(move |batch| format!("{}@{round}", self.text_dag.get_batch_name(batch.header)))
        });
        batches.collect::<Vec<_>>().join(" ")
    }

    /// Accepts the first pending vertex whose parents are accepted, and returns whether there is one.
    fn accept_vertex(&mut self) -> bool {
        self.pending.retain(|vertex| vertex.round > self.dag.get_floor());
        let resolved = self.pending.iter().enumerate().find_map(|(index, vertex)| {
            let groups = self.dag.get_live_groups(vertex);
            let parents = groups.map(|(round, group)| self.find_parents(round, group));
            Some((index, parents.collect::<Option<Vec<_>>>()?.concat()))
        });
        let Some((index, parents)) = resolved else { return false };
        self.dag.insert(self.pending.remove(index), &parents);
        true
    }

    /// Returns the combination of accepted versions that `group` references.
    fn find_parents(&self, round: Round, group: &EdgeGroup) -> Option<Vec<VertexId>> {
        let mut combinations = vec![Vec::new()];
        for author in group.parents.iter() {
            let ids =
                self.dag.get_round(round)?.get_versions(author).iter().map(|it| it.vertex.get_id());
            let extend = |id| combinations.iter().map(move |ids| [&ids[..], &[id]].concat());
            combinations = ids.flat_map(extend).collect();
        }
        combinations.into_iter().find(|ids| self.dag.matches_group(round, group, ids))
    }

    fn commit_slots(&mut self) {
        let get_coin = |coin_round: Round| {
            let first_wave = Wave::for_commit(self.federation.get_parameters(), Round(1));
            let round = coin_round.0 + 1 - first_wave.get_coin_round().0;
            let leader =
                parse_author(&self.leaders[(round as usize).min(self.leaders.len()) - 1..]);
            let mut coins =
                (0u64..).map(|attempt| Coin(Digest::compute_blake3(&encode(&(round, attempt))).0));
            coins.find(|coin| permute_authors(coin, self.federation.committee)[0] == leader)
        };
        while let Some(commit) =
            self.committer.pop_commit(self.federation, &self.dag, &mut self.counters, get_coin)
        {
            self.dag.raise_floor(commit.gc_round, commit.gc_round);
            self.commits.push(commit);
        }
    }
}
