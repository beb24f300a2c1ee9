//! The steps that bring the shards of segments to the generations of the enacted orders (E5).

use super::generation::{GenerationBuilder, has_other_stripes};
use super::omission::{is_omission_supported, review_vote};
use super::shard_store::select_spare_indexes;
use super::worker::{Goal, MAX_STEP_BYTES, SealingError};
use super::{HistoryStores, StoredTable};
use rampart_types::{BodyPolicy, ConfigurationNumber, Entry, FederationId, Position, Seal};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

/// A segment that enacted orders name.
struct Task {
    /// Its latest certified seal, or else that of one of its stored tables.
    seal: Seal,
    is_sealed: bool,
    /// Whether a `seal` record for its new generation would count.
    is_vote_open: bool,
    table_generations: BTreeSet<Position>,
    shard_generations: BTreeSet<Position>,
    /// The generations of orders that a resume has voided, and that `seal` has replaced since.
    void_generations: BTreeSet<Position>,
    /// Whether this member has withdrawn its vote for the stored generation.
    is_disputed: bool,
    has_started_builder: bool,
    /// The stripes of which the builder has stored no fragments.
    skipped_row_indexes: Vec<usize>,
}

/// What the next stripe of the builder lacks.
pub(super) enum Input {
    None,
    /// The stripe at this position is pruned, or has other bodies on this disk than in its seal.
    SealedStripe(Position),
    /// No peer has supplied that stripe. See [`crate::ledger::history::StripeFetcher::is_stripe_lost`].
    Unavailable {
        is_lost: bool,
    },
    /// The stripe's entries, and those of them whose bodies peers must supply.
    Entries(Vec<Entry>, Vec<Entry>),
}

/// Moves into each job and back, so at most one step runs at a time.
pub(super) struct ResealingWorker {
    federation_id: FederationId,
    stores: HistoryStores,
    tasks: VecDeque<Task>,
    /// That of the first task.
    builder: Option<GenerationBuilder>,
    pub input: Input,
    /// The positions of the stubs in `input` that are encoded without their bodies (E6).
    pub omitted_positions: BTreeSet<Position>,
    /// The revision of the shard store, and the certified generations, for which its listing has
    /// shown no replaced shard. Any other plan lists it again.
    clean_listing: Option<(Option<u64>, Vec<Position>)>,
    /// The seals of new generations whose shards this member has read back.
    pub attested_seals: Vec<(ConfigurationNumber, Seal)>,
    /// Whether the next plan looks for erased bodies in the first unsealed segment.
    pub is_review_requested: bool,
}

impl Task {
    fn get_positions(&self) -> RangeInclusive<Position> {
        self.seal.first_position..=self.seal.last_position
    }

    /// Iterates over the stored generations that a certified seal has replaced.
    fn iter_replaced_generations(&self) -> impl Iterator<Item = Position> {
        let generations = self.table_generations.union(&self.shard_generations).copied();
        generations.filter(|it| {
            self.is_sealed && (*it < self.seal.generation || self.void_generations.contains(it))
        })
    }

    /// Returns whether `generation` is 0, or the position of an order of `policy` for this segment.
    fn is_enacted(&self, generation: Position, policy: &BodyPolicy) -> bool {
        generation == Position(0)
            || policy.enacted.iter_targets(self.get_positions()).any(|it| it.1 == generation)
    }
}

impl ResealingWorker {
    pub fn new(federation_id: FederationId, stores: HistoryStores) -> Self {
        Self {
            federation_id,
            stores,
            tasks: VecDeque::new(),
            builder: None,
            input: Input::None,
            omitted_positions: BTreeSet::new(),
            clean_listing: None,
            attested_seals: Vec::new(),
            is_review_requested: false,
        }
    }

    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn get_store_revision(&self) -> Option<u64> {
        self.stores.shards.shards.get_revision()
    }

