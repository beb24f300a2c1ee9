//! Records the newest durable state, in two files that take turns.
//!
//! A commit without entries is stored only here, so it takes no lasting space. After a commit with
//! entries the record gets no sync of its own. It can thus be old, but never ahead of an intact log,
//! and so it exposes a truncated one.

use crate::checksum::{SEAL_BYTES, compute_file_seed, read_file, seal_value, unseal_value};
use crate::disk::open_or_create_file;
use crate::unreadable_pages::PAGE_BYTES;
use crate::{Disk, DiskFile};
use borsh::BorshDeserialize;
use rampart_types::{CertifiedState, CommitIndex};
use std::{io, sync::Arc};

const FILE_NAMES: [&str; 2] = ["head-0", "head-1"];
/// A read can overlap the write of a running server.
const READ_ATTEMPT_COUNT: usize = 3;

/// `None` before the first commit.
type Head = Option<Arc<CertifiedState>>;

pub(super) fn get_commit_index(head: &Head) -> CommitIndex {
    head.as_ref().map(|it| it.certificate.checkpoint.commit_index).unwrap_or_default()
}

/// The contents of both files, with `None` for a missing or corrupt one.
pub(super) struct HeadRecords([Option<Head>; 2]);

impl HeadRecords {
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let [first, second] = FILE_NAMES.map(|name| {
            (0..READ_ATTEMPT_COUNT).find_map(|_| read_record(disk, name).transpose()).transpose()
        });
        Ok(Self([first?, second?]))
    }

    pub fn get_newest(&self) -> Head {
        self.0.iter().flatten().max_by_key(|head| get_commit_index(head)).cloned().flatten()
    }

    pub fn find_damaged_name(&self) -> Option<&'static str> {
        self.0.iter().position(Option::is_none).map(|index| FILE_NAMES[index])
    }
}

/// Ignores the padding after the sealed value.
fn read_record(disk: &dyn Disk, name: &str) -> io::Result<Option<Head>> {
    let bytes = read_file(disk, name)?;
    let mut rest = bytes.get(1..).unwrap_or_default();
    let length = Head::deserialize(&mut rest).map(|_| bytes.len() - 1 - rest.len() + SEAL_BYTES);
    Ok(length.ok().and_then(|it| unseal_value(bytes.get(..it)?, compute_file_seed(name))))
}

pub(super) struct HeadFile {
    files: [Arc<dyn DiskFile>; 2],
    /// The file with the older record.
    next_file_index: usize,
}

impl HeadFile {
    /// Makes both files durable and intact.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, HeadRecords)> {
        let [first, second] = FILE_NAMES.map(|name| {
            // After a failed fsync, the page cache can hold bytes that the disk does not.
            let file = open_or_create_file(disk, name)?;
            file.sync()?;
            file.evict_cache(0..file.get_length()?).map(|()| file)
        });
        let mut this = Self { files: [first?, second?], next_file_index: 0 };
        let records = HeadRecords::read(disk)?;
        let newest = records.get_newest();
        for index in (0..2).filter(|index| records.0[*index].is_none()) {
            this.next_file_index = index;
            this.write_record(&newest)?.sync()?;
            disk.sync_directory()?;
        }
        this.next_file_index = usize::from(records.0[0].as_ref() == Some(&newest));
        Ok((this, records))
    }

    /// Overwrites the older record, and returns its file.
    pub fn write_record(&mut self, head: &Head) -> io::Result<&dyn DiskFile> {
        let index = self.next_file_index;
        self.next_file_index = 1 - index;
        let mut bytes = seal_value(head, compute_file_seed(FILE_NAMES[index]));
        // A whole page needs no read, and a constant length no sync of metadata.
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        self.files[index].write_at(0, &bytes)?;
        Ok(&*self.files[index])
    }
}
