//! Searches the invalid shares of a failed combination, a few pairing checks at a time.
//!
//! The shares of `f` servers among `q` take about `n` checks of 1 ms each. A state machine that ran
//! them in one poll would delay every quorum that needs it; see `journal/invalid-shares.md`.

use super::{bls::verify_signature, search::IndexSearch};
use crate::{ServerIndex, ServerSet};
use blst::MultiPoint;
use blst::min_sig::{PublicKey, Signature};
use std::ops::Range;

/// The number of pairing checks that invalid shares or signatures may still cause.
#[derive(Debug)]
pub struct CheckBudget(usize);

impl CheckBudget {
    /// The budget of one component in one poll: about 8 ms.
    pub const POLL: Self = Self(8);
    /// For callers that need the result at once.
    pub const UNLIMITED: Self = Self(usize::MAX);

    /// Returns whether no check is left.
    pub fn is_exhausted(&self) -> bool {
        self.0 == 0
    }

    /// Counts one check.
    pub fn charge_check(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }
}

/// A failed combination of shares, and the search for the invalid ones.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at least one signature share is invalid")]
pub struct InvalidShares {
    /// The servers that have been found so far.
    servers: Box<ServerSet>,
    search: Option<Box<ShareSearch>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct ShareSearch {
    message: Vec<u8>,
    senders: Vec<ServerIndex>,
    signatures: Vec<Signature>,
    keys: Vec<PublicKey>,
    indexes: IndexSearch,
    /// Whether `indexes` checks each share on its own.
    is_individual: bool,
}

impl InvalidShares {
    /// Returns the complete search that has found `servers`.
    pub fn from_servers(servers: ServerSet) -> Self {
        Self { servers: servers.into(), search: None }
    }

    /// Returns the search among the `signatures` of `senders`, none of which has been checked.
    pub(super) fn start_search(
        message: Vec<u8>,
        senders: Vec<ServerIndex>,
        signatures: Vec<Signature>,
        keys: Vec<PublicKey>,
    ) -> Self {
        let indexes = IndexSearch::new(0..senders.len(), 2);
        let search =
            ShareSearch { message, senders, signatures, keys, indexes, is_individual: false };
        Self { servers: Box::default(), search: Some(search.into()) }
    }

    /// Returns whether the search has ended. It has then found at least one server.
    pub fn is_complete(&self) -> bool {
        self.search.is_none()
    }

    /// Continues the search within `budget`, and returns all servers that it has found so far.
    pub fn find_servers(&mut self, budget: &mut CheckBudget) -> ServerSet {
        while let Some(search) = self.search.as_deref_mut().filter(|_| !budget.is_exhausted()) {
            budget.charge_check();
            let ShareSearch { message, senders, signatures, keys, indexes, is_individual } = search;
            let invalid_index = indexes.check_next_range(|range: Range<usize>| {
                let signature = signatures[range.clone()].add().to_signature();
                verify_signature(&signature, message, &keys[range].add().to_public_key())
            });
            *self.servers |= invalid_index.map(|index| senders[index]).into_iter().collect();
            if !indexes.is_complete() {
                continue;
            }
            if self.servers.is_empty() && !std::mem::replace(is_individual, true) {
                // Colluding servers can choose errors that cancel in the sums.
                *indexes = IndexSearch::new(0..senders.len(), usize::MAX);
                continue;
            }
            if self.servers.is_empty() {
                // The keys themselves are inconsistent, which `verify_genesis_keys` reports.
                *self.servers = senders.iter().copied().collect();
            }
            self.search = None;
        }
        *self.servers
    }

    /// Completes the search, and returns a non-empty set of servers whose shares are invalid.
    pub fn find_all_servers(mut self) -> ServerSet {
        let mut budget = CheckBudget::UNLIMITED;
        self.find_servers(&mut budget)
    }
}
