//! The author order that a coin seeds (C1).

use rampart_types::{Coin, Committee, ServerIndex};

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
