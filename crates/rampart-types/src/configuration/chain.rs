//! Transition certificates, and their verification from the genesis on (M7, M10).

mod retirement;

pub use retirement::ChainRollback;

use super::{Configuration, ConfigurationChange, ConfigurationError, Member};
use crate::crypto::{QuorumError, QuorumVerifier};
use crate::{
    BlsPublicKey, Checkpoint, CommitCertificate, ConfigurationNumber, ControlDigests,
    DayCertificate, Digest, Position, QuorumSignature, Statement,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// One element of the chain: the certificate of a final commit, with the inputs of its
/// `resume_digest`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transition {
    pub change: ConfigurationChange,
    pub digests: ControlDigests,
    /// Signed by the previous configuration. The next one applies after its `log_size`.
    pub certificate: CommitCertificate,
}

impl Transition {
    /// Returns whether `checkpoint` is that of this final commit. A resume can certify the commit
    /// again under another index.
    pub fn matches_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let select_fields = |it: &Checkpoint| (it.log_size, it.log_root, it.resume_digest);
        select_fields(&self.certificate.checkpoint) == select_fields(checkpoint)
    }
}

/// A [`Transition`] with a digest in place of its change. It is small, and verifies by itself.
/// Its JSON is the reply of `GET /v1/proofs/handover`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TransitionHeader {
    /// The digest of the configuration that results from the change.
    pub next_digest: Digest,
    pub digests: ControlDigests,
    pub certificate: CommitCertificate,
}

impl TransitionHeader {
    /// Returns the transition, if this header names the result of `change` at the end of `chain`.
    pub fn attach_change(
        self,
        chain: &ConfigurationChain,
        change: ConfigurationChange,
    ) -> Result<Transition, ChainError> {
        if change.compute_digest(&chain.latest.digest) != self.next_digest {
            return Err(ChainError::ResumeDigest(change.number));
        }
        Ok(Transition { change, digests: self.digests, certificate: self.certificate })
    }
}

/// The reason that a commit certificate is invalid under a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("committee_digest is {stated}; expected {expected}")]
    CommitteeDigest { stated: Digest, expected: Digest },
    #[error(transparent)]
    Quorum(#[from] QuorumError),
}

/// The reason that a transition does not extend a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("configuration {actual} cannot follow configuration {latest}")]
    Gap { latest: ConfigurationNumber, actual: ConfigurationNumber },
    #[error("configuration {0} does not start at a later position than the previous one")]
    Position(ConfigurationNumber),
    #[error("configuration {0} does not match the resume_digest of its transition certificate")]
    ResumeDigest(ConfigurationNumber),
    #[error("the transition certificate of configuration {0} is invalid: {1}")]
    Certificate(ConfigurationNumber, CertificateError),
    #[error("configuration {0} is invalid: {1}")]
    Change(ConfigurationNumber, ConfigurationError),
    /// More than `f` members are faulty, or their retired keys are stolen. A client must stop.
    #[error("a quorum has certified two different transitions to configuration {0}")]
    Conflict(ConfigurationNumber),
    #[error("a resume has voided the transition to configuration {0}")]
    Void(ConfigurationNumber),
}

impl ChainError {
    /// Returns the stable name of the failed check, which the published test vectors use.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::Gap { .. } => "configuration_number",
            Self::Position(_) => "position",
            Self::ResumeDigest(_) => "resume_digest",
            Self::Certificate(_, CertificateError::CommitteeDigest { .. }) => "committee_digest",
            Self::Certificate(_, CertificateError::Quorum(error)) => error.get_reason(),
            Self::Change(..) => "change",
            Self::Conflict(_) => "conflict",
            Self::Void(_) => "superseded",
        }
    }
}

/// What verification needs of a configuration.
#[derive(Clone)]
struct SignerSet {
    configuration_digest: Digest,
    committee_digest: Digest,
    /// Configurations share their keys, so a change of members costs 8 bytes a member.
    certificate_keys: Arc<[Arc<BlsPublicKey>]>,
}

impl SignerSet {
    fn new(configuration: &Configuration, previous_keys: &[Arc<BlsPublicKey>]) -> Self {
        let previous_keys: BTreeSet<_> = previous_keys.iter().cloned().collect();
        let share_key = |key| previous_keys.get(&key).cloned().unwrap_or_else(|| Arc::new(key));
        let keys = configuration.members.iter().map(|member| share_key(member.certificate_key));
        Self {
            configuration_digest: configuration.digest,
            committee_digest: configuration.committee_digest,
            certificate_keys: keys.collect(),
        }
    }
}

