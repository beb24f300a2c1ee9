//! The signatures in the directory of a resume.

use super::exports::Exports;
use super::files::{Files, Plan, PlanSignature, SignerDisk};
use super::participant::Participant;
use crate::{Context, InvalidSigners, ShareCollector};
use anyhow::{Context as _, Result};
use rampart_types::{Checkpoint, QuorumSignature, ServerIndex, ServerSet, Statement};

/// The signatures of a plan that has a quorum.
pub(super) struct PlanQuorum {
    /// `None` for a server that cannot replay commits, and therefore stores no block.
    pub signature: Option<QuorumSignature>,
    pub signers: ServerSet,
    pub intact_signers: ServerSet,
}

impl PlanQuorum {
    /// Fails unless `files` show that a quorum has signed `plan`.
    pub fn read(files: Files, participant: &Participant, plan: &Plan) -> Result<Self> {
        let context = &participant.context;
        let checkpoint = plan.get_signed_checkpoint();
        let (mut shares, intact_signers) = read_signatures(files, checkpoint);
        let signers = shares.get_senders();
        let statement = Statement::Checkpoint(checkpoint);
        let quorum = context.federation.committee.get_quorum();
        if !participant.can_replay() && signers.len() >= quorum {
            return Ok(Self { signature: None, signers, intact_signers });
        }
        let signature = shares
            .try_aggregate(context, &statement, InvalidSigners::default())
            .or_else(|| Exports::read(files, context).find_quorum(checkpoint))
            .with_context(|| {
                format!("a quorum is {quorum} servers, but only servers {signers:?} have signed the plan")
            })?;
        Ok(Self { signature: Some(signature), signers, intact_signers })
    }

    /// Returns whether the signers' `finish` refuses until the server of `context` has signed too.
    pub fn needs_own_signature(&self, context: &Context) -> bool {
        context.is_member()
            && !self.signers.contains(context.own_index)
            && self.has_few_intact_signers(context)
    }

    /// Returns whether at most `f` signers have intact disks.
    pub fn has_few_intact_signers(&self, context: &Context) -> bool {
        self.intact_signers.len() <= context.federation.committee.get_max_faulty()
    }
}

/// Returns the valid shares of `checkpoint`, and those of their signers whose disks are intact.
pub(super) fn read_signatures(files: Files, checkpoint: Checkpoint) -> (ShareCollector, ServerSet) {
    let (mut shares, mut intact_signers) = (ShareCollector::default(), ServerSet::EMPTY);
    let Files { host, federation } = files;
    for (server, PlanSignature { share, disk }) in files.read_server_files(format_signature_name) {
        let file = host.describe_file(&format_signature_name(server));
        // An aggregation checks only `q` shares, but the refusals count every signer.
        if !host.verify_share(federation, server, &Statement::Checkpoint(checkpoint), &share) {
            host.report_warning(&format!("{file} is not server {server}'s signature of this plan"));
            continue;
        }
        shares.insert(server, share);
        if disk.is_intact(files, server, checkpoint) {
            intact_signers.insert(server);
        } else if !matches!(disk, SignerDisk::Lost) {
            host.report_warning(&format!(
                "{file} has no signed state of the disk, which counts as lost"
            ));
        }
    }
    (shares, intact_signers)
}

pub(super) fn format_signature_name(server: ServerIndex) -> String {
    format!("signature-{server}.bin")
}
