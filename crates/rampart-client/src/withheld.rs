//! Decides when a stub without proof of its finality is delivered (E2).

use crate::policy::POLL_TIMEOUT;
use crate::transport::MAX_REPLY_BYTES;
use crate::{ClientError, FederationClient, ServerClient};
use futures::{
    StreamExt,
    future::{join, ready},
    stream::FuturesUnordered,
};
use rampart_types::api::{ErasuresReply, Labelled, OrderProofsReply, ReceiptError};
use rampart_types::{
    BodyPolicy, BodyStatus, Entry, EntryContent, EventId, MAX_PROVEN_ORDER_COUNT, Position, Verdict,
};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Instant, timeout};

/// The JSON of an order with its proof has up to 25 KiB.
const MAX_ORDER_REPLY_BYTES: usize = (MAX_PROVEN_ORDER_COUNT + 1) * (32 << 10);

/// For each withheld body, the indexes of the listed servers that have sent its stub.
#[derive(Default)]
pub(crate) struct StubSenders(BTreeMap<(Position, EventId), BTreeSet<usize>>);

impl StubSenders {
    /// Records the verified `entries` of one server. Fails at the first withheld body that no approved
    /// order names, and that neither `f + 1` servers nor all listed ones lack. Returns its index too.
    pub fn check_entries(
        &mut self,
        client: &FederationClient,
        server_index: usize,
        entries: &[Entry],
    ) -> Result<(), (usize, ReceiptError)> {
        let (policy, mut result) = (client.get_verifier().get_body_policy(), Ok(()));
        for (index, entry) in
            entries.iter().enumerate().filter(|(_, it)| client.is_unexplained(&policy, it))
        {
            let senders = self.0.entry((entry.position, entry.get_id())).or_default();
            senders.insert(server_index);
            if senders.len() < client.count_witnesses() {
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

    /// Returns the unverified erasure policy and open orders of the first server that answers.
    pub async fn fetch_erasures(&self) -> Result<Labelled<ErasuresReply>, ClientError> {
        self.race_servers(|index| self.servers[index].get_erasures()).await
    }

    /// Returns whether `entry` is a stub that no verified rule or order explains.
    pub(crate) fn is_unexplained(&self, policy: &BodyPolicy, entry: &Entry) -> bool {
        policy.is_withheld(entry) && !self.get_verifier().is_withholding_approved(entry)
    }

    fn list_unexplained_stubs<'a>(&self, entries: &'a [Entry]) -> Vec<&'a Entry> {
        let policy = self.get_verifier().get_body_policy();
        entries.iter().filter(|entry| self.is_unexplained(&policy, entry)).collect()
    }

    /// Asks `server` for the changes of parameters and the orders that explain its stubs among the
    /// ascending `entries`. After a failure those stubs count as withheld.
    pub(crate) async fn update_body_policy(&self, server: &ServerClient, entries: &[Entry]) {
        self.download_explanations(server, entries).await;
        let policy = self.get_verifier().get_body_policy();
        if entries.iter().any(|it| policy.is_withheld(it) && !self.is_unexplained(&policy, it)) {
            // The sender may conceal that the order is cancelled, or that its grace period is over.
            join(self.refresh_chain(), self.poll_unless_confirmed(Instant::now())).await;
        }
    }

    /// Extends the chain from `f + 1` servers, or from those that answer within the poll timeout.
    async fn refresh_chain(&self) {
        let number = self.get_configuration_number();
        let downloads: FuturesUnordered<_> =
            self.servers.iter().map(|server| self.download_chain(server, number)).collect();
        let successes = downloads.filter(|result| ready(result.is_ok()));
        let witness_count = self.count_witnesses().min(self.count_responsive_servers());
        // Servers that do not answer cannot refute an order.
        let _ = timeout(POLL_TIMEOUT, successes.take(witness_count).count()).await;
    }

    async fn download_explanations(&self, server: &ServerClient, entries: &[Entry]) {
        let is_rejected = |entry: &&Entry| matches!(entry.content, EntryContent::Event { verdict, .. } if verdict.is_rejection());
        if self.list_unexplained_stubs(entries).iter().any(is_rejected) {
            let _ = self.download_chain(server, self.get_configuration_number()).await;
        }
        let mut next = Position(0);
        loop {
            let stubs = self.list_unexplained_stubs(
                &entries[entries.partition_point(|it| it.position < next)..],
            );
            let Some((first, last)) = stubs.first().zip(stubs.last()) else { return };
            match self.download_orders(server, first.position, last.position).await {
                Ok(position) if position > first.position => next = position,
                _ => return,
            }
        }
    }

    /// Verifies orders that name positions from `from` on, and returns the first position that they omit.
    async fn download_orders(
        &self,
        server: &ServerClient,
        from: Position,
        to: Position,
    ) -> Result<Position, ClientError> {
        let OrderProofsReply { orders, certificate, next } =
            server.get_order_proofs(from, to).await?.body;
        let Some(certificate) = certificate else { return Ok(to + 1) };
        if orders.iter().any(|order| order.entry.verdict == Some(Verdict::Approved)) {
            // The chain has the grace period.
            self.download_chain(server, self.get_configuration_number()).await?;
        }
        for order in orders.iter().take(MAX_PROVEN_ORDER_COUNT) {
            self.verify_reply(server, || self.get_verifier().verify_order(order, &certificate))
                .await?;
        }
        Ok(next)
    }
}

impl ServerClient {
    /// Returns the erasure policy and the open orders.
    pub async fn get_erasures(&self) -> Result<Labelled<ErasuresReply>, ClientError> {
        self.get_limited_json("/v1/erasures", MAX_REPLY_BYTES).await
    }

    /// Returns unverified proofs of the orders that name a prefix of the positions `from` to `to`.
    pub async fn get_order_proofs(
        &self,
        from: Position,
        to: Position,
    ) -> Result<Labelled<OrderProofsReply>, ClientError> {
        self.get_limited_json(
            &format!("/v1/proofs/orders?from={from}&to={to}"),
            MAX_ORDER_REPLY_BYTES,
        )
        .await
    }
}
