//! Measures the data directory, and deletes the oldest segment (H3).

use super::Log;
use super::base::BASE_FILE_NAME;
use crate::checksum::write_sealed_file;
use crate::error::LogResult;
use crate::segment::parse_segment_file_name;
use rampart_core::ledger::DiskUsage;
use rampart_types::Seal;
use std::{collections::BTreeMap, io};

impl Log {
    pub(super) fn measure_disk(&self) -> io::Result<DiskUsage> {
        let (mut usage, mut segments) = (DiskUsage::default(), BTreeMap::new());
        for (name, length) in self.disk.list_files()? {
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

    /// Removes the segment of `seal` from the log if it is the first one, and deletes all files up to
    /// its end. Returns `false` while a start would replay a part of it.
    pub(super) fn prune_segment(&self, seal: &Seal) -> LogResult<bool> {
        let write_base = || write_sealed_file(&*self.disk, BASE_FILE_NAME, &seal.last_position);
        let remove_files = || {
            let names = self.disk.list_names(&|it| parse_segment_file_name(it).is_some())?;
            let positions = names.iter().filter_map(|name| parse_segment_file_name(name));
            let mut positions = Vec::from_iter(positions.filter(|it| *it <= seal.last_position));
            positions.sort_unstable();
            positions.dedup();
            positions.into_iter().try_for_each(|it| self.segments.remove_segment(it, None))
        };
        Ok(self.remove_prefix(seal.last_position, write_base, remove_files)?)
    }
}
