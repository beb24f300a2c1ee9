//! Finds each shard in `data/`, at `shard_store_url` or at an earlier value of that setting.
//!
//! A shard is committed to `data/`, so a seal does not wait for a remote store. [`ShardMover`] then
//! renames it to `NAME.moving`, and removes that file once only the configured store has a copy.
//! Copies in two stores are therefore equal, or hidden by a newer one in `data/`.

mod moved_directory;
mod mover;
mod reserve;
#[cfg(test)]
mod tests;

pub use moved_directory::MovedDirectory;
pub(crate) use mover::ShardMover;

use super::StoreUrl;
use super::ownership::{OwnedStore, is_store_missing};
use parking_lot::{Condvar, Mutex};
use rampart_core::ledger::{ObjectStore, ObjectWriter, sealing::ShardStore};
use rampart_storage::checksum::read_sealed_file;
use rampart_storage::{DirectoryStore, Disk, FileDisk, ZeroFillDisk};
use reserve::ReservingStore;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeSet, io, ops::Range, sync::Arc, time::Duration};

/// Lists the URL and the marker of each store that may have shards.
const RECORD_FILE_NAME: &str = "stores";
const SHARD_PREFIX: &str = "shard-";
const MOVING_SUFFIX: &str = ".moving";
/// The longest wait of a call for the first listing of the stores.
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);

/// What the control state says about the shards. The results are `None` until the start has restored it.
pub(crate) trait CertifiedShards: Send + Sync {
    fn count_sealed_segments(&self) -> Option<u64> {
        None
    }

    /// Returns the assigned fragment indexes, which are none unless this server is a member.
    fn list_own_indexes(&self) -> Option<Vec<u16>> {
        None
    }
}

impl CertifiedShards for () {}

/// The shards of one server. Clones share their state.
#[derive(Clone)]
pub struct ShardLocations(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    local: Arc<dyn ObjectStore>,
    /// Takes the shards that would otherwise be elsewhere.
    reserving_local: Arc<dyn ObjectStore>,
    certified: Box<dyn CertifiedShards>,
    /// Whether the store of `shard_store_url` has yet to be listed.
    is_target_unlisted: AtomicBool,
    /// The objects that a reachable store refuses to read. They read as missing, so that repair replaces them.
    denied_names: Mutex<BTreeSet<String>>,
    /// Whether a store lacks [`Remote::is_confirmed`].
    has_unconfirmed_store: AtomicBool,
    state: Mutex<State>,
    signal: Condvar,
    /// `State::revision`, or 0 during an outage. The ledger's thread reads it, and `state` is held during fsyncs.
    revision: AtomicU64,
    /// Held by the one read that may wait for a store whose last request has failed.
    probe: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The recorded stores, the newest first.
    remotes: Vec<Remote>,
    /// Whether the first attempt to list them has ended.
    is_started: bool,
    /// The shards that are being moved or removed.
    busy_names: BTreeSet<String>,
    /// Grows after a shard has got a new location, and before it loses the old one.
    move_count: u64,
    /// Grows with each listing of a store, and at the start and the end of each outage.
    revision: u64,
    /// Whether a shard was committed, or a read has failed, since the mover's last pass.
    is_pass_due: bool,
    /// Whether another process moves the shards, so that a listing can lack some.
    is_beside_server: bool,
}

struct Remote {
    url: StoreUrl,
    marker: String,
    /// The store and its shards, or why they are unknown.
    listing: Result<(OwnedStore, BTreeSet<String>), String>,
    /// Whether the last request since the listing has failed.
    has_failed: bool,
    /// Whether this process has found its marker, and has not missed it since.
    is_confirmed: bool,
}

struct LocalWriter {
    writer: Box<dyn ObjectWriter>,
    shared: Arc<Shared>,
}

fn format_moving_name(name: &str) -> String {
    format!("{name}{MOVING_SUFFIX}")
}

fn add_url(url: &StoreUrl, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{url}: {error}"))
}

/// Reads an object of a directory with zeros for its unreadable pages, so that only the stripes on
/// them fail their verification. The mover must not use it, because an error may be transient.
fn read_with_zero_fill(
    disk: Arc<dyn Disk>,
    name: &str,
    offsets: &Range<u64>,
) -> io::Result<Option<Vec<u8>>> {
    DirectoryStore(Arc::new(ZeroFillDisk::new(disk))).read_object(name, offsets.clone())
}

