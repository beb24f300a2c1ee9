//! What resumes have committed a server to, and the epoch in which it therefore runs.

use rampart_types::{Committee, Epoch, Federation, Position};

/// The epochs of one server. The default is that of a server without a resume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochState {
    /// The only epoch in which the server may sign vertices and checkpoints.
    pub epoch: Epoch,
    /// The last plan that the server has signed, while its epoch is above `epoch`.
    pub signed_plan: Option<PlanSummary>,
    /// If set, the server links in this epoch instead of `epoch`, and signs nothing.
    pub followed_epoch: Option<Epoch>,
}

/// The epoch that a plan starts, and the size of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanSummary {
    pub epoch: Epoch,
    pub log_size: Position,
}

impl EpochState {
    /// Returns `federation` as the running server sees it.
    pub fn apply_to(self, federation: Federation) -> Federation {
        let (epoch, suspended_until) = match self.followed_epoch {
            Some(epoch) => (epoch, Some(Position(u64::MAX))),
            None => (self.epoch, self.signed_plan.map(|plan| plan.log_size)),
        };
        Federation { epoch, suspended_until, ..federation }
    }
}

/// Returns the epoch after `own_epoch` that a server without membership enters by itself (M13): the
/// highest one that `f + 1` of the members of `committee` have reached, according to `peer_epochs`.
pub fn select_followed_epoch(
    own_epoch: Epoch,
    committee: Committee,
    peer_epochs: impl IntoIterator<Item = Epoch>,
) -> Option<Epoch> {
    let mut epochs: Vec<_> = peer_epochs.into_iter().collect();
    epochs.sort_unstable();
    let epoch = epochs.into_iter().nth_back(committee.get_max_faulty())?;
    (own_epoch + 1..=Epoch::MAX).contains(&epoch).then_some(epoch)
}
