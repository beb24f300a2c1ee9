//! Moves every shard to `shard_store_url`, or back to `data/` without that setting.

use super::{
    MOVING_SUFFIX, RECORD_FILE_NAME, Remote, SHARD_PREFIX, ShardLocations, Shared, add_url,
    format_moving_name,
};
use crate::stores::ownership::{OwnedStore, StoreOwner};
use crate::stores::transfer::{ObjectReader, copy_object};
use crate::stores::{RetryDelay, StoreReport, StoreUrl, UploadSettings};
use rampart_core::ledger::sealing::ShardStore;
use rampart_storage::checksum::write_sealed_file;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{collections::BTreeSet, io, sync::Arc};

/// An idle mover checks the store and `data/` this often.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// In between it reads the marker of a directory, or of a bucket, this often. An operator who has
/// replaced the store's disk must not see this member as `current`.
const DIRECTORY_MARKER_INTERVAL: Duration = Duration::from_secs(1);
const BUCKET_MARKER_INTERVAL: Duration = Duration::from_secs(5);
/// A new listing finds objects that others have deleted. It takes a request for 1,000 shards.
const LISTING_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A pass over an earlier store ends after this time, so that new shards do not fill `data/`.
const MAX_PASS_DURATION: Duration = Duration::from_secs(30);
const CONTROL_STATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ShardMover {
    shared: Arc<Shared>,
    url: Option<StoreUrl>,
    owner: StoreOwner,
    upload: UploadSettings,
    report: Arc<StoreReport>,
    /// The store of `url`, once it is claimed and recorded.
    target: Option<OwnedStore>,
    listed_at: Instant,
}

/// Returns whether `error` may concern only one object, as a bad sector or an archived object does.
fn is_object_unreadable(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied)
}

impl ShardMover {
    pub fn new(
        locations: &ShardLocations,
        url: Option<StoreUrl>,
        (owner, upload): (StoreOwner, UploadSettings),
        report: Arc<StoreReport>,
    ) -> Self {
        let shared = locations.0.clone();
        shared.is_target_unlisted.store(url.is_some(), Relaxed);
        Self { shared, url, owner, upload, report, target: None, listed_at: Instant::now() }
    }

    /// Never returns. An exit of the process at any point loses nothing.
    pub fn run(mut self) {
        let mut retry_delay = RetryDelay::default();
        loop {
            if retry_delay.handle_result(self.run_pass(), &self.report) {
                self.wait_for_pass();
            }
        }
    }

    /// Returns once a pass is due, or the marker of the configured store cannot be read.
    pub(super) fn wait_for_pass(&self) {
        let (shared, started_at) = (&self.shared, Instant::now());
        let interval = match self.url.as_ref().and_then(StoreUrl::get_directory) {
            Some(_) => DIRECTORY_MARKER_INTERVAL,
            None => BUCKET_MARKER_INTERVAL,
        };
        loop {
            let mut state = shared.state.lock();
            shared.signal.wait_while_for(&mut state, |it| !it.is_pass_due, interval);
            let is_due = state.is_pass_due || started_at.elapsed() >= CHECK_INTERVAL;
            drop(state);
            let is_failing =
                |it: &OwnedStore| shared.observe_request(it, it.check_marker()).is_err();
            if is_due || self.target.as_ref().is_some_and(is_failing) {
                return;
            }
        }
    }

    /// Moves what it can, and returns the first error.
    pub(super) fn run_pass(&mut self) -> io::Result<()> {
        self.shared.state.lock().is_pass_due = false;
        let target_result = self.forget_foreign_stores().and_then(|()| self.claim_target());
        let earlier_result = self.list_earlier_stores();
        self.shared.state.lock().is_started = true;
        self.shared.signal.notify_all();
        let names = self.list_unmoved_names()?;
        self.report.set_pending_count(names.len());
        target_result?;
        earlier_result?;
        let (started_at, mut result, mut pending_count) = (Instant::now(), Ok(()), names.len());
        for name in &names {
            match self.shared.run_exclusively(name, || self.move_shard(name)) {
                Ok(()) => pending_count -= 1,
                // One unreadable shard must not hold up the others.
                Err(error) if is_object_unreadable(&error) => result = Err(error),
                Err(error) => return Err(error),
            }
            self.report.set_pending_count(pending_count);
            if started_at.elapsed() > MAX_PASS_DURATION {
                tracing::info!(pending_count, "moving shards");
                self.shared.request_pass();
                break;
            }
        }
        result.and(self.forget_empty_stores()).and_then(|()| self.check_denied_objects())
    }

