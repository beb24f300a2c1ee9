//! `rampart storage import`: computes or copies shards, which the stripe tables confirm.

use crate::output::{Output, create_progress_bar, print_diagnostic};
use anyhow::{Context as _, Result, anyhow, bail, ensure};
use rampart_core::ledger::sealing::{DECODING_INDEXES, ShardStore, ShardWriter, StoredTable};
use rampart_server::Home;
use rampart_server::stores::{HistorySource, MovedDirectory, ShardLocations, StoreUrl};
use rampart_storage::{DirectoryStore, ErasedEvents, FileDisk, read_stored_control_state};
use rampart_types::fragments::{FragmentSet, VerifiedFragments, encode_stripe};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{BodyPolicy, Entry, Federation, Position, StripeRow};
use rayon::prelude::*;
use std::{io, path::PathBuf, sync::Arc};

/// The bytes of the stripes that are encoded in parallel.
const BATCH_BYTES: u64 = 32 << 20;

/// The arguments of `rampart storage import`.
#[derive(clap::Args)]
pub struct ImportArguments {
    /// An export, or an earlier data/ or shard store of this member (file:// or s3://), or the API of a server with the entries (http:// or https://)
    url: String,
    /// The server's home directory. The server may be running
    #[arg(long)]
    home: PathBuf,
    /// Import only the segment with this index; may be repeated
    #[arg(long = "segment", value_name = "INDEX")]
    segment_indexes: Vec<u64>,
    /// Store enough fragments that this server alone decodes the segments, for when too few members have theirs
    #[arg(long = "all-fragments", requires = "segment_indexes")]
    has_all_fragments: bool,
}

#[derive(Default, serde::Serialize)]
struct ImportReport {
    intact_shard_count: u64,
    imported_shard_count: u64,
}

enum Source {
    Entries(HistorySource),
    /// An earlier data directory or shard store.
    Shards(ShardStore),
}

struct Importer {
    shards: ShardStore,
    source: Source,
    policy: BodyPolicy,
    erased_events: ErasedEvents,
}

/// Verifies each shard, and replaces those that are missing or damaged.
pub fn run_import(arguments: ImportArguments, output: Output) -> Result<()> {
    let home = Home::new(arguments.home);
    let federation = home.read_federation()?;
    crate::resume::check_owner(&home, rustix::process::geteuid().as_raw())?;
    let source = open_source(&arguments.url, &federation)?;
    ensure!(
        !arguments.has_all_fragments || matches!(source, Source::Entries(_)),
        "--all-fragments needs an export or an archive, but the source has shards"
    );
    let directory = home.get_data_directory();
    let state =
        read_stored_control_state(Arc::new(FileDisk::open_read_only(&directory)?), &federation)
            .with_context(|| format!("cannot read the log in {}", directory.display()))?;
    let (configuration, member_id) =
        (state.get_configuration(), home.read_member_keys()?.member_id);
    let index = configuration.find_member(&member_id).context("this server is no member")?;
    let mut indexes = configuration.assignment.get_fragment_indexes(index).to_vec();
    indexes.extend(DECODING_INDEXES.filter(|_| arguments.has_all_fragments));

    let disk = Arc::new(FileDisk::open_unlocked(&directory)?);
    let locations =
        ShardLocations::open_beside_server(disk.clone()).context("cannot list the shards")?;
    let shards = ShardStore { shards: Arc::new(locations), tables: Arc::new(DirectoryStore(disk)) };
    let generations = shards.list_table_generations()?;
    let sealed_count = state.get_seals().get_sealed_segment_count();
    let mut segment_indexes = arguments.segment_indexes;
    if let Some(index) = segment_indexes.iter().find(|index| **index >= sealed_count) {
        bail!(
            "segment {index} is not sealed; this server's log has {sealed_count} sealed segments"
        );
    } else if segment_indexes.is_empty() {
        segment_indexes.extend(0..sealed_count);
    }

    let (policy, erased_events) = (state.get_body_policy(), home.read_erased_events()?);
    let mut importer = Importer { shards, source, policy, erased_events };
    let bar = create_progress_bar("segments", segment_indexes.len() as u64);
    let (mut report, mut failure_count) = (ImportReport::default(), 0);
    for index in bar.wrap_iter(segment_indexes.into_iter()) {
        // An earlier generation has erased bodies.
        let generation =
            generations.get(&index).and_then(|it| it.last().copied()).unwrap_or_default();
        match importer.restore_shard(index, generation, &indexes) {
            Ok(true) => report.imported_shard_count += 1,
            Ok(false) => report.intact_shard_count += 1,
            Err(error) => {
                bar.suspend(|| {
                    print_diagnostic(format_args!("warning: segment {index}: {error:#}"))
                });
                failure_count += 1;
            }
        }
    }
    let text = format!(
        "{} shards are imported, and {} were intact",
        report.imported_shard_count, report.intact_shard_count
    );
    ensure!(failure_count == 0, "{failure_count} shards cannot be imported; {text}");
    output.print_result(&report, text + ".")
}

