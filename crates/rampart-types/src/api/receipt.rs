//! Receipts and their offline verification (L6).

use super::orders::KnownOrders;
use super::{
    EntryKind, EntryPage, FieldError, IncludedGroup, JsonEntry, OrderProof, PageTree, SavedGroup,
};
use crate::crypto::{FederationVerifier, GenesisKeyError, QuorumError, QuorumVerifier, Verifier};
use crate::{
    BodyPolicy, CertificateError, ChainError, Checkpoint, CommitCertificate, ConfigurationChain,
    Day, Digest, ERASURE_POLICY_PREFIX, Entry, EntryContent, ErasureOrder, ErasurePolicy,
    ErasureTarget, Event, Federation, OrderStage, Position, Transition, Verdict, encode, merkle,
};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard};

/// The number of verified certificates that a [`ReceiptVerifier`] remembers.
const MAX_CACHED_CERTIFICATE_COUNT: usize = 4096;

/// The proof that an entry is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub entry: JsonEntry,
    /// The RFC 6962 audit path of the entry in the certified log, from the leaf to the root.
    pub proof: Vec<Digest>,
    pub certificate: CommitCertificate,
    /// The order for which the entry is a stub, under the same certificate (E2).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<Box<OrderProof>>,
}

impl Receipt {
    /// Parses a receipt. An unknown, repeated or missing field is an error, and so is one of
    /// another JSON type.
    pub fn from_json(text: &str) -> Result<Self, ReceiptError> {
        let convert_error = |error: serde_json::Error| ReceiptError::Malformed(error.to_string());
        let receipt: Self = serde_json::from_str(text).map_err(convert_error)?;
        // Serde also accepts an array for a struct, a map for a unit variant and `null` for an
        // absent field.
        let input = serde_json::from_str(text).map_err(convert_error)?;
        let canonical = serde_json::to_value(&receipt).map_err(convert_error)?;
        if !is_same_json(&input, &canonical) {
            let message = "a field is null or has the wrong JSON type";
            return Err(ReceiptError::Malformed(message.to_owned()));
        }
        Ok(receipt)
    }
}

/// Compares two JSON values, ignoring the case of strings, because hex may have either.
fn is_same_json(left: &serde_json::Value, right: &serde_json::Value) -> bool {
    use serde_json::Value;
    match (left, right) {
        (Value::String(left), Value::String(right)) => left.eq_ignore_ascii_case(right),
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len()
                && left.iter().zip(right).all(|(left, right)| is_same_json(left, right))
        }
        (Value::Object(left), Value::Object(right)) => {
            left.len() == right.len()
                && left.iter().all(|(name, left)| {
                    right.get(name).is_some_and(|right| is_same_json(left, right))
                })
        }
        _ => left == right,
    }
}

/// The reason that a receipt is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("malformed receipt: {0}")]
    Malformed(String),
    #[error(transparent)]
    Field(#[from] FieldError),
    #[error("event signature is invalid")]
    EventSignature,
    #[error("verdict {verdict} is impossible for an event of kind {kind}")]
    Verdict { kind: EntryKind, verdict: Verdict },
    #[error("position {position} is outside the certified log of size {log_size}")]
    Position { position: Position, log_size: Position },
    #[error("position {position} is after the event's expiry_position {expiry_position}")]
    Expired { position: Position, expiry_position: Position },
    #[error("entry day {day} is impossible under a checkpoint of day {checkpoint_day}")]
    Day { day: Day, checkpoint_day: Day },
    #[error("entry ends day {day}, but its day certificate is for day {certificate_day}")]
    DayEndDay { day: Day, certificate_day: Day },
    #[error("day certificate is invalid: {0}")]
    DayCertificate(QuorumError),
    #[error(
        "inclusion proof does not lead to log_root: the proof, log_size, log_root or the entry's \
         position, day or verdict is altered"
    )]
    Inclusion,
    #[error(
        "committee_digest is {stated}, but this federation's is {expected}; the receipt is of another \
         federation, or needs the chain of a later configuration"
    )]
    CommitteeDigest { stated: Digest, expected: Digest },
    #[error("commit certificate is invalid: {0}")]
    Certificate(QuorumError),
    #[error("event index {0} is outside the request")]
    EventIndex(u16),
    #[error("placements are not in ascending position, or two events share a position")]
    PlacementOrder,
    #[error(
        "the body at position {0} is withheld: the entry is saved, but no known rule of the \
         federation drops its body"
    )]
    Withheld(Position),
    #[error("the entry at position {0} is no approved or enacted order that names the stub")]
    Order(Position),
    #[error(
        "the signatures are valid, but the chain shows that the certificate's keys are retired or \
         that a resume has followed it, so it does not prove that the log has position {0}"
    )]
    Superseded(Position),
}

