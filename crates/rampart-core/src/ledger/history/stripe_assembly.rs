//! Verifies what peers have sent of one stripe, and decodes it. All of this runs in jobs.

use super::stripe::{SealedStripe, StripeDescriptor, encode_entries, merge_fragments};
use crate::Context;
use crate::ledger::log::ignore_read_error;
use crate::ledger::sealing::HistoryStores;
use rampart_types::fragments::{FragmentSet, VerifiedFragments};
use rampart_types::{BodyPolicy, Entry, Position, Seal, ServerIndex, ServerSet};
use std::sync::Arc;

/// What one peer has sent.
pub(super) enum Contribution {
    Fragments(FragmentSet),
    /// All entries of the stripe.
    Entries(Vec<Entry>),
}

#[derive(Default)]
pub(super) struct StripeAssembly {
    /// `None` until the table has been read.
    pub descriptor: Option<StripeDescriptor>,
    fragments: Option<VerifiedFragments>,
    /// The canonical stripe, or else one with every body that a peer has sent.
    pub stripe: Option<Arc<SealedStripe>>,
    /// The peers that have sent the right entries with other bodies than the canonical ones.
    /// Each of them has sent every stub of `stripe`.
    pub stub_senders: ServerSet,
    /// The peers whose data contradicts the table, until the fetcher takes them.
    pub invalid_senders: ServerSet,
}

impl StripeAssembly {
    pub fn count_fragments(&self) -> usize {
        self.fragments.as_ref().map_or(0, |it| it.iter_indexes().len())
    }

    pub fn is_complete(&self) -> bool {
        self.stripe.as_ref().is_some_and(|it| it.is_canonical)
    }

    /// Takes the table and the entries of this disk. What cannot be read comes from peers.
    pub fn read_local_data(
        &mut self,
        (context, stores): (&Context, &HistoryStores),
        policy: &BodyPolicy,
        (seal, position): (Seal, Position),
    ) {
        let stored = ignore_read_error(stores.shards.read_sealed_table(&seal).map_err(Into::into));
        let Some(stored) = stored.flatten() else { return };
        let descriptor = *self.descriptor.insert(StripeDescriptor::new(&stored, position));
        let bytes = ignore_read_error(descriptor.read_local_bytes(stores, policy));
        let stripe = bytes.and_then(|it| descriptor.verify_stripe(context, it));
        if let Some(stripe) = stripe.filter(|it| it.is_canonical) {
            self.stripe = Some(stripe.into());
        }
    }

    pub fn add_own_fragments(&mut self, fragments: VerifiedFragments) {
        merge_fragments(&mut self.fragments, fragments);
    }

    /// Verifies `contributions`, and decodes the stripe if it has enough fragments.
    pub fn add_contributions(
        &mut self,
        context: &Context,
        policy: &BodyPolicy,
        contributions: Vec<(ServerIndex, Contribution)>,
    ) {
        let Some(descriptor) = self.descriptor else { return };
        for (sender, contribution) in contributions {
            let is_valid = match contribution {
                Contribution::Fragments(set) => set
                    .verify(descriptor.row.byte_count as usize, &descriptor.row.fragment_root)
                    .map(|it| merge_fragments(&mut self.fragments, it))
                    .is_some(),
                Contribution::Entries(entries) => descriptor
                    .verify_stripe(context, encode_entries(&entries, policy))
                    .map(|it| self.add_candidate((context, policy), &descriptor, sender, it))
                    .is_some(),
            };
            if !is_valid {
                self.invalid_senders.insert(sender);
            }
        }
        if !self.is_complete()
            && let Some(bytes) = self.fragments.as_ref().and_then(VerifiedFragments::decode_stripe)
        {
            self.stripe = descriptor.decode_stripe(context, bytes, true).map(Arc::new);
        }
        self.fragments.take_if(|_| self.stripe.as_ref().is_some_and(|it| it.is_canonical));
    }

    fn add_candidate(
        &mut self,
        (context, policy): (&Context, &BodyPolicy),
        descriptor: &StripeDescriptor,
        sender: ServerIndex,
        stripe: SealedStripe,
    ) {
        if !stripe.is_canonical {
            self.stub_senders.insert(sender);
        }
        match &self.stripe {
            Some(known) if known.is_canonical => {}
            Some(known) if !stripe.is_canonical => {
                let mut entries = known.entries.clone();
                Entry::restore_bodies(&mut entries, &stripe.entries);
                let merged = descriptor.verify_stripe(context, encode_entries(&entries, policy));
                self.stripe = merged.map(Arc::new);
            }
            _ => self.stripe = Some(stripe.into()),
        }
    }
}
