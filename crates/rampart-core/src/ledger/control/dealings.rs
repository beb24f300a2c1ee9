//! Collects the dealings and approvals of a pending change, and selects the coin's dealings (M5).

use super::ControlState;
use super::members::MemberTable;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    Configuration, ConfigurationChange, DEALING_PART_BYTES, Digest, IdentityKey, Record,
    ServerIndex, ServerSet, encode,
};
use std::{collections::BTreeMap, sync::Arc};

/// A decoded copy hashes its bytes again, so a corrupt copy never has the certified digest (M6).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(init = compute_digest)]
struct DealingPart {
    bytes: Arc<[u8]>,
    #[borsh(skip)]
    digest: Digest,
}

impl DealingPart {
    fn compute_digest(&mut self) {
        self.digest = Digest::compute_blake3(&self.bytes);
    }
}

/// The ordered parts of one member's dealing.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = compute_digest)]
pub struct OrderedDealing {
    parts: BTreeMap<u8, DealingPart>,
    #[borsh(skip)]
    digest: Digest,
}

impl OrderedDealing {
    fn compute_digest(&mut self) {
        let parts: Vec<_> = self.parts.iter().map(|(index, part)| (index, part.digest)).collect();
        self.digest = Digest::compute_blake3(&encode(&parts));
    }

    /// Returns the concatenated parts.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.parts.values().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat()
    }
}

/// The `f + 1` dealings whose sum is the coin key of a change.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(init = compute_digest)]
pub struct SelectedDealings {
    pub change_id: Digest,
    pub dealings: BTreeMap<ServerIndex, Arc<OrderedDealing>>,
    /// The `dealings_digest` of the resulting configuration.
    #[borsh(skip)]
    pub digest: Digest,
}

impl SelectedDealings {
    fn compute_digest(&mut self) {
        self.digest = hash_dealings(&self.change_id, self.dealings.iter());
    }
}

fn hash_dealings<'a>(
    change_id: &Digest,
    dealings: impl Iterator<Item = (&'a ServerIndex, &'a Arc<OrderedDealing>)>,
) -> Digest {
    let digests: Vec<_> = dealings.map(|(dealer, dealing)| (dealer, dealing.digest)).collect();
    Digest::compute_sha256(&[b"rampart/dealings/v1", &change_id.0, &encode(&digests)])
}

/// The key generation of the pending change. Every index is that of a next member.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct KeyGeneration {
    change_id: Digest,
    /// The next configuration, whose digests are not known yet.
    pub(super) members: Arc<MemberTable>,
    /// Empty after the selection, like `approvers`.
    dealings: BTreeMap<ServerIndex, Arc<OrderedDealing>>,
    /// Has each dealer whose parts are complete.
    approvers: BTreeMap<ServerIndex, ServerSet>,
    /// The dealers that a quorum has approved.
    qualified_dealers: ServerSet,
    selected: Option<Arc<SelectedDealings>>,
}

impl KeyGeneration {
    pub(super) fn new(
        change_id: Digest,
        active: &Configuration,
        change: &ConfigurationChange,
    ) -> Self {
        let change = ConfigurationChange { dealings_digest: Some(change_id), ..change.clone() };
        let members = Arc::new(MemberTable::new(
            active.apply_change(&change).expect("a planned change fits"),
        ));
        let (dealings, approvers, qualified_dealers) = Default::default();
        Self { change_id, members, dealings, approvers, qualified_dealers, selected: None }
    }

    /// Returns the next configuration, of which only the digests can still change.
    pub fn get_configuration(&self) -> &Configuration {
        &self.members.configuration
    }

    /// Returns the coin's dealings, once they are selected.
    pub fn get_selected(&self) -> Option<&Arc<SelectedDealings>> {
        self.selected.as_ref()
    }

    /// Returns the number of dealings that a quorum has approved.
    pub fn count_qualified_dealings(&self) -> usize {
        self.qualified_dealers.len()
    }

    /// Iterates over the complete dealings that `member` has not approved, until the selection.
    pub fn iter_unapproved(
        &self,
        member: ServerIndex,
    ) -> impl Iterator<Item = (ServerIndex, &Arc<OrderedDealing>)> {
        let unapproved =
            self.approvers.iter().filter(move |(_, approvers)| !approvers.contains(member));
        unapproved.map(|(dealer, _)| (*dealer, &self.dealings[dealer]))
    }

    /// Returns whether the selection may still need further parts of `dealer`.
    pub fn lacks_dealing(&self, dealer: ServerIndex) -> bool {
        self.selected.is_none() && !self.approvers.contains_key(&dealer)
    }

