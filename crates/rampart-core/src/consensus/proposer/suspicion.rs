//! Finds the authors whose vertices most peers would have to fetch (V7). The result affects only
//! which optional edges this server chooses.

use crate::Timestamp;
use crate::consensus::attestation::is_heavy;
use crate::consensus::common::{Effects, View};
use crate::consensus::dag::NodeSet;
use crate::consensus::synchronizer::count_slices;
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex};
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

/// The score for a vertex that had to be fetched, is heavy, or references an excluded author.
/// A timely vertex from its author removes one point.
const FETCH_POINTS: u8 = 16;
/// The rounds after the start of an exclusion in which an honest peer may still lack the proof.
const GOSSIP_ROUND_COUNT: u64 = 1;
/// The highest score, which bounds the time to recover.
const MAX_SCORE: u8 = 8 * FETCH_POINTS;
/// The inverse of the share of the servers whose requests in one round make this server a main source.
const REQUESTER_DIVISOR: usize = 16;
/// The time for which one read from a flooder gets it reported. It exceeds the pause between two such reads.
const FLOOD_REPORT_DURATION: Duration = Duration::from_secs(2);

/// What one author has sent to this server.
#[derive(Clone, Default)]
struct AuthorState {
    score: u8,
    latest_round: Round,
    /// The `suspected` field of the vertex of `latest_round`.
    report: ServerSet,
    /// The requests for the author's vertices since this server's last proposal.
    request_count: usize,
    /// The servers without an edge to the author, when this server last was a main source.
    lacking_count: u16,
    flooding_until: Timestamp,
}

impl AuthorState {
    fn update_score(&mut self, is_timely: bool) {
        self.score = match is_timely {
            true => self.score.saturating_sub(1),
            false => (self.score + FETCH_POINTS).min(MAX_SCORE),
        };
    }
}

/// How the vertices of one round have arrived before this server's proposal two rounds above it.
#[derive(Default)]
struct Arrivals {
    /// The authors that have sent their vertex themselves.
    direct: ServerSet,
    /// The authors whose accepted vertex came from another peer first.
    indirect: ServerSet,
}

/// This server's score of each author, and the reports of its peers.
pub struct Suspicion {
    authors: Vec<AuthorState>,
    /// For each author, the number of reports that name it.
    report_counts: Vec<u16>,
    /// The own round below which each `lacking_count` stands in for the reports.
    lacking_until: Round,
    arrivals: BTreeMap<Round, Arrivals>,
    /// The peers that have requested vertices since this server's last proposal.
    requesters: ServerSet,
}

impl Suspicion {
    /// Starts with no suspected author.
    pub fn new(committee: Committee) -> Self {
        Self {
            authors: vec![AuthorState::default(); committee.get_size()],
            report_counts: vec![0; committee.get_size()],
            lacking_until: Round(0),
            arrivals: BTreeMap::new(),
            requesters: ServerSet::EMPTY,
        }
    }

    /// Counts the report of a `vertex` that its author has sent, and returns whether it is that
    /// author's latest.
    pub fn observe_report(&mut self, view: &View, vertex: &Vertex) -> bool {
        let state = &mut self.authors[vertex.author.as_usize()];
        if vertex.round <= state.latest_round {
            return false;
        }
        let report = vertex.suspected & view.context.federation.members;
        (report - state.report).iter().for_each(|it| self.report_counts[it.as_usize()] += 1);
        (state.report - report).iter().for_each(|it| self.report_counts[it.as_usize()] -= 1);
        (state.latest_round, state.report) = (vertex.round, report);
        true
    }

    /// Returns the authors that have sent a vertex of `min_round` or above.
    pub fn find_direct_authors(&self, view: &View, min_round: Round) -> ServerSet {
        let is_recent = |it: &ServerIndex| self.authors[it.as_usize()].latest_round >= min_round;
        view.get_committee().iter().filter(is_recent).collect()
    }

