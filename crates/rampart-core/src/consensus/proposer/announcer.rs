//! Delays weak edges to vertices that peers probably lack, and announces those vertices first (V7).

use super::fork_exposure::ForkExposure;
use super::own_history::OwnHistory;
use crate::consensus::common::Environment;
use crate::consensus::dag::Dag;
use crate::protocol::ConsensusMessage;
use rampart_types::{Round, ServerIndex, ServerSet};
use std::collections::{BTreeMap, VecDeque};

/// The depth of the first weak edge. A vertex that is accepted too late for it is *delayed*.
const TIMELY_DEPTH: u64 = 2;
/// The least number of proposals between the announcement of a delayed vertex and its weak edge.
const MIN_DELAYED_HOLD_ROUNDS: usize = 2;
/// The same for a vertex of a selective author, or with a held parent.
const MIN_SUSPECT_HOLD_ROUNDS: usize = 4;
/// The number of proposals after which a vertex gets its edge even if few peers have announced it.
const MAX_HOLD_ROUNDS: usize = 12;
/// A hold also lasts at most `gc_depth` divided by this, so that the edge is still allowed (V2).
const GC_DEPTH_DIVISOR: usize = 3;

/// The announcements about one round.
#[derive(Default)]
struct Announcements {
    /// The authors whose vertex was accepted in time for an edge of [`TIMELY_DEPTH`].
    timely: ServerSet,
    /// Element `i` holds the authors that this server announced more than `i` proposals ago.
    announced: VecDeque<ServerSet>,
    /// The authors that each peer has announced.
    claims: BTreeMap<ServerIndex, ServerSet>,
    /// The number of peers that have announced each author.
    claim_counts: Vec<u16>,
    /// The authors that a majority has announced.
    majority_announced: ServerSet,
}

impl Announcements {
    /// Returns the authors that were announced at least `proposal_count` proposals ago.
    fn get_announced(&self, proposal_count: usize) -> ServerSet {
        self.announced.get(proposal_count - 1).copied().unwrap_or_default()
    }

    /// Returns the authors that may get an edge, after a hold between these two lengths.
    fn get_released(&self, min_hold_rounds: usize, max_hold_rounds: usize) -> ServerSet {
        (self.get_announced(min_hold_rounds) & self.majority_announced)
            | self.get_announced(max_hold_rounds)
    }
}

/// Lets peers fetch a withheld history off the critical path, all rounds at once. An early edge
/// would make them fetch it one round trip a round before they could accept this server's vertex.
#[derive(Default)]
pub struct Announcer {
    rounds: BTreeMap<Round, Announcements>,
}

impl Announcer {
    /// Notes that `sender` has accepted the vertices of `authors` in `round`.
    pub fn observe_announcement(
        &mut self,
        environment: &Environment,
        sender: ServerIndex,
        round: Round,
        authors: ServerSet,
    ) {
        let (committee, base_round) = (environment.get_committee(), environment.get_base_round());
        let lowest_round = base_round - environment.get_parameters().gc_depth;
        if !(lowest_round..=base_round).contains(&round) {
            return;
        }
        self.rounds.retain(|round, _| *round >= lowest_round);
        let announcements = self.rounds.entry(round).or_default();
        let claims = announcements.claims.entry(sender).or_default();
        let new_claims = (authors & environment.view.context.federation.members) - *claims;
        *claims |= new_claims;
        announcements.claim_counts.resize(committee.get_size(), 0);
        for author in new_claims.iter() {
            let count = &mut announcements.claim_counts[author.as_usize()];
            *count += 1;
            if usize::from(*count) + 1 >= committee.get_majority() {
                announcements.majority_announced.insert(author);
            }
        }
    }

    /// Returns the vertices from `lowest_round` on that the proposal of `proposal_round` must not
    /// reference, and queues their announcements.
    ///
    /// A vertex outside `history` is held if it is delayed, if its author is `selective`, or if it
    /// references a held vertex or an equivocator's chain. One with a long chain is neither
    /// announced nor released.
    pub fn hold_vertices(
        &mut self,
        environment: &mut Environment,
        history: &OwnHistory,
        selective: ServerSet,
        lowest_round: Round,
        proposal_round: Round,
    ) -> BTreeMap<Round, ServerSet> {
        self.rounds = self.rounds.split_off(&lowest_round);
        let (excluded, others) = (environment.get_excluded(), environment.get_other_servers());
        let exposure = ForkExposure::compute(environment, history);
        let gc_depth = environment.get_parameters().gc_depth as usize;
        let max_hold_rounds = MAX_HOLD_ROUNDS.min(gc_depth / GC_DEPTH_DIVISOR);
        let mut held_by_round = BTreeMap::<Round, ServerSet>::new();
        for round in (lowest_round.0..=(proposal_round - TIMELY_DEPTH).0).map(Round) {
            let unreached =
                (environment.view.dag.get_authors(round) & others) - history.get_authors(round);
            if unreached.is_empty() {
                continue;
            }
            let announcements = self.rounds.entry(round).or_default();
            if round + TIMELY_DEPTH == proposal_round {
                announcements.timely = unreached;
            }
            let refused = (unreached & excluded) | exposure.get_deeply_exposed(round);
            let candidates = unreached
                - refused
                - announcements.get_released(MIN_SUSPECT_HOLD_ROUNDS, max_hold_rounds);
            let delayed = candidates
                - announcements.timely
                - announcements.get_released(MIN_DELAYED_HOLD_ROUNDS, max_hold_rounds);
            let mut held = delayed | (candidates & (selective | exposure.get_exposed(round)));
            held |= find_children(&environment.view.dag, round, candidates - held, &held_by_round);

            let announced = announcements.get_announced(1);
            announcements.announced.truncate(MAX_HOLD_ROUNDS - 1);
            announcements.announced.push_front(announced | held);
            if !held.is_subset(&announced) {
                let authors = Box::new(held - announced);
                environment
                    .effects
                    .broadcast_after_write(ConsensusMessage::Held { round, authors });
            }
            held_by_round.insert(round, held | refused);
        }
        held_by_round
    }
}

/// Returns those of `authors` whose vertex of `round` has an edge to one of `parents_by_round`.
fn find_children(
    dag: &Dag,
    round: Round,
    authors: ServerSet,
    parents_by_round: &BTreeMap<Round, ServerSet>,
) -> ServerSet {
    let is_child = |author: &ServerIndex| {
        let vertex = dag.get_first_version(round, *author);
        vertex.iter().flat_map(|vertex| &vertex.edges).any(|group| {
            let parents = parents_by_round.get(&(round - u64::from(group.depth)));
            parents.is_some_and(|parents| !(group.parents & *parents).is_empty())
        })
    };
    authors.iter().filter(is_child).collect()
}
