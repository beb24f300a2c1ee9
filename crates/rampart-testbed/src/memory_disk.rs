//! A deterministic in-memory [`Disk`] with injectable faults.

use parking_lot::Mutex;
use rampart_storage::{Disk, DiskFile, NameFilter};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range, sync::Arc, time::Duration};

/// The unit in which a power loss drops or keeps parts of a write.
const SECTOR_BYTES: usize = 512;
/// The unit in which a file becomes unreadable.
const PAGE_BYTES: u64 = 4096;

type Inode = Arc<Mutex<FileContents>>;

/// A simulated directory. Clones refer to the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct DiskState {
    files: BTreeMap<String, Inode>,
    synced_files: BTreeMap<String, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
    operation_count: u64,
    sync_count: u64,
    listing_count: u64,
    read_count: u64,
    prefetch_count: u64,
    read_bytes: u64,
    written_bytes: u64,
    first_failing_operation: Option<u64>,
    capacity_bytes: Option<u64>,
    is_read_only: bool,
    refused_name_prefix: Option<String>,
    /// The creation of a file with this prefix lets this many more operations succeed.
    failure_trigger: Option<(String, u64)>,
}

/// One atomic directory operation: a creation, a removal, or both for a rename.
struct DirectoryChange {
    removed_name: Option<String>,
    added_file: Option<(String, Inode)>,
}

#[derive(Default)]
struct FileContents {
    bytes: Vec<u8>,
    unsynced_changes: Vec<FileChange>,
    unreadable_pages: BTreeSet<u64>,
    /// All reads fail until the retry delays add up to this.
    outage_duration: Duration,
}

/// An unsynced modification, with what is needed to undo it.
struct FileChange {
    offset: usize,
    old_bytes: Vec<u8>,
    old_length: usize,
    /// The length of a write, or `None` if the file was resized to `offset`.
    written_length: Option<usize>,
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
}

impl MemoryDisk {
    /// Returns an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Keeps an arbitrary part of all unsynced changes, chosen by `seed`, and clears any failure.
    /// A write survives whole, not at all, torn, zeroed or with holes.
    pub fn cut_power(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        for change in state.unsynced_changes.drain(..) {
            if random.random() {
                change.apply(&mut state.synced_files);
            }
        }
        // New inodes detach the handles that were open before the power loss.
        for inode in state.synced_files.values_mut() {
            let (bytes, unreadable_pages) = inode.lock().cut_power(&mut random);
            *inode = create_inode(bytes, unreadable_pages);
        }
        state.files = state.synced_files.clone();
        state.first_failing_operation = None;
    }

    /// Lets `operation_count` more modifying operations (syncs included) succeed. All later ones
    /// fail until [`Self::cut_power`] or [`Self::clear_failure`].
    pub fn fail_after(&self, operation_count: u64) {
        let mut state = self.0.lock();
        state.first_failing_operation = Some(state.operation_count.saturating_add(operation_count));
    }

    /// Calls [`Self::fail_after`] just before the next creation of a file whose name starts with `prefix`.
    pub fn fail_after_creation(&self, prefix: &str, operation_count: u64) {
        self.0.lock().failure_trigger = Some((prefix.into(), operation_count));
    }

    /// Cancels [`Self::fail_after`] and keeps unsynced changes, as after a process crash.
    pub fn clear_failure(&self) {
        self.0.lock().first_failing_operation = None;
    }

    /// Returns the number of modifying operations attempted so far.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Returns the number of syncs of files and of the directory.
    pub fn get_sync_count(&self) -> u64 {
        self.0.lock().sync_count
    }

    /// Returns the number of listings of the directory.
    pub fn get_listing_count(&self) -> u64 {
        self.0.lock().listing_count
    }

    /// Returns the number of successful reads.
    pub fn get_read_count(&self) -> u64 {
        self.0.lock().read_count
    }

    /// Returns the number of announced reads.
    pub fn get_prefetch_count(&self) -> u64 {
        self.0.lock().prefetch_count
    }

