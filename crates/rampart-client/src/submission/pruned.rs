//! The retry of an event that the servers cannot find, because they have pruned its positions.
//!
//! They still serve those entries from their peers, so the client searches the verified log.

use super::{EventProgress, SavedEvent, SavedProof, Submission, SubmitOutcome};
use crate::ClientError;
use rampart_types::{Entry, EntryContent, Event, EventId, Position};
use std::{collections::HashMap, ops::RangeInclusive, sync::Arc};

impl EventProgress {
    fn needs_search(&self) -> bool {
        self.is_pruned && self.outcome.is_none()
    }
}

impl Submission<'_> {
    /// Returns whether the log may have passed the expiry position of the event at `index`. A liar
    /// cannot cause that for an event that the other servers could still save.
    pub(super) fn may_be_pruned(&self, index: usize) -> bool {
        self.client.servers.len() == 1
            || self.events[index].get_header().expiry_position <= self.client.get_known_position()
    }

    /// Returns whether every server has had two chances, and all open events are pruned.
    pub(super) fn needs_only_search(&self) -> bool {
        self.pass_count > 1
            && self.progress.iter().all(|event| event.outcome.is_some() || event.is_pruned)
    }

    /// Decides the outcomes of the pruned events. The caller limits its duration.
    pub(super) async fn search_pruned_events(&mut self) {
        while let Some(index) = self.progress.iter().position(EventProgress::needs_search) {
            match self.search_window(index).await {
                Ok(()) => {}
                Err(error) if error.is_final() => return,
                Err(_) => tokio::time::sleep(self.client.retry_config.retry_delay).await,
            }
        }
    }

    /// Reads the positions that the event at `index` can have, until all events with its expiry
    /// position have an outcome.
    async fn search_window(&mut self, index: usize) -> Result<(), ClientError> {
        let expiry_position = self.events[index].get_header().expiry_position;
        let window = self.client.get_federation().get_parameters().replay_window;
        // The clients sign half a window ahead, so most events closely follow this position.
        let middle = expiry_position - window.div_ceil(2);
        self.search_range(expiry_position, middle + 1..=expiry_position).await?;
        let epoch = self.client.get_known_epoch();
        self.search_range(expiry_position, (expiry_position - window).max(Position(1))..=middle)
            .await?;
        for (event, progress) in self.events.iter().zip(&mut self.progress) {
            if progress.needs_search()
                && event.get_header().expiry_position == expiry_position
                && epoch == self.client.get_known_epoch()
            {
                progress.outcome = Some(SubmitOutcome::Expired);
            }
        }
        Ok(())
    }

    /// Records the receipts of all open events among `positions`, until all with
    /// `expiry_position` have theirs. An event that is still open is therefore not among them.
    async fn search_range(
        &mut self,
        expiry_position: Position,
        positions: RangeInclusive<Position>,
    ) -> Result<(), ClientError> {
        let mut indexes = HashMap::<EventId, Vec<usize>>::new();
        for (index, event) in self.events.iter().enumerate() {
            if self.progress[index].needs_search() {
                indexes.entry(event.get_id()).or_default().push(index);
            }
        }
        let (first, last) = positions.into_inner();
        let mut feed = self.client.follow_feed(first).with_last_position(last);
        let has_expiry =
            |index: &usize| self.events[*index].get_header().expiry_position == expiry_position;
        while indexes.values().flatten().any(has_expiry) && feed.get_next_position() <= last {
            for entry in feed.read_entries().await? {
                for index in indexes.remove(&entry.get_id()).unwrap_or_default() {
                    let saved = self.fetch_saved_event(&self.events[index], entry.position).await?;
                    self.progress[index].outcome = Some(SubmitOutcome::Saved(saved));
                }
            }
        }
        Ok(())
    }

    /// Returns `event` with the proof of its `position`, and with its own body in place of a stub.
    async fn fetch_saved_event(
        &self,
        event: &Event,
        position: Position,
    ) -> Result<SavedEvent, ClientError> {
        let is_expected = |it: &Entry| it.position == position && it.get_id() == event.get_id();
        let (mut entry, mut receipt) = self.client.fetch_receipt(position, is_expected).await?;
        if let EntryContent::Event { event: logged, .. } = &mut entry.content {
            let (id, signature) = (&self.client.get_federation().id, logged.get_signature());
            *logged = Event::new(id, &event.get_header(), event.get_body(), |_| signature)?;
        }
        let policy = self.client.get_verifier().get_chain().get_body_policy();
        policy.drop_bodies(std::slice::from_mut(&mut entry));
        (receipt.entry, receipt.order) = ((&entry).into(), None);
        Ok(SavedEvent(SavedProof::Single(Arc::new((entry, receipt)))))
    }
}
