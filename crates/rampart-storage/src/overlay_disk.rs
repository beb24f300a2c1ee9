//! A copy-on-write view of a directory, on which a read-only log rebuilds its derived files.

use crate::disk::NameFilter;
use crate::unreadable_pages::PAGE_BYTES;
use crate::{Disk, DiskFile};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, btree_map};
use std::{io, ops::Range, sync::Arc};

const PAGE: u64 = PAGE_BYTES as u64;

/// Keeps all writes in memory. It removes no file, and renames only those that it has created.
pub(crate) struct OverlayDisk {
    base: Arc<dyn Disk>,
    overlays: Mutex<BTreeMap<String, Arc<RwLock<Overlay>>>>,
}

#[derive(Default)]
struct Overlay {
    /// Whether the file was created or truncated, so that the base has no effect.
    hides_base: bool,
    /// The end of the last written byte.
    length: u64,
    /// By offset.
    pages: BTreeMap<u64, Vec<u8>>,
}

struct OverlayFile {
    base: Option<Arc<dyn DiskFile>>,
    overlay: Arc<RwLock<Overlay>>,
}

impl OverlayDisk {
    pub fn new(base: Arc<dyn Disk>) -> Self {
        Self { base, overlays: Mutex::default() }
    }
}

impl Disk for OverlayDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let overlay = self.overlays.lock().entry(name.to_owned()).or_default().clone();
        let has_base = !overlay.read().hides_base;
        let base = has_base.then(|| self.base.open_file_read_only(name)).transpose()?;
        Ok(Arc::new(OverlayFile { base, overlay }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let overlay = Overlay { hides_base: true, ..Overlay::default() };
        self.overlays.lock().insert(name.to_owned(), Arc::new(overlay.into()));
        self.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut overlays = self.overlays.lock();
        let overlay = overlays.get(old_name).filter(|it| it.read().hides_base).cloned();
        overlays.insert(new_name.to_owned(), overlay.ok_or(io::ErrorKind::ReadOnlyFilesystem)?);
        overlays.remove(old_name);
        Ok(())
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.base.list_files()
    }

    fn list_selected_files(&self, is_selected: NameFilter) -> io::Result<BTreeMap<String, u64>> {
        self.base.list_selected_files(is_selected)
    }

    fn list_names(&self, is_selected: NameFilter) -> io::Result<Vec<String>> {
        self.base.list_names(is_selected)
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

impl OverlayFile {
    fn read_base(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.base.as_ref().map_or(Ok(Vec::new()), |base| base.read_at(offset, length))
    }
}

impl DiskFile for OverlayFile {
    fn get_length(&self) -> io::Result<u64> {
        let base_length = self.base.as_ref().map_or(Ok(0), |base| base.get_length())?;
        Ok(base_length.max(self.overlay.read().length))
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (mut bytes, overlay) = (self.read_base(offset, length)?, self.overlay.read());
        let written_length = overlay.length.saturating_sub(offset).min(length as u64);
        bytes.resize(bytes.len().max(written_length as usize), 0);
        let offsets = offset / PAGE * PAGE..offset + bytes.len() as u64;
        for (page_offset, page) in overlay.pages.range(offsets) {
            copy_overlap(page, *page_offset, &mut bytes, offset);
        }
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut overlay, end_offset) = (self.overlay.write(), offset + bytes.len() as u64);
        overlay.length = overlay.length.max(end_offset);
        for page_offset in (offset / PAGE * PAGE..end_offset).step_by(PAGE_BYTES) {
            let page = match overlay.pages.entry(page_offset) {
                btree_map::Entry::Occupied(slot) => slot.into_mut(),
                btree_map::Entry::Vacant(slot) => {
                    slot.insert(self.read_base(page_offset, PAGE_BYTES)?)
                }
            };
            page.resize(PAGE_BYTES, 0);
            copy_overlap(bytes, offset, page, page_offset);
        }
        Ok(())
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn evict_cache(&self, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

/// Copies the file offsets that both buffers cover.
fn copy_overlap(source: &[u8], source_offset: u64, target: &mut [u8], target_offset: u64) {
    let source = &source[target_offset.saturating_sub(source_offset) as usize..];
    let target = &mut target[source_offset.saturating_sub(target_offset) as usize..];
    let length = source.len().min(target.len());
    target[..length].copy_from_slice(&source[..length]);
}
