//! Decodes payloads and verifies their signatures, outside the consensus thread.

use super::interface::PayloadPurpose;
use crate::Context;
use bytes::Bytes;
use rampart_types::{Batch, BatchHeader};
use std::sync::Arc;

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

        let (mut events, mut batch_indexes) = (Vec::new(), Vec::new());
        for (index, (_, batch)) in batches[..verified_count].iter().enumerate() {
            events.extend(batch.iter().flat_map(|batch| &batch.events));
            batch_indexes.resize(events.len(), index);
        }
        for event_index in context.verifier.find_invalid_events(&events) {
            batches[batch_indexes[event_index]].1 = None;
        }
        let deferred_batches = batches.extract_if(verified_count.., |(_, batch)| batch.is_some());
        let deferred_batches = deferred_batches.filter_map(|(_, batch)| batch).collect();
        VerificationResult { batches, deferred_batches }
    }
}

impl std::fmt::Debug for VerificationJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "VerificationJob({} payloads)", self.payloads.len())
    }
}
