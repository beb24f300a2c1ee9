//! The shared coin (C1), and the author order that it seeds.

use crate::Context;
use crate::consensus::dag::Dag;
use rampart_types::{Coin, Committee, Round, ServerIndex, ServerSet};

/// Combines the coin shares that vertices carry.
#[derive(Default)]
pub struct CoinCombiner {
    invalid_signers: ServerSet,
}

impl CoinCombiner {
    /// Returns the coin whose shares are in `round`, once `f + 1` of them are valid. A quorum holds
    /// that many, so the result never waits for more vertices.
    pub fn try_combine(&mut self, context: &Context, dag: &Dag, round: Round) -> Option<Coin> {
        let committee = context.federation.committee;
        let authors = dag.get_authors(round);
        while (authors - self.invalid_signers).len() >= committee.get_weak_quorum() {
            let signers = (authors - self.invalid_signers).iter().take(committee.get_weak_quorum());
            let get_share =
                |signer| Some((signer, dag.get_first_version(round, signer)?.coin_share));
            let shares: Vec<_> = signers.filter_map(get_share).collect();
            match context.verifier.combine_coin(round, &shares) {
                Ok(coin) => return Some(coin),
                Err(error) => {
                    tracing::warn!(%error, "ignoring further coin shares of these servers");
                    self.invalid_signers |= *error.0;
                }
            }
        }
        None
    }
}

/// Returns the permutation of all servers that `coin` selects. Its first elements are the leader
/// slots of the coin's waves, and a commit orders the batches of one round by it.
pub fn permute_authors(coin: &Coin, committee: Committee) -> Vec<ServerIndex> {
    let mut stream = vec![0; 8 * committee.get_size()];
    blake3::Hasher::new_derive_key("rampart/author-order/v1")
        .update(&coin.0)
        .finalize_xof()
        .fill(&mut stream);
    let sort_keys = stream.as_chunks::<8>().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
    let mut authors: Vec<_> = sort_keys.zip(committee.iter()).collect();
    authors.sort_unstable();
    authors.into_iter().map(|(_, author)| author).collect()
}
