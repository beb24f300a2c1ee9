//! Reads the entries of an audit from the log or its history, and verifies their signatures.

use super::{Audit, AuditError, AuditProgress, HistoryReader, VerifiedChunk};
use bytes::Bytes;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{Entry, EntryContent, Position};
use rayon::prelude::*;

/// The entry bytes that one thread decodes and verifies at a time.
const CHUNK_BYTES: usize = 256 << 10;
/// The chunks for each thread in one batch. At most two batches are in memory.
const BATCH_CHUNKS_PER_THREAD: usize = 4;

impl Audit<'_> {
    /// Reads entries from `next_position` up to `last_position`, and advances `next_position`.
    pub(super) fn read_batch(
        &self,
        next_position: &mut Position,
        last_position: Position,
        history: Option<&HistoryReader>,
    ) -> Result<Vec<VerifiedChunk>, AuditError> {
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        while *next_position <= last_position
            && byte_count < CHUNK_BYTES * BATCH_CHUNKS_PER_THREAD * rayon::current_num_threads()
        {
            let first = *next_position;
            let result = self.log.read_encoded_entries(first..=last_position, CHUNK_BYTES);
            let (bytes, entry_count) = match (result, history) {
                (Err(_), Some(read_history))
                    if first < self.log.read_current_first_position()? =>
                {
                    read_history(first..=last_position).map_err(AuditError::History)?
                }
                (result, _) => result?,
            };
            byte_count += bytes.len();
            chunks.push((first, bytes));
            *next_position = first + entry_count;
        }
        let results = chunks.into_par_iter().map(|(first, bytes)| self.verify_chunk(first, bytes));
        results.collect::<Vec<_>>().into_iter().collect()
    }

    fn verify_chunk(&self, first: Position, bytes: Bytes) -> Result<VerifiedChunk, AuditError> {
        let entries = Entry::decode_all_with_stubs(&self.federation.id, first, bytes)?;
        let (positions, events): (Vec<_>, Vec<_>) = (entries.iter())
            .filter_map(|entry| match &entry.content {
                EntryContent::Event { event, .. } => Some((entry.position, event)),
                EntryContent::DayEnd(_) => None,
            })
            .unzip();
        if let Some(index) = self.verifier.find_invalid_events(&events).first() {
            return Err(AuditError::EventSignature(positions[*index]));
        }
        let authors: Vec<_> = events.iter().map(|event| event.get_header().account).collect();
        let author_ages = self.accounts.get_ages(&authors);
        Ok(VerifiedChunk {
            leaf_hashes: Entry::compute_leaf_hashes(&entries),
            entries,
            author_ages,
        })
    }

    /// Compares the stored entries up to `last_position`, which no replay covers, with the certified
    /// tree. Returns their number, without those that the server prunes meanwhile.
    pub(super) fn verify_older_entries(&self, last_position: Position) -> Result<u64, AuditError> {
        let (mut next_position, mut entry_count) = (self.log.get_first_position(), 0);
        let mut stripe = MerkleFrontier::default();
        while next_position <= last_position {
            let first = next_position;
            let result = (self.read_batch(&mut next_position, last_position, None))
                .and_then(|batch| self.compare_stripes(&mut stripe, &batch));
            match (result, self.log.read_current_first_position()?) {
                (Ok(()), _) => entry_count += next_position.0 - first.0,
                (Err(_), stored_position) if stored_position > first => {
                    (next_position, stripe) = (stored_position, MerkleFrontier::default())
                }
                (Err(error), _) => return Err(error),
            }
            (self.report_progress)(AuditProgress::Entries(next_position.0 - first.0));
        }
        Ok(entry_count)
    }

    /// Continues the incomplete `stripe` with `batch`, and compares the root of each complete one.
    fn compare_stripes(
        &self,
        stripe: &mut MerkleFrontier,
        batch: &[VerifiedChunk],
    ) -> Result<(), AuditError> {
        let stripe_entry_count = self.federation.get_parameters().stripe_entry_count;
        for chunk in batch {
            let (mut hashes, mut log_size) =
                (&chunk.leaf_hashes[..], chunk.entries[0].position.0 - 1);
            while !hashes.is_empty() {
                let count = hashes.len().min((stripe_entry_count - stripe.get_size()) as usize);
                stripe.extend(&hashes[..count]);
                (hashes, log_size) = (&hashes[count..], log_size + count as u64);
                if stripe.get_size() == stripe_entry_count {
                    let leaves = log_size - stripe_entry_count..log_size;
                    let roots = self.log.read_subtree_hashes(std::slice::from_ref(&leaves))?;
                    if roots != [std::mem::take(stripe).compute_root()] {
                        return Err(AuditError::StripeRoot(Position(leaves.start + 1)));
                    }
                }
            }
        }
        Ok(())
    }
}