    /// Fails with the first object that a store still refuses to read. No repair replaces a spare, or a
    /// shard that the peers cannot decode, so only the operator can end that.
    fn check_denied_objects(&self) -> io::Result<()> {
        let names = self.shared.denied_names.lock().clone();
        for name in names {
            for holder in self.shared.find_holders(&name) {
                let (url, store) = holder?;
                store.objects.read_object(&name, 0..1).map_err(|error| {
                    add_url(
                        &url,
                        io::Error::new(error.kind(), format!("cannot read {name}: {error}")),
                    )
                })?;
            }
            self.shared.denied_names.lock().remove(&name);
        }
        Ok(())
    }

    fn get_target_marker(&self) -> Option<&str> {
        self.target.as_ref().map(|it| it.marker.as_str())
    }

    fn list_store(&self, url: &StoreUrl, marker: Option<&str>) -> io::Result<Remote> {
        let result = self.owner.claim_store(url, &self.upload, marker);
        // The listing can take minutes, and a restart must not wait for it.
        marker.inspect(|marker| self.shared.update_confirmation(marker, &result));
        let store = result?;
        let names = store.objects.list_objects(SHARD_PREFIX)?.into_iter().collect();
        Ok(Remote {
            url: url.clone(),
            marker: store.marker.clone(),
            listing: Ok((store, names)),
            has_failed: false,
            is_confirmed: true,
        })
    }

    /// Keeps `error` for the reads that need the store of `url`, unless that is listed.
    fn record_error(&self, url: &StoreUrl, error: io::Error) -> io::Error {
        for remote in self.shared.state.lock().remotes.iter_mut().filter(|it| it.url == *url) {
            remote.listing.as_mut().err().into_iter().for_each(|it| *it = error.to_string());
        }
        add_url(url, error)
    }

    /// Lists the configured store, and durably records it before it gets a shard.
    fn claim_target(&mut self) -> io::Result<()> {
        let Some(url) = &self.url else { return Ok(()) };
        if let Some(target) = &self.target
            && self.listed_at.elapsed() < LISTING_INTERVAL
        {
            return self
                .shared
                .observe_request(target, target.check_marker())
                .map_err(|error| add_url(url, error));
        }
        let state = self.shared.state.lock();
        let marker = state.remotes.iter().find(|it| it.url == *url).map(|it| it.marker.clone());
        drop(state);
        let mut remote =
            self.list_store(url, marker.as_deref()).map_err(|it| self.record_error(url, it))?;
        self.complete_copy(&mut remote).map_err(|error| add_url(url, error))?;
        let target = remote.listing.as_ref().ok().map(|(store, _)| store.clone());
        // An earlier URL with this marker is the same store, and a move would delete the only copy.
        self.update_remotes(|remotes| {
            remotes.retain(|it| it.marker != remote.marker);
            remotes.insert(0, remote);
        })?;
        (self.target, self.listed_at) = (target, Instant::now());
        self.shared.is_target_unlisted.store(false, Relaxed);
        Ok(())
    }

    /// Adds the shards that `remote` lacks from another URL with its marker, which it is about to replace.
    /// An operator's copy of a store can be incomplete or older. A URL that does not answer was moved.
    fn complete_copy(&self, remote: &mut Remote) -> io::Result<()> {
        let state = self.shared.state.lock();
        let earlier =
            state.remotes.iter().find(|it| it.marker == remote.marker && it.url != remote.url);
        let earlier_url = earlier.map(|it| it.url.clone());
        drop(state);
        let source = earlier_url.and_then(|it| it.open_store(None).ok());
        let (Some(source), Ok((target, names))) = (source, &mut remote.listing) else {
            return Ok(());
        };
        let source = OwnedStore { objects: source, marker: target.marker.clone() };
        let listing =
            source.check_marker().and_then(|()| source.objects.list_objects(SHARD_PREFIX));
        let mut missing_names = listing.unwrap_or_default();
        missing_names.retain(|it| !names.contains(it));
        while let Some(name) = missing_names.pop() {
            self.report.set_pending_count(missing_names.len() + 1);
            let reader = ObjectReader::new(source.objects.clone(), &name);
            match copy_object(reader, &target.objects, &name) {
                Err(error) if is_object_unreadable(&error) => {
                    tracing::warn!(name, %error, "cannot copy a shard; peers will repair it")
                }
                result => _ = names.insert(result.map(|()| name)?),
            }
        }
        Ok(())
    }

