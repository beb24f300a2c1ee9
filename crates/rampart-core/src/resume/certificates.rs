//! Collects the certificates that a plan must extend: from this server, the exports and clients' files.

use super::conflicts::{CertificateSource, KnownCertificate};
use super::exports::Exports;
use super::participant::Participant;
use super::{ResumeHost, ResumeStore};
use crate::ledger::{HaltReason, PrunedCertificates, is_root_pruned, read_stored_evidence};
use anyhow::Result;
use rampart_types::{CommitCertificate, Epoch};

/// The two certificates of a fork, and a presented or pruned one. Release 0.4.0 reads no more.
pub(super) const MAX_EVIDENCE_COUNT: usize = 3;

fn get_linked_epoch(participant: &Participant) -> Epoch {
    participant.epochs.followed_epoch.unwrap_or(participant.epochs.epoch)
}

/// Returns whether the server has stored a halt, so that its evidence may be a proven conflict.
pub(super) fn has_halted(participant: &Participant, store: &dyn ResumeStore) -> Result<bool> {
    Ok(HaltReason::read_record(store, get_linked_epoch(participant))?.is_some())
}

/// Returns the certificates that the server has stored beside its log.
pub(super) fn read_own_evidence(
    participant: &Participant,
    store: &dyn ResumeStore,
) -> Result<Vec<CommitCertificate>> {
    let linked_epoch = get_linked_epoch(participant);
    let halt = HaltReason::read_record(store, linked_epoch)?;
    let proof = halt.as_ref().and_then(HaltReason::get_fork_proof);
    let forked = proof.into_iter().flat_map(|proof| proof.get_certificates()).cloned();
    // The server has compared a presented certificate before it pruned it, or lists it as pruned.
    let presented = read_stored_evidence(store)?.filter(|it| !is_root_pruned(store, it.checkpoint));
    let pruned = PrunedCertificates::open(store, linked_epoch)?.into_evidence();
    Ok(forked.chain(presented).chain(pruned).take(MAX_EVIDENCE_COUNT).collect())
}

/// Returns the verified certificates of the clients, of `participant` and of `exports`.
pub(super) fn collect_certificates(
    host: &dyn ResumeHost,
    participant: &Participant,
    store: &dyn ResumeStore,
    exports: &Exports,
) -> Result<Vec<KnownCertificate>> {
    let evidence = host.read_evidence(&participant.context)?.into_iter();
    let mut certificates: Vec<_> = evidence
        .map(|(name, checkpoint)| KnownCertificate {
            source: CertificateSource::File(name),
            checkpoint,
        })
        .collect();
    let mut add_checkpoints = |source: CertificateSource, checkpoints: &[_]| {
        for &checkpoint in checkpoints {
            let certificate = KnownCertificate { source: source.clone(), checkpoint };
            // This server's export repeats what its home has.
            if !certificates.contains(&certificate) {
                certificates.push(certificate);
            }
        }
    };
    let own_index = participant.context.own_index;
    let detached = participant.detached_certificate.as_ref().map(|it| it.checkpoint);
    add_checkpoints(CertificateSource::Detached(own_index), detached.as_slice());
    let own_evidence: Vec<_> =
        read_own_evidence(participant, store)?.into_iter().map(|it| it.checkpoint).collect();
    add_checkpoints(CertificateSource::OwnEvidence(own_index), &own_evidence);
    for export in &exports.summaries {
        add_checkpoints(CertificateSource::Head(export.server), export.head.as_slice());
        add_checkpoints(
            CertificateSource::Detached(export.server),
            export.detached_checkpoint.as_slice(),
        );
        let mut evidence = export.evidence.clone();
        evidence.retain(|it| export.server != own_index || !own_evidence.contains(it));
        add_checkpoints(CertificateSource::Evidence(export.server), &evidence);
    }
    Ok(certificates)
}