impl ReceiptError {
    /// Returns the stable name of the failed check, which the published test vectors use.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::Malformed(_)
            | Self::Field(
                FieldError::Event(_)
                | FieldError::Content
                | FieldError::BodyLength
                | FieldError::Stub,
            )
            | Self::EventIndex(_)
            | Self::PlacementOrder => "malformed",
            Self::Field(FieldError::BodyHash { .. }) => "body_hash",
            Self::Field(FieldError::Id { .. }) => "id",
            Self::Field(FieldError::Kind { .. }) => "kind",
            Self::EventSignature => "event_signature",
            Self::Verdict { .. } => "verdict",
            Self::Position { .. } | Self::Expired { .. } => "position",
            Self::Day { .. } | Self::DayEndDay { .. } => "day",
            Self::DayCertificate(_) => "day_certificate",
            Self::Inclusion => "inclusion",
            Self::Withheld(_) => "withheld",
            Self::Order(_) => "order",
            Self::Superseded(_) => "superseded",
            Self::CommitteeDigest { .. } => "committee_digest",
            Self::Certificate(error) => error.get_reason(),
        }
    }
}

impl From<CertificateError> for ReceiptError {
    fn from(error: CertificateError) -> Self {
        match error {
            CertificateError::CommitteeDigest { stated, expected } => {
                Self::CommitteeDigest { stated, expected }
            }
            CertificateError::Quorum(error) => Self::Certificate(error),
        }
    }
}

/// Verifies receipts against a genesis and the configurations that it has been given, and remembers
/// recently verified certificates.
pub struct ReceiptVerifier {
    federation: Arc<Federation>,
    verifier: Arc<dyn Verifier>,
    chain: RwLock<ConfigurationChain>,
    /// Changes only while `chain` is locked, so it holds no result of a shorter chain.
    verified_certificates: Mutex<HashSet<Digest>>,
    orders: Mutex<KnownOrders>,
}

impl ReceiptVerifier {
    /// Decodes the public keys of `federation`, which must have configuration 0.
    pub fn new(federation: Arc<Federation>) -> Result<Self, GenesisKeyError> {
        let verifier = Arc::new(FederationVerifier::new(Arc::clone(&federation))?);
        Ok(Self::with_verifiers(federation, verifier.clone(), verifier))
    }

    /// Checks events with `verifier`, and certificates with `quorum_verifier`.
    pub fn with_verifiers(
        federation: Arc<Federation>,
        verifier: Arc<dyn Verifier>,
        quorum_verifier: Arc<dyn QuorumVerifier>,
    ) -> Self {
        let chain = ConfigurationChain::new(federation.configuration.clone(), quorum_verifier);
        let (verified_certificates, orders) = Default::default();
        Self { federation, verifier, chain: chain.into(), verified_certificates, orders }
    }

    /// Verifies `transitions` in order and adds the new ones. Those before an error stay.
    pub fn extend_chain(
        &self,
        transitions: impl IntoIterator<Item = Transition>,
    ) -> Result<(), ChainError> {
        transitions.into_iter().try_for_each(|transition| {
            let mut chain = self.chain.write().unwrap_or_else(PoisonError::into_inner);
            // A certificate that retired members have signed beyond their last position was valid.
            chain.add_transition(transition).map(|()| self.lock_cache().clear())
        })
    }

    /// Replaces the chain by `chain`, which derives from [`Self::get_chain`].
    pub fn replace_chain(&self, chain: ConfigurationChain) {
        let mut known_chain = self.chain.write().unwrap_or_else(PoisonError::into_inner);
        *known_chain = chain;
        self.lock_cache().clear();
    }

    /// Returns the verified chain. [`Self::extend_chain`] blocks while the result lives.
    pub fn get_chain(&self) -> RwLockReadGuard<'_, ConfigurationChain> {
        self.chain.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the federation whose receipts are valid.
    pub fn get_federation(&self) -> &Arc<Federation> {
        &self.federation
    }

    /// Returns the policy that tells a final stub from a withheld body, by the verified chain and orders.
    pub fn get_body_policy(&self) -> BodyPolicy {
        let mut policy = self.get_chain().get_body_policy();
        policy.enacted = self.lock_orders().enacted.clone();
        policy
    }