    /// Notes that the author of `vertex` has sent it, if this server has not proposed two rounds above it.
    pub fn observe_direct_copy(&mut self, view: &View, vertex: &Vertex) {
        if (view.get_own_round() - 1..=view.get_own_round() + 1).contains(&vertex.round) {
            self.arrivals.entry(vertex.round).or_default().direct.insert(vertex.author);
        }
    }

    /// Scores the author of an accepted `vertex`. A server that is behind fetches every author's
    /// vertices, so those above its next round do not count.
    pub fn observe_acceptance(&mut self, view: &View, vertex: &Vertex, was_fetched: bool) {
        let (state, own_round) =
            (&mut self.authors[vertex.author.as_usize()], view.get_own_round());
        if was_fetched && vertex.round + 1 < own_round
            || is_heavy(view, vertex)
            || !find_excluded_parents(view, vertex).is_empty()
        {
            state.update_score(false);
        } else if was_fetched && vertex.round <= own_round + 1 {
            self.arrivals.entry(vertex.round).or_default().indirect.insert(vertex.author);
        } else if !was_fetched && vertex.round + 1 >= own_round {
            state.update_score(true);
        }
    }

    /// Scores the vertices two rounds below the proposal of `round` that came through another peer first.
    /// Any peer can make its copy overtake the author's, and under load a third of all vertices miss
    /// the next proposal, so neither costs an author anything.
    pub fn observe_proposal(&mut self, round: Round) {
        self.requesters = ServerSet::EMPTY;
        self.authors.iter_mut().for_each(|state| state.request_count = 0);
        for (_, arrivals) in self.arrivals.extract_if(..round - 1, |_, _| true) {
            for author in arrivals.indirect.iter() {
                self.authors[author.as_usize()].update_score(arrivals.direct.contains(author));
            }
        }
    }

    /// Reports `peer`, which exceeds the limits on reads. Its vertices then reach each server at another
    /// time, and the fetches slow the rounds until they are timely enough to earn no score.
    pub fn observe_flood(&mut self, peer: ServerIndex, now: Timestamp) {
        self.authors[peer.as_usize()].flooding_until = now + FLOOD_REPORT_DURATION;
    }

    /// Notes that `peer` has requested vertices of `authors`.
    pub fn observe_request(&mut self, peer: ServerIndex, authors: ServerSet) {
        self.requesters.insert(peer);
        for author in authors.iter() {
            if let Some(state) = self.authors.get_mut(author.as_usize()) {
                state.request_count += 1;
            }
        }
    }

    /// Counts, for each author, the servers that have shown no edge to it in this server's latest round,
    /// if that is a majority for a much requested parent of its own. Reports come two rounds later,
    /// and until then the only holder of `f` authors' vertices would send `2f * f` of them a round.
    ///
    /// A vertex that has not arrived counts as lacking, because those authors and `f + 1` honest
    /// servers are a quorum. So call this again while the proposal waits.
    pub fn count_missing_edges(&mut self, view: &View) {
        let (committee, round) = (view.get_committee(), view.get_own_round());
        let Some(vertices) = view.dag.get_round(round) else { return };
        let Some(own_node) = vertices.get_versions(view.context.own_index).first() else { return };
        let count_lacking = |author| {
            let first_versions = ServerSet::from_iter([author]);
            let parent = NodeSet { first_versions, ..NodeSet::default() };
            committee.get_size() - vertices.find_children(&parent, 1).first_versions.len()
        };
        // Each requester first asks for only one slice of the parents.
        let max_count = committee.get_size() / REQUESTER_DIVISOR;
        let is_sole_source = |author: ServerIndex| {
            self.authors[author.as_usize()].request_count * count_slices(committee) > max_count
                && count_lacking(author) >= committee.get_majority()
        };
        if self.lacking_until == round + 2
            || self.requesters.len() > max_count
                && own_node.vertex.get_strong_parents().iter().any(is_sole_source)
        {
            for (author, state) in committee.iter().zip(&mut self.authors) {
                state.lacking_count = count_lacking(author) as u16;
            }
            self.lacking_until = round + 2;
        }
    }

