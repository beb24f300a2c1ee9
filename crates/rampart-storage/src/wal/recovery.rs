//! Reads the write-ahead log at start (R1).

use super::{
    FILE_PREFIX, Segment, Wal, format_file_name,
    group::{GroupHeader, HEADER_BYTES, PayloadDecoder, StoredGroup, scan_groups},
};
use crate::{
    Disk,
    read_retries::retry_unreadable_pages,
    unreadable_pages::{PAGE_BYTES, ZeroFilledRead},
};
use rampart_core::protocol::{WalContents, WalRecord};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

/// The contents of all files of the write-ahead log.
#[derive(Default)]
struct StoredPool {
    file_count: u32,
    /// Intact or not, by sequence number.
    groups: Vec<StoredGroup>,
    /// The unreadable pages of each file that has any.
    unreadable_offsets: BTreeMap<u32, Vec<u64>>,
}

impl Wal {
    /// Returns the writer and all retained records.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        salt: u64,
        is_new: bool,
    ) -> io::Result<(Self, WalContents)> {
        Self::open_with_decoder(disk, salt, is_new, &|payload| borsh::from_slice(payload).ok())
    }

    /// Opens a log whose groups have the payloads of an earlier format. A group for which
    /// `decode_payload` returns `None` counts as corrupt.
    pub fn open_with_decoder(
        disk: Arc<dyn Disk>,
        salt: u64,
        is_new: bool,
        decode_payload: PayloadDecoder,
    ) -> io::Result<(Self, WalContents)> {
        let file_lengths: BTreeMap<u32, u64> = disk
            .list_selected_files(&|it| parse_file_name(it).is_some())?
            .iter()
            .filter_map(|(name, length)| Some((parse_file_name(name)?, *length)))
            .collect();
        let StoredPool { file_count, groups, unreadable_offsets } =
            read_pool(&*disk, &file_lengths, salt, decode_payload)?;
        let max_sequence = groups.last().map_or(0, |group| group.header.sequence);
        let (mut intact_groups, mut damaged_groups): (Vec<_>, Vec<_>) =
            groups.into_iter().partition(|group| group.records.is_some());
        let conflicting_sequence = remove_duplicates(&mut intact_groups);
        let last = intact_groups.last().map_or(GroupHeader::default(), |group| group.header);
        // A file that is restored from a backup can have these sequence numbers, but of another DAG.
        let find_epoch = |group: &StoredGroup| WalRecord::find_epoch(group.records.as_ref()?);
        let epoch = intact_groups.last().and_then(find_epoch);
        intact_groups.retain(|group| {
            group.header.sequence >= last.first_retained_sequence
                && find_epoch(group).zip(epoch).is_none_or(|(actual, last)| actual == last)
        });
        // A marker has no payload that a later write could complete, so it stays.
        damaged_groups.retain(|group| {
            group.header.sequence > last.sequence && group.header.payload_length > 0
        });

        // Each group is written after the previous one is durable, so only the last can be torn.
        let is_incomplete = last.is_incomplete
            || conflicting_sequence >= Some(last.first_retained_sequence)
            || (intact_groups.is_empty() && !is_new)
            || intact_groups.len() as u64 != last.retained_count
            || max_sequence > last.sequence + 1
            || can_hide_group(&unreadable_offsets, &intact_groups)
            || (0..last.file_count).any(|file_index| !file_lengths.contains_key(&file_index));

        let segments = collect_segments(&intact_groups);
        let mut wal = Self {
            disk,
            salt,
            epoch: intact_groups.iter().find_map(find_epoch),
            next_sequence: 1 + if is_incomplete { max_sequence } else { last.sequence },
            segments,
            active_file: None,
            file_count,
            recycled_files: Vec::new(),
            empty_files: Vec::new(),
            buffer: Vec::new(),
            appended_records: Vec::new(),
            failure: None,
            erasure_flag: Arc::default(),
            first_clean_sequence: 0,
            has_erasures: false,
        };
        match intact_groups.last() {
            Some(group) if is_incomplete == last.is_incomplete => {
                let file = wal.disk.open_file(&format_file_name(group.file_index))?;
                wal.active_file = Some((file, group.get_end_offset()));
            }
            // A new file leaves the evidence of the loss intact until the marker is durable.
            _ => {
                let file_index = wal.create_file()?;
                wal.start_segment(file_index, false)?;
                wal.write_group(&[], is_incomplete)?;
            }
        }
        // Erasing a torn header keeps a later partial write from completing that group.
        for group in damaged_groups {
            wal.overwrite_bytes(group.file_index, group.offset, &[0; HEADER_BYTES])?;
        }
        wal.rewrite_damaged_pages(&unreadable_offsets, &intact_groups)?;
        wal.collect_free_files(file_count, &file_lengths)?;
        wal.shrink_files()?;
        let contents = WalContents { records: collect_records(intact_groups), is_incomplete };
        Ok((wal, contents))
    }

    /// Keeps the damage that this start has tolerated from adding to later damage.
    fn rewrite_damaged_pages(
        &self,
        unreadable_offsets: &BTreeMap<u32, Vec<u64>>,
        groups: &[StoredGroup],
    ) -> io::Result<()> {
        for (&file_index, offsets) in unreadable_offsets {
            tracing::warn!(
                file = format_file_name(file_index),
                offset = offsets[0],
                "a page is unreadable"
            );
            for &offset in offsets {
                self.overwrite_bytes(file_index, offset, &[0; PAGE_BYTES])?;
            }
        }
        for (index, group) in groups.iter().enumerate() {
            // An earlier release has left no space for a trailer.
            let overlaps_trailer = |next: &StoredGroup| {
                next.file_index == group.file_index && next.offset < group.get_end_offset()
            };
            if let Some(trailer) = &group.restored_trailer
                && !groups.get(index + 1).is_some_and(overlaps_trailer)
            {
                let offset = group.offset + group.header.get_data_length() as u64;
                self.overwrite_bytes(group.file_index, offset, trailer)?;
            }
            if let Some((offset, page)) = &group.restored_page {
                let file = format_file_name(group.file_index);
                tracing::warn!(file, offset, "restored a damaged page from its parity");
                self.overwrite_bytes(group.file_index, *offset, &page[..])?;
            }
        }
        Ok(())
    }

    fn overwrite_bytes(&self, file_index: u32, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.disk.open_file(&format_file_name(file_index))?;
        file.write_at(offset, bytes)?;
        file.sync()
    }

    /// Adds the unused files below `file_count` to the pool, and recreates the missing ones.
    fn collect_free_files(
        &mut self,
        file_count: u32,
        file_lengths: &BTreeMap<u32, u64>,
    ) -> io::Result<()> {
        for file_index in 0..file_count {
            if self.segments.iter().any(|segment| segment.file_index == file_index) {
                continue;
            }
            match file_lengths.get(&file_index) {
                Some(0) => self.empty_files.push(file_index),
                Some(_) => self.recycled_files.push(file_index),
                None => {
                    self.disk.create_file(&format_file_name(file_index))?;
                    self.disk.sync_directory()?;
                    self.empty_files.push(file_index);
                }
            }
        }
        Ok(())
    }
}

