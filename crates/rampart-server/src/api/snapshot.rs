//! The log that one reply describes.

use crate::{ServerHandle, read_clock};
use rampart_core::Timestamp;
use rampart_core::ledger::control::ControlState;
use rampart_types::api::{ErrorCode, ErrorReply, Label, ServerState};
use rampart_types::{CommitCertificate, Day, Position};
use std::{sync::Arc, time::Duration};

/// The served log at one instant. A reply holds no data beyond it and carries its label.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub position: Position,
    pub day: Day,
    /// `None` before the first commit.
    pub certificate: Option<Arc<CommitCertificate>>,
    /// The control state at `position`. `None` until the start has restored it.
    control_state: Option<Arc<ControlState>>,
    /// The log holds everything that was saved before this time (R5).
    complete_until: Option<Timestamp>,
    handle: ServerHandle,
}

impl Snapshot {
    pub fn capture(handle: &ServerHandle) -> Self {
        let now = read_clock();
        let view = handle.get_view();
        Self {
            position: view.label.committed_position,
            day: view.label.day,
            certificate: view.certificate,
            control_state: view.control_state,
            complete_until: view.staleness.map(|staleness| now.saturating_sub(staleness)),
            handle: handle.clone(),
        }
    }

    /// Captures the log once it reaches `position`, or else after `timeout`.
    pub async fn capture_at(handle: &ServerHandle, position: Position, timeout: Duration) -> Self {
        let snapshot = Self::capture(handle);
        if snapshot.position >= position {
            return snapshot;
        }
        let mut head = handle.watch_head();
        let wait_for_position = async {
            while handle.get_label().committed_position < position && head.changed().await.is_ok() {
            }
        };
        let _ = tokio::time::timeout(timeout, wait_for_position).await;
        Self::capture(handle)
    }

    /// Returns the control state at `position`, or the refusal of a request that needs it.
    pub fn get_control_state(&self) -> Result<Arc<ControlState>, ErrorReply> {
        let message = "this server is reading the control state from its log";
        self.control_state.clone().ok_or_else(|| ErrorReply::new(ErrorCode::Unavailable, message))
    }

    /// Returns the age of the latest time before which the log is complete.
    pub fn get_staleness(&self) -> Option<Duration> {
        self.complete_until.map(|time| read_clock().saturating_sub(time))
    }

    /// Returns the label of a reply that is sent now. The state is evaluated anew, because a
    /// slow read or a paused process can outlast the freshness bound.
    pub fn get_label(&self) -> Label {
        let freshness_bound = self.handle.get_config().get_freshness_bound();
        let is_fresh = self.get_staleness().is_some_and(|age| age <= freshness_bound);
        let state = match self.handle.get_label().state {
            ServerState::Current if !is_fresh => ServerState::CatchingUp,
            state => state,
        };
        Label { committed_position: self.position, day: self.day, state }
    }
}
