//! Measures the data directory, and deletes the oldest segment (H3).

use super::Log;
use super::base::BASE_FILE_NAME;
use crate::FileSizes;
use crate::checksum::write_sealed_file;
use crate::error::LogResult;
use crate::segment::{measure_segment_files, parse_segment_file_name};
use rampart_core::ledger::DiskUsage;
use rampart_types::Seal;
use std::{collections::BTreeMap, io};

impl Log {
    pub(super) fn measure_disk(&self) -> io::Result<DiskUsage> {
        let FileSizes { files, shard_bytes, table_bytes } = self.disk.measure_files()?;
        let used_bytes = shard_bytes + table_bytes;
        let mut usage = DiskUsage { used_bytes, shard_bytes, ..DiskUsage::default() };
        let mut segments = BTreeMap::new();
        for (name, length) in files {
            usage.used_bytes += length;
            if let Some(first_position) = parse_segment_file_name(&name) {
                *segments.entry(first_position).or_default() += length;
            } else if name.starts_with("shard-") {
                usage.shard_bytes += length;
            }
        }
        Ok(DiskUsage {
            segments: Vec::from_iter(segments),
            space: self.disk.measure_space()?,
            ..usage
        })
    }

    /// Measures the newest segment of `usage` again, and those that the log has started since.
    pub(super) fn update_disk_usage(&self, usage: &mut DiskUsage) -> io::Result<()> {
        let last_segment = usage.segments.pop();
        let (last_position, last_bytes) = last_segment.unwrap_or_default();
        let new_positions =
            self.segments.list_first_positions().into_iter().filter(|it| *it > last_position);
        usage.used_bytes -= last_bytes;
        for first_position in last_segment.map(|it| it.0).into_iter().chain(new_positions) {
            let byte_count = measure_segment_files(&*self.disk, first_position)?;
            usage.used_bytes += byte_count;
            usage.segments.push((first_position, byte_count));
        }
        usage.space = self.disk.measure_space()?;
        Ok(())
    }

    /// Removes the segment of `seal` from the log if it is the first one, and deletes the files of
    /// `usage` up to its end. Returns `false` while a start would replay a part of it.
    pub(super) fn prune_segment(&self, seal: &Seal, usage: &mut DiskUsage) -> LogResult<bool> {
        let write_base = || write_sealed_file(&*self.disk, BASE_FILE_NAME, &seal.last_position);
        let remove_files = || {
            let count = usage.segments.partition_point(|it| it.0 <= seal.last_position);
            usage.segments.drain(..count).try_for_each(|(first_position, byte_count)| {
                usage.used_bytes -= byte_count;
                self.segments.remove_segment(first_position, None)
            })
        };
        Ok(self.remove_prefix(seal.last_position, write_base, remove_files)?)
    }
}
