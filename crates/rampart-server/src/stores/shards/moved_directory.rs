//! Reads the shards of a data directory whose server has stopped during their upload.

use super::{MOVING_SUFFIX, format_moving_name};
use rampart_core::ledger::{ObjectStore, ObjectWriter};
use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

/// A read-only view of a store, in which `NAME.moving` stands for a missing `NAME`.
pub struct MovedDirectory(pub Arc<dyn ObjectStore>);

impl ObjectStore for MovedDirectory {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        match self.0.read_object(name, offsets.clone())? {
            None => self.0.read_object(&format_moving_name(name), offsets),
            bytes => Ok(bytes),
        }
    }

    fn create_object(&self, _: &str) -> io::Result<Box<dyn ObjectWriter>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove_object(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        let names = self.0.list_objects(prefix)?;
        let names = names.iter().map(|it| it.strip_suffix(MOVING_SUFFIX).unwrap_or(it).to_owned());
        Ok(Vec::from_iter(BTreeSet::from_iter(names)))
    }
}
