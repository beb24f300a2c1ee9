//! Scores authors by how they disseminate their vertices (V7). The scores affect only which
//! optional edges this server chooses.

use crate::consensus::common::Environment;
use crate::consensus::dag::ServerMatrix;
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex};
use std::collections::BTreeMap;

/// The rounds between a vertex and its evaluation, by which most of its children have arrived.
const EVALUATION_DELAY_ROUNDS: u64 = 3;
/// The number of rounds above the base round for which observations are kept.
const LOOKAHEAD_ROUNDS: u64 = 3;
/// The rounds by which this server may have passed a vertex whose arrival counts as direct.
const MAX_ARRIVAL_LAG_ROUNDS: u64 = 1;
/// The points of one offence. A round without an offence removes one.
const OFFENCE_POINTS: i8 = 3;
/// An author is distrusted above this score, so that one isolated offence is forgiven.
const DISTRUST_SCORE: u8 = 4;
/// The highest lateness score, which bounds the time to recover.
const MAX_LATENESS_SCORE: u8 = 18;
/// The highest selectiveness score. One server that trusts a selective author too early makes all
/// others fetch that author's history.
const MAX_SELECTIVENESS_SCORE: u8 = 64;
/// The points for each round that an author omits from its ordered link to this server.
const GAP_POINTS: i8 = 8;
/// The rounds of one gap that count.
const MAX_GAP_ROUNDS: u64 = 4;

/// A score for each author that offences raise and time lowers.
struct Scores {
    points: Vec<u8>,
    max_points: u8,
    distrusted: ServerSet,
}

impl Scores {
    fn new(committee: Committee, max_points: u8) -> Self {
        Self { points: vec![0; committee.get_size()], max_points, distrusted: ServerSet::EMPTY }
    }

    /// Raises the scores of `offenders`, and lowers those of the other `observed` authors.
    fn add_round(&mut self, offenders: ServerSet, observed: ServerSet) {
        for author in offenders.iter() {
            self.add_points(author, OFFENCE_POINTS);
        }
        for author in (observed - offenders).iter() {
            self.add_points(author, -1);
        }
    }

    fn add_points(&mut self, author: ServerIndex, change: i8) {
        let points = &mut self.points[author.as_usize()];
        *points = points.saturating_add_signed(change).min(self.max_points);
        match *points > DISTRUST_SCORE {
            true => _ = self.distrusted.insert(author),
            false => self.distrusted.remove(author),
        }
    }
}

/// What this server saw of the dissemination of one round.
#[derive(Default)]
struct Observations {
    /// The authors whose vertex came from the author itself.
    direct_authors: ServerSet,
    /// The peers that asked this server for each author's vertex.
    requesters: BTreeMap<ServerIndex, ServerSet>,
}

/// The two scores of every author.
pub struct Reputation {
    /// Raised when most servers received the author's vertex too late for a strong edge.
    lateness: Scores,
    /// Raised when the author withheld its vertex from this server or from many others.
    selectiveness: Scores,
    /// The selective authors on which `f + 1` trusted authors build. Every quorum of parents
    /// references them, so avoiding them would only make this server late.
    unavoidable: ServerSet,
    /// The highest round that each author has sent to this server.
    latest_direct_rounds: Vec<Round>,
    /// The round after the last evaluated one.
    next_round: Round,
    /// The latest round in which this server was behind or cut off, which excuses gaps.
    outage_round: Round,
    observations: BTreeMap<Round, Observations>,
}

impl Reputation {
    /// Starts with every author trusted.
    pub fn new(committee: Committee) -> Self {
        Self {
            lateness: Scores::new(committee, MAX_LATENESS_SCORE),
            selectiveness: Scores::new(committee, MAX_SELECTIVENESS_SCORE),
            unavoidable: ServerSet::EMPTY,
            latest_direct_rounds: vec![Round(0); committee.get_size()],
            next_round: Round(0),
            outage_round: Round(0),
            observations: BTreeMap::new(),
        }
    }

