//! The signatures in the directory of a resume.

use super::exports::Exports;
use super::files::{PlanSignature, SignerDisk, read_file, read_server_files};
use crate::output::print_diagnostic;
use anyhow::{Context as _, Result};
use rampart_core::{Context, ShareCollector};
use rampart_types::{
    Checkpoint, Federation, QuorumSignature, ServerIndex, ServerSet, Statement,
    crypto::verify_share,
};
use std::path::{Path, PathBuf};

/// The signatures of a plan that has a quorum.
pub(super) struct PlanQuorum {
    pub signature: QuorumSignature,
    pub signers: ServerSet,
    pub intact_signers: ServerSet,
}

impl PlanQuorum {
    /// Fails unless the files in `directory` show that a quorum has signed `checkpoint`.
    pub fn read(directory: &Path, context: &Context, checkpoint: Checkpoint) -> Result<Self> {
        let (mut shares, intact_signers) =
            read_signatures(directory, &context.federation, checkpoint);
        let signers = shares.get_senders();
        let signature = shares
            .try_aggregate(context, &Statement::Checkpoint(checkpoint), &mut ServerSet::default())
            .or_else(|| Exports::read(directory, context).find_quorum(checkpoint))
            .with_context(|| {
                let quorum = context.federation.committee.get_quorum();
                format!("a quorum is {quorum} servers, but only servers {signers:?} have signed the plan")
            })?;
        Ok(Self { signature, signers, intact_signers })
    }

    /// Returns whether the signers' `finish` refuses until the server of `context` has signed too.
    pub fn needs_own_signature(&self, context: &Context) -> bool {
        !self.signers.contains(context.own_index) && self.has_few_intact_signers(context)
    }

    /// Returns whether at most `f` signers have intact disks.
    pub fn has_few_intact_signers(&self, context: &Context) -> bool {
        self.intact_signers.len() <= context.federation.committee.get_max_faulty()
    }
}

/// Returns the valid shares of `checkpoint`, and those of their signers whose disks are intact.
pub(super) fn read_signatures(
    directory: &Path,
    federation: &Federation,
    checkpoint: Checkpoint,
) -> (ShareCollector, ServerSet) {
    let (mut shares, mut intact_signers) = (ShareCollector::default(), ServerSet::EMPTY);
    let get_path = |server| get_signature_path(directory, server);
    for (server, PlanSignature { share, disk }) in
        read_server_files(federation, get_path, read_file)
    {
        let path = get_path(server);
        // An aggregation checks only `q` shares, but the refusals count every signer.
        if !verify_share(federation, server, &Statement::Checkpoint(checkpoint), &share) {
            print_diagnostic(format_args!(
                "warning: {} is not server {server}'s signature of this plan",
                path.display()
            ));
            continue;
        }
        shares.insert(server, share);
        if disk.is_intact(federation, server, checkpoint) {
            intact_signers.insert(server);
        } else if !matches!(disk, SignerDisk::Lost) {
            print_diagnostic(format_args!(
                "warning: {} has no signed state of the disk, which counts as lost",
                path.display()
            ));
        }
    }
    (shares, intact_signers)
}

pub(super) fn get_signature_path(directory: &Path, server: ServerIndex) -> PathBuf {
    directory.join(format!("signature-{server}.bin"))
}