/// Returns the durable contents of a file. The caller overwrites its unreadable pages.
fn read_file_uncached(disk: &dyn Disk, name: &str) -> io::Result<ZeroFilledRead> {
    // After a crash or a failed fsync, the page cache can hold bytes that the disk does not.
    let file = disk.open_file(name)?;
    let length = file.get_length()?;
    file.sync()?;
    file.evict_cache(0..length)?;
    let mut read = ZeroFilledRead::new(&*file, 0, length as usize)?;
    retry_unreadable_pages(disk, &*file, name, &mut read)?;
    file.evict_cache(0..length)?;
    Ok(read)
}

/// A file belongs to the pool if a header counts it, or if it directly follows the pool.
fn read_pool(
    disk: &dyn Disk,
    file_lengths: &BTreeMap<u32, u64>,
    salt: u64,
    decode_payload: PayloadDecoder,
) -> io::Result<StoredPool> {
    let (mut pool, mut min_sequence) = (StoredPool::default(), 0);
    for (&file_index, _) in file_lengths.iter().filter(|(_, length)| **length > 0) {
        let read = read_file_uncached(disk, &format_file_name(file_index))?;
        let groups = scan_groups(&read.bytes, file_index, salt, &mut min_sequence, decode_payload);
        pool.groups.extend(groups);
        pool.groups.retain(|group| group.header.sequence >= min_sequence);
        pool.unreadable_offsets.insert(file_index, read.unreadable_offsets);
    }
    pool.file_count = pool.groups.iter().map(|group| group.header.file_count).max().unwrap_or(0);
    while file_lengths.contains_key(&pool.file_count) {
        pool.file_count += 1;
    }
    pool.groups.retain(|group| group.file_index < pool.file_count);
    pool.unreadable_offsets
        .retain(|index, offsets| *index < pool.file_count && !offsets.is_empty());
    pool.groups.sort_by_key(|group| group.header.sequence);
    Ok(pool)
}