/// Opens `url` as a store with shards if it has any, or else as a source of entries.
fn open_source(url: &str, federation: &Federation) -> Result<Source> {
    if let Some(store) = url.parse::<StoreUrl>().ok().and_then(|it| it.open_store(None).ok()) {
        let shards = ShardStore { shards: Arc::new(MovedDirectory(store.clone())), tables: store };
        let generations = shards.list_shard_generations();
        if !generations.context("cannot list the source")?.is_empty() {
            return Ok(Source::Shards(shards));
        }
    }
    HistorySource::open(url, federation).map(Source::Entries)
}

impl Importer {
    /// Returns whether the shard was missing, was damaged or lacked one of `indexes`.
    fn restore_shard(&mut self, index: u64, generation: Position, indexes: &[u16]) -> Result<bool> {
        let stored = self.shards.read_table(index, generation)?;
        let stored =
            stored.context("its stripe table is missing; the running server fetches it")?;
        let is_intact = self.shards.has_intact_shard(&stored, indexes)?;
        if !is_intact {
            self.write_shard(&stored, indexes)?;
        }
        // The repair removes these spares, but an earlier import may have overtaken it.
        for positions in (0..stored.table.rows.len()).map(|it| stored.get_stripe_positions(it)) {
            if (Position(1)..=generation).contains(&self.policy.find_generation(positions.clone()))
            {
                self.shards.set_initial_spare(*positions.start(), None)?;
            }
        }
        Ok(!is_intact)
    }

    /// Fails if a stripe stays missing. The shard then has the others.
    fn write_shard(&mut self, stored: &StoredTable, indexes: &[u16]) -> Result<()> {
        let (index, generation) = (stored.seal.segment_index, stored.seal.generation);
        let writer = self.shards.extend_shard(index, generation, indexes)?;
        let indexes = writer.get_indexes().to_vec();
        let shards = &self.shards;
        let mut shard = ImportedShard { shards, stored, writer, errors: Vec::new() };
        match &mut self.source {
            Source::Entries(source) => {
                let (policy, erased_events) = (&self.policy, &self.erased_events);
                StripeEncoder { shards, stored, policy, erased_events, indexes: &indexes }
                    .encode_shard(source, &mut shard)?
            }
            Source::Shards(source) => (0..stored.table.rows.len()).try_for_each(|row_index| {
                let fragments =
                    copy_stripe((source, shards), (stored, row_index), &self.policy, &indexes)?;
                shard.append_stripe(row_index, fragments)
            })?,
        }
        let ImportedShard { writer, errors, .. } = shard;
        let (missing_count, stripe_count) = (errors.len(), stored.table.rows.len());
        let result = errors.into_iter().next().map_or(Ok(()), Err);
        if missing_count == stripe_count {
            return result;
        }
        shards.record_generation(stored, &self.policy)?;
        match writer.commit_shard() {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error.into()),
            // The server has added indexes meanwhile.
            Err(_) if missing_count == 0 => self.write_shard(stored, &indexes),
            // The stored shard has some fragments of a missing stripe, and stays.
            Err(_) => result,
            Ok(()) => result
                .with_context(|| format!("{missing_count} of {stripe_count} stripes stay missing")),
        }
    }
}