/// The verified configurations of a federation from the genesis on. It may lack the newest ones.
#[derive(Clone)]
pub struct ConfigurationChain {
    verifier: Arc<dyn QuorumVerifier>,
    /// Element `i` leads from configuration `i` to `i + 1`.
    transitions: Vec<Transition>,
    /// One for each configuration.
    signer_sets: Vec<SignerSet>,
    latest: Configuration,
}

impl std::fmt::Debug for ConfigurationChain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ConfigurationChain({})", self.latest.number)
    }
}

impl ConfigurationChain {
    /// Returns the chain that has only `genesis_configuration`.
    pub fn new(genesis_configuration: Configuration, verifier: Arc<dyn QuorumVerifier>) -> Self {
        assert_eq!(genesis_configuration.number.0, 0, "a chain starts at the genesis");
        let signer_sets = vec![SignerSet::new(&genesis_configuration, &[])];
        Self { verifier, transitions: Vec::new(), signer_sets, latest: genesis_configuration }
    }

    /// Returns the newest known configuration.
    pub fn get_latest_configuration(&self) -> &Configuration {
        &self.latest
    }

    /// Returns the transitions to the configurations after `number`, in order.
    pub fn list_transitions_after(&self, number: ConfigurationNumber) -> &[Transition] {
        self.transitions.get(number.0 as usize..).unwrap_or_default()
    }

    /// Verifies `transition` and appends it, unless the chain has it already. An error leaves the
    /// chain unchanged.
    pub fn add_transition(&mut self, transition: Transition) -> Result<(), ChainError> {
        let Transition { change, digests, certificate } = &transition;
        let (number, checkpoint) = (change.number, &certificate.checkpoint);
        let previous_index = (number.0 as usize).checked_sub(1);
        let Some(index) = previous_index.filter(|index| *index <= self.transitions.len()) else {
            return Err(ChainError::Gap { latest: self.latest.number, actual: number });
        };
        let signers = &self.signer_sets[index];
        let next_digest = change.compute_digest(&signers.configuration_digest);
        self.verify_final_commit(index, (&next_digest, digests), certificate)?;
        if let Some(known) = self.transitions.get(index) {
            let is_known = known.matches_checkpoint(checkpoint);
            return is_known.then_some(()).ok_or(ChainError::Conflict(number));
        }
        self.latest =
            self.latest.apply_change(change).map_err(|error| ChainError::Change(number, error))?;
        self.signer_sets.push(SignerSet::new(&self.latest, &signers.certificate_keys));
        self.transitions.push(transition);
        Ok(())
    }

    /// Checks that `certificate` ends configuration `index`, before the one with `next_digest`.
    fn verify_final_commit(
        &self,
        index: usize,
        (next_digest, digests): (&Digest, &ControlDigests),
        certificate: &CommitCertificate,
    ) -> Result<(), ChainError> {
        let (number, checkpoint) = (ConfigurationNumber(index as u32 + 1), &certificate.checkpoint);
        let previous_size = self.transitions[..index].last().map(get_final_position);
        if checkpoint.log_size <= previous_size.unwrap_or_default() {
            return Err(ChainError::Position(number));
        }
        if checkpoint.resume_digest != digests.compute_transition_digest(next_digest) {
            return Err(ChainError::ResumeDigest(number));
        }
        self.verify_signers(&self.signer_sets[index], certificate)
            .map_err(|error| ChainError::Certificate(number, error))
    }

    /// Checks that the newest known members have certified `header` as their final commit.
    pub fn verify_next_header(&self, header: &TransitionHeader) -> Result<(), ChainError> {
        let TransitionHeader { next_digest, digests, certificate } = header;
        self.verify_final_commit(self.transitions.len(), (next_digest, digests), certificate)
    }

    /// Returns the header of `transition`, which must be in the chain.
    pub fn build_header(&self, transition: &Transition) -> TransitionHeader {
        TransitionHeader {
            next_digest: self.signer_sets[transition.change.number.0 as usize].configuration_digest,
            digests: transition.digests,
            certificate: transition.certificate.clone(),
        }
    }