    /// Returns the total length of all successful reads.
    pub fn get_read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    /// Returns the total length of all writes.
    pub fn get_written_bytes(&self) -> u64 {
        self.0.lock().written_bytes
    }

    /// Limits the total length of all files. A write that exceeds it is partial and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Inverts one bit of a file.
    ///
    /// # Panics
    /// If the file or the bit does not exist.
    pub fn flip_bit(&self, name: &str, bit_index: u64) {
        self.0.lock().files[name].lock().bytes[(bit_index / 8) as usize] ^= 1 << (bit_index % 8);
    }

    /// Makes reads and partial writes of the page at `offset` fail, until it is written whole.
    ///
    /// # Panics
    /// If the file does not exist.
    pub fn make_unreadable(&self, name: &str, offset: u64) {
        self.0.lock().files[name].lock().unreadable_pages.insert(offset / PAGE_BYTES);
    }

    /// Makes all reads and partial page writes of the existing files with `name_prefix` fail, until the delays of
    /// [`Disk::wait_before_retry`] add up to `duration`.
    pub fn set_read_outage(&self, name_prefix: &str, duration: Duration) {
        for (_, inode) in self.0.lock().files.iter().filter(|it| it.0.starts_with(name_prefix)) {
            inode.lock().outage_duration = duration;
        }
    }

    /// Makes the creation of files with `name_prefix` fail, as if those were on a full volume.
    pub fn refuse_new_files(&self, name_prefix: Option<&str>) {
        self.0.lock().refused_name_prefix = name_prefix.map(str::to_owned);
    }

    /// Makes every modification fail, and every open for writing, as after `errors=remount-ro`.
    pub fn make_read_only(&self) {
        self.0.lock().is_read_only = true;
    }

    /// Inverts a random bit of a random non-empty file, and returns the file's name. In the
    /// write-ahead log it inverts that bit of the next page too, which the parity cannot restore.
    pub fn flip_random_bit(&self, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut files: Vec<_> = self.list_files().ok()?.into_iter().collect();
        files.retain(|(_, length)| *length > 0);
        let (name, length) = files.get(random.random_range(0..files.len().max(1)))?;
        let bit_index = random.random_range(0..8 * length);
        let bit_indexes = (bit_index..8 * length).step_by(8 * PAGE_BYTES as usize);
        let page_count = if name.starts_with("wal-") { 2 } else { random.random_range(1..=2) };
        bit_indexes.take(page_count).for_each(|index| self.flip_bit(name, index));
        Some(name.clone())
    }

    /// Returns an independent, fully synced backup of the current contents.
    pub fn copy(&self) -> Self {
        let copy_file = |(name, inode): (&String, &Inode)| {
            let contents = inode.lock();
            (name.clone(), create_inode(contents.bytes.clone(), contents.unreadable_pages.clone()))
        };
        let files: BTreeMap<_, _> = self.0.lock().files.iter().map(copy_file).collect();
        let state = DiskState { synced_files: files.clone(), files, ..DiskState::default() };
        Self(Arc::new(Mutex::new(state)))
    }
}

impl DiskState {
    fn begin_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        self.check_writable()?;
        match self.first_failing_operation {
            Some(index) if self.operation_count > index => {
                Err(io::Error::other(format!("injected failure from operation {index}")))
            }
            _ => Ok(()),
        }
    }

    fn check_writable(&self) -> io::Result<()> {
        if self.is_read_only { Err(io::ErrorKind::ReadOnlyFilesystem.into()) } else { Ok(()) }
    }

    fn get_inode(&self, name: &str) -> io::Result<Inode> {
        let inode = self.files.get(name).cloned();
        inode.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file {name}")))
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    fn change_directory(&mut self, removed_name: Option<&str>, added_file: Option<(&str, Inode)>) {
        let change = DirectoryChange {
            removed_name: removed_name.map(str::to_owned),
            added_file: added_file.map(|(name, inode)| (name.to_owned(), inode)),
        };
        change.apply(&mut self.files);
        self.unsynced_changes.push(change);
    }
}

