//! Shards and exports outside `data/`, in a directory or an S3 bucket. See `docs/stores.md`.

mod credentials;
mod export;
mod history;
mod ownership;
mod s3;
mod shards;
mod transfer;
mod url;

pub use export::{ExportReader, SegmentName, SegmentReader};
pub use history::HistorySource;
pub use shards::{MovedDirectory, ShardLocations};
pub use url::{StoreUrl, UploadSettings};

use crate::handle::SharedState;
use crate::pool::Priority;
use crate::{Home, ServerHandle};
use anyhow::{Context as _, Result};
use ownership::StoreOwner;
use parking_lot::Mutex;
use rampart_storage::{FileDisk, LogStore};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, sync::Arc, sync::Weak, time::Duration};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// Shards and exports each take at most a quarter of the uplink.
const UPLINK_DIVISOR: u64 = 4;

/// What the thread of one store tells the status.
#[derive(Default)]
pub(crate) struct StoreReport {
    error: Mutex<Option<String>>,
    pending_count: AtomicU64,
    stored_count: AtomicU64,
}

/// The wait after a failed pass, which doubles until one succeeds.
#[derive(Default)]
struct RetryDelay(Duration);

impl StoreReport {
    pub fn get_error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    fn set_error(&self, error: Option<String>) {
        *self.error.lock() = error
    }

    /// Returns the number of sealed segments that the export is known to have.
    pub fn get_stored_count(&self) -> u64 {
        self.stored_count.load(Relaxed)
    }

    fn set_stored_count(&self, count: u64) {
        self.stored_count.store(count, Relaxed)
    }

    /// Returns the number of shards that the store lacks.
    pub fn get_pending_count(&self) -> u64 {
        self.pending_count.load(Relaxed)
    }

    fn set_pending_count(&self, count: usize) {
        self.pending_count.store(count as u64, Relaxed)
    }
}

impl RetryDelay {
    /// Reports `result`, sleeps after an error, and returns whether it was a success.
    fn handle_result(&mut self, result: io::Result<()>, report: &StoreReport) -> bool {
        report.set_error(result.as_ref().err().map(io::Error::to_string));
        std::thread::sleep(self.update_delay(result.is_ok()));
        result.is_ok()
    }

    /// Returns the wait after a pass.
    fn update_delay(&mut self, is_success: bool) -> Duration {
        self.0 = match is_success {
            true => Duration::ZERO,
            false => (2 * self.0).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        self.0
    }
}

impl shards::CertifiedShards for Weak<SharedState> {
    fn count_sealed_segments(&self) -> Option<u64> {
        let state = ServerHandle(self.upgrade()?).get_control_state()?;
        Some(state.get_seals().get_sealed_segment_count())
    }

    fn list_own_indexes(&self) -> Option<Vec<u16>> {
        let handle = ServerHandle(self.upgrade()?);
        let state = handle.get_control_state()?;
        let configuration = state.get_configuration();
        let member = handle.get_member_id().and_then(|id| configuration.find_member(&id));
        Some(
            member.map_or(&[][..], |it| configuration.assignment.get_fragment_indexes(it)).to_vec(),
        )
    }
}

/// Starts the threads that the settings need. They are not joined, and no failure of theirs halts
/// the server.
pub(crate) fn start_stores(
    handle: &ServerHandle,
    home: &Home,
    log_store: &mut LogStore,
) -> Result<()> {
    let (config, federation) = (handle.get_config(), handle.get_federation());
    let (shard_url, export_url) = config.parse_store_urls()?;
    let uplink_bytes_per_second =
        config.build_consensus_config(federation.committee).upload_bytes_per_second;
    let upload = UploadSettings {
        spool_directory: home.get_data_directory(),
        bytes_per_second: uplink_bytes_per_second / UPLINK_DIVISOR,
    };
    let build_writer = |purpose| {
        let (federation_id, member_id) = (federation.id, handle.get_member_id());
        (StoreOwner { federation_id, member_id, purpose }, upload.clone())
    };
    let disk = Arc::new(FileDisk::open_unlocked(&home.get_data_directory())?);
    let locations = ShardLocations::open(disk, Box::new(Arc::downgrade(&handle.0)))
        .context("cannot read the list of shard stores")?;
    if shard_url.is_some() || locations.has_remotes() {
        let report = handle.0.health.shard_store.clone();
        let mover = shards::ShardMover::new(&locations, shard_url, build_writer("shards"), report);
        log_store.set_shard_store(Arc::new(locations));
        spawn_thread("shard-store", move || mover.run())?;
    }
    if let Some(url) = export_url {
        let exporter = export::Exporter::new(handle, home, url, build_writer("export"));
        spawn_thread("export", move || exporter.run())?;
    }
    Ok(())
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<()> {
    let result = std::thread::Builder::new().name(name.to_owned()).spawn(|| {
        // The work is as correct at the normal priority.
        _ = Priority::Low.apply_to_thread();
        run()
    });
    result.map(drop).with_context(|| format!("cannot start the {name} thread"))
}
