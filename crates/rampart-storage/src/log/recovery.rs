//! Opens the log from its manifest and replays the later records (R1).

use super::day_records::DayRecords;
use super::detached::{DetachedRecords, find_tail_offset};
use super::head_file::{HeadFile, get_commit_index};
use super::maintenance::FlushQueue;
use super::manifest::{MANIFEST_FILE_NAME, Manifest};
use super::{Log, LogStore};
use crate::accounts::Registrations;
use crate::checksum::read_sealed_file;
use crate::error::{LogError, LogResult};
use crate::index::{IdIndex, IndexCompactor, IndexDescriptor};
use crate::overlay_disk::OverlayDisk;
use crate::segment::list_log_files;
use crate::segment::{SegmentSet, TEMPORARY_NAMES, list_stored_segments};
use crate::tree::Tree;
use crate::unreadable_pages::ZeroFillDisk;
use crate::{AccountFile, DirectorySecret, Disk, OpenError, StorageConfig};
use rampart_core::ledger::{LedgerStore, StoreError};
use rampart_types::{Federation, Position, merkle::MerkleFrontier};
use std::{io, sync::Arc, sync::atomic::Ordering};

pub(crate) struct LogOptions<'a> {
    pub disk: Arc<ZeroFillDisk>,
    pub federation: &'a Federation,
    pub accounts: AccountFile,
    pub secret: DirectorySecret,
    pub config: StorageConfig,
    /// If `false`, no file changes, and a server may be running on the directory.
    pub is_writable: bool,
}

pub(crate) struct RecoveredLog {
    pub store: LogStore,
    /// Why the log ends before a commit that was durable.
    pub loss_cause: Option<String>,
    /// Why such a loss is possible, although it is not proven.
    pub doubt_cause: Option<String>,
}

/// Recovers the log. It ends at the last certificate before the first missing entry (G6).
pub(crate) fn recover_log(options: LogOptions) -> Result<RecoveredLog, OpenError> {
    let disk: Arc<dyn Disk> = match options.is_writable {
        true => options.disk.clone(),
        false => Arc::new(OverlayDisk::new(options.disk.clone())),
    };
    let mut log = replay_log(disk.clone(), &options, None)?;
    // Each further replay starts at an earlier snapshot, or at position 1.
    while log.store.get_head().is_none()
        && let log_size @ Position(1..) = log.store.create_reader().get_log_size()
    {
        tracing::warn!("no certificate follows the installed snapshot; replaying the earlier log");
        drop(log);
        // The previous replay's sync has ended the caller's scope.
        let _retry_scope = options.is_writable.then(|| options.disk.enter_retry_scope());
        log = replay_log(disk.clone(), &options, Some(log_size))?;
    }
    Ok(log)
}

/// With `abandoned_size`, ignores the index manifest and the snapshot installed at that position.
fn replay_log(
    disk: Arc<dyn Disk>,
    options: &LogOptions,
    abandoned_size: Option<Position>,
) -> Result<RecoveredLog, OpenError> {
    // The listing follows these two reads, so that it covers both while a server is writing.
    let (head_file, head_records) = HeadFile::open(&*disk)?;
    let manifest = read_sealed_file::<Manifest>(&*disk, MANIFEST_FILE_NAME)?
        .filter(|_| abandoned_size.is_none());
    let files = list_log_files(&*disk)?;
    let mut base = None;
    let (log, manifest) = match manifest.map(|it| Ok((open_log(&disk, options, &it)?, it))) {
        Some(Ok(result)) => result,
        Some(Err(LogError::Io(error))) => return Err(error.into()),
        _ => {
            if options.is_writable && files.contains_key(MANIFEST_FILE_NAME) {
                tracing::warn!(
                    "{MANIFEST_FILE_NAME} is corrupt or does not match the log; replaying the log"
                );
                disk.remove_file(MANIFEST_FILE_NAME)?;
                disk.sync_directory()?;
            }
            let manifest = Manifest {
                tip: Arc::default(),
                segment_positions: vec![Position(1)],
                missing_prefix: MerkleFrontier::default(),
                id_index: IndexDescriptor::new(options.secret.compute_index_key()),
                day_ends: Vec::new(),
            };
            let log = open_log(&disk, options, &manifest).map_err(StoreError::from)?;
            base = match abandoned_size {
                Some(size) => log.prepare_previous_base(size, &files)?,
                None => log.prepare_stored_base(&files)?,
            };
            (log, manifest)
        }
    };
    for name in files.keys().filter(|_| options.is_writable) {
        if manifest.id_index.is_obsolete_file(name) || TEMPORARY_NAMES.contains(&name.as_str()) {
            disk.remove_file(name)?;
        }
    }

    if let Some(base) = base {
        *log.served_tip.write() = log.install_base(&base).map_err(StoreError::from)?;
    }
    let tip = log.get_served_tip();
    log.segments.record_missing_files(&files);
    let (flushed_size, recorded_head) = (tip.get_log_size(), head_records.get_newest());
    let mut detached = DetachedRecords::new(log.segments.clone(), recorded_head.clone());
    let flushed_position = log.segments.find_segment(flushed_size + 1)?.0.get_first_position();
    let oldest_position = tip.first_detached_file.unwrap_or(flushed_position);
    let mut first_positions = list_stored_segments(&files);
    if !options.is_writable {
        // A listing can miss a file that is created during it, and still have a later one.
        let last_position = first_positions.last().copied().unwrap_or_default();
        first_positions
            .extend(list_stored_segments(&list_log_files(&*disk)?).range(..last_position));
    }
    first_positions.insert(flushed_position);
    for first_position in first_positions.range(oldest_position.min(flushed_position)..) {
        let segment = log.segments.open_segment(*first_position)?;
        // After a crash or a failed fsync, the page cache can hold bytes that the disk does not.
        segment.sync_records()?;
        segment.evict_records(0..segment.get_file_length())?;
        detached.scan_segment(&segment, find_tail_offset(&segment, &tip)?)?;
    }
    // The tables then accept these gaps, which later appends could make look like corrupt records.
    if options.is_writable
        && log.segments.new_damage.has_gap.load(Ordering::SeqCst)
        && let Err(error) = log.segments.flush_tables()
    {
        tracing::warn!(%error, "cannot flush the tables of a damaged segment");
    }
    let recorded_index = get_commit_index(&recorded_head);
    let mut store = LogStore::new(log.into(), options, detached, head_file, recorded_index)?;
    store.replay_blocks()?;
    let head = store.get_head().map(|head| head.certificate.checkpoint);
    let (commit_index, log_size) =
        head.map(|it| (it.commit_index, it.log_size)).unwrap_or_default();
    let loss_cause = recorded_head.filter(|_| commit_index < recorded_index).map(|lost_head| {
        format!(
            "the log ends at commit {commit_index} and position {log_size}, but was durable up to \
             commit {recorded_index} and position {}; the next block is corrupt or missing",
            lost_head.certificate.checkpoint.log_size
        )
    });
    let doubt_cause = match store.find_detached_state()? {
        Some(_) => Some(format!(
            "the block after position {log_size} is corrupt, or was torn by a power loss"
        )),
        None => (head_records.find_damaged_name())
            .map(|name| format!("file {name} is missing or corrupt, so the log may be truncated")),
    };
    Ok(RecoveredLog { store, loss_cause, doubt_cause })
}