/// A damaged list must not stop the start. The configured store is found again, and peers restore the rest.
fn read_store_list(disk: Arc<dyn Disk>) -> io::Result<Vec<(String, String)>> {
    let rows = read_sealed_file(&ZeroFillDisk::new(disk.clone()), RECORD_FILE_NAME)?;
    if rows.is_none() && disk.open_file_read_only(RECORD_FILE_NAME).is_ok() {
        tracing::error!(
            "data/{RECORD_FILE_NAME} is damaged; delete the shards in any earlier shard_store_url once the peers have restored them"
        );
    }
    Ok(rows.unwrap_or_default())
}

impl ShardLocations {
    /// Reads the list of stores in the data directory `disk`. It makes no request.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        certified: Box<dyn CertifiedShards>,
    ) -> io::Result<Self> {
        let rows = read_store_list(disk.clone())?;
        let build_remote = |(url, marker): (String, String)| {
            let url = url.parse().map_err(io::Error::other)?;
            Ok(Remote {
                url,
                marker,
                listing: Err("it is not listed yet".to_owned()),
                has_failed: false,
                is_confirmed: false,
            })
        };
        let remotes = rows.into_iter().map(build_remote).collect::<io::Result<Vec<_>>>()?;
        let state = State { is_started: remotes.is_empty(), remotes, ..State::default() };
        let local = Arc::new(DirectoryStore(disk.clone()));
        let reserving_local = Arc::new(ReservingStore(DirectoryStore(disk.clone())));
        let shared = Shared {
            disk,
            local,
            reserving_local,
            certified,
            is_target_unlisted: AtomicBool::new(false),
            denied_names: Mutex::default(),
            has_unconfirmed_store: AtomicBool::new(false),
            state: state.into(),
            signal: Condvar::new(),
            revision: AtomicU64::new(0),
            probe: Mutex::new(()),
        };
        shared.advance_revision(&mut shared.state.lock());
        Ok(Self(Arc::new(shared)))
    }

    /// Opens the shards for another process than their server, and lists the stores once.
    pub fn open_beside_server(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let this = Self::open(disk, Box::new(()))?;
        let mut state = this.0.state.lock();
        for Remote { url, marker, listing, .. } in &mut state.remotes {
            let mut list_store = || {
                let store = OwnedStore { objects: url.open_store(None)?, marker: marker.clone() };
                store.check_marker()?;
                let names = store.objects.list_objects(SHARD_PREFIX)?.into_iter().collect();
                *listing = Ok((store, names));
                Ok(())
            };
            list_store().map_err(|error| add_url(url, error))?;
        }
        (state.is_started, state.is_beside_server) = (true, true);
        drop(state);
        Ok(this)
    }

    pub(crate) fn has_remotes(&self) -> bool {
        !self.0.state.lock().remotes.is_empty()
    }
}

impl Shared {
    /// Returns the result of `select` for the shards of each store. It fails if one is not listed.
    fn select_remotes<T>(
        &self,
        select: impl Fn(&StoreUrl, &OwnedStore, &BTreeSet<String>) -> T,
    ) -> Vec<io::Result<T>> {
        let mut state = self.state.lock();
        self.signal.wait_while_for(&mut state, |it| !it.is_started, LISTING_TIMEOUT);
        let select_remote = |Remote { url, listing, .. }: &Remote| match listing {
            Ok((store, names)) => Ok(select(url, store, names)),
            Err(message) => Err(add_url(url, io::Error::other(message.clone()))),
        };
        state.remotes.iter().map(select_remote).collect()
    }

    /// Returns the stores that have `name`, and an error for each that may have it.
    fn find_holders(&self, name: &str) -> Vec<io::Result<(StoreUrl, OwnedStore)>> {
        let is_beside_server = self.state.lock().is_beside_server;
        let select = |url: &StoreUrl, store: &OwnedStore, names: &BTreeSet<String>| {
            (is_beside_server || names.contains(name)).then(|| (url.clone(), store.clone()))
        };
        self.select_remotes(select).into_iter().filter_map(Result::transpose).collect()
    }