    /// Does one step of the first task, or plans tasks if there is none.
    pub fn run_step(&mut self, goal: &Goal) -> Result<(), SealingError> {
        if let Some(builder) = self.builder.take() {
            self.advance_builder(builder, goal)
        } else if let Some(task) = self.tasks.pop_front() {
            self.run_task(task, goal)
        } else {
            self.plan_tasks(goal)
        }
    }

    fn plan_tasks(&mut self, goal: &Goal) -> Result<(), SealingError> {
        let (state, HistoryStores { log, shards, .. }) = (&goal.control_state, &self.stores);
        let (seals, policy) = (state.get_seals(), state.get_body_policy());
        self.attested_seals.retain(|(number, seal)| {
            *number == state.get_configuration().number
                && seals.find_generation(seal.first_position..=seal.last_position)
                    == Some(seal.generation)
        });
        let own_seals = (&mut self.attested_seals, std::mem::take(&mut self.is_review_requested));
        let disputed_index = review_vote(own_seals, (&self.federation_id, &self.stores), goal)?;
        let mut tables = shards.list_table_generations()?;
        let mut named_seals = Vec::new();
        let unsealed_index = seals.get_sealed_segment_count();
        let open_indexes = unsealed_index..unsealed_index + state.count_open_segments();
        for (index, generations) in tables.range(open_indexes) {
            for generation in generations.iter().rev() {
                if let Some(StoredTable { seal, .. }) = self.read_own_table(*index, *generation)? {
                    named_seals.push((seal, false));
                    break;
                }
            }
        }
        let mut position = Position(1);
        while let Some((target, _)) =
            policy.enacted.iter_targets(position..=seals.get_sealed_size()).next()
            && let Some(seal) = log.find_seal(target.position)
        {
            named_seals.push((seal, true));
            position = seal.last_position + 1;
        }
        let generations = named_seals.iter().filter(|it| it.1).map(|it| it.0.generation);
        let listing_key = Some((self.get_store_revision(), generations.collect()));
        // An outage of the store must not delay the generation of an unsealed segment.
        let (mut stored_shards, listing_result) = match self.clean_listing == listing_key {
            true => (BTreeMap::new(), Ok(())),
            false => match shards.list_shard_generations() {
                Ok(generations) => (generations, shards.remove_replaced_spares(&**log, state)),
                Err(error) => (BTreeMap::new(), Err(error)),
            },
        };
        let open_stripes = seals.list_resealed_stripes();
        let is_member = !goal.get_fragment_indexes().is_empty();
        let mut tasks = VecDeque::new();
        for (seal, is_sealed) in named_seals {
            let positions = seal.first_position..=seal.last_position;
            let is_vote_open = is_member
                && self.attested_seals.iter().all(|(_, it)| it.segment_index != seal.segment_index)
                && match is_sealed {
                    true => open_stripes.iter().any(|stripe| positions.contains(stripe)),
                    false => seals.find_generation(positions).is_some(),
                };
            let mut task = Task {
                seal,
                is_sealed,
                is_vote_open,
                table_generations: tables.remove(&seal.segment_index).unwrap_or_default(),
                shard_generations: stored_shards.remove(&seal.segment_index).unwrap_or_default(),
                void_generations: BTreeSet::new(),
                is_disputed: disputed_index == Some(seal.segment_index),
                has_started_builder: false,
                skipped_row_indexes: Vec::new(),
            };
            if is_sealed && task.shard_generations.iter().any(|it| !task.is_enacted(*it, &policy)) {
                task.void_generations = shards.list_replaced_generations(&seal)?;
            }
            if is_vote_open || task.iter_replaced_generations().next().is_some() {
                tasks.push_back(task);
            }
        }
        // A repair may still write a shard of a generation whose table these tasks remove.
        self.clean_listing = listing_key.filter(|_| tasks.is_empty() && listing_result.is_ok());
        self.tasks = tasks;
        Ok(listing_result?)
    }

