//! Writes one shard from the old one, the stored entries, and what peers send (H5). All of this runs in jobs.

use super::compute_reserve;
use super::shard_check::ShardTarget;
use super::stripe::{SealedStripe, StripeDescriptor, merge_fragments};
use crate::ledger::log::ignore_read_error;
use crate::ledger::sealing::{
    DECODING_INDEXES, HistoryStores, ShardReader, ShardWriter, StoredTable,
};
use rampart_types::fragments::{FragmentSet, VerifiedFragments};
use rampart_types::{BodyPolicy, Position, ServerIndex, ServerSet};
use std::{io, sync::Arc};

/// The stripes that are requested together end with the one that reaches either limit.
const MAX_BATCH_STRIPE_COUNT: usize = 16;
const MAX_BATCH_BYTES: usize = 4 << 20;

/// Data for the stripe that starts at a position.
pub(super) enum RebuildInput {
    Fragments(ServerIndex, FragmentSet),
    Stripe(Arc<SealedStripe>),
    /// The members have too few fragments to decode its sealed form. They may have another one.
    Lost(Option<Arc<SealedStripe>>),
}

pub(super) enum RebuildProgress {
    Unfinished(Box<ShardRebuild>),
    /// The shard is durable.
    Complete,
    /// The stripe at this position is lost. The stored shard has the other stripes, or is unchanged.
    LostStripe(Position),
}

/// A stripe of the current batch.
struct Slot {
    descriptor: StripeDescriptor,
    fragments: Option<VerifiedFragments>,
    has_old_fragments: bool,
    is_lost: bool,
}

pub(super) struct ShardRebuild {
    pub stored: StoredTable,
    writer: ShardWriter,
    old_shard: Option<ShardReader>,
    /// The stripes that follow the written ones, with their fragments so far.
    batch: Vec<Slot>,
    /// The first position after `batch`.
    next_position: Position,
    /// The first lost stripe that has been written.
    lost_position: Option<Position>,
    /// Whether a written stripe has fragments that `old_shard` lacks.
    has_new_stripe: bool,
    /// The peers whose fragments contradict the table, until the repair takes them.
    pub invalid_senders: ServerSet,
}

impl ShardRebuild {
    pub fn open(
        stores: &HistoryStores,
        stored: StoredTable,
        target: &ShardTarget,
    ) -> io::Result<Self> {
        let (old_shard, seal) = (stores.shards.open_shard(&stored)?, stored.seal);
        let select_indexes = |stored_indexes: &[u16]| target.select_indexes(stored_indexes);
        Ok(Self {
            writer: stores.shards.create_shard(
                seal.segment_index,
                seal.generation,
                select_indexes,
            )?,
            old_shard,
            batch: Vec::new(),
            next_position: seal.first_position,
            lost_position: None,
            has_new_stripe: false,
            invalid_senders: ServerSet::EMPTY,
            stored,
        })
    }

    pub fn get_indexes(&self) -> &[u16] {
        self.writer.get_indexes()
    }

    /// Returns the first position after the current batch.
    pub fn get_batch_end(&self) -> Position {
        self.next_position
    }

    fn has_all_indexes(&self, fragments: Option<&VerifiedFragments>) -> bool {
        let indexes = fragments.into_iter().flat_map(VerifiedFragments::iter_indexes);
        indexes.filter(|it| self.get_indexes().binary_search(it).is_ok()).count()
            == self.get_indexes().len()
    }

    /// Returns the stripes of the batch that lack fragments.
    pub fn list_incomplete_stripes(&self) -> Vec<StripeDescriptor> {
        let is_incomplete =
            |it: &&Slot| !it.is_lost && !self.has_all_indexes(it.fragments.as_ref());
        self.batch.iter().filter(is_incomplete).map(|it| it.descriptor).collect()
    }

