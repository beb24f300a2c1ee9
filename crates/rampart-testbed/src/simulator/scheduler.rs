//! An adversarial scheduler that learns each coin as early as `f` liars could.
//!
//! Before it knows a coin, it hides `f` authors of each round from most servers, so that many
//! vertices have few descendants. Once the first honest share is sent, it postpones every vertex
//! in flight that reaches a leader, so that the remaining voters and certifiers miss the leaders.

use super::network::Transmission;
use rampart_core::Context;
use rampart_core::consensus::{FALLBACK_WAVE_LENGTH, Wave, permute_authors};
use rampart_core::protocol::{ConsensusMessage, Message};
use rampart_types::crypto::{Signer, derive_coin};
use rampart_types::{Round, ServerIndex, ServerSet, Vertex};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::Arc};

/// Rounds below the newest one that the scheduler remembers.
const RETAINED_ROUND_COUNT: u64 = 32;

#[derive(Default)]
struct RoundState {
    /// For each author, the authors that its vertex reaches at strong-edge depths 0, 1, 2...
    ancestors: BTreeMap<ServerIndex, Vec<ServerSet>>,
    /// Authors whose vertices reach most servers late.
    hidden_authors: ServerSet,
    /// Whether the coin whose shares are in this round is known.
    has_coin: bool,
    /// The first leader slots of this round's waves, as far as their coins are known.
    leaders: ServerSet,
}

/// Chooses the messages to postpone.
pub struct AdversarialScheduler {
    context: Context,
    /// The coin keys of `f` servers.
    corrupted_signers: Vec<(ServerIndex, Arc<dyn Signer>)>,
    rounds: BTreeMap<Round, RoundState>,
    random: ChaCha8Rng,
    /// The number of transmissions that were postponed because of a known coin.
    pub targeted_count: u64,
}

impl AdversarialScheduler {
    /// Returns a scheduler that holds the keys of `corrupted`, and verifies through `context`.
    pub fn new(context: Context, corrupted: &[&Context], random: ChaCha8Rng) -> Self {
        let corrupted_signers =
            corrupted.iter().map(|context| (context.own_index, context.signer.clone())).collect();
        Self { context, corrupted_signers, rounds: BTreeMap::new(), random, targeted_count: 0 }
    }

    /// Records a vertex that its author has sent.
    pub fn observe_vertex(&mut self, vertex: &Vertex, is_honest: bool) {
        let committee = self.context.federation.committee;
        let wave_length = self.context.federation.get_parameters().wave_length;
        if is_honest && !self.rounds.contains_key(&vertex.round) {
            let hidden = committee.iter().sample(&mut self.random, committee.get_max_faulty());
            self.rounds.entry(vertex.round).or_default().hidden_authors =
                hidden.into_iter().collect();
            self.rounds.retain(|round, _| *round + RETAINED_ROUND_COUNT >= vertex.round);
        }
        let mut ancestors = vec![ServerSet::EMPTY; wave_length.max(FALLBACK_WAVE_LENGTH) as usize];
        ancestors[0].insert(vertex.author);
        if let Some(previous) = self.rounds.get(&(vertex.round - 1)) {
            let parents = vertex.get_strong_parents().iter();
            for parent_ancestors in parents.filter_map(|parent| previous.ancestors.get(&parent)) {
                for (own, inherited) in ancestors[1..].iter_mut().zip(parent_ancestors) {
                    *own |= *inherited;
                }
            }
        }
        if let Some(state) = self.rounds.get_mut(&vertex.round) {
            state.ancestors.entry(vertex.author).or_insert(ancestors);
        }
        if is_honest {
            self.learn_leaders(vertex);
        }
    }

    /// Returns whether to postpone `transmission`, which is about to arrive.
    pub fn should_postpone(&mut self, transmission: &Transmission) -> bool {
        transmission.messages.iter().any(|message| match &*message.payload {
            Message::Consensus(ConsensusMessage::Vertex(vertex)) => self.is_target(vertex),
            _ => false,
        })
    }

    fn is_target(&mut self, vertex: &Vertex) -> bool {
        let Some(state) = self.rounds.get(&vertex.round) else { return false };
        let ancestors = state.ancestors.get(&vertex.author).into_iter().flatten();
        let reaches_leader = ancestors.enumerate().any(|(depth, authors)| {
            let leader_round = self.rounds.get(&(vertex.round - depth as u64));
            leader_round.is_some_and(|state| !(state.leaders & *authors).is_empty())
        });
        self.targeted_count += u64::from(reaches_leader);
        reaches_leader
            || state.hidden_authors.contains(vertex.author) && self.random.random_bool(0.8)
    }

    fn learn_leaders(&mut self, vertex: &Vertex) {
        let Some(state) = self.rounds.get_mut(&vertex.round) else { return };
        let is_corrupted = self.corrupted_signers.iter().any(|(index, _)| *index == vertex.author);
        if state.has_coin || is_corrupted {
            return;
        }
        let corrupted_shares = self.corrupted_signers.iter();
        let shares: Vec<_> = corrupted_shares
            .map(|(index, signer)| (*index, signer.sign_coin_share(vertex.round)))
            .chain([(vertex.author, vertex.coin_share)])
            .collect();
        if let Ok(signature) = self.context.verifier.combine_coin(vertex.round, &shares) {
            state.has_coin = true;
            let federation = &self.context.federation;
            let parameters = federation.get_parameters();
            let authors =
                permute_authors(&derive_coin(&signature), federation.committee).into_iter();
            let leaders: ServerSet = authors.take(parameters.leader_slot_count as usize).collect();
            let wave = Wave::for_commit(parameters, Round(0));
            let fallback_distance = wave.is_short().then_some(FALLBACK_WAVE_LENGTH - 1);
            for distance in fallback_distance.into_iter().chain([wave.get_coin_round().0]) {
                if let Some(state) = self.rounds.get_mut(&(vertex.round - distance)) {
                    state.leaders |= leaders;
                }
            }
        }
    }
}
