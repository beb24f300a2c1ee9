//! Decides when a stub without proof of its finality is delivered (E2).

use crate::{FederationClient, ServerClient};
use rampart_types::api::ReceiptError;
use rampart_types::{BodyStatus, Entry, EntryContent, EventId, Position};
use std::collections::{BTreeMap, BTreeSet};

/// For each withheld body, the indexes of the listed servers that have sent its stub.
#[derive(Default)]
pub(crate) struct StubSenders(BTreeMap<(Position, EventId), BTreeSet<usize>>);

impl StubSenders {
    /// Records the verified `entries` of one server. Fails at the first withheld body that neither
    /// `f + 1` servers nor all listed ones lack, and returns its index too.
    pub fn check_entries(
        &mut self,
        client: &FederationClient,
        server_index: usize,
        entries: &[Entry],
    ) -> Result<(), (usize, ReceiptError)> {
        let (policy, mut result) = (client.get_verifier().get_body_policy(), Ok(()));
        for (index, entry) in entries.iter().enumerate().filter(|(_, it)| policy.is_withheld(it)) {
            let senders = self.0.entry((entry.position, entry.get_id())).or_default();
            senders.insert(server_index);
            if senders.len() < client.get_weak_quorum().min(client.servers.len()) {
                result = result.and(Err((index, ReceiptError::Withheld(entry.position))));
            }
        }
        result
    }

    pub fn remove_before(&mut self, position: Position) {
        self.0 = self.0.split_off(&(position, EventId::default()));
    }
}

impl FederationClient {
    /// Returns whether `entry`, which this client has delivered, has its body, or why it has none.
    pub fn classify_body(&self, entry: &Entry) -> BodyStatus {
        self.get_verifier().get_body_policy().classify_body(entry)
    }

    /// Fetches the chain of `server` if an unknown change of parameters may explain a stub.
    pub(crate) async fn update_body_policy(&self, server: &ServerClient, entries: &[Entry]) {
        let policy = self.get_verifier().get_body_policy();
        let is_unexplained = |entry: &Entry| {
            matches!(entry.content, EntryContent::Event { verdict, .. } if verdict.is_rejection())
                && policy.is_withheld(entry)
        };
        if entries.iter().any(is_unexplained) {
            // After a failure the stubs count as withheld.
            let _ = self.download_chain(server, self.get_configuration_number()).await;
        }
    }
}