    /// Returns a table of an unsealed segment, unless it is of a branch that a resume has voided.
    fn read_own_table(
        &self,
        segment_index: u64,
        generation: Position,
    ) -> Result<Option<StoredTable>, SealingError> {
        match self.stores.shards.read_table(segment_index, generation)? {
            Some(stored) if self.stores.is_table_of_log(&stored)? => Ok(Some(stored)),
            _ => Ok(None),
        }
    }

    fn read_table(
        &self,
        task: &Task,
        generation: Position,
    ) -> Result<Option<StoredTable>, SealingError> {
        if task.is_sealed
            && generation == task.seal.generation
            && let Some(sealed) = self.stores.shards.read_sealed_table(&task.seal)?
        {
            return Ok(Some(sealed));
        }
        let stored = self.stores.shards.read_table(task.seal.segment_index, generation)?;
        Ok(stored.filter(|it| it.seal.manifest_digest == task.seal.manifest_digest))
    }

    /// Returns the newest table whose shard is complete, or else the oldest one
    /// with a shard, or else the newest one. A void generation has the stubs of other orders.
    fn read_base_table(
        &self,
        task: &Task,
        policy: &BodyPolicy,
    ) -> Result<Option<StoredTable>, SealingError> {
        let (mut base_table, mut generations) = (None, task.table_generations.clone());
        generations.extend(task.is_sealed.then_some(task.seal.generation));
        // A store that returns can have the only fragments of stripes, and their table is retired.
        generations.extend(task.iter_replaced_generations());
        for generation in generations.iter().rev().filter(|it| task.is_enacted(**it, policy)) {
            let key = (task.seal.segment_index, *generation);
            let is_of_segment = |it: &Seal| it.manifest_digest == task.seal.manifest_digest;
            let stored = match self.read_table(task, *generation)? {
                None if task.shard_generations.contains(generation) => {
                    self.stores.shards.find_table(key, is_of_segment)?
                }
                stored => stored,
            };
            let Some(stored) = stored else { continue };
            match self.stores.shards.open_shard(&stored)? {
                Some(shard) if shard.verify_last_stripe()? => return Ok(Some(stored)),
                Some(_) => base_table = Some(stored),
                None => _ = base_table.get_or_insert(stored),
            }
        }
        Ok(base_table)
    }

    /// Runs before the task's builder, and once more after it has ended with any result.
    fn run_task(&mut self, mut task: Task, goal: &Goal) -> Result<(), SealingError> {
        let (state, indexes) = (&goal.control_state, goal.get_fragment_indexes());
        let (index, policy) = (task.seal.segment_index, state.get_body_policy());
        let generation = policy.find_generation(task.get_positions());
        let mut intact_seal = None;
        if !indexes.is_empty() {
            if !std::mem::take(&mut task.is_disputed)
                && let Some(stored) = self.read_table(&task, generation)?
                && has_other_stripes(&self.stores, &stored, indexes, &task.skipped_row_indexes)?
            {
                intact_seal = Some(stored.seal);
            } else if !std::mem::replace(&mut task.has_started_builder, true)
                && let Some(base) = self.read_base_table(&task, &policy)?
                // Without a shard to copy from, the repair of a certified generation is cheaper.
                && (task.is_vote_open
                    || self.stores.shards.read_indexes(index, base.seal.generation)?.is_some())
            {
                // Until the first seal, the members' shards can differ by an erased body (E6).
                let may_copy = task.is_sealed || !is_omission_supported(state);
                self.tasks.push_front(task);
                self.builder =
                    Some(GenerationBuilder::new(&self.stores, (base, may_copy), policy, indexes)?);
                return Ok(());
            }
        }
        // A quorum stores the certified generation, so this server's repair can rely on it.
        let has_sealed_table = self.stores.shards.read_sealed_table(&task.seal)?.is_some();
        for generation in task.iter_replaced_generations() {
            self.stores.shards.remove_shard(index, generation)?;
            if has_sealed_table {
                self.stores.shards.retire_table(index, generation)?;
            }
        }
        if task.is_vote_open {
            let seal = intact_seal.ok_or(SealingError::NoGeneration(index))?;
            if !task.is_sealed && !self.stores.has_intact_snapshot(&seal)? {
                return Err(SealingError::Damaged(index));
            }
            self.attested_seals.push((state.get_configuration().number, seal));
        }
        Ok(())
    }

