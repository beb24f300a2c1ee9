//! Opens the log from its snapshot and replays the rest (R1).

use super::{
    Log, LogStore, LogTip,
    detached::DetachedFiles,
    frame::StateSalt,
    key_index::{KeyIndex, extract_id, extract_registration},
    maintenance::MaintenanceState,
    record_file::RecordFile,
    replay::{ReplayEnd, Replayer},
    run::is_run_file_name,
    segments::Segments,
    snapshot::{FRAME_INDEX_FILE_NAME, SNAPSHOT_FILE_NAME, Snapshot, TREE_FILE_NAME},
    synced_end::{SyncedEnd, SyncedEndFile},
    tree::{Tree, count_stored_nodes},
    unsalted_states::UnsaltedStateVerifier,
    validation::are_record_files_valid,
};
use crate::{
    AccountFile, Disk, OpenError, StorageConfig, checksum::read_sealed_file,
    payload_store::PayloadStore, unreadable_pages::ZeroFillDisk,
};
use rampart_types::{Federation, encode, merkle::MerkleFrontier};
use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering},
};

const SEGMENT_FILE_PREFIX: &str = "log-";

pub(crate) struct LogOptions<'a> {
    pub federation: &'a Federation,
    pub accounts: AccountFile,
    pub config: StorageConfig,
    /// The index key to use if no snapshot supplies one.
    pub hash_key: [u8; 16],
    /// Whether the first segment is allowed to be missing.
    pub is_new: bool,
    /// The salt of new state frames. `None` opens the log read-only.
    pub salt: Option<StateSalt>,
    /// The store that the write-ahead log uses, if that is open.
    pub payloads: Option<Arc<PayloadStore>>,
}

/// Recovers the log. It ends before the first damaged block, and `report_loss` is called with
/// the cause if that block was durable.
pub(crate) fn recover_log(
    disk: Arc<ZeroFillDisk>,
    mut options: LogOptions,
    report_loss: &mut dyn FnMut(String) -> Result<(), OpenError>,
) -> Result<LogStore, OpenError> {
    let is_writable = options.salt.is_some();
    // The listing follows these two reads, so that it covers both while a server is writing.
    let synced_end = SyncedEnd::read_record(&*disk)?;
    let mut snapshot = read_sealed_file::<Snapshot>(&*disk, SNAPSHOT_FILE_NAME)?;
    let files = &disk.list_files()?;
    let (segments, stored_length) = Segments::new(disk.clone(), SEGMENT_FILE_PREFIX, files);
    let log_length = segments.get_first_gap().unwrap_or(stored_length);
    let payloads = match &options.payloads {
        Some(payloads) => payloads.clone(),
        // A second listing covers every frame of the first, even while a server is writing.
        None => PayloadStore::open(disk.clone(), &disk.list_files()?, options.config).into(),
    };
    let last_start = segments.get_last_start();
    if last_start.is_none() && !options.is_new {
        report_loss("the data directory has no log segment".to_owned())?;
    }
    if let Some(Snapshot { tip, .. }) = &snapshot {
        let lacks_payloads = payloads.has_gap() || tip.payload_length > payloads.get_length();
        if lacks_payloads || !contains_tip(&segments, log_length, tip)? {
            report_loss(format!("data before position {} is missing", tip.get_log_size()))?;
            snapshot = None;
        } else if !are_record_files_valid(&*disk, files, &segments, tip)? {
            tracing::warn!("file frames or tree does not match the snapshot; replaying the log");
            snapshot = None;
        }
    }
    if is_writable {
        remove_unused_files(&*disk, files, snapshot.as_ref())?;
        payloads.fill_gaps()?;
    }
    let snapshot =
        snapshot.unwrap_or_else(|| Snapshot { hash_key: options.hash_key, ..Snapshot::default() });
    if let Some(last_start) = last_start.filter(|_| is_writable) {
        // After a crash or a failed fsync, the page cache can hold bytes that the disk does not.
        // Evicting only from the snapshot's end would keep the folio that contains that offset.
        let (file, _) = segments.locate(last_start)?;
        file.sync()?;
        file.evict_cache(0..file.get_length()?)?;
    }

    let log = open_log(disk, segments, payloads, snapshot, synced_end, &mut options)?;
    log.rebuild_last_frame_records();
    log.validate_runs();
    log.check_required_frame_records();
    if log.is_snapshot_invalid.load(Ordering::SeqCst) {
        tracing::warn!("file frames cannot be rebuilt from the frame headers; replaying the log");
        // The snapshot is empty now, so the recursion ends.
        let options = LogOptions { accounts: log.imported_accounts, ..options };
        return recover_log(log.disk, options, report_loss);
    }
    let log = Arc::new(log);
    let mut store = LogStore::new(log.clone(), DetachedFiles::new(files));
    let replayer = Replayer { log: &log, log_length };
    let replay_end = replayer.replay_blocks(&mut store)?;
    log.has_corrupt_tail.store(replay_end == ReplayEnd::CorruptFrame, Ordering::Relaxed);
    let end_offset = store.tip.end_offset;
    let end = SyncedEnd::from_tip(&store.tip);
    let lost_end = synced_end.filter(|synced_end| *synced_end > end);
    if replay_end == ReplayEnd::WrongRoot
        || (replay_end == ReplayEnd::CorruptFrame && lost_end.is_some())
        || replayer.is_durable(&store.tip, end_offset)?
    {
        report_loss(format!("the block after position {} is corrupt", end.log_size))?;
    } else if let Some(lost_end) = lost_end {
        report_loss(format!(
            "the log ends at commit {} and position {}, but was durable up to commit {} and \
             position {}",
            end.commit_index, end.log_size, lost_end.commit_index, lost_end.log_size
        ))?;
    }
    log.record_synced_end(end)?;
    if is_writable && last_start.is_none() {
        log.segments.create_segment(0)?;
    }
    store.has_unused_tail = end_offset < stored_length;
    Ok(store)
}

