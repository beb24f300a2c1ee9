//! Carries the exclusions of equivocators into the next DAG (M8).

use crate::consensus::ConsensusStatus;
use crate::link::PeerMap;
use crate::protocol::{Exclusion, WalRecord};
use rampart_types::{Round, ServerSet};

/// The exclusions at the end of a DAG, with peer indexes and the remaining rounds.
#[derive(Default)]
pub(super) struct CarriedExclusions {
    exclusions: Vec<Exclusion>,
    /// The members of that DAG.
    witnesses: ServerSet,
}

impl CarriedExclusions {
    /// Takes those of the last `status` of the DAG whose members are `peers`.
    pub fn new(status: &ConsensusStatus, peers: &PeerMap) -> Self {
        let exclusions = status.exclusions.iter().map(|exclusion| Exclusion {
            author: peers.get_peer(exclusion.author),
            offence_count: exclusion.offence_count,
            excluded_until: exclusion.excluded_until - status.round.0,
        });
        Self { exclusions: exclusions.collect(), witnesses: peers.collect_peers() }
    }

    /// Returns the records for the DAG whose members are `peers`. A joiner cannot verify the proofs,
    /// and avoids an author only if a majority reports it (V7). So an exclusion continues only if
    /// enough witnesses remain, and otherwise only the count of offences does.
    pub fn into_records(self, peers: &PeerMap) -> impl Iterator<Item = WalRecord> {
        let offenders: ServerSet = self.exclusions.iter().map(|it| it.author).collect();
        let witness_count = ((self.witnesses - offenders) & peers.collect_peers()).len();
        let has_majority = witness_count >= peers.get_committee().get_majority();
        self.exclusions.into_iter().filter_map(move |exclusion| {
            Some(WalRecord::EarlierExclusion(Exclusion {
                author: peers.find_member(exclusion.author)?,
                offence_count: exclusion.offence_count,
                excluded_until: if has_majority { exclusion.excluded_until } else { Round(0) },
            }))
        })
    }
}