    /// Sends each peer those parents of the own `vertex` whose authors it reports, if the peers that lack
    /// a hidden vertex are too few to get its author avoided. That holds for four servers, where every
    /// round would otherwise wait for a fetch.
    pub fn send_reported_parents(&self, view: &View, effects: &mut Effects, vertex: &Vertex) {
        let committee = view.get_committee();
        if committee.get_quorum() > committee.get_majority() {
            return;
        }
        let is_hidden = |author: &ServerIndex| {
            usize::from(self.report_counts[author.as_usize()]) + 1 == committee.get_quorum()
        };
        let hidden: ServerSet =
            (view.get_other_servers() - view.get_excluded()).iter().filter(is_hidden).collect();
        let recent_peers =
            self.find_direct_authors(view, vertex.round - 2) & view.get_other_voters();
        for peer in recent_peers.iter() {
            let authors = self.authors[peer.as_usize()].report & hidden;
            let parents = view.dag.get_live_groups(vertex).flat_map(|(round, group)| {
                let authors = (group.parents & authors).iter();
                authors.filter_map(move |author| view.dag.get_first_version(round, author))
            });
            effects.send_vertices(peer, parents);
        }
    }

    /// Returns the report for the proposal of `round`: the excluded authors, those with a score, flooders, and
    /// those without a vertex in the two rounds below, whose next one may have a hidden history.
    pub fn build_report(&self, view: &View, round: Round) -> ServerSet {
        let present = view.dag.get_authors(round - 1) | view.dag.get_authors(round - 2);
        let is_suspected = |author: &ServerIndex| {
            let state = &self.authors[author.as_usize()];
            state.score > 0
                || view.now < state.flooding_until
                || round > Round(2) && !present.contains(*author)
        };
        view.get_other_servers().iter().filter(is_suspected).collect::<ServerSet>()
            | view.get_excluded()
    }

    /// Returns the excluded authors, and the most reported of those that a majority reports, up to
    /// `f` in all. Followers without a recent vertex come last, because every server reports them.
    pub fn find_avoided(&self, view: &View) -> ServerSet {
        let (committee, excluded) = (view.get_committee(), view.get_excluded());
        let get_count = |author: ServerIndex| {
            let is_lacking = view.get_own_round() < self.lacking_until;
            let lacking_count =
                self.authors[author.as_usize()].lacking_count * u16::from(is_lacking);
            usize::from(self.report_counts[author.as_usize()].max(lacking_count))
        };
        let candidates = (view.get_other_servers() - excluded).iter();
        let mut reported: Vec<_> =
            candidates.filter(|it| get_count(*it) >= committee.get_majority()).collect();
        let round = view.get_base_round();
        let absent_followers = [round - 1, round, round + 1]
            .into_iter()
            .fold(view.followers, |absent, it| absent - view.dag.get_authors(it));
        let get_rank = |it: &ServerIndex| (absent_followers.contains(*it), Reverse(get_count(*it)));
        reported.sort_by_key(get_rank);
        let max_count = committee.get_max_faulty().saturating_sub(excluded.len());
        // The authors in a small tie at the limit are usually honest, and none of them is avoided. Those
        // that hide their vertices from the same servers form a large one.
        let count = reported.get(max_count).map_or(max_count, |first_omitted| {
            reported.partition_point(|it| get_rank(it) < get_rank(first_omitted))
        });
        let count = if 2 * count <= max_count { max_count } else { count };
        excluded | reported.into_iter().take(count).collect()
    }
}

/// Returns the excluded authors that signed a parent of `vertex` well after their exclusion.
pub fn find_excluded_parents(view: &View, vertex: &Vertex) -> ServerSet {
    let excluded = view.get_excluded();
    let groups = view.dag.get_live_groups(vertex).flat_map(|(round, group)| {
        let authors = (group.parents & excluded).iter();
        authors.filter(move |it| round > view.authors.get_exclusion_start(*it) + GOSSIP_ROUND_COUNT)
    });
    groups.collect()
}