    fn list_earlier_stores(&self) -> io::Result<()> {
        let state = self.shared.state.lock();
        let is_due = |it: &&Remote| it.listing.is_err() && Some(&it.url) != self.url.as_ref();
        let remotes = state.remotes.iter().filter(is_due);
        let remotes: Vec<_> = remotes.map(|it| (it.url.clone(), it.marker.clone())).collect();
        drop(state);
        remotes.into_iter().try_for_each(|(url, marker)| {
            let listed = self.list_store(&url, Some(&marker)).map_err(|error| {
                io::Error::other(format!("the earlier store {}", self.record_error(&url, error)))
            })?;
            let mut state = self.shared.state.lock();
            if let Some(remote) = state.remotes.iter_mut().find(|it| it.marker == marker) {
                *remote = listed;
                self.shared.advance_revision(&mut state);
            }
            Ok(())
        })
    }

    fn update_remotes(&self, update: impl FnOnce(&mut Vec<Remote>)) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        update(&mut state.remotes);
        self.shared.advance_revision(&mut state);
        let rows: Vec<_> = state.remotes.iter().map(|it| (it.url.as_str(), &it.marker)).collect();
        write_sealed_file(&*self.shared.disk, RECORD_FILE_NAME, &rows)
    }

    /// A copy of another server's `data/` lists the stores of that server.
    fn forget_foreign_stores(&self) -> io::Result<()> {
        let is_foreign = |it: &Remote| self.owner.check_marker(&it.marker).is_err();
        self.forget_stores(is_foreign, "the earlier shard store is another server's, and not used")
    }

    fn forget_empty_stores(&self) -> io::Result<()> {
        let is_empty = |it: &Remote| {
            Some(it.marker.as_str()) != self.get_target_marker()
                && it.listing.as_ref().is_ok_and(|(_, names)| names.is_empty())
        };
        self.forget_stores(is_empty, "the earlier shard store is empty, and no longer used")
    }

    fn forget_stores(&self, is_unused: impl Fn(&Remote) -> bool, message: &str) -> io::Result<()> {
        if !self.shared.state.lock().remotes.iter().any(&is_unused) {
            return Ok(());
        }
        self.update_remotes(|remotes| {
            for Remote { url, .. } in remotes.extract_if(.., |it| is_unused(it)) {
                tracing::info!(%url, "{message}");
            }
        })
    }

    /// Returns the shards in `data/` first.
    fn list_unmoved_names(&self) -> io::Result<Vec<String>> {
        let local_names = match self.url {
            Some(_) => self.shared.list_local_names(SHARD_PREFIX)?,
            None => {
                let is_moving =
                    |it: &str| it.starts_with(SHARD_PREFIX) && it.ends_with(MOVING_SUFFIX);
                let names = self.shared.disk.list_names(&is_moving)?;
                names
                    .iter()
                    .filter_map(|it| it.strip_suffix(MOVING_SUFFIX))
                    .map(String::from)
                    .collect()
            }
        };
        let earlier_names = self.shared.select_remotes(|url, _, names| {
            if Some(url) == self.url.as_ref() { BTreeSet::new() } else { names - &local_names }
        });
        let earlier_names: BTreeSet<_> = earlier_names.into_iter().flatten().flatten().collect();
        Ok(local_names.into_iter().chain(earlier_names).collect())
    }

    fn has_local_file(&self, name: &str) -> io::Result<bool> {
        Ok(self.shared.local.read_object(name, 0..0)?.is_some())
    }

    fn move_shard(&self, name: &str) -> io::Result<()> {
        let (shared, moving_name) = (&self.shared, &format_moving_name(name));
        if !self.has_local_file(name)? && !self.has_local_file(moving_name)? {
            let mut holders =
                shared.find_holders(name).into_iter().collect::<io::Result<Vec<_>>>()?;
            let Some((url, store)) = holders.pop() else { return Ok(()) };
            let source = ObjectReader::new(store.objects.clone(), name);
            let result = copy_object(source, &shared.reserving_local, moving_name);
            match result.or_else(|error| shared.local.remove_object(moving_name).and(Err(error))) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    store.check_marker().map_err(|error| add_url(&url, error))?;
                    shared.set_stored(&store, name, false);
                    return Ok(());
                }
                Err(error) => return Err(add_url(&url, error)),
                Ok(()) => shared.observe_request(&store, Ok(()))?,
            }
        }
        if self.has_local_file(name)? {
            shared.disk.rename_file(name, moving_name)?;
            shared.disk.sync_directory()?;
        }
        if self.has_stored_copy_of_lost_stripe(name)? {
            tracing::info!(name, "the store keeps its shard, because that in data/ lacks a stripe");
            shared.request_pass();
            return shared.local.remove_object(moving_name);
        }
        let Some((target, url)) = self.target.as_ref().zip(self.url.as_ref()) else {
            self.restore_local_name(name)?;
            return shared.remove_remote_copies(name, None);
        };
        if self.has_better_copy(target, name).map_err(|error| add_url(url, error))? {
            tracing::info!(
                name,
                "the store keeps its shard, because that in data/ is another member's"
            );
            shared.set_stored(target, name, true);
            return shared.local.remove_object(moving_name);
        }
        // The object may exist although the copy fails, and a removal must then find it.
        shared.set_stored(target, name, true);
        let source = ObjectReader::new(shared.local.clone(), moving_name);
        let result =
            copy_object(source, &target.objects, name).and_then(|()| target.check_marker());
        result.map_err(|error| add_url(url, error))?;
        shared.remove_remote_copies(name, Some(&target.marker))?;
        shared.local.remove_object(moving_name)
    }

    /// Returns whether a store has a stripe for which `NAME.moving` has zeros, as after a repair while that
    /// store was given up. The next repair adds the stripes that only `NAME.moving` has.
    fn has_stored_copy_of_lost_stripe(&self, name: &str) -> io::Result<bool> {
        let local =
            ShardStore { shards: self.shared.local.clone(), tables: self.shared.local.clone() };
        for holder in self.shared.find_holders(name) {
            let (url, store) = holder?;
            let result = local.lacks_stripe_of(&format_moving_name(name), (store.objects, name));
            if result.map_err(|error| add_url(&url, error))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `target` has a shard `name` with more of this server's fragment indexes than
    /// `NAME.moving`, as after a start on a copy of another member's data directory.
    fn has_better_copy(&self, target: &OwnedStore, name: &str) -> io::Result<bool> {
        let shared = &self.shared;
        if !shared.find_holders(name).iter().flatten().any(|it| it.1.marker == target.marker) {
            return Ok(false);
        }
        let stored = match ShardStore::read_header(&*target.objects, name) {
            Err(error) if is_object_unreadable(&error) => Vec::new(),
            result => result?.unwrap_or_default(),
        };
        let local =
            ShardStore::read_header(&*shared.local, &format_moving_name(name))?.unwrap_or_default();
        if stored.iter().all(|index| local.contains(index)) {
            return Ok(false);
        }
        let own_indexes = loop {
            match shared.certified.list_own_indexes() {
                Some(indexes) => break indexes,
                None => std::thread::sleep(CONTROL_STATE_POLL_INTERVAL),
            }
        };
        let count_own = |it: &[u16]| it.iter().filter(|index| own_indexes.contains(index)).count();
        Ok(own_indexes.is_empty() || count_own(&stored) > count_own(&local))
    }

    /// Renames `NAME.moving` to `NAME`, unless a newer shard has that name.
    fn restore_local_name(&self, name: &str) -> io::Result<()> {
        let (shared, moving_name) = (&self.shared, &format_moving_name(name));
        // An import commits in another process.
        shared.local.run_locked(Box::new(|| {
            let mut state = shared.state.lock();
            state.move_count += 1;
            match self.has_local_file(name)? {
                true => shared.local.remove_object(moving_name)?,
                false => shared.disk.rename_file(moving_name, name)?,
            }
            shared.disk.sync_directory()
        }))
    }
}
