//! Obtains the coin of each round (C1), from the vertices' shares or from a nearby peer.
//!
//! Combining the shares costs more than twice as much as verifying the result. In a large committee a
//! few servers therefore combine each coin on `f + 1` shares and pass it on. The others combine it
//! only if it has not arrived with the round's quorum, so no commit waits for a peer. A server whose
//! quorum usually comes first combines early too, which keeps that work from delaying its commits.

use crate::consensus::common::{Effects, View};
use crate::consensus::dag::Dag;
use crate::protocol::ConsensusMessage;
use crate::{CheckScope, Context, InvalidSigners, ShareCheck, ShareCheckResult, ShareCollector};
use rampart_types::crypto::{ShareSubject, derive_coin};
use rampart_types::{BlsSignature, Coin, Round, ServerIndex, ServerSet};
use rand::seq::SliceRandom;
use std::{collections::BTreeMap, time::Duration};

/// In a smaller committee, the messages would cost about as much as the combination.
const MIN_EXCHANGING_SERVER_COUNT: usize = 64;
/// One in this many servers combines each coin early.
const SERVERS_PER_COMBINER: u64 = 13;
/// A combiner sends the signature to this many peers, so a server gets four copies on average.
const RECIPIENT_COUNT: usize = 4 * SERVERS_PER_COMBINER as usize;
/// The random further recipients beside invalid shares. They get five copies from the honest combiners.
const FURTHER_RECIPIENT_COUNT: usize = 2 * RECIPIENT_COUNT;
/// The random part of a recipient's round trip, so that no nearby peer is always left out.
const RECIPIENT_SPREAD: Duration = Duration::from_millis(60);
/// The number of rounds above the quorum round for which a peer's signature is kept.
const LOOKAHEAD_ROUNDS: u64 = 4;

/// The threshold signatures that come from peers and go to them.
#[derive(Default)]
pub struct CoinExchange {
    /// The shares of each round whose first `f + 1` have not given the coin.
    collectors: BTreeMap<Round, ShareCollector>,
    /// The first unverified signature of each round, with its sender.
    received: BTreeMap<Round, (ServerIndex, BlsSignature)>,
    /// The highest round whose signature arrived before its quorum.
    timely_round: Round,
    /// The signatures that wait for [`Self::send_combined`].
    combined: Vec<(Round, BlsSignature)>,
    /// The number of coins that peers have supplied since [`Self::send_combined`].
    supplied_count: u64,
}

impl CoinExchange {
    /// Takes a peer's claim of the signature of `round`. It also ends a search for invalid shares, so
    /// that a slow server need not complete its own.
    pub fn receive_signature(
        &mut self,
        view: &View,
        invalid_signers: InvalidSigners,
        sender: ServerIndex,
        (round, signature): (Round, BlsSignature),
    ) {
        let quorum_round = view.dag.get_quorum_round();
        let is_expected = |round: &Round| {
            (quorum_round + 1..=quorum_round + LOOKAHEAD_ROUNDS).contains(round)
                || self.collectors.contains_key(round)
        };
        self.received.retain(|round, _| is_expected(round));
        if is_expected(&round) && !invalid_signers.get_servers().contains(sender) {
            self.received.entry(round).or_insert((sender, signature));
            if round > quorum_round {
                self.timely_round = self.timely_round.max(round);
            }
        }
    }

