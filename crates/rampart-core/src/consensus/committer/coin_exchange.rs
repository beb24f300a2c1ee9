//! Obtains the coin of each round (C1), from the vertices' shares or from a nearby peer.
//!
//! Combining the shares costs more than twice as much as verifying the result. In a large committee a
//! few servers therefore combine each coin on `f + 1` shares and pass it on. The others combine it
//! only if it has not arrived with the round's quorum, so no commit waits for a peer. A server whose
//! quorum usually comes first combines early too, which keeps that work from delaying its commits.

use crate::Context;
use crate::consensus::common::{Effects, View};
use crate::consensus::dag::Dag;
use crate::protocol::ConsensusMessage;
use rampart_types::crypto::{CheckBudget, InvalidShares, derive_coin};
use rampart_types::{BlsSignature, Coin, Round, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// In a smaller committee, the messages would cost about as much as the combination.
const MIN_EXCHANGING_SERVER_COUNT: usize = 64;
/// One in this many servers combines each coin early.
const SERVERS_PER_COMBINER: u64 = 13;
/// A combiner sends the signature to this many peers, so a server gets four copies on average.
const RECIPIENT_COUNT: usize = 4 * SERVERS_PER_COMBINER as usize;
/// The random part of a recipient's round trip, so that no nearby peer is always left out.
const RECIPIENT_SPREAD: Duration = Duration::from_millis(60);
/// The number of rounds above the quorum round for which a peer's signature is kept.
const LOOKAHEAD_ROUNDS: u64 = 4;

/// The threshold signatures that come from peers and go to them.
#[derive(Default)]
pub struct CoinExchange {
    /// The senders of an invalid share or signature. The set is reset when a coin needs their shares.
    invalid_signers: ServerSet,
    /// The authors of the invalid shares in each round. No share fails verification twice.
    invalid_shares: BTreeMap<Round, ServerSet>,
    /// The last failed combination with its round, until its search is complete.
    failure: Option<(Round, InvalidShares)>,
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
    /// Takes a peer's claim of the signature of `round`.
    pub fn receive_signature(
        &mut self,
        view: &View,
        sender: ServerIndex,
        round: Round,
        signature: BlsSignature,
    ) {
        let quorum_round = view.dag.get_quorum_round();
        self.received.retain(|round, _| *round > quorum_round);
        if (quorum_round + 1..=quorum_round + LOOKAHEAD_ROUNDS).contains(&round)
            && !self.invalid_signers.contains(sender)
        {
            self.received.entry(round).or_insert((sender, signature));
            self.timely_round = self.timely_round.max(round);
        }
    }

    /// Returns the coin whose shares are in `round`, at the latest once that round has a quorum,
    /// which holds `f + 1` valid shares. A search for invalid ones that exhausts `budget` continues in the next call.
    pub fn find_coin(
        &mut self,
        context: &Context,
        dag: &Dag,
        round: Round,
        budget: &mut CheckBudget,
    ) -> Option<Coin> {
        if let Some((sender, signature)) = self.received.remove(&round) {
            if context.verifier.verify_coin(round, &signature) {
                self.supplied_count += 1;
                return Some(derive_coin(&signature));
            }
            tracing::warn!(%sender, %round, "skipping coins and coin shares of this server");
            self.invalid_signers.insert(sender);
        }
        let has_exchange = context.federation.committee.get_size() >= MIN_EXCHANGING_SERVER_COUNT;
        let is_combiner =
            (u64::from(context.own_index.0) + round.0).is_multiple_of(SERVERS_PER_COMBINER);
        let is_early = round > dag.get_quorum_round();
        let expects_signature = self.timely_round + 1 >= round;
        if has_exchange && is_early && expects_signature && !is_combiner {
            return None;
        }
        let signature = self.try_combine(context, dag, round, budget)?;
        if has_exchange && is_combiner && round >= dag.get_quorum_round() {
            self.combined.push((round, signature));
        }
        Some(derive_coin(&signature))
    }

    /// Sends the signatures that this server has combined for its peers.
    pub fn send_combined(&mut self, view: &View, effects: &mut Effects) {
        effects.counters.supplied_coin_count += std::mem::take(&mut self.supplied_count);
        for (round, signature) in self.combined.drain(..) {
            let peers = &view.peers;
            let mut recipients: Vec<_> = peers.get_reachable().iter().collect();
            recipients.sort_by_cached_key(|peer| {
                peers.get_round_trip(*peer) + effects.draw_duration(RECIPIENT_SPREAD)
            });
            let recipients = recipients.into_iter().take(RECIPIENT_COUNT).collect();
            effects.multicast(recipients, vec![ConsensusMessage::Coin { round, signature }]);
        }
    }

    /// Returns the signature of `round` once `f + 1` of its shares are valid.
    fn try_combine(
        &mut self,
        context: &Context,
        dag: &Dag,
        round: Round,
        budget: &mut CheckBudget,
    ) -> Option<BlsSignature> {
        let weak_quorum = context.federation.committee.get_weak_quorum();
        self.invalid_shares.retain(|round, _| *round >= dag.get_floor());
        loop {
            if let Some((failed_round, failure)) = &mut self.failure {
                let servers = failure.find_servers(budget);
                self.invalid_signers |= servers;
                *self.invalid_shares.entry(*failed_round).or_default() |= servers;
                self.failure.take_if(|(_, failure)| failure.is_complete())?;
                tracing::warn!(?servers, "skipping the invalid coin shares of these servers");
            }
            let invalid_authors = self.invalid_shares.get(&round).copied().unwrap_or_default();
            let authors = dag.get_authors(round) - invalid_authors;
            if (authors - self.invalid_signers).len() < weak_quorum {
                if authors.len() < weak_quorum || round > dag.get_quorum_round() {
                    return None;
                }
                // The round may get no further vertex. More than `f` servers have sent invalid shares
                // since the last reset, so some have been repaired; `f` servers cannot cause this.
                self.invalid_signers = ServerSet::EMPTY;
            }
            let signers = (authors - self.invalid_signers).iter().take(weak_quorum);
            let get_share =
                |signer| Some((signer, dag.get_first_version(round, signer)?.coin_share));
            let shares: Vec<_> = signers.filter_map(get_share).collect();
            match context.verifier.combine_coin(round, &shares) {
                Ok(signature) => return Some(signature),
                Err(failure) => self.failure = Some((round, failure)),
            }
        }
    }
}
