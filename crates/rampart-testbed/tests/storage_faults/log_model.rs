//! Generates a log, and compares a store with it.

use crate::fixtures::{REPLAY_WINDOW, STRIPE_ENTRY_COUNT, build_federation};
use rampart_core::ledger::{CertifiedBlock, LedgerStore, StoreError};
use rampart_storage::{LogReader, Storage};
use rampart_types::{
    AccountKey, CertifiedState, Checkpoint, CommitCertificate, CommitIndex, Day, DayCertificate,
    DayEnd, Digest, Entry, EntryContent, Event, EventHeader, EventKind, Federation, FederationId,
    Nonce, Position, QuorumSignature, Verdict,
    merkle::{MerkleFrontier, verify_consistency, verify_inclusion},
};

/// Produces consecutive blocks. One entry in 7 is a registration, half of them rejected.
pub struct BlockGenerator {
    federation_id: FederationId,
    frontier: MerkleFrontier,
    commit_index: CommitIndex,
    day: Day,
    day_entry_count: u64,
}

impl BlockGenerator {
    pub fn new(federation: &Federation, day_entry_count: u64) -> Self {
        let (federation_id, frontier) = (federation.id, MerkleFrontier::default());
        Self { federation_id, frontier, commit_index: CommitIndex(0), day: Day(0), day_entry_count }
    }

    pub fn generate_block(&mut self, entry_count: u64) -> CertifiedBlock {
        let positions = (1..=entry_count).map(|offset| Position(self.frontier.get_size() + offset));
        let positions: Vec<_> = positions.collect();
        let entries: Vec<_> =
            positions.iter().map(|position| self.build_entry(*position)).collect();
        let leaf_hashes: Vec<_> = entries.iter().map(Entry::compute_leaf_hash).collect();
        leaf_hashes.iter().for_each(|hash| self.frontier.push(*hash));
        self.commit_index = self.commit_index + 1;
        let checkpoint = Checkpoint {
            commit_index: self.commit_index,
            gc_round: Default::default(),
            log_size: Position(self.frontier.get_size()),
            log_root: self.frontier.compute_root(),
            day: self.day,
            committee_digest: Digest::default(),
            resume_digest: Digest::default(),
        };
        let certificate = CommitCertificate { checkpoint, quorum: build_quorum() };
        let state = CertifiedState { certificate, resume_state: Default::default() };
        CertifiedBlock { entries, leaf_hashes, state }
    }

    /// Returns the event for `position`, which takes either end of its replay window.
    pub fn build_event(&self, position: Position) -> Event {
        let header = EventHeader {
            account: AccountKey(Digest::compute_sha256(&[&position.0.to_le_bytes()]).0),
            kind: [EventKind::Vote, EventKind::Registration][usize::from(position.0 % 7 == 1)],
            expiry_position: position + position.0 % 2 * REPLAY_WINDOW,
            nonce: Nonce::default(),
        };
        let body = vec![position.0 as u8; (position.0 * 37 % 200) as usize];
        // Anyone can sign with zeros, so no repair may depend on what a signature looks like.
        Event::new(&self.federation_id, &header, &body, |_| Default::default()).unwrap()
    }

    fn build_entry(&mut self, position: Position) -> Entry {
        let day = self.day;
        let content = if position.0.is_multiple_of(self.day_entry_count) {
            self.day = day + 1;
            let certificate =
                DayCertificate { day, proof_digest: Digest::default(), quorum: build_quorum() };
            EntryContent::DayEnd(Box::new(DayEnd { certificate, coin: Default::default() }))
        } else {
            let verdict =
                if position.0 % 14 == 8 { Verdict::AlreadyRegistered } else { Verdict::Accepted };
            EntryContent::Event { event: self.build_event(position), verdict }
        };
        Entry { position, day, content }
    }
}

fn build_quorum() -> QuorumSignature {
    QuorumSignature { signers: vec![1], signature: Default::default() }
}

/// The blocks that a store should hold a prefix of.
pub struct LogModel {
    pub blocks: Vec<CertifiedBlock>,
    pub entries: Vec<Entry>,
}