impl DirectoryChange {
    fn apply(&self, files: &mut BTreeMap<String, Inode>) {
        if let Some(name) = &self.removed_name {
            files.remove(name);
        }
        files.extend(self.added_file.clone());
    }
}

impl FileContents {
    fn check_readable(&self, range: Range<u64>) -> io::Result<()> {
        // Bytes beyond the end of a file need no read from the device.
        if !self.outage_duration.is_zero() && range.start < range.end.min(self.bytes.len() as u64) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "injected read outage"));
        }
        let is_read = |page: &&u64| {
            (*page * PAGE_BYTES).max(range.start)
                < ((*page + 1) * PAGE_BYTES).min(range.end).min(self.bytes.len() as u64)
        };
        self.unreadable_pages.iter().find(is_read).map_or(Ok(()), |page| {
            Err(io::Error::new(io::ErrorKind::InvalidData, format!("page {page} is unreadable")))
        })
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let (start, end) = (offset as u64, (offset + bytes.len()) as u64);
        let pages = start / PAGE_BYTES..end.div_ceil(PAGE_BYTES);
        self.check_readable(pages.start * PAGE_BYTES..start)?;
        self.check_readable(end..pages.end * PAGE_BYTES)?;
        self.unreadable_pages.retain(|page| !pages.contains(page));
        self.record_change(offset, Some(bytes.len()));
        write_extending(&mut self.bytes, offset, bytes);
        Ok(())
    }

    fn resize(&mut self, length: usize) {
        self.unreadable_pages.retain(|page| page * PAGE_BYTES < length as u64);
        self.record_change(length, None);
        self.bytes.resize(length, 0);
    }

    fn record_change(&mut self, offset: usize, written_length: Option<usize>) {
        let old_bytes = read_clamped(&self.bytes, offset, written_length.unwrap_or(usize::MAX));
        let old_length = self.bytes.len();
        self.unsynced_changes.push(FileChange { offset, old_bytes, old_length, written_length });
    }

    /// Undoes all unsynced changes, redoes parts of them, and moves the result out.
    fn cut_power(&mut self, random: &mut ChaCha8Rng) -> (Vec<u8>, BTreeSet<u64>) {
        let Self { mut bytes, unsynced_changes, unreadable_pages, .. } = std::mem::take(self);
        let mut redo_log = Vec::new();
        for change in unsynced_changes.into_iter().rev() {
            let new_bytes =
                change.written_length.map(|length| read_clamped(&bytes, change.offset, length));
            write_extending(&mut bytes, change.offset, &change.old_bytes);
            bytes.resize(change.old_length, 0);
            redo_log.push((change.offset, new_bytes));
        }
        for (offset, new_bytes) in redo_log.into_iter().rev() {
            match new_bytes {
                Some(new_bytes) => redo_write_partially(&mut bytes, offset, new_bytes, random),
                None if random.random() => bytes.resize(offset, 0),
                None => {}
            }
        }
        (bytes, unreadable_pages)
    }
}

fn redo_write_partially(
    bytes: &mut Vec<u8>,
    offset: usize,
    mut new_bytes: Vec<u8>,
    random: &mut ChaCha8Rng,
) {
    match random.random_range(0..5) {
        0 => return,
        1 => new_bytes.truncate(random.random_range(0..=new_bytes.len())),
        2 => new_bytes.fill(0),
        3 => {
            for (index, sector) in new_bytes.chunks_mut(SECTOR_BYTES).enumerate() {
                if random.random() {
                    let mut old_sector =
                        read_clamped(bytes, offset + index * SECTOR_BYTES, sector.len());
                    old_sector.resize(sector.len(), 0);
                    sector.copy_from_slice(&old_sector);
                }
            }
        }
        _ => {}
    }
    write_extending(bytes, offset, &new_bytes);
}

