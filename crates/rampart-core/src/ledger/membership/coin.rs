//! Derives and stores this member's share of one coin, and recovers invalid shares (M5, M6).

use super::job::{CoinJob, CoinResult, DealerKeys, Participant};
use crate::Timestamp;
use crate::ledger::control::SelectedDealings;
use crate::ledger::day::RecordWriter;
use crate::ledger::effects::Effects;
use crate::ledger::log::ignore_read_error;
use crate::ledger::{DayRecordKey, LedgerStore};
use crate::link::PeerMap;
use crate::protocol::{CoinStep, LedgerMessage};
use rampart_types::crypto::ceremony::CoinShare;
use rampart_types::{BlsSignature, CoinKeys, Digest, ServerIndex, ServerSet, encode};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The recovery of this member's invalid share from one dealer.
struct Recovery {
    own_key: BlsSignature,
    /// Each member's disclosure is decrypted once. An honest member's share can be invalid too.
    senders: ServerSet,
    shares: Vec<(ServerIndex, CoinShare)>,
}

/// One coin of which this server is a member. Indexes are member indexes of its configuration.
pub(super) struct Coin {
    pub dealings: Arc<SelectedDealings>,
    pub participant: Arc<Participant>,
    pub peers: PeerMap,
    record_key: DayRecordKey,
    pub keys: Option<CoinKeys>,
    pub share: Option<CoinShare>,
    needs_derivation: bool,
    recoveries: BTreeMap<ServerIndex, Recovery>,
    recovered_shares: BTreeMap<ServerIndex, CoinShare>,
    /// This member's keys for the dealers that are proven faulty.
    disclosures: BTreeMap<ServerIndex, BlsSignature>,
    /// The unexamined complaints and disclosures of each member.
    queued_complaints: BTreeMap<ServerIndex, DealerKeys>,
    queued_disclosures: BTreeMap<ServerIndex, DealerKeys>,
    false_complainers: ServerSet,
    /// The members that have reported a stored share.
    holders: ServerSet,
    stored_at: Option<Timestamp>,
    next_send_at: Timestamp,
}

impl Coin {
    /// Takes the keys and the share from the record at `record_key`, if that is this coin's.
    pub fn open(
        dealings: Arc<SelectedDealings>,
        participant: Arc<Participant>,
        peers: PeerMap,
        (store, record_key): (&dyn LedgerStore, DayRecordKey),
    ) -> Self {
        let decode = |record: Vec<u8>| {
            let (digest, keys, share) =
                borsh::from_slice::<(Digest, CoinKeys, [u8; 32])>(&record).ok()?;
            let share = CoinShare::decrypt(share, &participant.secrets, &digest)
                .filter(|_| digest == dealings.digest)?;
            (keys.member_keys.get(participant.own_index.as_usize())
                == Some(&share.derive_public_key()))
            .then_some((keys, share))
        };
        let (keys, share) =
            ignore_read_error(store.read_day_record(record_key)).flatten().and_then(decode).unzip();
        Self {
            dealings,
            participant,
            peers,
            record_key,
            needs_derivation: share.is_none(),
            keys,
            share,
            recoveries: BTreeMap::new(),
            recovered_shares: BTreeMap::new(),
            disclosures: BTreeMap::new(),
            queued_complaints: BTreeMap::new(),
            queued_disclosures: BTreeMap::new(),
            false_complainers: ServerSet::EMPTY,
            holders: ServerSet::EMPTY,
            stored_at: None,
            next_send_at: Timestamp::ZERO,
        }
    }

    pub fn handle_step(&mut self, peer: ServerIndex, step: CoinStep, effects: &mut Effects) {
        let Some(sender) = self.peers.find_member(peer) else { return };
        match step {
            CoinStep::ShareStored => _ = self.holders.insert(sender),
            CoinStep::Complaints(keys) => {
                let keys: BTreeMap<_, _> = keys
                    .into_iter()
                    .filter(|(dealer, _)| self.dealings.dealings.contains_key(dealer))
                    .collect();
                let disclosures =
                    keys.keys().filter_map(|it| Some((*it, *self.disclosures.get(it)?)));
                self.send_disclosures(sender, disclosures.collect(), effects);
                if !self.false_complainers.contains(sender) {
                    self.queued_complaints.insert(sender, keys.into_iter().collect());
                }
            }
            CoinStep::Disclosures(mut keys) => {
                keys.retain(|(dealer, _)| {
                    self.recoveries.get_mut(dealer).is_some_and(|it| it.senders.insert(sender))
                });
                self.queued_disclosures.entry(sender).or_default().extend(keys);
            }
        }
    }

    fn build_message(&self, step: CoinStep) -> LedgerMessage {
        LedgerMessage::Coin { dealings_digest: self.dealings.digest, step }
    }

    fn send_disclosures(
        &self,
        member: ServerIndex,
        disclosures: DealerKeys,
        effects: &mut Effects,
    ) {
        if !disclosures.is_empty() {
            effects.send(
                self.peers.get_peer(member),
                self.build_message(CoinStep::Disclosures(disclosures)),
            );
        }
    }