    fn advance_builder(
        &mut self,
        mut builder: GenerationBuilder,
        goal: &Goal,
    ) -> Result<(), SealingError> {
        let input = std::mem::replace(&mut self.input, Input::None);
        let omitted_positions = std::mem::take(&mut self.omitted_positions);
        let generation =
            goal.control_state.get_body_policy().find_generation(builder.get_positions());
        if generation != builder.get_generation() {
            self.tasks[0].has_started_builder = false;
            self.tasks[0].skipped_row_indexes.clear();
            return Ok(());
        }
        match (builder.get_required_stripe(), input) {
            (None, _) if builder.is_complete() => return builder.store_generation(&self.stores),
            (None, _) => builder.copy_stripes()?,
            (Some(positions), Input::Entries(entries, _)) => {
                let task = &mut self.tasks[0];
                let sealed = match task.is_sealed && generation == task.seal.generation {
                    true => self.stores.shards.read_sealed_table(&task.seal)?,
                    false => None,
                };
                let skipped_row_index =
                    builder.encode_stripe(&entries, &omitted_positions, sealed.as_ref())?;
                task.skipped_row_indexes.extend(skipped_row_index);
                // Until its first seal, and for a while after that, members store the whole segment.
                let (state, policy) = (&goal.control_state, goal.control_state.get_body_policy());
                if task.is_sealed
                    && skipped_row_index.is_none()
                    && policy.find_generation(positions) > Position(0)
                {
                    let indexes = select_spare_indexes(state.get_configuration());
                    self.stores.shards.extend_spare(&entries, &policy, &indexes)?;
                }
            }
            // Other members may encode the stripe. A lost one keeps its row in the new generation.
            (Some(positions), Input::Unavailable { is_lost })
                if generation != self.tasks[0].seal.generation
                    && !(is_lost && is_omission_supported(&goal.control_state)) =>
            {
                let error = SealingError::LostStripe(*positions.start());
                return if is_lost { Err(error) } else { Ok(()) };
            }
            // The other stripes must outlast the removal of the earlier generation.
            (Some(_), Input::Unavailable { .. }) => {
                let seal = self.tasks[0].seal;
                let Some(sealed) = self.stores.shards.read_sealed_table(&seal)? else {
                    self.tasks.pop_front();
                    return Err(SealingError::NoGeneration(seal.segment_index));
                };
                self.tasks[0].skipped_row_indexes.push(builder.skip_stripe(&sealed)?)
            }
            (Some(positions), _) => {
                let (first, result) = (*positions.start(), self.read_entries(positions));
                let stubs = result.as_ref().map(|it| builder.list_blocking_stubs(it));
                let is_complete = stubs.as_ref().is_ok_and(Vec::is_empty)
                    && result.as_ref().is_ok_and(|it| !builder.has_omitted_body(it));
                self.input = match stubs.ok().filter(|_| is_complete || !self.tasks[0].is_sealed) {
                    Some(stubs) => Input::Entries(result?, stubs),
                    None if self.tasks[0].is_sealed => Input::SealedStripe(first),
                    None => return result.map(drop),
                }
            }
        }
        self.builder = Some(builder);
        Ok(())
    }

    fn read_entries(
        &self,
        positions: RangeInclusive<Position>,
    ) -> Result<Vec<Entry>, SealingError> {
        let ((mut first, last), mut entries) = (positions.into_inner(), Vec::new());
        while first <= last.min(self.stores.log.get_log_size()) {
            let (bytes, count) =
                self.stores.log.read_encoded_entries(first..=last, MAX_STEP_BYTES)?;
            entries.extend(Entry::decode_all_with_stubs(&self.federation_id, first, bytes)?);
            first = first + count;
        }
        Ok(entries)
    }
}
