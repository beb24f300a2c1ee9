//! The exports in the directory of a resume. Only one is in memory at a time.

use super::files::{Export, Files, PlanSource};
use super::participant::apply_excerpts;
use crate::Context;
use crate::consensus::CommitReplay;
use crate::ledger::EpochStart;
use anyhow::Result;
use rampart_types::{
    Checkpoint, CommitCertificate, CommitIndex, Digest, Epoch, QuorumSignature, ServerIndex,
    ServerSet,
};

/// An export without its excerpts. Only the checkpoints are verified.
pub(super) struct ExportSummary {
    pub server: ServerIndex,
    pub head: Option<Checkpoint>,
    pub detached_checkpoint: Option<Checkpoint>,
    pub evidence: Vec<Checkpoint>,
    pub last_index: CommitIndex,
    pub has_lost_disk: bool,
    pub used_epoch: Epoch,
    data_id: Digest,
    /// Valid if `head` is present.
    head_quorum: Option<QuorumSignature>,
}

pub(super) struct Exports {
    /// In the order of their heads, because an export applies only at or above its head.
    pub summaries: Vec<ExportSummary>,
}

impl Exports {
    pub fn read(files: Files, context: &Context) -> Self {
        let verify = |certificate: Option<CommitCertificate>| {
            certificate
                .filter(|it| context.verifier.verify_quorum(&it.to_statement(), &it.quorum).is_ok())
                .map(|certificate| certificate.checkpoint)
        };
        let mut summaries: Vec<_> = files
            .read_server_files(format_export_name)
            .map(|(server, Export { head, last_index, history, .. })| ExportSummary {
                server,
                head_quorum: head.as_ref().map(|it| it.quorum.clone()),
                head: verify(head),
                detached_checkpoint: verify(history.detached_certificate),
                evidence: history.evidence.into_iter().map(Some).filter_map(verify).collect(),
                last_index,
                has_lost_disk: history.has_lost_disk,
                used_epoch: history.used_epoch,
                data_id: history.data_id,
            })
            .collect();
        summaries.sort_by_key(|summary| summary.head.map(|head| head.commit_index));
        Self { summaries }
    }

    /// Adds the further commits of all exports, and returns the servers that had some.
    pub fn extend_replay(&self, replay: &mut CommitReplay, files: Files) -> Result<ServerSet> {
        let mut servers = ServerSet::EMPTY;
        for &ExportSummary { server, last_index, .. } in &self.summaries {
            let index = replay.get_index();
            if last_index > index {
                let export: Export = files.read_file(&format_export_name(server))?;
                apply_excerpts(replay, &export.excerpts);
            }
            if replay.get_index() > index {
                servers.insert(server);
            }
        }
        Ok(servers)
    }

    /// Returns the exporters' data directories, for a plan of `log`.
    pub fn list_sources(&self, log: &EpochStart) -> Vec<PlanSource> {
        let build_source = |export: &ExportSummary| {
            let mut checkpoints = export.detached_checkpoint.into_iter().chain(export.head);
            let kept_checkpoint =
                checkpoints.find(|it| matches!(log.extends_checkpoint(*it), Ok(true)));
            PlanSource { data_id: export.data_id, kept_checkpoint }
        };
        self.summaries.iter().map(build_source).collect()
    }

    /// Returns the quorum signature of `checkpoint`, if an exporter's log ends with it.
    pub fn find_quorum(&self, checkpoint: Checkpoint) -> Option<QuorumSignature> {
        let summary = self.summaries.iter().find(|it| it.head == Some(checkpoint))?;
        summary.head_quorum.clone()
    }

    pub fn select_servers(&self, predicate: impl Fn(&ExportSummary) -> bool) -> ServerSet {
        self.summaries.iter().filter(|it| predicate(it)).map(|summary| summary.server).collect()
    }
}

pub(super) fn format_export_name(server: ServerIndex) -> String {
    format!("export-{server}.bin")
}