    /// Returns the coin whose shares are in `round`, at the latest once that round has a quorum,
    /// which holds `f + 1` valid shares, and the checks of [`Self::take_check`] are complete.
    pub fn find_coin(
        &mut self,
        context: &Context,
        dag: &Dag,
        round: Round,
        invalid_signers: &mut InvalidSigners,
    ) -> Option<Coin> {
        if let Some((sender, signature)) = self.received.remove(&round) {
            if context.verifier.verify_coin(round, &signature) {
                self.supplied_count += 1;
                self.collectors.remove(&round);
                return Some(derive_coin(&signature));
            }
            invalid_signers
                .add_servers(context.federation.committee, ServerSet::from_iter([sender]));
        }
        let has_exchange = context.federation.committee.get_size() >= MIN_EXCHANGING_SERVER_COUNT;
        let is_combiner =
            (u64::from(context.own_index.0) + round.0).is_multiple_of(SERVERS_PER_COMBINER);
        let is_early = round > dag.get_quorum_round();
        let expects_signature = self.timely_round + 1 >= round;
        if has_exchange && is_early && expects_signature && !is_combiner {
            return None;
        }
        let weak_quorum = context.federation.committee.get_weak_quorum();
        let authors = Some(dag.get_authors(round)).filter(|it| it.len() >= weak_quorum)?;
        let collector = self.collectors.entry(round).or_default();
        for author in (authors - collector.get_senders() - collector.get_rejected()).iter() {
            collector.insert(author, dag.get_first_version(round, author)?.coin_share);
        }
        let combine = |shares: &[_]| context.verifier.combine_coin(round, shares);
        let signature = collector.try_combine(weak_quorum, *invalid_signers, combine)?;
        let is_useful = round >= dag.get_quorum_round() || collector.has_failed();
        self.collectors.remove(&round);
        if has_exchange && is_combiner && is_useful {
            self.combined.push((round, signature));
        }
        Some(derive_coin(&signature))
    }

    /// Sends the signatures that this server has combined for its peers.
    /// Beside `invalid_signers`, a slow server that gets no copy would need a search of its own.
    pub fn send_combined(
        &mut self,
        view: &View,
        effects: &mut Effects,
        invalid_signers: InvalidSigners,
    ) {
        let further_count =
            if invalid_signers.get_servers().is_empty() { 0 } else { FURTHER_RECIPIENT_COUNT };
        effects.counters.supplied_coin_count += std::mem::take(&mut self.supplied_count);
        for (round, signature) in self.combined.drain(..) {
            let peers = &view.peers;
            let mut recipients: Vec<_> = peers.get_reachable().iter().collect();
            recipients.sort_by_cached_key(|peer| {
                peers.get_round_trip(*peer) + effects.draw_duration(RECIPIENT_SPREAD)
            });
            if further_count > 0
                && let Some(distant_peers) = recipients.get_mut(RECIPIENT_COUNT..)
            {
                distant_peers.shuffle(&mut effects.random);
            }
            let recipients = recipients.into_iter().take(RECIPIENT_COUNT + further_count).collect();
            effects.multicast(recipients, vec![ConsensusMessage::Coin { round, signature }]);
        }
    }

    /// Returns the next check in `scope` that a coin needs. A round with a quorum has `f + 1` shares of
    /// other servers than `f` liars, so the `invalid_signers` are checked only from then on.
    pub fn take_check(
        &mut self,
        context: &Context,
        dag: &Dag,
        invalid_signers: InvalidSigners,
        scope: CheckScope,
    ) -> Option<ShareCheck> {
        self.collectors.retain(|round, _| *round >= dag.get_floor());
        let mut collectors = self.collectors.iter_mut().filter(|(round, _)| {
            scope == CheckScope::OtherSigners || **round <= dag.get_quorum_round()
        });
        collectors.find_map(|(round, collector)| {
            collector.take_check(context, ShareSubject::Coin(*round), invalid_signers, scope)
        })
    }

    /// Takes the result of a check of the shares in `round`.
    pub fn complete_check(&mut self, round: Round, result: &ShareCheckResult) {
        if let Some(collector) = self.collectors.get_mut(&round) {
            collector.complete_check(result);
        }
    }

    /// Like [`Self::find_coin`], but runs the checks on this thread.
    pub fn find_coin_blocking(
        &mut self,
        context: &Context,
        dag: &Dag,
        round: Round,
        invalid_signers: &mut InvalidSigners,
    ) -> Option<Coin> {
        loop {
            if let Some(coin) = self.find_coin(context, dag, round, invalid_signers) {
                return Some(coin);
            }
            let take_check = |scope| self.take_check(context, dag, *invalid_signers, scope);
            let result = CheckScope::ALL.into_iter().find_map(take_check)?.run();
            invalid_signers.record_result(context.federation.committee, &result);
            if let ShareSubject::Coin(round) = result.subject {
                self.complete_check(round, &result);
            }
        }
    }
}