    /// Returns whether a verified order names `entry`, is within its grace period on the newest
    /// certified day, and is not cancelled by the chain. Honest servers then withhold that body (E2).
    pub fn is_withholding_approved(&self, entry: &Entry) -> bool {
        let Some(order_position) = self.lock_orders().find_approved_order(entry) else {
            return false;
        };
        let chain = self.get_chain();
        let later_transitions =
            chain.list_transitions_after(chain.find_configuration_number(order_position));
        let mut names = later_transitions.iter().flat_map(|it| it.change.parameters.keys());
        !names.any(|name| name.starts_with(ERASURE_POLICY_PREFIX))
    }

    /// Checks that `certificate` covers an approved or enacted order, and remembers that order.
    pub fn verify_order(
        &self,
        OrderProof { entry, proof }: &OrderProof,
        certificate: &CommitCertificate,
    ) -> Result<ErasureOrder, ReceiptError> {
        let entry = self.verify_entry(entry, proof, certificate)?;
        let order = ErasureOrder::from_entry(&entry).ok_or(ReceiptError::Order(entry.position))?;
        // A change of the policy cancels all open orders, so only the latest one matters.
        let policy =
            ErasurePolicy::from_parameters(&self.get_chain().get_latest_configuration().parameters);
        let grace_days = policy.map_or(0, |policy| policy.grace_days);
        self.lock_orders().add_order((&entry, &order), &certificate.checkpoint, grace_days);
        Ok(order)
    }

    /// Checks every field of `receipt` and returns its entry, which is complete or a final stub.
    pub fn verify_receipt(&self, receipt: &Receipt) -> Result<Entry, ReceiptError> {
        let (entry, stage) = self.verify_entry_and_order(receipt)?;
        self.check_not_superseded(&receipt.certificate, entry.position)?;
        match stage {
            Some(OrderStage::Enacted) => Ok(entry),
            _ => self.check_bodies(std::slice::from_ref(&entry)).map(|()| entry),
        }
    }

    /// Like [`Self::verify_receipt`], but the entry's body may be withheld.
    pub fn verify_receipt_with_stubs(&self, receipt: &Receipt) -> Result<Entry, ReceiptError> {
        let entry = self.verify_receipt_signatures(receipt)?;
        self.check_not_superseded(&receipt.certificate, entry.position).map(|()| entry)
    }

    /// Like [`Self::verify_receipt_with_stubs`], but the certificate may be superseded. The result
    /// then proves only what its keys have signed, so compare it with the log.
    pub fn verify_receipt_signatures(&self, receipt: &Receipt) -> Result<Entry, ReceiptError> {
        self.verify_entry_and_order(receipt).map(|(entry, _)| entry)
    }

    fn check_not_superseded(
        &self,
        certificate: &CommitCertificate,
        position: Position,
    ) -> Result<(), ReceiptError> {
        let is_superseded = self.get_chain().is_superseded(certificate);
        (!is_superseded).then_some(()).ok_or(ReceiptError::Superseded(position))
    }

    fn verify_entry_and_order(
        &self,
        receipt: &Receipt,
    ) -> Result<(Entry, Option<OrderStage>), ReceiptError> {
        let entry = self.verify_entry(&receipt.entry, &receipt.proof, &receipt.certificate)?;
        let Some(proof) = &receipt.order else { return Ok((entry, None)) };
        let order = self.verify_order(proof, &receipt.certificate)?;
        match ErasureTarget::from_entry(&entry).is_some_and(|it| order.targets.contains(&it)) {
            true => Ok((entry, Some(order.stage))),
            false => Err(ReceiptError::Order(proof.entry.position)),
        }
    }

    fn verify_entry(
        &self,
        entry: &JsonEntry,
        proof: &[Digest],
        certificate: &CommitCertificate,
    ) -> Result<Entry, ReceiptError> {
        let checkpoint = &certificate.checkpoint;
        // First, so that another federation's receipt is reported as such and not as a wrong ID.
        self.get_chain().check_committee(checkpoint)?;
        let entry = entry.to_entry_or_stub(&self.federation.id)?;
        match &entry.content {
            EntryContent::Event { event, .. } => self.verify_event(event)?,
            EntryContent::DayEnd(day_end) => {
                self.get_chain()
                    .verify_day_certificate(entry.position, &day_end.certificate)
                    .map_err(ReceiptError::DayCertificate)?;
            }
        }
        check_placement(&entry, checkpoint)?;
        merkle::verify_inclusion(
            &entry.compute_leaf_hash(),
            entry.position.0 - 1,
            checkpoint.log_size.0,
            &checkpoint.log_root,
            proof,
        )
        .map_err(|_| ReceiptError::Inclusion)?;
        self.verify_certificate(certificate)?;
        Ok(entry)
    }

