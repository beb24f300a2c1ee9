//! `rampart storage import`: computes shards from entries that the stripe tables confirm.

use crate::output::{Output, create_progress_bar, print_diagnostic};
use anyhow::{Context as _, Result, bail, ensure};
use rampart_core::ledger::sealing::{ShardStore, StoredTable};
use rampart_server::Home;
use rampart_server::stores::{HistorySource, ShardLocations};
use rampart_storage::{DirectoryStore, FileDisk, read_stored_control_state};
use rampart_types::fragments::{FragmentSet, encode_stripe};
use rampart_types::{
    BodyPolicy, DECODING_FRAGMENT_COUNT, Entry, FRAGMENT_COUNT, Position, StripeRow,
};
use rayon::prelude::*;
use std::{io, ops::Range, path::PathBuf, sync::Arc};

/// They decode a stripe. No assignment has the last one, so a server keeps a shard with all of them.
const DECODING_INDEXES: Range<u16> =
    (FRAGMENT_COUNT - DECODING_FRAGMENT_COUNT) as u16..FRAGMENT_COUNT as u16;
/// The bytes of the stripes that are encoded in parallel.
const BATCH_BYTES: u64 = 32 << 20;

/// The arguments of `rampart storage import`.
#[derive(clap::Args)]
pub struct ImportArguments {
    /// An export (file:// or s3://), or the API of a server with the entries (http:// or https://)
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

struct Importer {
    shards: ShardStore,
    source: HistorySource,
    policy: BodyPolicy,
    stripe_entry_count: u64,
}

/// Verifies each shard, and replaces those that are missing or damaged.
pub fn run_import(arguments: ImportArguments, output: Output) -> Result<()> {
    let home = Home::new(arguments.home);
    let federation = home.read_federation()?;
    crate::resume::check_owner(&home, rustix::process::geteuid().as_raw())?;
    let source = HistorySource::open(&arguments.url, &federation)?;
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

    let (policy, stripe_entry_count) =
        (state.get_body_policy(), federation.get_parameters().stripe_entry_count);
    let mut importer = Importer { shards, source, policy, stripe_entry_count };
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

impl Importer {
    /// Returns whether the shard was missing, was damaged or lacked one of `indexes`.
    fn restore_shard(&mut self, index: u64, generation: Position, indexes: &[u16]) -> Result<bool> {
        let stored = self.shards.read_table(index, generation)?;
        let stored =
            stored.context("its stripe table is missing; the running server fetches it")?;
        if self.shards.has_intact_shard(&stored, indexes)? {
            return Ok(false);
        }
        let StoredTable { seal, table } = stored;
        let mut writer = self.shards.extend_shard(index, generation, indexes)?;
        let indexes = writer.get_indexes().to_vec();
        let (mut position, mut batch, mut batch_bytes) = (seal.first_position, Vec::new(), 0);
        for row in &table.rows {
            batch.push((row, self.read_stripe(position)?));
            (position, batch_bytes) =
                (position + self.stripe_entry_count, batch_bytes + u64::from(row.byte_count));
            if batch_bytes >= BATCH_BYTES || position > seal.last_position {
                let encode = |(row, entries)| {
                    encode_entries((row, generation), entries, &self.policy, &indexes)
                };
                let sets: Vec<_> = batch.par_drain(..).map(encode).collect::<Result<_>>()?;
                sets.iter().try_for_each(|fragments| writer.append_stripe(fragments))?;
                batch_bytes = 0;
            }
        }
        match writer.commit_shard() {
            // The server has added indexes meanwhile.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                self.restore_shard(index, generation, &indexes)
            }
            result => Ok(result.map(|()| true)?),
        }
    }

    fn read_stripe(&mut self, first_position: Position) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        while (entries.len() as u64) < self.stripe_entry_count {
            entries.extend(self.source.read_entries(first_position + entries.len() as u64)?);
        }
        Ok(entries)
    }
}

/// Returns the fragments with `indexes`, if `entries` have the fragment root of `row`.
fn encode_entries(
    (row, generation): (&StripeRow, Position),
    mut entries: Vec<Entry>,
    policy: &BodyPolicy,
    indexes: &[u16],
) -> Result<FragmentSet> {
    let mut bytes = Vec::with_capacity(row.byte_count as usize);
    for entry in &mut entries {
        if policy.drops_body_in_generation(entry, generation) {
            entry.remove_body();
        } else if entry.is_stub() {
            bail!("the source withholds the body at position {}; use another", entry.position);
        }
        entry.encode_into(&mut bytes);
    }
    let (fragment_root, fragments) = encode_stripe(&bytes, indexes);
    ensure!(
        fragment_root == row.fragment_root,
        "the source's stripe at position {} differs from the sealed one",
        entries[0].position
    );
    Ok(fragments)
}
