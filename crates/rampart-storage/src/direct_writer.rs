//! Writes that bypass the page cache, on Linux. See `journal/event-cost.md`.

use memmap2::{Advice, MmapMut};
use rustix::fs::{Mode, OFlags};
use std::{
    cell::RefCell,
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
};

const PAGE_BYTES: u64 = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A shorter write does not justify a resident huge page.
const MIN_WRITE_BYTES: u64 = 128 << 10;
/// The size limit of one system call. The buffer is resident only as far as it is used.
const BUFFER_BYTES: usize = 2 * HUGE_PAGE_BYTES;

thread_local! {
    /// Physically contiguous, because a virtual disk can spend more time on each separate page of a
    /// request than on its bytes.
    static BUFFER: RefCell<Option<MmapMut>> = const { RefCell::new(None) };
}

/// A second descriptor of a file, with `O_DIRECT`.
pub(crate) struct DirectWriter(File);

impl DirectWriter {
    /// Returns `None` if `file` is read-only, or its file system has no direct I/O.
    pub fn open(file: &File) -> Option<Self> {
        rustix::fs::fcntl_getfl(file).ok().filter(|flags| flags.contains(OFlags::RDWR))?;
        let flags = OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        Some(Self(rustix::fs::open(path, flags, Mode::empty()).ok()?.into()))
    }

    /// Returns whether a write of `parts` at `offset` is aligned, and long enough.
    pub fn is_suitable(offset: u64, parts: &[&[u8]]) -> bool {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        length >= MIN_WRITE_BYTES && (offset | length).is_multiple_of(PAGE_BYTES)
    }

    /// Writes the concatenation of `parts`. Fails with [`io::ErrorKind::InvalidInput`] if the device
    /// needs another alignment.
    pub fn write_parts(&self, mut offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        BUFFER.with_borrow_mut(|mapping| {
            let mapping = match mapping {
                Some(mapping) => mapping,
                None => mapping.insert(allocate_mapping()?),
            };
            let start = mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
            let (buffer, mut length) = (&mut mapping[start..][..BUFFER_BYTES], 0);
            for mut part in parts.iter().copied() {
                while !part.is_empty() {
                    let piece;
                    (piece, part) = part.split_at(part.len().min(BUFFER_BYTES - length));
                    buffer[length..][..piece.len()].copy_from_slice(piece);
                    length += piece.len();
                    if length == BUFFER_BYTES {
                        self.0.write_all_at(buffer, offset)?;
                        (offset, length) = (offset + BUFFER_BYTES as u64, 0);
                    }
                }
            }
            self.0.write_all_at(&buffer[..length], offset)
        })
    }
}

fn allocate_mapping() -> io::Result<MmapMut> {
    let mapping = MmapMut::map_anon(BUFFER_BYTES + HUGE_PAGE_BYTES)?;
    // Without transparent huge pages, the writes are only slower.
    let _ = mapping.advise(Advice::HugePage);
    Ok(mapping)
}
