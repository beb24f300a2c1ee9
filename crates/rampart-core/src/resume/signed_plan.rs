//! Removes the batches from a stored signed plan, because they can have erased bodies (E5, E6).

use super::files::{Plan, decode_file, encode_file};
use anyhow::Result;
use rampart_types::{Checkpoint, FederationId};

/// A signed plan without the excerpts that reproduce its log.
pub struct StrippedPlan {
    checkpoint: Checkpoint,
    /// The new contents of the file.
    pub bytes: Vec<u8>,
}

impl StrippedPlan {
    /// Returns `None` if the plan in `bytes` has no excerpts.
    pub fn new(bytes: &[u8], federation_id: FederationId) -> Result<Option<Self>> {
        let mut plan: Plan = decode_file(bytes, federation_id)?;
        if std::mem::take(&mut plan.excerpts).is_empty() {
            return Ok(None);
        }
        Ok(Some(Self { checkpoint: plan.checkpoint, bytes: encode_file(&plan, federation_id)? }))
    }

    /// Returns whether a quorum has certified a commit after the plan, in the log that ends with
    /// `head`. Until then a signer may have to compute the planned log again.
    pub fn is_superseded_by(&self, head: &Checkpoint) -> bool {
        let index = head.commit_index;
        index > self.checkpoint.commit_index && index > index.get_epoch().get_start_index()
            || head.supersedes_plan(self.checkpoint.log_size)
    }
}
