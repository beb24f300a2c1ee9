//! Decodes payloads and verifies their signatures, outside the consensus thread.

use super::interface::PayloadPurpose;
use crate::Context;
use bytes::Bytes;
use rampart_types::{Batch, BatchHeader};
use std::{collections::BTreeSet, sync::Arc};

/// The events whose signatures are verified at once. The search for invalid ones costs about 18 times
/// as much as valid ones do, so it skips a payload that an earlier chunk has shown to be invalid.
const CHUNK_EVENT_COUNT: usize = 2048;

/// Payloads of many authors, whose events are hashed and verified together.
pub struct VerificationJob {
    pub payloads: Vec<(PayloadPurpose, Bytes)>,
    /// Batches that are only decoded, because other servers verify their signatures.
    pub deferred_payloads: Vec<(BatchHeader, Bytes)>,
}

/// The outcome of a [`VerificationJob`].
#[derive(Debug)]
pub struct VerificationResult {
    /// The decoded batch for each valid payload, and `None` for each invalid one.
    pub batches: Vec<(PayloadPurpose, Option<Arc<Batch>>)>,
    /// The well-formed deferred batches. Their signatures may be invalid.
    pub deferred_batches: Vec<Arc<Batch>>,
}

impl VerificationJob {
    /// Returns the size of the payloads whose signatures the job verifies.
    pub fn get_byte_count(&self) -> usize {
        self.payloads.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Decodes all payloads, and verifies the signatures of those that are not deferred.
    pub fn run(self, context: &Context) -> VerificationResult {
        let verified_count = self.payloads.len();
        let deferred_payloads = (self.deferred_payloads.into_iter())
            .map(|(header, bytes)| (PayloadPurpose::Batch(header), bytes));
        let add_header = |(purpose, bytes): (_, Bytes)| match purpose {
            PayloadPurpose::Batch(header) => (purpose, (header, bytes)),
            PayloadPurpose::Forward { .. } => (purpose, (BatchHeader::compute(&bytes), bytes)),
        };
        let (purposes, payloads): (Vec<_>, Vec<_>) =
            self.payloads.into_iter().chain(deferred_payloads).map(add_header).unzip();
        let decoded = Batch::decode_each(&context.federation.id, payloads);
        let decoded = decoded.into_iter().map(|batch| batch.ok().map(Arc::new));
        let mut batches: Vec<_> = purposes.into_iter().zip(decoded).collect();

        for index in find_invalid_batches(context, &batches[..verified_count]) {
            batches[index].1 = None;
        }
        let deferred_batches = batches.extract_if(verified_count.., |(_, batch)| batch.is_some());
        let deferred_batches = deferred_batches.filter_map(|(_, batch)| batch).collect();
        VerificationResult { batches, deferred_batches }
    }
}

/// Returns the indexes of the `batches` that have an invalid signature.
fn find_invalid_batches(
    context: &Context,
    batches: &[(PayloadPurpose, Option<Arc<Batch>>)],
) -> BTreeSet<usize> {
    let mut events = batches.iter().enumerate().flat_map(|(index, (_, batch))| {
        batch.iter().flat_map(|batch| &batch.events).map(move |event| (index, event))
    });
    let mut invalid_indexes = BTreeSet::new();
    loop {
        let undecided = events.by_ref().filter(|(index, _)| !invalid_indexes.contains(index));
        let (indexes, chunk): (Vec<_>, Vec<_>) = undecided.take(CHUNK_EVENT_COUNT).unzip();
        if chunk.is_empty() {
            return invalid_indexes;
        }
        let invalid_events = context.verifier.find_invalid_events(&chunk);
        invalid_indexes.extend(invalid_events.into_iter().map(|event_index| indexes[event_index]));
    }
}

impl std::fmt::Debug for VerificationJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "VerificationJob({} payloads)", self.payloads.len())
    }
}