    fn set_stored(&self, store: &OwnedStore, name: &str, is_stored: bool) {
        let mut state = self.state.lock();
        state.move_count += 1;
        let remote = state.remotes.iter_mut().find(|it| it.marker == store.marker);
        if let Some((_, names)) = remote.and_then(|it| it.listing.as_mut().ok()) {
            _ = if is_stored { names.insert(name.to_owned()) } else { names.remove(name) };
        }
    }

    /// Records whether a request to `store` has failed, and returns its `result`.
    fn observe_request<T>(&self, store: &OwnedStore, result: io::Result<T>) -> io::Result<T> {
        self.update_confirmation(&store.marker, &result);
        let mut state = self.state.lock();
        if let Some(remote) = state.remotes.iter_mut().find(|it| it.marker == store.marker)
            && std::mem::replace(&mut remote.has_failed, result.is_err()) != result.is_err()
        {
            self.advance_revision(&mut state);
        }
        result
    }

    /// Records what `result` shows about the store with `marker`. An outage shows nothing.
    fn update_confirmation<T>(&self, marker: &str, result: &io::Result<T>) {
        if result.as_ref().err().is_none_or(is_store_missing) {
            let mut state = self.state.lock();
            let remotes = state.remotes.iter_mut().filter(|it| it.marker == marker);
            remotes.for_each(|it| it.is_confirmed = result.is_ok());
            self.publish_confirmation(&state);
        }
    }

    fn publish_confirmation(&self, state: &State) {
        self.has_unconfirmed_store.store(state.remotes.iter().any(|it| !it.is_confirmed), Relaxed);
    }

    fn advance_revision(&self, state: &mut State) {
        self.publish_confirmation(state);
        state.revision += 1;
        let is_reachable = state.remotes.iter().all(|it| it.listing.is_ok() && !it.has_failed);
        self.revision.store(if is_reachable { state.revision } else { 0 }, Relaxed);
    }

    fn is_reachable(&self) -> bool {
        self.revision.load(Relaxed) > 0
    }

    fn request_pass(&self) {
        self.state.lock().is_pass_due = true;
        self.signal.notify_all();
    }

    /// Runs `operation` while no other thread moves or removes `name`.
    fn run_exclusively<T>(&self, name: &str, operation: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        self.signal.wait_while(&mut state, |it| it.busy_names.contains(name));
        state.busy_names.insert(name.to_owned());
        drop(state);
        let result = operation();
        self.state.lock().busy_names.remove(name);
        self.signal.notify_all();
        result
    }

    /// Removes `name` from all stores but the one with `kept_marker`.
    fn remove_remote_copies(&self, name: &str, kept_marker: Option<&str>) -> io::Result<()> {
        for holder in self.find_holders(name) {
            let (url, store) = holder?;
            if Some(store.marker.as_str()) != kept_marker {
                let result = store.check_marker().and_then(|()| store.objects.remove_object(name));
                result.map_err(|error| add_url(&url, error))?;
                self.set_stored(&store, name, false);
            }
        }
        Ok(())
    }

    fn read_first_copy(&self, name: &str, offsets: &Range<u64>) -> io::Result<Option<Vec<u8>>> {
        for name in [name, &format_moving_name(name)] {
            if let Some(bytes) = read_with_zero_fill(self.disk.clone(), name, offsets)? {
                return Ok(Some(bytes));
            }
        }
        // The log has the entries of an unsealed segment, so sealing computes its shard again
        // instead of waiting for the end of an outage.
        let counts =
            ShardStore::parse_segment_index(name).zip(self.certified.count_sealed_segments());
        let is_unsealed = counts.is_some_and(|(index, sealed_count)| index >= sealed_count);
        if is_unsealed && self.state.lock().is_started && !self.is_reachable() {
            return Ok(None);
        }
        self.read_remote_copy(name, offsets)
            .or_else(|it| if is_unsealed { Ok(None) } else { Err(it) })
    }