fn create_inode(bytes: Vec<u8>, unreadable_pages: BTreeSet<u64>) -> Inode {
    Arc::new(Mutex::new(FileContents { bytes, unreadable_pages, ..FileContents::default() }))
}

fn read_clamped(bytes: &[u8], offset: usize, length: usize) -> Vec<u8> {
    let rest = bytes.get(offset..).unwrap_or_default();
    rest[..length.min(rest.len())].to_vec()
}

fn write_extending(bytes: &mut Vec<u8>, offset: usize, new_bytes: &[u8]) {
    bytes.resize(offset.max(bytes.len()), 0);
    let (overwriting, appended) = new_bytes.split_at(new_bytes.len().min(bytes.len() - offset));
    bytes[offset..][..overwriting.len()].copy_from_slice(overwriting);
    bytes.extend_from_slice(appended);
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.lock().check_writable()?;
        self.open_file_read_only(name)
    }

    fn open_file_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode: self.0.lock().get_inode(name)? }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let trigger = self.0.lock().failure_trigger.take_if(|it| name.starts_with(&it.0));
        trigger.inspect(|(_, operation_count)| self.fail_after(*operation_count));
        let mut state = self.0.lock();
        state.begin_operation()?;
        if state.refused_name_prefix.as_ref().is_some_and(|prefix| name.starts_with(prefix)) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        match state.files.get(name) {
            Some(inode) => inode.lock().resize(0),
            None => state.change_directory(None, Some((name, Inode::default()))),
        }
        drop(state);
        self.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode = state.get_inode(old_name)?;
        state.change_directory(Some(old_name), Some((new_name, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.get_inode(name)?;
        state.change_directory(Some(name), None);
        Ok(())
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.list_selected_files(&|_| true)
    }

    fn list_selected_files(&self, is_selected: NameFilter) -> io::Result<BTreeMap<String, u64>> {
        let mut state = self.0.lock();
        state.listing_count += 1;
        let files = state.files.iter().filter(|(name, _)| is_selected(name));
        Ok(files.map(|(name, inode)| (name.clone(), inode.lock().bytes.len() as u64)).collect())
    }

    fn list_names(&self, is_selected: NameFilter) -> io::Result<Vec<String>> {
        let mut state = self.0.lock();
        state.listing_count += 1;
        Ok(state.files.keys().filter(|name| is_selected(name)).cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.begin_operation()?;
        state.sync_count += 1;
        state.unsynced_changes.drain(..).for_each(|change| change.apply(&mut state.synced_files));
        Ok(())
    }

    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        let state = self.0.lock();
        Ok(state.capacity_bytes.map(|it| (it.saturating_sub(state.get_used_bytes()), it)))
    }

    fn wait_before_retry(&self, delay: Duration) {
        for mut contents in self.0.lock().files.values().map(|inode| inode.lock()) {
            contents.outage_duration = contents.outage_duration.saturating_sub(delay);
        }
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let contents = self.inode.lock();
        contents.check_readable(offset..offset.saturating_add(length as u64))?;
        let bytes = read_clamped(&contents.bytes, offset as usize, length);
        drop(contents);
        let mut state = self.disk.0.lock();
        state.read_count += 1;
        state.read_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    fn prefetch_range(&self, _range: Range<u64>) {
        self.disk.0.lock().prefetch_count += 1;
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.begin_operation()?;
        let free_bytes = state
            .capacity_bytes
            .map_or(u64::MAX, |capacity| capacity.saturating_sub(state.get_used_bytes()));
        let max_length = self.get_length()?.saturating_add(free_bytes).saturating_sub(offset);
        let length = max_length.min(bytes.len() as u64) as usize;
        state.written_bytes += length as u64;
        if length > 0 {
            self.inode.lock().write(offset as usize, &bytes[..length])?;
        }
        if length < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.0.lock().begin_operation()?;
        self.inode.lock().resize(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.0.lock().begin_operation()?;
        self.disk.0.lock().sync_count += 1;
        self.inode.lock().unsynced_changes.clear();
        Ok(())
    }

    fn evict_cache(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}