/// A shard that keeps its other stripes if the source lacks some.
struct ImportedShard<'a> {
    shards: &'a ShardStore,
    stored: &'a StoredTable,
    writer: ShardWriter,
    /// The reason for each missing stripe.
    errors: Vec<anyhow::Error>,
}

impl ImportedShard<'_> {
    /// Appends `fragments`, or else the stored ones. `Ok(None)` stands for a stripe that a spare replaces.
    fn append_stripe(
        &mut self,
        row_index: usize,
        fragments: Result<Option<FragmentSet>>,
    ) -> io::Result<()> {
        let (writer, table) = (&mut self.writer, &self.stored.table);
        if let Ok(Some(fragments)) = fragments {
            return writer.append_stripe(&fragments);
        }
        let own = select_all_fragments(
            self.shards.read_sealed_stripe(self.stored, row_index)?,
            writer.get_indexes(),
        );
        match (own, fragments) {
            (Some(own), _) => writer.append_stripe(&own),
            (None, Ok(_)) => writer.append_spared_stripe(table, row_index),
            (None, Err(error)) => {
                self.errors.push(error);
                writer.append_lost_stripe(table, row_index)
            }
        }
    }
}

/// Returns the fragments `indexes`, if `fragments` has all of them.
fn select_all_fragments(
    fragments: Option<VerifiedFragments>,
    indexes: &[u16],
) -> Option<FragmentSet> {
    let set = fragments.map(|it| it.select_fragments(|index| indexes.contains(&index)));
    set.filter(|it| it.get_indexes() == indexes)
}

/// Returns the argument of [`ImportedShard::append_stripe`] for a stripe of `source`.
///
/// If an order has changed the stripe on one side only, the source's fragments become a spare in `target`.
/// One shard decodes nothing, so only the members' repairs can verify them, and drop an erased body.
fn copy_stripe(
    (source, target): (&ShardStore, &ShardStore),
    (stored, row_index): (&StoredTable, usize),
    policy: &BodyPolicy,
    indexes: &[u16],
) -> io::Result<Result<Option<FragmentSet>>> {
    let positions = stored.get_stripe_positions(row_index);
    let (first, generation) = (*positions.start(), policy.find_generation(positions.clone()));
    let orders = policy.enacted.iter_targets(positions).map(|it| it.1);
    let sealed_order = orders.filter(|it| *it <= stored.seal.generation).max();
    let fragments = source.read_stripe_after_order(stored, row_index, sealed_order)?;
    if let Some(fragments) = select_all_fragments(fragments, indexes) {
        return Ok(Ok(Some(fragments)));
    }
    let error = anyhow!("the source lacks this member's fragments of a stripe");
    if target.read_sealed_stripe(stored, row_index)?.is_some() {
        return Ok(Err(error));
    }
    let has_indexes =
        |spare: &FragmentSet| indexes.iter().all(|it| spare.get_indexes().contains(it));
    if target.read_spare(first, generation)?.as_ref().is_some_and(has_indexes) {
        return Ok(Ok(None));
    }
    let fragments = source.read_other_generation(stored, row_index, |_, _| true)?;
    let spare = match select_all_fragments(fragments, indexes) {
        Some(spare) => Some(spare),
        // The source's own repair may have stored another form.
        None => source.read_spare(first, generation)?.filter(has_indexes),
    };
    let Some(spare) = spare else { return Ok(Err(error)) };
    target.set_initial_spare(first, Some(&spare))?;
    Ok(match generation {
        Position(0) => Ok(None),
        _ => Err(anyhow!(
            "the source's stripe at position {first} may have an erased body, so the running members \
             must encode it again; repeat this command a minute after the other members have run it"
        )),
    })
}

