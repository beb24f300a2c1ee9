//! The stopped server of one operator in a resume.

use super::files::{Plan, read_file, write_file};
use anyhow::{Context as _, Result};
use rampart_core::Context;
use rampart_core::consensus::{CommitReplay, DagExcerpt};
use rampart_core::ledger::LedgerStore;
use rampart_core::protocol::WalContents;
use rampart_server::Home;
use rampart_storage::{LogStore, Wal};
use rampart_types::{CertifiedState, Checkpoint, Epoch, Federation, Position};
use std::{path::PathBuf, sync::Arc};

/// A server's keys and its locked data directory.
pub(super) struct Participant {
    home: Home,
    /// Verifies the vertices of the epoch in which the stored log ends.
    pub context: Context,
    /// The only epoch in which this server may sign.
    pub epoch: Epoch,
    pub head: Option<CertifiedState>,
    /// The last plan that this server has signed, with all that it needs to compute that log again.
    signed_plan: Option<Plan>,
    wal: Wal,
    wal_contents: WalContents,
}

impl Participant {
    /// Locks and recovers the data directory of `home`.
    pub fn open(home: &Home) -> Result<(Self, LogStore)> {
        let (federation, secrets) = (home.read_federation()?, home.read_secrets()?);
        let storage = home
            .open_storage(&federation, &secrets, &home.read_config()?)
            .context("a resume needs the data directory of a stopped server")?;
        let (epoch, head) =
            (federation.epoch.max(storage.get_epoch()), storage.log_store.get_head());
        let plan_path = get_signed_plan_path(home);
        // An error must not count as absence, or this server could sign a shorter log than before.
        let has_signed_plan = (plan_path.try_exists())
            .with_context(|| format!("cannot read {}", plan_path.display()))?;
        let signed_plan =
            has_signed_plan.then(|| read_file(&plan_path, &federation)).transpose()?;
        let head_index = head.as_ref().map(|head| head.certificate.checkpoint.commit_index);
        let federation =
            Federation { epoch: head_index.unwrap_or_default().get_epoch(), ..federation };
        let participant = Self {
            home: home.clone(),
            context: rampart_server::build_context(Arc::new(federation), &secrets)?,
            epoch,
            head,
            signed_plan,
            wal: storage.wal,
            wal_contents: storage.wal_contents,
        };
        Ok((participant, storage.log_store))
    }

    pub fn get_log_size(&self) -> Position {
        self.head.as_ref().map_or(Position(0), |head| head.certificate.checkpoint.log_size)
    }

    pub fn has_signed(&self, checkpoint: Checkpoint) -> bool {
        self.signed_plan.as_ref().is_some_and(|plan| plan.checkpoint == checkpoint)
    }

    /// Returns whether the disk may lack vertices that this server has signed.
    pub fn is_recovering(&self) -> bool {
        self.wal_contents.get_signing_state().1
    }

    /// Replays this server's own records and then `excerpts`, so that the result extends every
    /// checkpoint that this server has signed.
    pub fn replay_commits(&self, excerpts: &[DagExcerpt]) -> CommitReplay {
        let own_excerpt = DagExcerpt::from(&self.wal_contents);
        let signed_excerpts = self.signed_plan.iter().flat_map(|plan| &plan.excerpts);
        let own_excerpts = signed_excerpts.chain([&own_excerpt]);
        let mut replay = CommitReplay::new(self.context.clone(), self.head.clone());
        own_excerpts.chain(excerpts).for_each(|excerpt| replay.apply_excerpt(excerpt));
        replay
    }

    pub fn store_signed_plan(&self, plan: &Plan) -> Result<()> {
        write_file(&get_signed_plan_path(&self.home), &self.context.federation, plan)
    }

    /// Durably ends all signing before `epoch`. After a crash between the two writes, the server
    /// refuses to start until the step is repeated.
    pub fn enter_epoch(&mut self, epoch: Epoch, is_recovering: bool) -> Result<()> {
        if self.epoch < epoch {
            self.wal_contents = self.wal.start_epoch(epoch, is_recovering)?;
            self.epoch = epoch;
        }
        self.home.write_epoch(self.context.federation.id, self.epoch)
    }
}

fn get_signed_plan_path(home: &Home) -> PathBuf {
    home.get_directory().join("signed-plan.bin")
}
