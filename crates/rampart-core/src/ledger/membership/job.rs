//! The computations of key generation, which take up to seconds and run on a worker thread.

use crate::ledger::control::{OrderedDealing, SelectedDealings};
use rampart_types::crypto::OperatorSecrets;
use rampart_types::crypto::ceremony::{CoinRenewal, CoinShare};
use rampart_types::{
    BlsSignature, CoinKeys, Committee, Configuration, Digest, ServerIndex, ServerSet,
};
use std::{collections::BTreeMap, sync::Arc};

/// Decryption keys, each with the dealer of the share that it opens.
pub(super) type DealerKeys = Vec<(ServerIndex, BlsSignature)>;

/// This server as one of the members for which a change generates a coin.
#[derive(Debug)]
pub(in crate::ledger) struct Participant {
    renewal: CoinRenewal,
    pub committee: Committee,
    pub own_index: ServerIndex,
    pub secrets: OperatorSecrets,
}

impl Participant {
    pub(super) fn new(
        change_id: Digest,
        configuration: &Configuration,
        own_index: ServerIndex,
        secrets: OperatorSecrets,
    ) -> Arc<Self> {
        let (renewal, committee) =
            (CoinRenewal::new(change_id, configuration), configuration.get_committee());
        Arc::new(Self { renewal, committee, own_index, secrets })
    }

    fn derive_keys(&self, dealers: impl Iterator<Item = ServerIndex>) -> DealerKeys {
        dealers.map(|it| (it, self.renewal.derive_decryption_key(it, &self.secrets))).collect()
    }
}

#[derive(Debug)]
pub(in crate::ledger) enum CoinJob {
    Deal,
    Check(Vec<(ServerIndex, Arc<OrderedDealing>)>),
    /// Derives the keys unless they are given, and the share with the recovered ones of some dealers.
    Derive(Arc<SelectedDealings>, Option<CoinKeys>, BTreeMap<ServerIndex, CoinShare>),
    /// Verifies one member's complaints. Every dealer is selected.
    VerifyComplaints(Arc<SelectedDealings>, ServerIndex, DealerKeys),
    /// Decrypts the shares that one member has disclosed. Every dealer is selected.
    OpenShares(Arc<SelectedDealings>, ServerIndex, DealerKeys),
}

#[derive(Debug)]
pub(in crate::ledger) enum CoinResult {
    Dealing(Vec<u8>),
    ValidDealers(Box<ServerSet>),
    /// The keys with this member's share, or with its complaints.
    Coin(CoinKeys, Result<CoinShare, DealerKeys>),
    /// More than `f` members have approved a malformed dealing.
    MalformedDealing,
    /// This member's keys for the dealers that the complainer has proven faulty, and whether that
    /// is true of all its complaints.
    Verdict {
        complainer: ServerIndex,
        disclosures: DealerKeys,
        is_justified: bool,
    },
    Shares {
        holder: ServerIndex,
        shares: Vec<(ServerIndex, CoinShare)>,
    },
}

impl CoinJob {
    pub fn run(self, participant: &Participant) -> CoinResult {
        let Participant { renewal, own_index, secrets, .. } = participant;
        match self {
            Self::Deal => CoinResult::Dealing(renewal.create_dealing(*own_index, secrets)),
            Self::Check(dealings) => {
                let valid = dealings.iter().filter(|(dealer, it)| {
                    renewal.check_dealing((*dealer, &it.to_bytes()), *own_index, secrets)
                });
                CoinResult::ValidDealers(Box::new(valid.map(|(dealer, _)| *dealer).collect()))
            }
            Self::Derive(selected, keys, recovered_shares) => {
                let dealings: Vec<_> =
                    selected.dealings.iter().map(|(dealer, it)| (*dealer, it.to_bytes())).collect();
                let Some(keys) = keys.or_else(|| renewal.derive_coin_keys(&dealings)) else {
                    return CoinResult::MalformedDealing;
                };
                let share = renewal.derive_share(
                    (&dealings, &keys),
                    *own_index,
                    secrets,
                    &recovered_shares,
                );
                CoinResult::Coin(
                    keys,
                    share.map_err(|dealers| participant.derive_keys(dealers.iter())),
                )
            }
            Self::VerifyComplaints(selected, complainer, keys) => {
                let proven = keys.iter().take_while(|(dealer, key)| {
                    renewal.verify_complaint(
                        (*dealer, &selected.dealings[dealer].to_bytes()),
                        complainer,
                        key,
                    )
                });
                let disclosures = participant.derive_keys(proven.map(|(dealer, _)| *dealer));
                CoinResult::Verdict {
                    complainer,
                    is_justified: disclosures.len() == keys.len(),
                    disclosures,
                }
            }
            Self::OpenShares(selected, holder, keys) => {
                let shares = keys.iter().filter_map(|(dealer, key)| {
                    Some((
                        *dealer,
                        renewal.open_share(&selected.dealings[dealer].to_bytes(), holder, key)?,
                    ))
                });
                CoinResult::Shares { holder, shares: shares.collect() }
            }
        }
    }
}