    /// Checks one frame of the reply to a bulk submission of `events`.
    ///
    /// The signatures of `events` are the caller's own, so they are not verified again.
    pub fn verify_saved_group(
        &self,
        group: SavedGroup,
        events: &[Event],
    ) -> Result<IncludedGroup, ReceiptError> {
        let mut group = group.verify_inclusion(&self.federation.id, events)?;
        self.verify_certificate(group.get_certificate())?;
        // The group has no proof of an order, without which an erased event's stub would not verify.
        group.drop_bodies(&self.get_chain().get_body_policy());
        Ok(group)
    }

    /// Checks that a page is certified history without a withheld body, and returns its entries.
    ///
    /// Event signatures are not verified again: the quorum has vouched for them.
    pub fn verify_page(&self, page: &EntryPage) -> Result<Vec<Entry>, ReceiptError> {
        let (entries, _) = self.verify_page_with_stubs(page)?;
        if let Some((certificate, entry)) = page.certificate.as_ref().zip(entries.first()) {
            self.check_not_superseded(certificate, entry.position)?;
        }
        self.check_bodies(&entries).map(|()| entries)
    }

    /// Like [`Self::verify_page`], but bodies may be withheld, and the certificate may be
    /// superseded. Also returns the tree of a page that has entries.
    pub fn verify_page_with_stubs(
        &self,
        page: &EntryPage,
    ) -> Result<(Vec<Entry>, Option<PageTree>), ReceiptError> {
        // First, so that another federation's page is reported as such and not as a wrong proof.
        page.certificate.iter().try_for_each(|certificate| self.verify_certificate(certificate))?;
        let (mut entries, tree) = page.verify_inclusion(&self.federation.id)?;
        self.get_body_policy().drop_bodies(&mut entries);
        Ok((entries, tree))
    }

    fn check_bodies(&self, entries: &[Entry]) -> Result<(), ReceiptError> {
        let policy = self.get_body_policy();
        let entry = entries.iter().find(|entry| policy.is_withheld(entry));
        entry.map_or(Ok(()), |entry| Err(ReceiptError::Withheld(entry.position)))
    }

    /// Checks that a quorum of this federation signed the checkpoint.
    pub fn verify_certificate(&self, certificate: &CommitCertificate) -> Result<(), ReceiptError> {
        let digest = Digest::compute_sha256(&[&encode(certificate)]);
        if self.lock_cache().contains(&digest) {
            return Ok(());
        }
        let chain = self.get_chain();
        chain.verify_certificate(certificate)?;
        self.lock_orders().observe_checkpoint(&certificate.checkpoint);
        let mut cache = self.lock_cache();
        if cache.len() == MAX_CACHED_CERTIFICATE_COUNT {
            cache.clear();
        }
        cache.insert(digest);
        Ok(())
    }

    /// Checks an event's signature as servers do.
    pub fn verify_event(&self, event: &Event) -> Result<(), ReceiptError> {
        let is_valid = self.verifier.find_invalid_events(&[event]).is_empty();
        is_valid.then_some(()).ok_or(ReceiptError::EventSignature)
    }

    fn lock_orders(&self) -> MutexGuard<'_, KnownOrders> {
        self.orders.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_cache(&self) -> MutexGuard<'_, HashSet<Digest>> {
        self.verified_certificates.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Checks that the entry's position, day and verdict are possible under `checkpoint`.
pub(super) fn check_placement(entry: &Entry, checkpoint: &Checkpoint) -> Result<(), ReceiptError> {
    let (position, day) = (entry.position, entry.day);
    check_position(position, checkpoint)?;
    let next_day = match &entry.content {
        EntryContent::Event { event, verdict } => {
            let header = event.get_header();
            if !verdict.is_possible_for(header.kind) {
                return Err(ReceiptError::Verdict { kind: header.kind.into(), verdict: *verdict });
            }
            if position > header.expiry_position {
                let expiry_position = header.expiry_position;
                return Err(ReceiptError::Expired { position, expiry_position });
            }
            day
        }
        EntryContent::DayEnd(day_end) if day_end.certificate.day == day => day + 1,
        EntryContent::DayEnd(day_end) => {
            return Err(ReceiptError::DayEndDay { day, certificate_day: day_end.certificate.day });
        }
    };
    if next_day > checkpoint.day {
        return Err(ReceiptError::Day { day, checkpoint_day: checkpoint.day });
    }
    Ok(())
}

/// Checks that `position` is in the checkpoint's log.
pub(super) fn check_position(
    position: Position,
    checkpoint: &Checkpoint,
) -> Result<(), ReceiptError> {
    let log_size = checkpoint.log_size;
    let is_in_log = (Position(1)..=log_size).contains(&position);
    is_in_log.then_some(()).ok_or(ReceiptError::Position { position, log_size })
}
