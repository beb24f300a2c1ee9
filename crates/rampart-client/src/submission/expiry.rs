//! The requests for statements of absence. They run beside the uploads, and carry only event IDs.

use super::Submission;
use crate::attempt::{Attempt, AttemptKind};
use rampart_types::api::ErrorCode;
use rampart_types::crypto::MAX_ABSENCE_ID_COUNT;

impl Submission<'_> {
    /// Returns whether each event of an upload has an outcome, or needs only statements.
    pub(super) fn has_made_progress(&self, attempt: &Attempt) -> bool {
        let is_open = |index: &&usize| self.progress[**index].outcome.is_none();
        let overdue_indexes = attempt.expired_indexes.iter().filter(|it| self.is_overdue(**it));
        matches!(attempt.kind, AttemptKind::Upload(_))
            && attempt.event_indexes.iter().filter(is_open).count() == overdue_indexes.count()
    }

    /// Returns whether an open event has been refused as expired, and a certificate has reached its
    /// expiry position. A liar cannot cause that for an event that could still be saved.
    fn is_overdue(&self, index: usize) -> bool {
        self.progress[index].outcome.is_none()
            && self.progress[index].last_refusal.code == Some(ErrorCode::Expired)
            && self.events[index].get_header().expiry_position <= self.client.get_known_position()
    }

    /// Records the witnesses of an attempt that has ended, and returns the requests that it causes.
    pub(super) fn handle_expiry(&mut self, attempt: &Attempt) -> Vec<Attempt> {
        let server_index = attempt.server_index;
        if let AttemptKind::Statements { is_uploaded } = attempt.kind {
            for index in &attempt.event_indexes {
                self.progress[*index].pending_witnesses.remove(&server_index);
            }
            self.handle_refusal(attempt, &attempt.event_indexes, ErrorCode::Expired);
            // Without a statement the event may be saved, which only an upload shows.
            if !is_uploaded && !self.queued_servers.contains(&server_index) {
                self.queued_servers.push_back(server_index);
            }
        }
        // After the whole reply, the number of requests does not depend on the server's frames.
        let mut requests =
            Vec::from_iter(self.request_statements(server_index, &attempt.expired_indexes, true));
        let mut indexes: Vec<_> =
            (0..self.events.len()).filter(|it| self.is_overdue(*it)).collect();
        // Fewer events cost little to upload to one server after another.
        if indexes.len() > MAX_ABSENCE_ID_COUNT {
            indexes.retain(|it| {
                !std::mem::replace(&mut self.progress[*it].has_concurrent_witnesses, true)
            });
            let other_servers = self.client.list_server_indexes().filter(|it| *it != server_index);
            for other_index in other_servers.take(self.client.get_weak_quorum() - 1) {
                requests.extend(self.request_statements(other_index, &indexes, false));
            }
        }
        requests
    }

    fn request_statements(
        &mut self,
        server_index: usize,
        indexes: &[usize],
        is_uploaded: bool,
    ) -> Option<Attempt> {
        let mut indexes = indexes.to_vec();
        indexes.retain(|index| self.progress[*index].needs_server(server_index));
        for index in &indexes {
            self.progress[*index].pending_witnesses.insert(server_index);
        }
        let events: Vec<_> = indexes.iter().map(|index| self.events[*index].clone()).collect();
        let kind = AttemptKind::Statements { is_uploaded };
        (!events.is_empty()).then(|| Attempt::new(server_index, indexes, events, Vec::new(), kind))
    }
}
