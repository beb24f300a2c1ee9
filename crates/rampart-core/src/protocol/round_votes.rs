//! A server's votes on all of its first versions of one round (V9).

use super::consensus_message::create_hasher;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{Round, ServerIndex, ServerSet};

/// The first versions of `round` that the sender has accepted, at 8 bytes each.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RoundVotes {
    /// The sender's floor.
    pub floor: Round,
    pub round: Round,
    pub authors: ServerSet,
    /// The authors for whose vertex the sender is ready.
    pub ready_authors: ServerSet,
    salt: u64,
    fingerprints: Vec<u64>,
}

impl RoundVotes {
    /// Describes the `digests` of `authors`, in author order. `salt` is random, so a twin with the
    /// same fingerprint takes about 2^62 attempts.
    pub fn new(
        floor: Round,
        round: Round,
        [authors, ready_authors]: [ServerSet; 2],
        digests: &[[u8; 32]],
        salt: u64,
    ) -> Self {
        let fingerprints = digests.iter().map(create_wide_hasher(salt)).collect();
        Self { floor, round, authors, ready_authors, salt, fingerprints }
    }

    /// Returns the authors for which `find_digest` returns the sender's version.
    pub fn find_matches<'a>(
        &self,
        find_digest: impl Fn(ServerIndex) -> Option<&'a [u8; 32]>,
    ) -> ServerSet {
        let compute_fingerprint = create_wide_hasher(self.salt);
        let pairs = self.authors.iter().zip(&self.fingerprints);
        pairs
            .filter(|(author, it)| find_digest(*author).map(&compute_fingerprint) == Some(**it))
            .map(|(author, _)| author)
            .collect()
    }
}

fn create_wide_hasher(salt: u64) -> impl Fn(&[u8; 32]) -> u64 {
    let [compute_high, compute_low] = [salt, !salt].map(create_hasher);
    move |digest| u64::from(compute_high(digest)) << 32 | u64::from(compute_low(digest))
}
