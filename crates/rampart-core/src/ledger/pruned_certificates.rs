//! Compares the log with certificates at positions that it does not store (R2, R7).
//!
//! Neither this server nor a peer that has pruned can compute such a root without its stripe.

use super::fork_detector::prove_prefix;
use super::history::StripeFetcher;
use super::log::{Log, ignore_read_error};
use super::{DayRecordKey, HaltReason, LedgerStore, StoreError};
use crate::protocol::{ForkProof, PrefixProof};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{Checkpoint, CommitCertificate, Epoch, Position, encode};

/// The limit on the stored certificates. More than two wait only while a stripe is unavailable.
const MAX_CERTIFICATE_COUNT: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct PrunedCertificate {
    certificate: CommitCertificate,
    /// Set for a presented or conflicting certificate, about which the next resume decides. The head
    /// that a snapshot has replaced is compared in any epoch.
    evidence_epoch: Option<Epoch>,
}

/// The verified and durable certificates that are not known to be of this log.
pub(crate) struct PrunedCertificates(Vec<PrunedCertificate>);

impl PrunedCertificates {
    /// Reads those of a server in `epoch`.
    pub fn open(store: &dyn LedgerStore, epoch: Epoch) -> Result<Self, StoreError> {
        let bytes = store.read_day_record(DayRecordKey::PrunedCertificates)?;
        let mut certificates: Vec<PrunedCertificate> =
            bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default();
        certificates.retain(|it| it.evidence_epoch.is_none_or(|it| it == epoch));
        Ok(Self(certificates))
    }

    /// Returns the certificates that a resume must keep, the replaced heads last. Their entries have
    /// receipts, and are of another branch unless a comparison shows otherwise.
    pub fn into_evidence(mut self) -> impl Iterator<Item = CommitCertificate> {
        self.0.sort_by_key(|it| it.evidence_epoch.is_none());
        self.0.into_iter().map(|it| it.certificate)
    }

    /// Returns the last position at which this disk may hold entries of another branch. A certificate
    /// whose stripe is lost does not count, because only the backfill can then supply its root.
    pub(super) fn get_last_position(
        &self,
        stripe_entry_count: u64,
        fetcher: &StripeFetcher,
    ) -> Position {
        let sizes = self.0.iter().map(|it| it.certificate.checkpoint.log_size);
        let is_lost =
            |size: Position| fetcher.is_stripe_lost(size - (size.0 - 1) % stripe_entry_count);
        sizes.filter(|size| !is_lost(*size)).max().unwrap_or_default()
    }

    /// Durably adds a verified `certificate` that a client has presented.
    pub(super) fn add_evidence(
        &mut self,
        log: &mut Log,
        certificate: CommitCertificate,
    ) -> Result<(), StoreError> {
        let evidence_epoch = Some(log.get_epoch());
        self.add_certificate(log, PrunedCertificate { certificate, evidence_epoch })
    }

    /// Durably adds the head if the next downloaded block installs a snapshot.
    pub(super) fn add_replaced_head(&mut self, log: &mut Log) -> Result<(), StoreError> {
        let Some(head) = log.get_pending_base_size().and_then(|_| log.store.get_head()) else {
            return Ok(());
        };
        let certificate = head.certificate;
        self.add_certificate(log, PrunedCertificate { certificate, evidence_epoch: None })
    }

    fn add_certificate(&mut self, log: &mut Log, new: PrunedCertificate) -> Result<(), StoreError> {
        let checkpoint = new.certificate.checkpoint;
        if checkpoint.log_size == Position(0)
            || self.0.len() == MAX_CERTIFICATE_COUNT
            || self.0.iter().any(|it| it.certificate.checkpoint == checkpoint)
        {
            return Ok(());
        }
        self.0.push(new);
        self.write_record(log)
    }

    /// Removes the certificates that the log extends, and fails if it contradicts one.
    pub(super) fn poll(
        &mut self,
        log: &mut Log,
        fetcher: &mut StripeFetcher,
    ) -> Result<(), HaltReason> {
        if log.get_pending_base_size().is_some() {
            return Ok(());
        }
        for index in (0..self.0.len()).rev() {
            let certificate = &self.0[index].certificate;
            let Checkpoint { commit_index, log_size: position, log_root, .. } =
                certificate.checkpoint;
            let Some(own_proof) = prove_pruned_prefix(log, fetcher, position) else { continue };
            if own_proof.prefix.root == log_root {
                self.0.remove(index);
                self.write_record(log)?;
                continue;
            }
            let proof = ForkProof::Root([own_proof, certificate.clone().into()]);
            let reason = HaltReason::from_fork_proof(proof, log.get_epoch());
            self.0[index].evidence_epoch = Some(log.get_epoch());
            self.write_record(log)?;
            return Err(reason.unwrap_or(HaltReason::Fork { commit_index, position, proof: None }));
        }
        Ok(())
    }

    fn write_record(&self, log: &mut Log) -> Result<(), StoreError> {
        log.store.write_day_record(DayRecordKey::PrunedCertificates, &encode(&self.0))
    }
}

/// Proves the root of the first `size` entries, once they are synced and their last stripe has arrived.
fn prove_pruned_prefix(
    log: &Log,
    fetcher: &mut StripeFetcher,
    size: Position,
) -> Option<PrefixProof> {
    let shared_log = log.store.get_history_stores()?.log;
    // Until an installation is synced, a restart returns to the replaced head.
    if shared_log.get_log_size() < size.max(shared_log.get_first_position()) {
        return None;
    }
    let result = if size + 1 >= shared_log.get_first_position() {
        prove_prefix(&*log.store, size)
    } else if size > shared_log.get_missing_table_size() {
        shared_log.prove_prefix(size, fetcher.request_stripe(size)?)
    } else {
        return None;
    };
    ignore_read_error(result).flatten()
}
