//! Verifies certificates at a cost that does not grow with the number of servers.

use crate::opaque::OpaqueVerifier;
use parking_lot::Mutex;
use rampart_types::api::{ReceiptError, ReceiptVerifier};
use rampart_types::crypto::{FederationVerifier, Verifier};
use rampart_types::{Checkpoint, CommitCertificate, CommitIndex, Federation};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

/// The limit on remembered checkpoints. The oldest is forgotten first.
const MAX_CHECKPOINT_COUNT: usize = 10_000;
/// The mean time between two optional verifications, each of which takes about 1 ms.
const OPTIONAL_VERIFICATION_INTERVAL: Duration = Duration::from_millis(20);

/// Each server aggregates its own certificate for a checkpoint, and one valid certificate proves
/// the checkpoint. So the first is always verified, and the others within a budget.
pub(super) struct CertificateChecker {
    pub verifier: ReceiptVerifier,
    state: Mutex<CheckerState>,
}

struct CheckerState {
    verified_checkpoints: BTreeMap<CommitIndex, Checkpoint>,
    budget_spent_until: Instant,
}

impl CertificateChecker {
    pub fn new(federation: Arc<Federation>, is_opaque: bool) -> anyhow::Result<Self> {
        let quorum_verifier = Arc::new(FederationVerifier::new(federation.clone())?);
        let mut verifier: Arc<dyn Verifier> = quorum_verifier.clone();
        if is_opaque {
            verifier = Arc::new(OpaqueVerifier(verifier));
        }
        let state = CheckerState {
            verified_checkpoints: BTreeMap::new(),
            budget_spent_until: Instant::now(),
        };
        Ok(Self {
            verifier: ReceiptVerifier::with_verifiers(federation, verifier, quorum_verifier),
            state: Mutex::new(state),
        })
    }

    /// Succeeds only if a quorum has signed the checkpoint of `certificate`.
    pub fn verify_checkpoint(&self, certificate: &CommitCertificate) -> Result<(), ReceiptError> {
        let checkpoint = certificate.checkpoint;
        if self.state.lock().verified_checkpoints.get(&checkpoint.commit_index) == Some(&checkpoint)
        {
            return self.verify_within_budget(certificate);
        }
        self.verifier.verify_certificate(certificate)?;
        let checkpoints = &mut self.state.lock().verified_checkpoints;
        checkpoints.insert(checkpoint.commit_index, checkpoint);
        if checkpoints.len() > MAX_CHECKPOINT_COUNT {
            checkpoints.pop_first();
        }
        Ok(())
    }

    /// Verifies `certificate` unless the budget is spent.
    pub fn verify_within_budget(
        &self,
        certificate: &CommitCertificate,
    ) -> Result<(), ReceiptError> {
        {
            let spent_until = &mut self.state.lock().budget_spent_until;
            if *spent_until > Instant::now() {
                return Ok(());
            }
            *spent_until += OPTIONAL_VERIFICATION_INTERVAL;
        }
        self.verifier.verify_certificate(certificate)
    }
}