    /// Returns the authors that get a strong edge only if the quorum needs it.
    pub fn get_distrusted(&self) -> ServerSet {
        self.lateness.distrusted | self.get_selective()
    }

    /// Returns the authors whose vertices are announced before they get a weak edge.
    pub fn get_selective(&self) -> ServerSet {
        self.selectiveness.distrusted - self.unavoidable
    }

    /// Returns the authors that withhold vertices, whether or not they can be avoided.
    pub fn get_withholding(&self) -> ServerSet {
        self.selectiveness.distrusted
    }

    /// Returns a rank that is lower for better authors.
    pub fn get_score(&self, author: ServerIndex) -> u8 {
        self.lateness.points[author.as_usize()] + 2 * self.selectiveness.points[author.as_usize()]
    }

    /// Notes that `vertex` came from its author, and returns whether it is timely and new.
    pub fn observe_direct_vertex(&mut self, environment: &Environment, vertex: &Vertex) -> bool {
        let (round, author) = (vertex.round, vertex.author);
        if round <= environment.get_base_round() + LOOKAHEAD_ROUNDS {
            self.score_gap(vertex);
        }
        let is_timely = round + MAX_ARRIVAL_LAG_ROUNDS >= environment.get_own_round();
        is_timely
            && (self.get_observations(environment, round))
                .is_some_and(|observations| observations.direct_authors.insert(author))
    }

    /// A link delivers in order, so a vertex that builds on one that its author has not sent shows
    /// withholding at once, even if no server ever fetches the omitted vertex.
    fn score_gap(&mut self, vertex: &Vertex) {
        let latest_round = &mut self.latest_direct_rounds[vertex.author.as_usize()];
        let gap_start = (*latest_round).max(self.outage_round + LOOKAHEAD_ROUNDS) + 1;
        *latest_round = (*latest_round).max(vertex.round);
        let gap_rounds = (vertex.round - gap_start.0).0.min(MAX_GAP_ROUNDS);
        // A server that does not propose cannot tell whether its own links were at fault.
        let is_proposing =
            vertex.round <= self.next_round + EVALUATION_DELAY_ROUNDS + LOOKAHEAD_ROUNDS;
        if is_proposing && vertex.get_strong_parents().contains(vertex.author) {
            self.selectiveness.add_points(vertex.author, GAP_POINTS * gap_rounds as i8);
        }
    }

    /// Notes that `requester` lacks the vertices of `authors` in `round`.
    pub fn observe_request(
        &mut self,
        environment: &Environment,
        round: Round,
        requester: ServerIndex,
        authors: ServerSet,
    ) {
        if let Some(observations) = self.get_observations(environment, round) {
            for author in (authors & environment.view.dag.get_authors(round)).iter() {
                observations.requesters.entry(author).or_default().insert(requester);
            }
        }
    }

    /// Scores the round that has become old enough now that `proposal_round` can be proposed.
    pub fn evaluate_round(&mut self, environment: &Environment, proposal_round: Round) {
        let (committee, round) =
            (environment.get_committee(), proposal_round - EVALUATION_DELAY_ROUNDS);
        let retained = self.observations.split_off(&(round + 1));
        let observations =
            std::mem::replace(&mut self.observations, retained).remove(&round).unwrap_or_default();
        if round > std::mem::replace(&mut self.next_round, round + 1) + LOOKAHEAD_ROUNDS
            || observations.direct_authors.len() + 1 < committee.get_majority()
        {
            self.outage_round = proposal_round;
        }
        if round == Round(0) {
            return;
        }
        let others = environment.get_other_servers();
        let child_count = environment.view.dag.get_authors(round + 1).len();
        self.lateness.add_round(
            find_unreceived(environment, round, others, child_count.div_ceil(2)),
            others,
        );
        let relayed =
            (environment.view.dag.get_authors(round) & others) - observations.direct_authors;
        // A majority of relayed vertices means that this server was behind or cut off.
        let mut offenders =
            if relayed.len() >= committee.get_majority() { ServerSet::EMPTY } else { relayed };
        for (author, requesters) in observations.requesters {
            if requesters.len() >= committee.get_weak_quorum() && others.contains(author) {
                offenders.insert(author);
            }
        }
        // Only a vertex that arrived in time with all its ancestors is evidence of good behaviour.
        let delivered = observations.direct_authors & environment.view.dag.get_authors(round);
        self.selectiveness.add_round(offenders, delivered);
        self.unavoidable = find_referenced(environment, round, self.selectiveness.distrusted);
    }