    /// Adds `inputs`. If that completes the batch, writes it and reads the next one from this disk.
    pub fn advance(
        mut self: Box<Self>,
        stores: &HistoryStores,
        policy: &BodyPolicy,
        inputs: Vec<(Position, RebuildInput)>,
    ) -> io::Result<RebuildProgress> {
        for (position, input) in inputs {
            let positions = StripeDescriptor::new(&self.stored, position).get_positions();
            if policy.find_generation(positions) > Position(0)
                && stores.shards.read_spare(position, Position(0))?.is_some()
            {
                match &input {
                    RebuildInput::Stripe(it) | RebuildInput::Lost(Some(it)) => {
                        replace_initial_spare(stores, policy, it)?
                    }
                    // Only the whole stripe can replace that spare.
                    RebuildInput::Fragments(..) => continue,
                    RebuildInput::Lost(None) => {}
                }
            }
            if let RebuildInput::Lost(Some(stripe)) = &input {
                // The sealed form has a body that an enacted or a void order has erased, so no shard can
                // have this stripe again. Its holders may be replaced once this member is `current`.
                stores.shards.extend_spare(&stripe.entries, policy, self.get_indexes())?;
            }
            self.add_input(position, input);
        }
        if !self.list_incomplete_stripes().is_empty() {
            return Ok(RebuildProgress::Unfinished(self));
        }
        for slot in std::mem::take(&mut self.batch) {
            // A repair can outrun the pruner's measurements. New shards are beside the tables.
            let space = stores.shards.tables.measure_space()?;
            if space.is_some_and(|(free, total)| free < compute_reserve(total)) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let position = slot.descriptor.get_first_position();
            match slot.fragments.filter(|_| !slot.is_lost) {
                Some(fragments) => {
                    let is_selected = |it| self.get_indexes().binary_search(&it).is_ok();
                    let set = fragments.select_fragments(is_selected);
                    self.writer.append_stripe(&set)?;
                    self.has_new_stripe |= !slot.has_old_fragments;
                }
                // These fragments and those of a returning server may still decode the stripe.
                None if slot.has_old_fragments => return Ok(RebuildProgress::LostStripe(position)),
                None => {
                    self.writer
                        .append_lost_stripe(&self.stored.table, slot.descriptor.row_index)?;
                    self.lost_position.get_or_insert(position);
                }
            }
        }
        if self.next_position <= self.stored.seal.last_position {
            self.read_batch(stores, policy)?;
            return Ok(RebuildProgress::Unfinished(self));
        }
        let has_new_indexes =
            self.old_shard.as_ref().is_none_or(|it| it.get_indexes() != self.get_indexes());
        if self.lost_position.is_none() || self.has_new_stripe || has_new_indexes {
            stores.shards.record_generation(&self.stored, policy)?;
            self.writer.commit_shard()?;
        }
        Ok(self.lost_position.map_or(RebuildProgress::Complete, RebuildProgress::LostStripe))
    }

    fn add_input(&mut self, position: Position, input: RebuildInput) {
        let slot = self.batch.iter_mut().find(|it| it.descriptor.get_first_position() == position);
        let Some(Slot { descriptor, fragments: known, is_lost, .. }) = slot else {
            return;
        };
        let fragments = match input {
            RebuildInput::Lost(_) => return *is_lost = true,
            RebuildInput::Stripe(it) => {
                descriptor.compute_fragments(&it.bytes, self.writer.get_indexes())
            }
            RebuildInput::Fragments(sender, set) => {
                let fragments =
                    set.verify(descriptor.row.byte_count as usize, &descriptor.row.fragment_root);
                self.invalid_senders |= ServerSet::from_iter(fragments.is_none().then_some(sender));
                fragments
            }
        };
        fragments.into_iter().for_each(|it| merge_fragments(known, it));
    }

    fn read_batch(&mut self, stores: &HistoryStores, policy: &BodyPolicy) -> io::Result<()> {
        let (mut stripes, mut byte_count) = (Vec::new(), 0);
        while self.next_position <= self.stored.seal.last_position
            && stripes.len() < MAX_BATCH_STRIPE_COUNT
            && byte_count < MAX_BATCH_BYTES
        {
            let stripe = StripeDescriptor::new(&self.stored, self.next_position);
            byte_count += stripe.row.byte_count as usize;
            self.next_position = stripe.get_last_position() + 1;
            stripes.push(stripe);
        }
        let rows = stripes[0].row_index..stripes[0].row_index + stripes.len();
        let old_fragments = self.old_shard.as_ref().map(|it| it.read_stripes(rows)).transpose()?;
        let mut old_fragments = old_fragments.into_iter().flatten();
        for stripe in stripes {
            let mut fragments = old_fragments.next().flatten();
            let has_old_fragments = fragments.is_some();
            if !self.has_all_indexes(fragments.as_ref())
                && let Some(bytes) = ignore_read_error(stripe.read_local_bytes(stores, policy))
            {
                fragments = stripe.compute_fragments(&bytes, self.get_indexes()).or(fragments);
            }
            self.batch.push(Slot {
                descriptor: stripe,
                fragments,
                has_old_fragments,
                is_lost: false,
            });
        }
        Ok(())
    }
}

/// Removes the spare of generation 0 of `stripe`, which may have an erased body. The peers may still need
/// it to decode, and cannot combine it with another form, so its replacement decodes the stripe alone.
fn replace_initial_spare(
    stores: &HistoryStores,
    policy: &BodyPolicy,
    stripe: &SealedStripe,
) -> io::Result<()> {
    if stripe.is_canonical || stripe.has_only_final_stubs(policy) {
        stores.shards.extend_spare(&stripe.entries, policy, &Vec::from_iter(DECODING_INDEXES))?;
        stores.shards.set_initial_spare(*stripe.get_positions().start(), None)?;
    }
    Ok(())
}