    /// Iterates over the members of `genesis_configuration` and of each change, retired keys included.
    pub fn iter_members<'a>(
        &'a self,
        genesis_configuration: &'a Configuration,
    ) -> impl Iterator<Item = &'a Member> {
        let later_members = self.transitions.iter().flat_map(|it| &it.change.members);
        genesis_configuration.members.iter().chain(later_members)
    }

    /// Returns whether any configuration of the chain has `committee_digest`.
    pub fn has_committee(&self, committee_digest: &Digest) -> bool {
        self.signer_sets.iter().rev().any(|it| it.committee_digest == *committee_digest)
    }

    /// Returns the transition that last changed members or server keys.
    pub fn find_last_handover(&self) -> Option<&Transition> {
        self.transitions.iter().rev().find(|it| it.change.dealings_digest.is_some())
    }

    /// Returns whether only keys that are not retired could certify `checkpoint` or one that differs
    /// from it: it names the newest members, or it is the transition to them.
    pub fn is_current_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.committee_digest == self.latest.committee_digest
            || self.find_last_handover().is_some_and(|it| it.certificate.checkpoint == *checkpoint)
    }

    /// Checks that `checkpoint` names the members that must sign it.
    pub fn check_committee(&self, checkpoint: &Checkpoint) -> Result<(), CertificateError> {
        check_committee_digest(self.select_checkpoint_signers(checkpoint), checkpoint)
    }

    /// Checks that a quorum of the checkpoint's configuration signed it.
    pub fn verify_certificate(
        &self,
        certificate: &CommitCertificate,
    ) -> Result<(), CertificateError> {
        self.verify_signers(self.select_checkpoint_signers(&certificate.checkpoint), certificate)
    }

    /// Checks the `certificate` of the `day_end` entry at `position`.
    pub fn verify_day_certificate(
        &self,
        position: Position,
        certificate: &DayCertificate,
    ) -> Result<(), QuorumError> {
        let signers = &self.signer_sets[self.find_configuration_number(position).0 as usize];
        self.verify_quorum(signers, &certificate.to_statement(), &certificate.quorum)
    }

    /// Returns the number of the configuration that ordered the entry at `position`.
    pub fn find_configuration_number(&self, position: Position) -> ConfigurationNumber {
        let count = self.transitions.partition_point(|it| get_final_position(it) < position);
        ConfigurationNumber(count as u32)
    }

    /// At a final position, the old members sign only the final commit. Empty commits of the next
    /// members can follow it. Nor do the old members sign a later `commit_index`, with which their
    /// stolen keys could announce an epoch that outdates every true certificate.
    fn select_checkpoint_signers(&self, checkpoint: &Checkpoint) -> &SignerSet {
        let index = self.find_configuration_number(checkpoint.log_size).0 as usize;
        let follows_transition = self.transitions.get(index).is_some_and(|transition| {
            get_final_position(transition) == checkpoint.log_size
                && !transition.matches_checkpoint(checkpoint)
        });
        let is_earlier =
            |it: &Transition| it.certificate.checkpoint.commit_index < checkpoint.commit_index;
        let earlier_count = self.transitions.iter().rposition(is_earlier).map_or(0, |it| it + 1);
        &self.signer_sets[earlier_count.max(index + usize::from(follows_transition))]
    }

    fn verify_signers(
        &self,
        signers: &SignerSet,
        certificate: &CommitCertificate,
    ) -> Result<(), CertificateError> {
        check_committee_digest(signers, &certificate.checkpoint)?;
        Ok(self.verify_quorum(signers, &certificate.to_statement(), &certificate.quorum)?)
    }

    fn verify_quorum(
        &self,
        signers: &SignerSet,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let keys: Vec<_> = signers.certificate_keys.iter().map(Arc::as_ref).collect();
        self.verifier.verify_quorum_of_keys(&keys, statement, quorum)
    }
}

fn get_final_position(transition: &Transition) -> Position {
    transition.certificate.checkpoint.log_size
}

fn check_committee_digest(
    signers: &SignerSet,
    checkpoint: &Checkpoint,
) -> Result<(), CertificateError> {
    match (checkpoint.committee_digest, signers.committee_digest) {
        (stated, expected) if stated == expected => Ok(()),
        (stated, expected) => Err(CertificateError::CommitteeDigest { stated, expected }),
    }
}