    /// Returns the authors in `round` whose vertex has a strong edge to a distrusted author's vertex
    /// that fewer than `f + 1` servers received. Such an edge reveals a hidden chain to some voters
    /// only.
    pub fn find_accomplices(&self, environment: &Environment, round: Round) -> ServerSet {
        let suspects = self.get_distrusted() & environment.view.dag.get_authors(round - 1);
        let Some(vertices) = environment.view.dag.get_round(round).filter(|_| !suspects.is_empty())
        else {
            return ServerSet::EMPTY;
        };
        let absence_limit =
            vertices.authors.len().saturating_sub(environment.get_committee().get_max_faulty());
        let hidden = find_unreceived(environment, round - 1, suspects, absence_limit);
        let accomplices = vertices
            .iter()
            .filter(|(_, node)| !(node.vertex.get_strong_parents() & hidden).is_empty());
        accomplices.map(|(key, _)| key.author).collect()
    }

    fn get_observations(
        &mut self,
        environment: &Environment,
        round: Round,
    ) -> Option<&mut Observations> {
        let base_round = environment.get_base_round();
        let window = base_round - EVALUATION_DELAY_ROUNDS..=base_round + LOOKAHEAD_ROUNDS;
        self.observations.retain(|round, _| round >= window.start());
        window.contains(&round).then(|| self.observations.entry(round).or_default())
    }
}

/// Returns those of `authors` whose vertex of `round` at least `min_absence_count` vertices of the
/// next round had not received. Deferring a vertex counts as receiving it, so a score can recover.
fn find_unreceived(
    environment: &Environment,
    round: Round,
    authors: ServerSet,
    min_absence_count: usize,
) -> ServerSet {
    let Some(children) = environment.view.dag.get_round(round + 1) else { return ServerSet::EMPTY };
    let present = authors & environment.view.dag.get_authors(round);
    let (mut absences, server_count) =
        (ServerMatrix::default(), environment.get_committee().get_size());
    for (key, node) in children.iter().filter(|(key, _)| key.version == 0) {
        let absent = present - node.vertex.get_strong_parents() - node.vertex.deferred;
        absences.insert(server_count, key.author, &absent);
    }
    let unreceived =
        present.iter().filter(|author| absences.count_column(*author) >= min_absence_count);
    (authors - present) | unreceived.collect()
}

/// Returns those of `authors` whose vertex of `round` has strong edges from `f + 1` other servers
/// outside `authors`.
fn find_referenced(environment: &Environment, round: Round, authors: ServerSet) -> ServerSet {
    let Some(children) = environment.view.dag.get_round(round + 1).filter(|_| !authors.is_empty())
    else {
        return ServerSet::EMPTY;
    };
    let (mut edges, committee) = (ServerMatrix::default(), environment.get_committee());
    let witnesses = environment.get_other_servers() - authors;
    for (key, node) in children.iter().filter(|(key, _)| witnesses.contains(key.author)) {
        edges.insert(committee.get_size(), key.author, &node.vertex.get_strong_parents());
    }
    let weak_quorum = committee.get_weak_quorum();
    authors.iter().filter(|author| edges.count_column(*author) >= weak_quorum).collect()
}
