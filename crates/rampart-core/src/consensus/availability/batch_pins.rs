//! Establishes outside the DAG that a quorum holds an expired batch (B6).
//!
//! The acknowledgement of a server that is `gc_depth` rounds behind never counts. Its pin does,
//! however late it is. Pins need no signature and no fsync, because only speed depends on them.

use super::{batch_fetcher::send_request, batch_store::BatchStore};
use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::protocol::{ConsensusMessage, PinReport};
use bytes::Bytes;
use rampart_types::{Batch, BatchHeader, ServerIndex};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The report periods, of `gc_depth / 2` rounds each, for which a batch is held after its last pin.
/// Peers stop endorsing it within two.
const RETAINED_PERIOD_COUNT: usize = 4;
/// The limit on the batches in one author's list.
const MAX_LIST_LENGTH: usize = 16;

/// The batches that this server holds at their authors' request, and what its peers hold.
#[derive(Default)]
pub struct BatchPins {
    /// The latest report of each server, this one included, unless it is empty.
    reports: BTreeMap<ServerIndex, PinReport>,
    /// The pinned batches of each period, newest first. `None` is one that has not arrived.
    periods: VecDeque<BTreeMap<BatchHeader, Option<Bytes>>>,
    /// The authors' lists that a quorum held at the last report.
    confirmed_lists: BTreeMap<ServerIndex, Vec<BatchHeader>>,
    next_report_at: Timestamp,
    /// Whether a peer may have an outdated report of this server, so that an empty one is sent too.
    is_report_required: bool,
}

impl BatchPins {
    /// Returns the pinned batch `header`, which is not verified.
    pub fn get_batch(&self, header: &BatchHeader) -> Option<&Bytes> {
        self.periods.iter().find_map(|batches| batches.get(header)?.as_ref())
    }

    /// Returns the batches of each author that a quorum holds.
    pub fn get_confirmed_lists(&self) -> &BTreeMap<ServerIndex, Vec<BatchHeader>> {
        &self.confirmed_lists
    }

    /// Keeps a received batch if it is pinned.
    pub fn receive_batch(&mut self, header: BatchHeader, bytes: &Bytes) {
        if let Some(pinned) = self.periods.front_mut().and_then(|it| it.get_mut(&header)) {
            *pinned = Some(bytes.clone());
        }
    }

    /// Replaces the report of `sender`.
    pub fn receive_report(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        report: PinReport,
    ) {
        if !is_valid_list(view, &report.own_list)
            || report.held_lists.len() > view.get_committee().get_size()
        {
            return effects.report_misbehaviour(sender, "oversized pin report");
        }
        self.is_report_required |= report.held_lists.contains_key(&view.context.own_index);
        if report == PinReport::default() {
            self.remove_report(sender);
        } else {
            self.reports.insert(sender, report);
        }
    }

    /// Forgets the report of a peer that may have restarted.
    pub fn remove_report(&mut self, peer: ServerIndex) {
        self.reports.remove(&peer);
    }

    /// Once a period, pins each author's list, requests its missing batches and reports the complete
    /// lists. `expired_batches` are this server's own, oldest first.
    pub fn send_report<'a>(
        &mut self,
        view: &View,
        effects: &mut Effects,
        store: &BatchStore,
        expired_batches: impl Iterator<Item = &'a Arc<Batch>>,
    ) {
        if view.now < self.next_report_at {
            return;
        }
        let period =
            view.timing.get_active_round_duration() * view.get_parameters().gc_depth as u32 / 2;
        self.next_report_at = view.now + period.max(view.timing.get_stall_timeout());
        let own_index = view.context.own_index;
        let previous_report = self.reports.remove(&own_index);
        let is_required = std::mem::take(&mut self.is_report_required) || previous_report.is_some();
        let expired_batches: Vec<_> = expired_batches.collect();
        let mut own_list = previous_report.unwrap_or_default().own_list;
        let mut pinned = BTreeMap::new();
        // Slow peers could never confirm a list that kept changing.
        if !expired_batches.iter().any(|batch| own_list.contains(&batch.header)) {
            own_list = expired_batches.iter().map(|batch| batch.header).collect();
            while !is_valid_list(view, &own_list) {
                own_list.pop();
            }
            let batches = &expired_batches[..own_list.len()];
            pinned.extend(batches.iter().map(|batch| (batch.header, Some(batch.bytes.clone()))));
        }

        let mut held_lists = BTreeMap::new();
        let mut confirmed_lists = BTreeMap::new();
        let lists = self.reports.iter().map(|(author, report)| (*author, &report.own_list));
        for (author, list) in lists.chain([(own_index, &own_list)]).filter(|it| !it.1.is_empty()) {
            let mut is_complete = true;
            for header in list {
                let stored = store.get_batch(header).map(|batch| &batch.bytes);
                let bytes = stored.or_else(|| self.get_batch(header)).cloned();
                if pinned.entry(*header).or_insert(bytes).is_none() {
                    is_complete = false;
                    send_request(effects, author, *header, false);
                }
            }
            let digest = PinReport::hash_list(list);
            held_lists.extend(is_complete.then_some((author, digest)));
            let holders =
                self.reports.values().filter(|it| it.held_lists.get(&author) == Some(&digest));
            if holders.count() + usize::from(is_complete) >= view.get_committee().get_quorum() {
                confirmed_lists.insert(author, list.clone());
            }
        }
        self.confirmed_lists = confirmed_lists;
        self.periods.push_front(pinned);
        self.periods.truncate(RETAINED_PERIOD_COUNT);

        let report = PinReport { own_list, held_lists };
        let is_empty = report == PinReport::default();
        if is_required || !is_empty {
            let message = ConsensusMessage::PinReport(Box::new(report.clone()));
            effects.multicast(view.peers.get_reachable(), vec![message]);
        }
        self.reports.extend((!is_empty).then_some((own_index, report)));
    }
}

fn is_valid_list(view: &View, list: &[BatchHeader]) -> bool {
    let byte_count: usize = list.iter().map(|header| header.size as usize).sum();
    list.len() <= MAX_LIST_LENGTH && byte_count <= view.context.federation.get_max_batch_bytes()
}
