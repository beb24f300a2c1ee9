//! Joins the records of an old log into blocks that reproduce their certified roots.

use crate::old_log::{Record, get_commit_end};
use rampart_core::ledger::CertifiedBlock;
use rampart_types::{CertifiedState, CommitIndex, Digest, Entry, Position, merkle::MerkleFrontier};
use std::mem::take;

/// What to store after a record.
pub(crate) enum Output {
    Nothing,
    /// It extends the previous block.
    Block(Box<CertifiedBlock>),
    /// Records that follow a gap, so that no root verifies them yet.
    Detached(Vec<Entry>, Option<Box<CertifiedState>>),
}

#[derive(Default)]
pub(crate) struct BlockAssembler {
    head: Option<CertifiedState>,
    frontier: MerkleFrontier,
    /// Set until a record shows that the initial head is part of the old log.
    is_head_unconfirmed: bool,
    /// The entries that directly follow `head`, and their leaf hashes.
    entries: Vec<Entry>,
    leaf_hashes: Vec<Digest>,
    has_gap: bool,
    stored_end: (CommitIndex, Position),
}

impl BlockAssembler {
    /// Continues after `head`, whose tree is `frontier`.
    pub fn new(head: Option<CertifiedState>, frontier: MerkleFrontier) -> Self {
        Self { is_head_unconfirmed: head.is_some(), head, frontier, ..Self::default() }
    }

    pub fn get_head(&self) -> Option<CertifiedState> {
        self.head.clone()
    }

    /// Returns the last commit of any record.
    pub fn get_stored_end(&self) -> (CommitIndex, Position) {
        self.stored_end
    }

    pub fn is_head_confirmed(&self) -> bool {
        !self.is_head_unconfirmed
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Records before the head are skipped, because detached files overlap the segments.
    pub fn add_record(&mut self, record: Record) -> Output {
        match record {
            Record::Entries(entries, leaf_hashes) => self.add_entries(entries, leaf_hashes),
            Record::State(state) => self.add_state(state),
        }
    }

    fn add_entries(&mut self, entries: Vec<Entry>, leaf_hashes: Vec<Digest>) -> Output {
        let next_position = self.frontier.get_size() + self.entries.len() as u64 + 1;
        match next_position.checked_sub(entries[0].position.0).filter(|_| !self.has_gap) {
            Some(known_count) => {
                self.entries.extend(entries.into_iter().skip(known_count as usize));
                self.leaf_hashes.extend(leaf_hashes.into_iter().skip(known_count as usize));
                Output::Nothing
            }
            None => Output::Detached([self.detach_entries(), entries].concat(), None),
        }
    }

    fn add_state(&mut self, state: Box<CertifiedState>) -> Output {
        let checkpoint = state.certificate.checkpoint;
        self.stored_end = self.stored_end.max(get_commit_end(&state));
        if let Some(head) = self.head.as_ref().map(|head| head.certificate.checkpoint)
            && checkpoint.commit_index <= head.commit_index
        {
            // The caller has dropped the records behind a gap that preceded the confirmation.
            self.is_head_unconfirmed &= checkpoint != head || self.has_gap;
            return Output::Nothing;
        }
        let entry_count = checkpoint.log_size.0.wrapping_sub(self.frontier.get_size()) as usize;
        let mut frontier = self.frontier.clone();
        frontier.extend(self.leaf_hashes.get(..entry_count).unwrap_or_default());
        if self.has_gap || frontier.compute_root() != checkpoint.log_root {
            return Output::Detached(self.detach_entries(), Some(state));
        }
        (self.head, self.frontier) = (Some((*state).clone()), frontier);
        self.is_head_unconfirmed = false;
        let entries = self.entries.drain(..entry_count).collect();
        let leaf_hashes = self.leaf_hashes.drain(..entry_count).collect();
        Output::Block(Box::new(CertifiedBlock { entries, leaf_hashes, state: *state }))
    }

    /// Ends the verified log, and returns the entries of its incomplete block.
    pub fn detach_entries(&mut self) -> Vec<Entry> {
        self.has_gap = true;
        self.leaf_hashes.clear();
        take(&mut self.entries)
    }
}