/// Fails with another error than [`LogError::Io`] if `manifest` does not fit the stored records.
fn open_log(disk: &Arc<dyn Disk>, options: &LogOptions, manifest: &Manifest) -> LogResult<Log> {
    let LogOptions { federation, secret, config, .. } = *options;
    let (parameters, tip) = (federation.get_parameters(), manifest.tip.clone());
    let (log_size, stripe_entry_count) = (tip.get_log_size(), parameters.stripe_entry_count);
    let mut positions = manifest.segment_positions.clone();
    // A segment starts after an installed snapshot, and the manifest lists none beyond its tip.
    // Release 0.4.0 may have moved its records into the previous file, where they stay.
    if tip.head.is_none()
        && positions.last() <= Some(&log_size)
        && crate::segment::has_record_file(&**disk, log_size + 1)?
    {
        positions.push(log_size + 1);
    }
    let segments =
        SegmentSet::new(disk.clone(), secret, federation.id, stripe_entry_count, positions);
    let segments = Arc::new(segments);
    let frontier =
        MerkleFrontier::new(log_size.0, tip.subtree_roots.clone()).map_err(io::Error::other)?;
    // An installed snapshot has no state, also once the backfill has attached older segments.
    if tip.head.is_some() && log_size >= segments.get_first_position() {
        let has_state = || {
            let state = segments.find_state(log_size..=log_size)?;
            io::Result::Ok(state.is_some_and(|state| tip.extend_to(&[], &state).is_some()))
        };
        if !has_state()? {
            // The state table may be stale.
            segments.find_segment(log_size)?.0.rebuild_tables(0)?;
            has_state()?.then_some(()).ok_or(LogError::WrongRoot(log_size))?;
        }
    }
    let prefix = (tip.registrations, log_size);
    let ids = Arc::new(IdIndex::open(&**disk, &config, &manifest.id_index)?);
    let compactor = IndexCompactor::new(
        disk.clone(),
        config,
        ids.clone(),
        segments.clone(),
        &manifest.id_index,
    );
    let recent_leaf_count = config.recent_leaf_count;
    Ok(Log {
        disk: disk.clone(),
        base_disk: options.disk.clone(),
        config,
        replay_window: parameters.replay_window,
        tree: Tree::new(
            disk.clone(),
            segments.clone(),
            stripe_entry_count,
            (manifest.missing_prefix.clone(), &frontier),
            recent_leaf_count,
        ),
        ids,
        filters: super::filters::FilterIndex::new(secret.compute_filter_key(), stripe_entry_count),
        imported_accounts: options.accounts.clone(),
        registrations: Registrations::open(&**disk, &segments, prefix)?,
        segments,
        day_ends: manifest.day_ends.clone().into(),
        day_records: DayRecords::new(disk.clone()),
        withheld: super::withheld::WithheldBodies::open(disk.clone(), options.is_writable)?,
        served_tip: tip.clone().into(),
        encoded_size: Position(u64::MAX).into(),
        flush_queue: FlushQueue::new(tip, compactor),
        failure: Default::default(),
    })
}
