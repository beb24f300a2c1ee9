//! Decodes a stripe from the fragments of generations in which it has other stubs than in the
//! certified one. No seal names their roots, so only the decoded entries can be verified.

use crate::Context;
use crate::ledger::history::stripe::{
    SealedStripe, StripeDescriptor, encode_entries, merge_fragments,
};
use rampart_types::fragments::{FragmentSet, VerifiedFragments};
use rampart_types::{BodyPolicy, DECODING_FRAGMENT_COUNT, Digest, Entry, ServerIndex};
use std::{collections::BTreeMap, sync::Arc};

/// The fragment root, and the length of the padded stripe.
type EncodingKey = (Digest, usize);

enum Encoding {
    Incomplete(Option<VerifiedFragments>),
    /// `None` unless the entries have the sealed subtree root.
    Decoded(Option<Arc<SealedStripe>>),
}

#[derive(Default)]
pub(super) struct OtherEncodings {
    /// What has arrived since the last job. This server is [`ServerIndex::NONE`].
    pub received_sets: Vec<(ServerIndex, FragmentSet)>,
    /// Each sender counts for its first encoding only, which bounds `encodings`.
    sender_keys: BTreeMap<ServerIndex, EncodingKey>,
    encodings: BTreeMap<EncodingKey, Encoding>,
}

fn decode_entries(
    (context, policy): (&Context, &BodyPolicy),
    descriptor: &StripeDescriptor,
    padded_bytes: Vec<u8>,
) -> Option<SealedStripe> {
    let (bytes, first) = (bytes::Bytes::from(padded_bytes), descriptor.get_first_position());
    let length = Entry::measure_entries(first..=descriptor.get_last_position(), bytes.clone());
    let entries =
        Entry::decode_all_with_stubs(&context.federation.id, first, bytes.slice(..length.ok()?));
    descriptor.verify_stripe(context, encode_entries(&entries.ok()?, policy))
}

impl OtherEncodings {
    /// Adds `received_sets`, and decodes each encoding once. It runs in a job.
    pub fn add_received_sets(
        &mut self,
        (context, policy): (&Context, &BodyPolicy),
        descriptor: &StripeDescriptor,
    ) {
        for (sender, set) in std::mem::take(&mut self.received_sets) {
            let Some(fragments) = set.assume_root(descriptor.get_max_length()) else { continue };
            let key = (fragments.get_root(), fragments.get_stripe_length());
            if *self.sender_keys.entry(sender).or_insert(key) != key {
                continue;
            }
            let encoding = self.encodings.entry(key).or_insert(Encoding::Incomplete(None));
            let Encoding::Incomplete(known) = encoding else { continue };
            merge_fragments(known, fragments);
            if let Some(bytes) = known.as_ref().and_then(VerifiedFragments::decode_stripe) {
                let stripe = decode_entries((context, policy), descriptor, bytes);
                *encoding = Encoding::Decoded(stripe.map(Arc::new));
            }
        }
    }

    /// Returns the most fragments that have arrived of one encoding that may be the stripe's.
    pub fn count_fragments(&self) -> usize {
        let counts = self.encodings.values().map(|encoding| match encoding {
            Encoding::Incomplete(fragments) => {
                fragments.as_ref().map_or(0, |it| it.iter_indexes().len())
            }
            Encoding::Decoded(stripe) => stripe.as_ref().map_or(0, |_| DECODING_FRAGMENT_COUNT),
        });
        counts.max().unwrap_or(0)
    }

    /// Returns the canonical stripe, or one whose stubs are final or have `min_sender_count` senders (E2).
    pub fn find_stripe(
        &self,
        policy: &BodyPolicy,
        min_sender_count: usize,
    ) -> Option<Arc<SealedStripe>> {
        let stripes = self.encodings.iter().filter_map(|(key, encoding)| {
            let Encoding::Decoded(Some(stripe)) = encoding else { return None };
            let sender_count = self.sender_keys.values().filter(|it| *it == key).count();
            let is_accepted = stripe.is_canonical
                || sender_count >= min_sender_count
                || stripe.has_only_final_stubs(policy);
            is_accepted.then_some(stripe)
        });
        stripes.max_by_key(|it| it.is_canonical).cloned()
    }
}