impl LogModel {
    /// Some blocks are empty, and others span several stripes.
    pub fn new(block_count: u64) -> Self {
        let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW), 53);
        let entry_counts = (0..block_count).map(|index| (index * 11 % 29).saturating_sub(5));
        let blocks: Vec<_> = entry_counts.map(|count| generator.generate_block(count)).collect();
        let entries = blocks.iter().flat_map(|block| block.entries.clone()).collect();
        Self { blocks, entries }
    }

    /// Appends the missing blocks until an error, and returns the number of synced blocks.
    pub fn append_blocks(&self, storage: &mut Storage) -> usize {
        for index in count_blocks(&storage.log_reader)..self.blocks.len() {
            let is_sync_due = index % 3 != 1 || index + 1 == self.blocks.len();
            if storage.log_store.append(&self.blocks[index]).is_err()
                || (is_sync_due && storage.log_store.sync().is_err())
                // Maintenance pauses at times, so that the writer has to flush.
                || (index % 32 < 20 && (0..2).any(|_| storage.maintenance.run_step().is_err()))
            {
                break;
            }
        }
        count_blocks(&storage.log_reader)
    }

    /// Runs every kind of read on every `step`-th entry, and returns the errors.
    ///
    /// # Panics
    /// If any answer is wrong.
    pub fn check_reads(&self, reader: &LogReader, step: usize) -> Vec<StoreError> {
        let blocks = &self.blocks[..count_blocks(reader)];
        assert_eq!(reader.get_head().as_deref(), blocks.last().map(|block| &block.state));
        let Some(head) = blocks.last().map(|block| block.state.certificate.checkpoint) else {
            return Vec::new();
        };
        let (served, unserved) = self.entries.split_at(head.log_size.0 as usize);
        let mut results = vec![
            (reader.read_entries(Position(1)..=Position(u64::MAX), usize::MAX))
                .map(|entries| assert_eq!(entries, served)),
        ];
        for entry in served.iter().rev().step_by(step) {
            results.extend(check_lookups(reader, entry, true));
            results.extend(check_proofs(reader, entry, &head));
        }
        for entry in unserved.iter().take(20) {
            results.extend(check_lookups(reader, entry, false));
        }
        for block in blocks.iter().filter(|block| !block.entries.is_empty()).step_by(step) {
            let Checkpoint { log_size, log_root, .. } = block.state.certificate.checkpoint;
            results.push(reader.prove_consistency(log_size, head.log_size).map(|proof| {
                verify_consistency(log_size.0, &log_root, head.log_size.0, &head.log_root, &proof)
                    .unwrap();
            }));
            results.push(reader.find_state(block.entries[0].position).map(|state| {
                let checkpoint = state.unwrap().certificate.checkpoint;
                assert!(checkpoint.log_size >= log_size);
                let expected = &blocks[checkpoint.commit_index.0 as usize - 1];
                assert_eq!(checkpoint, expected.state.certificate.checkpoint);
            }));
        }
        results.into_iter().filter_map(Result::err).collect()
    }

    /// Checks that `reader` answers without errors, and holds the first state after each stripe.
    pub fn check_intact(&self, reader: &LogReader, step: usize) {
        let errors = self.check_reads(reader, step);
        assert!(errors.is_empty(), "{errors:?}");
        let states: Vec<_> = reader.iter_states().map(Result::unwrap).collect();
        let blocks = &self.blocks[..count_blocks(reader)];
        let (mut states, mut stripe_count) = (states.iter().peekable(), 0);
        for (index, block) in blocks.iter().enumerate() {
            let log_size = block.state.certificate.checkpoint.log_size.0;
            let is_required =
                log_size / STRIPE_ENTRY_COUNT > stripe_count || index + 1 == blocks.len();
            // A power loss can tear the first of two states that one fsync would have covered.
            let next_state = blocks.get(index + 1).map(|next| &next.state);
            let is_stored = states.next_if_eq(&&block.state).is_some()
                || next_state.is_some_and(|state| states.peek() == Some(&state));
            assert!(is_stored || !is_required, "block {index}");
            stripe_count = log_size / STRIPE_ENTRY_COUNT;
        }
        assert_eq!(states.next(), None);
    }
}

pub fn count_blocks(reader: &LogReader) -> usize {
    reader.get_head().map_or(0, |head| head.certificate.checkpoint.commit_index.0 as usize)
}

/// Returns the day that an account lookup must give for the event in `entry`.
pub fn get_expected_registration(entry: &Entry) -> Option<(AccountKey, Option<i64>)> {
    let EntryContent::Event { event, verdict } = &entry.content else { return None };
    let header = event.get_header();
    let is_registered = header.kind == EventKind::Registration && *verdict == Verdict::Accepted;
    Some((header.account, is_registered.then_some(i64::from(entry.day.0))))
}

fn check_proofs(
    reader: &LogReader,
    entry: &Entry,
    head: &Checkpoint,
) -> [Result<(), StoreError>; 3] {
    let (id, position) = (entry.get_id(), entry.position);
    let check_proof = |proof: Vec<Digest>| {
        let leaf_hash = entry.compute_leaf_hash();
        verify_inclusion(&leaf_hash, position.0 - 1, head.log_size.0, &head.log_root, &proof)
            .unwrap();
    };
    reader.prove_recent_inclusion(position, head.log_size).into_iter().for_each(check_proof);
    [
        reader.prove_inclusion(position, head.log_size).map(check_proof),
        reader.find_entry_with_proof(&id, position - 1).map(|found| assert_eq!(found, None)),
        reader.find_entry_with_proof(&id, head.log_size).map(|found| {
            let (found_entry, proof) = found.unwrap();
            assert_eq!(found_entry, *entry);
            check_proof(proof);
        }),
    ]
}

fn check_lookups(
    reader: &LogReader,
    entry: &Entry,
    is_served: bool,
) -> Vec<Result<(), StoreError>> {
    let check_entry =
        |actual: Option<Entry>| assert_eq!(actual.as_ref(), is_served.then_some(entry));
    let mut results = vec![
        reader.read_entry(entry.position).map(check_entry),
        reader.find_entry(&entry.get_id()).map(check_entry),
    ];
    if let Some(event) = entry.get_event() {
        let keys = [(event.get_id(), event.get_header().expiry_position)];
        results.extend(reader.find_events(&keys).map(|result| result.map(check_entry)));
    }
    results.push(match &entry.content {
        EntryContent::Event { event, .. } => reader.find_event(event).map(check_entry),
        EntryContent::DayEnd(day_end) => (reader.read_day_end(entry.day))
            .map(|actual| assert_eq!(actual.as_ref(), is_served.then_some(&**day_end))),
    });
    if let Some((account, day)) = get_expected_registration(entry) {
        let expected = day.filter(|_| is_served).map(|day| (day, entry.position));
        assert_eq!(reader.find_registration(&account), expected);
    }
    results
}
