//! The redundancy that restores any one page of a group.
//!
//! It is a checksum of each page, which locates the damage, followed by the XOR of all pages.

use crate::{checksum::compute_checksum, unreadable_pages::PAGE_BYTES};

pub(super) type Page = [u8; PAGE_BYTES];

/// Returns the length of [`compute_parity`] for `page_count` pages.
pub(super) fn get_parity_length(page_count: usize) -> usize {
    page_count * size_of::<u32>() + PAGE_BYTES
}

pub(super) fn compute_parity(pages: &[Page]) -> Vec<u8> {
    let (mut bytes, mut sum) =
        (Vec::with_capacity(get_parity_length(pages.len())), [0; PAGE_BYTES]);
    for page in pages {
        bytes.extend(compute_checksum(page, 0).to_le_bytes());
        xor_page(&mut sum, page);
    }
    bytes.extend(sum);
    bytes
}

/// Returns the index and the contents of the damaged page, if exactly one is damaged. The caller
/// verifies the result, because `parity` may be damaged too.
pub(super) fn restore_page(pages: &[Page], parity: &[u8]) -> Option<(usize, Page)> {
    let (checksums, sum) = parity.split_last_chunk::<PAGE_BYTES>()?;
    let (mut sum, mut damaged_index) = (*sum, None);
    for (index, (page, checksum)) in pages.iter().zip(checksums.as_chunks().0).enumerate() {
        if compute_checksum(page, 0) == u32::from_le_bytes(*checksum) {
            xor_page(&mut sum, page);
        } else if damaged_index.replace(index).is_some() {
            return None;
        }
    }
    Some((damaged_index?, sum))
}

fn xor_page(sum: &mut Page, page: &Page) {
    sum.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
}