    /// Returns the records of those parts of the `dealing` of `dealer` that are not ordered.
    pub fn list_missing_parts(&self, dealer: ServerIndex, dealing: &[u8]) -> Vec<Record> {
        let is_missing = |index: &u8| {
            self.lacks_dealing(dealer)
                && self.dealings.get(&dealer).is_none_or(|it| !it.parts.contains_key(index))
        };
        let parts =
            (0..).zip(dealing.chunks(DEALING_PART_BYTES)).filter(|(index, _)| is_missing(index));
        parts
            .map(|(part_index, bytes)| Record::Deal {
                change_id: self.change_id,
                part_index,
                bytes: bytes.into(),
            })
            .collect()
    }

    /// Returns the record that approves the present dealings of `dealers`.
    pub fn build_approval(&self, dealers: ServerSet) -> Record {
        Record::Approve {
            dealers: Box::new(dealers),
            dealings_digest: self.hash_dealings_of(dealers),
        }
    }

    fn hash_dealings_of(&self, dealers: ServerSet) -> Digest {
        hash_dealings(
            &self.change_id,
            self.dealings.iter().filter(|(dealer, _)| dealers.contains(**dealer)),
        )
    }

    /// Returns what the control state's digest covers, beside the change ID.
    pub(super) fn compute_digest(&self) -> Digest {
        let dealings_digest = hash_dealings(&self.change_id, self.dealings.iter());
        let selected_digest = self.selected.as_ref().map(|it| it.digest);
        Digest::compute_blake3(&encode(&(
            dealings_digest,
            &self.approvers,
            self.qualified_dealers,
            selected_digest,
        )))
    }

    fn add_part(&mut self, dealer: ServerIndex, part_index: u8, bytes: Vec<u8>) {
        let byte_count = self.get_configuration().get_committee().get_dealing_bytes();
        let expected_bytes = byte_count
            .saturating_sub(usize::from(part_index) * DEALING_PART_BYTES)
            .min(DEALING_PART_BYTES);
        if bytes.is_empty()
            || bytes.len() != expected_bytes
            || self.dealings.get(&dealer).is_some_and(|it| it.parts.contains_key(&part_index))
        {
            return;
        }
        let dealing = Arc::make_mut(self.dealings.entry(dealer).or_default());
        dealing.parts.insert(
            part_index,
            DealingPart { digest: Digest::compute_blake3(&bytes), bytes: bytes.into() },
        );
        dealing.compute_digest();
        if dealing.parts.len() == byte_count.div_ceil(DEALING_PART_BYTES) {
            self.approvers.insert(dealer, ServerSet::EMPTY);
        }
    }

    fn add_approvals(&mut self, member: ServerIndex, dealers: ServerSet) {
        let committee = self.get_configuration().get_committee();
        for (dealer, approvers) in self.approvers.iter_mut().filter(|it| dealers.contains(*it.0)) {
            approvers.insert(member);
            if approvers.len() >= committee.get_quorum()
                && self.qualified_dealers.len() < committee.get_weak_quorum()
            {
                self.qualified_dealers.insert(*dealer);
            }
        }
        if self.qualified_dealers.len() == committee.get_weak_quorum() {
            let mut dealings = std::mem::take(&mut self.dealings);
            dealings.retain(|dealer, _| self.qualified_dealers.contains(*dealer));
            let digest = hash_dealings(&self.change_id, dealings.iter());
            self.selected =
                Some(Arc::new(SelectedDealings { change_id: self.change_id, dealings, digest }));
            self.approvers.clear();
        }
    }
}

impl ControlState {
    /// Returns the dealings of the active coin, unless that is the coin of the genesis.
    pub fn get_coin_dealings(&self) -> Option<&Arc<SelectedDealings>> {
        self.coin_dealings.as_ref()
    }

    /// Returns the key generation of the pending change, if that needs one.
    pub fn get_key_generation(&self) -> Option<&KeyGeneration> {
        self.pending_change.as_ref()?.key_generation.as_ref()
    }

    /// Returns the key generation before its selection, and the index of the next member with `key`.
    fn find_open_generation(
        &mut self,
        key: &IdentityKey,
    ) -> Option<(&mut KeyGeneration, ServerIndex)> {
        let generation = self
            .pending_change
            .as_mut()?
            .key_generation
            .as_mut()
            .filter(|it| it.selected.is_none())?;
        let (index, _) = generation.members.find_by_key(key)?;
        Some((generation, index))
    }

    pub(super) fn apply_dealing_part(
        &mut self,
        key: &IdentityKey,
        change_id: Digest,
        part_index: u8,
        bytes: Vec<u8>,
    ) {
        if let Some((generation, dealer)) = self.find_open_generation(key)
            && generation.change_id == change_id
        {
            generation.add_part(dealer, part_index, bytes);
        }
    }

    pub(super) fn apply_approval(
        &mut self,
        key: &IdentityKey,
        dealers: ServerSet,
        dealings_digest: Digest,
    ) {
        if let Some((generation, member)) = self.find_open_generation(key)
            && generation.hash_dealings_of(dealers) == dealings_digest
        {
            generation.add_approvals(member, dealers);
        }
    }
}
