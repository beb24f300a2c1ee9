//! What a certificate of an earlier configuration still proves (M10).
//!
//! Anyone may have the retired keys, and `f` of the present ones. So such a certificate counts only
//! if `f + 1` of its signers' keys belong to the newest configuration.

use super::{ConfigurationChain, SignerSet, get_final_position};
use crate::{Checkpoint, CommitCertificate, Configuration, ConfigurationNumber, Epoch, ServerSet};
use std::collections::BTreeSet;

/// A quorum of an earlier configuration has continued the log in a later epoch. Either a resume has
/// voided the later transitions, or that quorum's retired keys are misused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainRollback {
    /// The last configuration that remains.
    pub number: ConfigurationNumber,
    /// Whether an honest member of the newest configuration is among the signers.
    pub is_proven: bool,
}

impl ConfigurationChain {
    /// Returns whether this chain lacks proof that the log still has the entries of the verified
    /// `certificate`, because its keys are retired or a resume has followed it.
    pub fn is_superseded(
        &self,
        CommitCertificate { checkpoint, quorum }: &CommitCertificate,
    ) -> bool {
        let select_log = |it: &Checkpoint| (it.log_size, it.log_root);
        let mut transitions = self.transitions.iter().map(|it| &it.certificate.checkpoint);
        let signers = self.select_checkpoint_signers(checkpoint);
        (checkpoint.commit_index.get_epoch() < self.get_latest_epoch()
            || !self.has_present_witness(signers, &quorum.signers))
            && !transitions.any(|it| select_log(it) == select_log(checkpoint))
    }

    /// Returns whether an honest member of the newest configuration has signed `certificate`, if that
    /// is valid.
    pub fn is_witnessed(
        &self,
        CommitCertificate { checkpoint, quorum }: &CommitCertificate,
    ) -> bool {
        self.check_committee(checkpoint).is_ok()
            && self.has_present_witness(self.select_checkpoint_signers(checkpoint), &quorum.signers)
    }

    /// Returns whether `certificate` is valid, and proves a fork if it contradicts the log of its epoch:
    /// the newest members have signed it, or earlier ones with an honest present member among them.
    /// Those may have signed it beyond their transition, because another branch lacks that.
    pub fn is_fork_evidence(&self, certificate: &CommitCertificate) -> bool {
        let Checkpoint { committee_digest, commit_index, .. } = certificate.checkpoint;
        if committee_digest == self.latest.committee_digest {
            return self.verify_certificate(certificate).is_ok();
        }
        let signers = self.signer_sets.iter().rfind(|it| it.committee_digest == committee_digest);
        // Honest members also sign the first checkpoint of a resume that is then abandoned.
        commit_index > commit_index.get_epoch().get_start_index()
            && signers.is_some_and(|signers| {
                self.has_present_witness(signers, &certificate.quorum.signers)
                    && self.verify_signers(signers, certificate).is_ok()
            })
    }

    /// Verifies `certificate` if it contradicts the last transitions from a later epoch.
    pub fn find_rollback(&self, certificate: &CommitCertificate) -> Option<ChainRollback> {
        let checkpoint = &certificate.checkpoint;
        let reached_count =
            self.transitions.partition_point(|it| get_final_position(it) <= checkpoint.log_size);
        let index = self.signer_sets[..=reached_count]
            .iter()
            .rposition(|it| it.committee_digest == checkpoint.committee_digest)?;
        self.verify_rollback(ConfigurationNumber(index as u32), certificate)
    }

    /// Like [`Self::find_rollback`], for a certificate of configuration `number`.
    pub fn verify_rollback(
        &self,
        number: ConfigurationNumber,
        certificate: &CommitCertificate,
    ) -> Option<ChainRollback> {
        let (index, checkpoint) = (number.0 as usize, &certificate.checkpoint);
        let (next, signers) = (self.transitions.get(index)?, &self.signer_sets[index]);
        let epoch = checkpoint.commit_index.get_epoch();
        // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
        let is_rollback = epoch > self.get_latest_epoch()
            && checkpoint.commit_index > epoch.get_start_index()
            && !next.matches_checkpoint(checkpoint)
            && self.verify_signers(signers, certificate).is_ok();
        is_rollback.then(|| ChainRollback {
            number,
            is_proven: self.has_present_witness(signers, &certificate.quorum.signers),
        })
    }

    /// Removes the configurations after `number`. `genesis_configuration` is that of [`Self::new`].
    pub fn truncate(&mut self, genesis_configuration: &Configuration, number: ConfigurationNumber) {
        self.transitions.truncate(number.0 as usize);
        self.signer_sets.truncate(self.transitions.len() + 1);
        self.latest = self.transitions.iter().fold(genesis_configuration.clone(), |latest, it| {
            latest.apply_change(&it.change).expect("`add_transition` has applied this change")
        });
    }

    /// Returns the epoch of the last transition.
    pub fn get_latest_epoch(&self) -> Epoch {
        self.transitions
            .last()
            .map_or(Epoch(0), |it| it.certificate.checkpoint.commit_index.get_epoch())
    }

    /// Returns whether more than `f` of the keys that `bitmap` selects are those of the newest members.
    fn has_present_witness(&self, signers: &SignerSet, bitmap: &[u8]) -> bool {
        if signers.committee_digest == self.latest.committee_digest {
            return true;
        }
        let members = &self.latest.members;
        let present_keys: BTreeSet<_> = members.iter().map(|it| &it.certificate_key).collect();
        let indexes = ServerSet::from_bitmap(bitmap).unwrap_or(ServerSet::EMPTY).iter();
        let keys = indexes.filter_map(|index| signers.certificate_keys.get(index.as_usize()));
        keys.filter(|key| present_keys.contains(&***key)).count() >= members.len().div_ceil(3)
    }
}
