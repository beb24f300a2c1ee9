//! Remembers the last page of a file that only grows.
//!
//! An append must read that page. No test tells a bad sector from a long outage of the file, so the
//! writer replaces an unreadable page from this copy, which is right in both cases.

use crate::unreadable_pages::PAGE_BYTES;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const PAGE: u64 = PAGE_BYTES as u64;

#[derive(Default)]
pub(crate) struct LastPage {
    /// The offset after `bytes`. Reads of earlier bytes take no lock.
    end_offset: AtomicU64,
    /// The start of the page with `end_offset`.
    bytes: Mutex<Vec<u8>>,
}

impl LastPage {
    /// Takes the `bytes` that the file has at `offset`.
    pub fn record_bytes(&self, offset: u64, bytes: &[u8]) {
        let end_offset = offset + bytes.len() as u64;
        if bytes.is_empty() || end_offset <= self.end_offset.load(Relaxed) {
            return;
        }
        let mut page = self.bytes.lock();
        let (known_end, page_offset) = (self.end_offset.load(Relaxed), end_offset / PAGE * PAGE);
        let start_offset = known_end.max(page_offset);
        if known_end < end_offset && offset <= start_offset {
            page.truncate((start_offset - page_offset) as usize);
            page.extend_from_slice(&bytes[(start_offset - offset) as usize..]);
            self.end_offset.store(end_offset, Relaxed);
        }
    }

    /// Returns the page at `page_offset`, with zeros for its unknown bytes.
    pub fn build_page(&self, page_offset: u64) -> [u8; PAGE_BYTES] {
        let (bytes, mut page) = (self.bytes.lock(), [0; PAGE_BYTES]);
        if self.end_offset.load(Relaxed) / PAGE * PAGE == page_offset {
            page[..bytes.len()].copy_from_slice(&bytes);
        }
        page
    }
}