    fn read_remote_copy(&self, name: &str, offsets: &Range<u64>) -> io::Result<Option<Vec<u8>>> {
        for holder in self.find_holders(name) {
            let (url, store) = holder?;
            // A silent store must not block all threads of the pool.
            let has_failed = self
                .state
                .lock()
                .remotes
                .iter()
                .any(|it| it.marker == store.marker && it.has_failed);
            let build_error = || add_url(&url, io::Error::other("its last request has failed"));
            let _probe =
                has_failed.then(|| self.probe.try_lock().ok_or_else(build_error)).transpose()?;
            let result = match (
                store.objects.read_object(name, offsets.clone()),
                url.get_directory(),
            ) {
                (Err(error), Some(path)) if error.kind() == io::ErrorKind::InvalidData => {
                    let disk = FileDisk::open_unlocked(path);
                    disk.and_then(|it| read_with_zero_fill(Arc::new(it), name, offsets))
                }
                (Err(error), _) if error.kind() == io::ErrorKind::PermissionDenied => {
                    store.check_marker().map(|()| {
                        if self.denied_names.lock().insert(name.to_owned()) {
                            tracing::warn!(name, %url, %error, "the store refuses to read a shard");
                        }
                        None
                    })
                }
                // An empty mount point must not pass for a loss.
                (Ok(None), _) => store.check_marker().map(|()| None),
                (result, _) => result,
            };
            let result = self.observe_request(&store, result);
            match result.inspect_err(|_| self.request_pass()).map_err(|it| add_url(&url, it))? {
                Some(bytes) => return Ok(Some(bytes)),
                None => self.request_pass(),
            }
        }
        Ok(None)
    }

    fn list_local_names(&self, prefix: &str) -> io::Result<BTreeSet<String>> {
        MovedDirectory(self.local.clone()).list_objects(prefix).map(BTreeSet::from_iter)
    }
}

impl ObjectStore for ShardLocations {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        loop {
            let move_count = self.0.state.lock().move_count;
            let bytes = self.0.read_first_copy(name, &offsets)?;
            if bytes.is_some() {
                self.0.denied_names.lock().remove(name);
            }
            if bytes.is_some() || self.0.state.lock().move_count == move_count {
                return Ok(bytes);
            }
        }
    }

    fn create_object(&self, name: &str) -> io::Result<Box<dyn ObjectWriter>> {
        let is_import = self.0.state.lock().is_beside_server;
        let writer =
            if is_import { &self.0.reserving_local } else { &self.0.local }.create_object(name)?;
        Ok(Box::new(LocalWriter { writer, shared: self.0.clone() }))
    }

    fn remove_object(&self, name: &str) -> io::Result<()> {
        // The oldest copy goes first, so that a failure exposes none.
        self.0.run_exclusively(name, || {
            self.0.remove_remote_copies(name, None)?;
            self.0.denied_names.lock().remove(name);
            self.0.local.remove_object(&format_moving_name(name))?;
            self.0.local.remove_object(name)
        })
    }

    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut all_names = BTreeSet::new();
        // A shard moves in either direction, and a rename can hide it from one listing.
        for _ in 0..2 {
            all_names.append(&mut self.0.list_local_names(prefix)?);
            for names in self.0.select_remotes(|_, _, names| {
                Vec::from_iter(names.iter().filter(|it| it.starts_with(prefix)).cloned())
            }) {
                all_names.extend(names?);
            }
        }
        Ok(all_names.into_iter().collect())
    }

    fn get_revision(&self) -> Option<u64> {
        Some(self.0.revision.load(Relaxed)).filter(|it| *it > 0)
    }

    fn has_unlisted_location(&self) -> bool {
        self.0.is_target_unlisted.load(Relaxed) || !self.0.denied_names.lock().is_empty()
    }

    fn has_unconfirmed_location(&self) -> bool {
        self.0.has_unconfirmed_store.load(Relaxed)
    }

    fn run_locked(&self, operation: Box<dyn FnOnce() -> io::Result<()> + '_>) -> io::Result<()> {
        self.0.local.run_locked(operation)
    }
}

impl ObjectWriter for LocalWriter {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.writer.append_bytes(bytes)
    }

    fn commit_object(self: Box<Self>) -> io::Result<()> {
        // The mover must not rename an older copy over this one.
        let mut state = self.shared.state.lock();
        self.writer.commit_object()?;
        state.is_pass_due = true;
        self.shared.signal.notify_all();
        Ok(())
    }
}