/// Returns whether a successor of the retained `groups` may be unreadable. It would follow the last
/// one or be in a free file, and its parity would restore a single page.
fn can_hide_group(unreadable_offsets: &BTreeMap<u32, Vec<u64>>, groups: &[StoredGroup]) -> bool {
    unreadable_offsets.iter().any(|(&file_index, offsets)| {
        let min_offset = match groups.iter().rposition(|group| group.file_index == file_index) {
            Some(index) if index + 1 < groups.len() => return false,
            // A group that an earlier release wrote has no trailer.
            Some(index) => groups[index].offset + groups[index].header.get_data_length() as u64,
            None => 0,
        };
        offsets.iter().filter(|offset| **offset >= min_offset).count() > 1
    })
}

/// Keeps one of the sorted `groups` for each sequence number, because a copy in a torn tail is no
/// loss and must not count in place of a lost group. Returns the highest sequence number whose
/// groups differ: the removed one may be the acknowledged one.
fn remove_duplicates(groups: &mut Vec<StoredGroup>) -> Option<u64> {
    let mut conflicting_sequence = None;
    groups.dedup_by(|group, retained| {
        let is_duplicate = group.header.sequence == retained.header.sequence;
        if is_duplicate && group.header != retained.header {
            conflicting_sequence = Some(group.header.sequence);
        }
        is_duplicate
    });
    conflicting_sequence
}

/// Returns the records of `groups`, with only the first of the `Epoch` records that end a group.
fn collect_records(groups: Vec<StoredGroup>) -> Vec<WalRecord> {
    let (mut records, mut has_epoch) = (Vec::new(), false);
    for mut group_records in groups.into_iter().filter_map(|group| group.records) {
        group_records.pop_if(|record| has_epoch && matches!(record, WalRecord::Epoch(_)));
        has_epoch |= WalRecord::find_epoch(&group_records).is_some();
        records.extend(group_records);
    }
    records
}

fn parse_file_name(name: &str) -> Option<u32> {
    let file_index = name.strip_prefix(FILE_PREFIX)?.parse().ok()?;
    (format_file_name(file_index) == name).then_some(file_index)
}

fn collect_segments(groups: &[StoredGroup]) -> VecDeque<Segment> {
    let collect_segment = |groups: &[StoredGroup]| {
        let mut segment = Segment {
            length: groups[groups.len() - 1].get_end_offset(),
            ..Segment::new(groups[0].file_index, groups[0].header.sequence)
        };
        groups
            .iter()
            .flat_map(|group| &group.records)
            .for_each(|records| segment.add_group(records));
        segment
    };
    groups
        .chunk_by(|left, right| left.file_index == right.file_index)
        .map(collect_segment)
        .collect()
}