struct StripeEncoder<'a> {
    shards: &'a ShardStore,
    stored: &'a StoredTable,
    policy: &'a BodyPolicy,
    erased_events: &'a ErasedEvents,
    indexes: &'a [u16],
}

impl StripeEncoder<'_> {
    fn encode_shard(&self, source: &mut HistorySource, shard: &mut ImportedShard) -> Result<()> {
        let StoredTable { seal, table } = self.stored;
        let entry_count =
            (seal.last_position.0 + 1 - seal.first_position.0) / table.rows.len() as u64;
        let (mut position, mut batch, mut batch_bytes) = (seal.first_position, Vec::new(), 0);
        for (row_index, row) in table.rows.iter().enumerate() {
            batch.push((row_index, read_stripe(source, position, entry_count)?));
            (position, batch_bytes) =
                (position + entry_count, batch_bytes + u64::from(row.byte_count));
            if batch_bytes >= BATCH_BYTES || position > seal.last_position {
                let encode = |(index, entries)| (index, self.encode_entries(index, entries));
                for (index, fragments) in batch.par_drain(..).map(encode).collect::<Vec<_>>() {
                    shard.append_stripe(index, fragments)?;
                }
                batch_bytes = 0;
            }
        }
        Ok(())
    }

    /// Returns the fragments of `entries` without the bodies that `is_dropped` selects, if that is the
    /// sealed form of `row`.
    fn encode_form(
        &self,
        row: &StripeRow,
        entries: &[Entry],
        is_dropped: impl Fn(&Entry) -> bool,
    ) -> Option<FragmentSet> {
        let mut bytes = Vec::with_capacity(row.byte_count as usize);
        for entry in entries {
            let generation = self.stored.seal.generation;
            match self.policy.drops_body_in_generation(entry, generation) || is_dropped(entry) {
                true => entry.to_stub().encode_into(&mut bytes),
                false => entry.encode_into(&mut bytes),
            }
        }
        let (fragment_root, fragments) = encode_stripe(&bytes, self.indexes);
        (fragment_root == row.fragment_root).then_some(fragments)
    }

    /// Returns the fragments of the sealed form of `entries`. If that form has a body which an order has
    /// since erased, it stores a spare that decodes the other entries instead.
    fn encode_entries(&self, row_index: usize, entries: Vec<Entry>) -> Result<Option<FragmentSet>> {
        let row = &self.stored.table.rows[row_index];
        // The members may have sealed the stubs of the bodies that this one has erased (E6).
        let is_erased = |entry: &Entry| self.erased_events.contains_key(&entry.get_id());
        let fragments = (self.encode_form(row, &entries, |_| false))
            .or_else(|| self.encode_form(row, &entries, is_erased));
        if fragments.is_some() {
            return Ok(fragments);
        }
        if let Some(stub) = entries.iter().find(|entry| self.policy.is_withheld(entry)) {
            bail!("the source withholds the body at position {}; use another", stub.position);
        }
        let mut frontier = MerkleFrontier::default();
        frontier.extend(&Entry::compute_leaf_hashes(&entries));
        let positions = entries[0].position..=entries[entries.len() - 1].position;
        ensure!(
            frontier.compute_root() == row.subtree_root
                && self.policy.find_generation(positions) > Position(0),
            "the source's stripe at position {} differs from the sealed one",
            entries[0].position
        );
        self.shards.extend_spare(&entries, self.policy, &Vec::from_iter(DECODING_INDEXES))?;
        Ok(None)
    }
}

fn read_stripe(source: &mut HistorySource, first: Position, count: u64) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    while (entries.len() as u64) < count {
        entries.extend(source.read_entries(first + entries.len() as u64)?);
    }
    Ok(entries)
}
