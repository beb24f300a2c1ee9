//! The proof that each page of a feed extends what the feed has delivered.

use crate::ErrorCause;
use rampart_types::api::{FeedCursor, PageTree};
use rampart_types::{Checkpoint, CommitCertificate, CommitIndex, Epoch, FederationId, Position};

/// A quorum has certified a log that lacks entries which a feed has delivered.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the log was rolled back: its {} entries in epoch {} do not extend the log that was read up to \
     position {} in epoch {}; discard what was derived from it, and resume from an earlier cursor \
     or from position 1",
    certificate.checkpoint.log_size,
    certificate.checkpoint.commit_index.get_epoch(),
    cursor.get_position(),
    cursor.get_epoch()
)]
pub struct Rollback {
    /// The feed's last cursor, which is void.
    pub cursor: FeedCursor,
    /// The verified certificate of the log that does not extend it.
    pub certificate: CommitCertificate,
}

/// Fails if `checkpoint` is of an earlier epoch than `known_epoch`.
pub(crate) fn check_epoch(checkpoint: &Checkpoint, known_epoch: Epoch) -> Result<(), ErrorCause> {
    let epoch = checkpoint.commit_index.get_epoch();
    (epoch >= known_epoch).then_some(()).ok_or(ErrorCause::OutdatedEpoch { epoch, known_epoch })
}

/// The log up to a feed's last delivered entry.
pub(crate) struct DeliveredLog {
    federation_id: FederationId,
    /// `None` while a feed that has started at a position does not know the log before it.
    cursor: Option<FeedCursor>,
    /// Every later checkpoint must include `cursor`.
    commit_index: CommitIndex,
    /// The tree of the page that has delivered the last entries.
    page_tree: Option<PageTree>,
}

impl DeliveredLog {
    pub fn new(federation_id: FederationId, cursor: Option<FeedCursor>) -> Self {
        let next_epoch = Epoch(cursor.map_or(0, |cursor| cursor.get_epoch().0 + 1));
        Self { federation_id, cursor, commit_index: next_epoch.get_start_index(), page_tree: None }
    }

    pub fn get_cursor(&self) -> Option<FeedCursor> {
        self.cursor
    }

    /// Returns the cursor after `position`, if the last delivering page determines it.
    pub fn compute_cursor(&self, position: Position) -> Option<FeedCursor> {
        let log_root = self.page_tree.as_ref()?.compute_root(position)?;
        let epoch = self.commit_index.get_epoch();
        Some(FeedCursor::new(&self.federation_id, position, epoch, log_root))
    }

    /// Returns the cursor if the log of `checkpoint` does not extend it. `tree` is that of a page
    /// under `checkpoint`. A log that only lags is no conflict.
    pub fn find_conflict(
        &self,
        checkpoint: &Checkpoint,
        tree: Option<&PageTree>,
    ) -> Option<FeedCursor> {
        self.cursor.filter(|cursor| {
            if checkpoint.log_size < cursor.get_position() {
                return checkpoint.commit_index > self.commit_index;
            }
            let log_root = match checkpoint.log_size == cursor.get_position() {
                true => Some(checkpoint.log_root),
                false => tree.and_then(|tree| tree.compute_root(cursor.get_position())),
            };
            log_root.is_some_and(|root| root != cursor.get_log_root())
        })
    }

    /// Takes the log of `checkpoint` as the one before the feed's start, unless a cursor exists.
    pub fn record_start(&mut self, checkpoint: &Checkpoint) {
        if self.cursor.is_none() {
            let Checkpoint { commit_index, log_size, log_root, .. } = *checkpoint;
            let epoch = commit_index.get_epoch();
            self.cursor = Some(FeedCursor::new(&self.federation_id, log_size, epoch, log_root));
            self.commit_index = commit_index;
        }
    }

    /// Records the delivery of a page that ends at `last_position`.
    pub fn record_page(
        &mut self,
        checkpoint: &Checkpoint,
        tree: PageTree,
        last_position: Position,
    ) {
        (self.commit_index, self.page_tree) = (checkpoint.commit_index, Some(tree));
        self.cursor = self.compute_cursor(last_position);
    }
}