fn contains_tip(segments: &Segments, log_length: u64, tip: &LogTip) -> io::Result<bool> {
    let Some(head) = tip.head.as_ref().filter(|_| tip.end_offset <= log_length) else {
        return Ok(false);
    };
    let Some(header) = segments.read_header(tip.head_offset)? else { return Ok(false) };
    Ok(segments.read_frame(header)?.is_some_and(|frame| frame.payload == encode(head)))
}

/// Removes a rejected snapshot, and the runs that `snapshot` does not list.
fn remove_unused_files(
    disk: &dyn Disk,
    files: &BTreeMap<String, u64>,
    snapshot: Option<&Snapshot>,
) -> io::Result<()> {
    if snapshot.is_none() && files.contains_key(SNAPSHOT_FILE_NAME) {
        disk.remove_file(SNAPSHOT_FILE_NAME)?;
        disk.sync_directory()?;
    }
    let runs =
        snapshot.iter().flat_map(|snapshot| snapshot.id_runs.iter().chain(&snapshot.account_runs));
    let used_names: Vec<_> = runs.filter_map(|run| run.get_file_name()).collect();
    for name in files.keys() {
        if is_run_file_name(name) && !used_names.contains(name) {
            disk.remove_file(name)?;
        }
    }
    Ok(())
}

fn open_log(
    disk: Arc<ZeroFillDisk>,
    segments: Segments,
    payloads: Arc<PayloadStore>,
    snapshot: Snapshot,
    synced_end: Option<SyncedEnd>,
    options: &mut LogOptions,
) -> io::Result<Log> {
    let LogOptions { federation, config, salt, .. } = *options;
    let is_writable = salt.is_some();
    let Snapshot { tip, hash_key, .. } = snapshot;
    let (log_size, tip) = (tip.get_log_size().0, Arc::new(tip));
    let frontier =
        MerkleFrontier::new(log_size, tip.subtree_roots.clone()).map_err(io::Error::other)?;
    let nodes =
        RecordFile::open(&*disk, TREE_FILE_NAME, count_stored_nodes(log_size), is_writable)?;
    let mut maintenance_state = MaintenanceState::default();
    maintenance_state.files.flushed_tip = tip.clone();
    maintenance_state.files.hash_key = hash_key;
    maintenance_state.files.next_file_number = snapshot.next_file_number;
    Ok(Log {
        config,
        federation_id: federation.id,
        replay_window: federation.get_parameters().replay_window,
        imported_accounts: std::mem::take(&mut options.accounts),
        is_writable,
        salt,
        unsalted_states: UnsaltedStateVerifier::new(federation.genesis.clone()).into(),
        segments,
        payloads,
        frames: RecordFile::open(&*disk, FRAME_INDEX_FILE_NAME, tip.frame_count, is_writable)?,
        first_checked_frame: Default::default(),
        tree: Tree::new(nodes, &frontier, config.recent_leaf_count),
        ids: KeyIndex::open(&*disk, &config, &snapshot.id_runs, &hash_key, extract_id)?,
        accounts: KeyIndex::open(
            &*disk,
            &config,
            &snapshot.account_runs,
            &hash_key,
            extract_registration,
        )?,
        day_end_positions: snapshot.day_end_positions.into(),
        served_tip: tip.into(),
        corrupt_frames: Default::default(),
        unreadable_proof_day: Default::default(),
        unsynced_file_names: Default::default(),
        pending_tips: Default::default(),
        maintenance_signal: Default::default(),
        maintenance_state: maintenance_state.into(),
        has_corrupt_tail: Default::default(),
        is_snapshot_invalid: Default::default(),
        sync_lock: Default::default(),
        synced_end_file: (is_writable.then(|| SyncedEndFile::open(&*disk, synced_end)))
            .transpose()?
            .map(Into::into),
        failure: Default::default(),
        disk,
    })
}