    /// Returns the next computation. Each proves a dealer or a complainer faulty, or advances this
    /// member's share, so no peer can repeat one.
    pub fn take_job(&mut self) -> Option<CoinJob> {
        let dealings = self.dealings.clone();
        if std::mem::take(&mut self.needs_derivation) {
            return Some(CoinJob::Derive(
                dealings,
                self.keys.clone(),
                self.recovered_shares.clone(),
            ));
        }
        while let Some((holder, mut keys)) = self.queued_disclosures.pop_first() {
            keys.retain(|(dealer, _)| self.recoveries.contains_key(dealer));
            if !keys.is_empty() {
                return Some(CoinJob::OpenShares(dealings, holder, keys));
            }
        }
        while let Some((complainer, mut keys)) = self.queued_complaints.pop_first() {
            keys.retain(|(dealer, _)| !self.disclosures.contains_key(dealer));
            if !keys.is_empty() && !self.false_complainers.contains(complainer) {
                return Some(CoinJob::VerifyComplaints(dealings, complainer, keys));
            }
        }
        None
    }

    pub fn handle_result(
        &mut self,
        result: CoinResult,
        writer: &mut RecordWriter,
        effects: &mut Effects,
    ) {
        let Participant { committee, own_index, secrets, .. } = &*self.participant;
        match result {
            CoinResult::Coin(keys, Ok(share)) => {
                let digest = self.dealings.digest;
                writer.queue_record(
                    self.record_key,
                    encode(&(digest, &keys, share.encrypt(secrets, &digest))),
                );
                (self.keys, self.share) = (Some(keys), Some(share));
            }
            CoinResult::Coin(keys, Err(complaints)) => {
                tracing::warn!(
                    dealer_count = complaints.len(),
                    "dealers have given this server invalid coin shares; recovering them from peers"
                );
                let build_recovery = |(dealer, own_key)| {
                    (dealer, Recovery { own_key, senders: ServerSet::EMPTY, shares: Vec::new() })
                };
                (self.keys, self.recoveries) =
                    (Some(keys), complaints.into_iter().map(build_recovery).collect());
                self.next_send_at = effects.now;
            }
            CoinResult::Verdict { complainer, disclosures, is_justified } => {
                if !is_justified {
                    self.false_complainers.insert(complainer);
                }
                self.disclosures.extend(disclosures.iter().copied());
                self.send_disclosures(complainer, disclosures, effects);
            }
            CoinResult::Shares { holder, shares } => {
                for (dealer, share) in shares {
                    let Some(recovery) = self.recoveries.get_mut(&dealer) else { continue };
                    recovery.shares.push((holder, share));
                    if recovery.shares.len() == committee.get_weak_quorum() {
                        self.recovered_shares
                            .insert(dealer, CoinShare::interpolate(*own_index, &recovery.shares));
                        self.recoveries.remove(&dealer);
                        self.needs_derivation = self.recoveries.is_empty();
                    }
                }
            }
            CoinResult::MalformedDealing => {
                tracing::error!("a selected dealing is malformed; more than f members are faulty")
            }
            CoinResult::Dealing(_) | CoinResult::ValidDealers(_) => {}
        }
    }

    /// Repeats the complaints, or while the coin `is_pending` the report of the stored share.
    pub fn send_steps(
        &mut self,
        is_pending: bool,
        interval: Duration,
        writer: &RecordWriter,
        effects: &mut Effects,
    ) {
        if self.share.is_some() && self.stored_at.is_none() && !writer.is_pending(self.record_key) {
            (self.stored_at, self.next_send_at) = (Some(effects.now), effects.now);
        }
        let has_step = !self.recoveries.is_empty() || (is_pending && self.stored_at.is_some());
        if has_step && effects.check_deadline(self.next_send_at) {
            self.next_send_at = effects.now + interval;
            let complaints: DealerKeys =
                self.recoveries.iter().map(|(dealer, it)| (*dealer, it.own_key)).collect();
            let step = if complaints.is_empty() {
                CoinStep::ShareStored
            } else {
                CoinStep::Complaints(complaints)
            };
            let mut peers = self.peers.collect_peers();
            peers.remove(self.peers.get_peer(self.participant.own_index));
            effects.multicast(peers, self.build_message(step));
        }
    }

    /// Returns whether the share is durable and a quorum of members is among `connected_peers` (M7).
    /// For up to `max_wait` it also requires their shares, so that the next DAG starts with all of them.
    pub fn is_ready(&self, connected_peers: ServerSet, max_wait: Duration, now: Timestamp) -> bool {
        let linked: ServerSet =
            connected_peers.iter().filter_map(|peer| self.peers.find_member(peer)).collect();
        self.stored_at.is_some_and(|time| linked.is_subset(&self.holders) || now >= time + max_wait)
            && linked.len() + 1 >= self.participant.committee.get_quorum()
    }
}
