//! Reserves a store for one server and purpose, with an object whose name says so.

use super::{StoreUrl, UploadSettings, export::OBJECT_PREFIXES};
use rampart_core::ledger::ObjectStore;
use rampart_storage::{FileDisk, atomic_file::create_directory, remove_temporary_objects};
use rampart_types::{FederationId, MemberId};
use std::{io, path::Path, sync::Arc};

const MARKER_PREFIX: &str = "owner.";
const SHARD_PREFIX: &str = "shard-";

/// Who may write to a store.
#[derive(Clone)]
pub struct StoreOwner {
    pub federation_id: FederationId,
    /// `None` for a mirror.
    pub member_id: Option<MemberId>,
    /// `shards` or `export`.
    pub purpose: &'static str,
}

/// A store whose marker names this server.
#[derive(Clone)]
pub struct OwnedStore {
    pub objects: Arc<dyn ObjectStore>,
    /// `owner.FEDERATION.SERVER.PURPOSE.RANDOM`. Two URLs of one store have the same marker.
    pub marker: String,
}

#[derive(Debug, thiserror::Error)]
#[error("its owner object is missing, so it is not mounted or has lost its contents")]
pub(super) struct MissingMarkerError;

fn build_missing_marker_error() -> io::Error {
    io::Error::other(MissingMarkerError)
}

/// Returns whether the store has answered that its marker, its directory or its bucket does not exist.
pub(super) fn is_store_missing(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
        || error.get_ref().is_some_and(|it| it.is::<MissingMarkerError>())
}

/// Ignores the directories of file systems, such as `.snapshot`, and a marker that a crash has left unfinished.
fn has_foreign_files(path: &Path) -> io::Result<bool> {
    let entries = std::fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.iter().any(|entry| {
        let name = entry.file_name().to_string_lossy().into_owned();
        match entry.path().is_dir() {
            true => !name.starts_with('.') && name != "lost+found",
            false => !name.starts_with(MARKER_PREFIX),
        }
    }))
}

/// Writes `name`, unless another name has `prefix` then. Of two servers that do this at once, at
/// least one sees the other's object and gives up.
fn write_only_marker(objects: &dyn ObjectStore, prefix: &str, name: &str) -> io::Result<()> {
    let mut writer = objects.create_object(name)?;
    writer.append_bytes(b"A Rampart server writes here. Do not delete this object.\n")?;
    writer.commit_object()?;
    if objects.list_objects(prefix)? != [name] {
        objects.remove_object(name)?;
        return Err(io::Error::other("another server reserves it at the same time"));
    }
    Ok(())
}

/// All mirrors have the same name in `marker`, so a second object, `MARKER.MIRROR_ID`, tells them apart.
fn reserve_for_mirror(objects: &dyn ObjectStore, marker: &str, mirror_id: u64) -> io::Result<()> {
    let (prefix, name) = (format!("{marker}."), format!("{marker}.{mirror_id:016x}"));
    let names = objects.list_objects(&prefix)?;
    match names.iter().find(|it| **it != name) {
        Some(other) => Err(io::Error::other(format!(
            "it is used by another mirror; choose an empty directory or prefix, or delete {other} \
             if that mirror no longer runs"
        ))),
        None if names.is_empty() => write_only_marker(objects, &prefix, &name),
        None => Ok(()),
    }
}

impl StoreOwner {
    fn list_fields(&self) -> [String; 3] {
        let server = self.member_id.map_or("mirror".to_owned(), |id| format!("member-{id}"));
        [self.federation_id.to_string(), server, self.purpose.to_owned()]
    }

    /// Fails unless `marker` names this owner.
    pub fn check_marker(&self, marker: &str) -> io::Result<()> {
        let fields = marker.split('.').skip(1).chain(std::iter::repeat(""));
        let mut pairs = fields.zip(self.list_fields()).zip(["federation", "server", "purpose"]);
        match pairs.find(|((actual, expected), _)| actual != expected) {
            Some(((actual, _), name)) => Err(io::Error::other(format!(
                "it is used by another {name} ({actual}); choose an empty directory or prefix"
            ))),
            None => Ok(()),
        }
    }

    /// Opens the store of `url` for writing, and reserves it if it is empty. A store that this server
    /// has used must still have its `expected_marker`.
    pub fn claim_store(
        &self,
        url: &StoreUrl,
        upload: &UploadSettings,
        expected_marker: Option<&str>,
    ) -> io::Result<OwnedStore> {
        self.claim_store_with_id(url, upload, expected_marker, None)
    }

    /// Like [`Self::claim_store`], but refuses the store of a mirror with another `mirror_id`.
    pub fn claim_store_with_id(
        &self,
        url: &StoreUrl,
        upload: &UploadSettings,
        expected_marker: Option<&str>,
        mirror_id: Option<u64>,
    ) -> io::Result<OwnedStore> {
        // A missing parent is probably a typing error, or a volume that is not mounted.
        let is_creatable = |path: &&std::path::PathBuf| {
            expected_marker.is_none() && path.parent().is_some_and(|it| it.is_dir())
        };
        url.get_directory()
            .filter(is_creatable)
            .map(|it| create_directory(it, 0o777))
            .transpose()?;
        let objects = url.open_store(Some(upload))?;
        let markers = objects.list_objects(MARKER_PREFIX)?;
        markers.iter().try_for_each(|marker| self.check_marker(marker))?;
        let marker = match (expected_marker, markers.iter().min()) {
            (Some(expected), _) if markers.iter().any(|it| it == expected) => expected.to_owned(),
            (Some(_), _) => return Err(build_missing_marker_error()),
            (None, Some(marker)) => marker.clone(),
            (None, None) => self.write_marker(url, &*objects)?,
        };
        mirror_id.map(|id| reserve_for_mirror(&*objects, &marker, id)).transpose()?;
        if let Some(path) = url.get_directory() {
            let prefixes = [&[MARKER_PREFIX, SHARD_PREFIX][..], &OBJECT_PREFIXES].concat();
            remove_temporary_objects(&FileDisk::open_unlocked(path)?, &prefixes)?;
        }
        Ok(OwnedStore { objects, marker })
    }

    fn write_marker(&self, url: &StoreUrl, objects: &dyn ObjectStore) -> io::Result<String> {
        let has_contents = match url.get_directory() {
            Some(path) => has_foreign_files(path)?,
            None => !objects.list_objects("")?.is_empty(),
        };
        if has_contents {
            let message = "it has other contents; choose an empty directory or prefix";
            return Err(io::Error::other(message));
        }
        let fields = self.list_fields().join(".");
        let marker = format!("{MARKER_PREFIX}{fields}.{:016x}", rand::random::<u64>());
        write_only_marker(objects, MARKER_PREFIX, &marker).map(|()| marker)
    }
}

impl OwnedStore {
    /// Fails unless the store is reachable, and is still the one that was claimed.
    pub fn check_marker(&self) -> io::Result<()> {
        self.objects
            .read_object(&self.marker, 0..1)?
            .map(drop)
            .ok_or_else(build_missing_marker_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    fn claim_directory(path: &Path) -> io::Result<OwnedStore> {
        let owner =
            StoreOwner { federation_id: Default::default(), member_id: None, purpose: "export" };
        let upload = UploadSettings { spool_directory: path.into(), bytes_per_second: 1 };
        owner.claim_store(&format!("file://{}", path.display()).parse().unwrap(), &upload, None)
    }

    #[test]
    fn a_directory_with_a_foreign_file_or_subdirectory_is_refused() {
        for name in ["database.sql.tmp", "database.sql.1.tmp", "backups/database.sql"] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and(fs::write(&path, "dump")).unwrap();
            let error = claim_directory(directory.path()).err().expect(name);
            assert!(error.to_string().contains("other contents") && path.exists(), "{error}");
        }
    }

    #[test]
    fn a_claim_removes_only_the_temporary_files_of_objects() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("lost+found")).unwrap();
        let store = claim_directory(directory.path()).unwrap();
        for name in ["shard-0-0", "segment-1-2-0.gz", "day-proof-0", "genesis.json"] {
            std::mem::forget(store.objects.create_object(name).unwrap());
        }
        let foreign_names = ["database.sql.1.tmp", "database.sql.tmp", "segment-notes.tmp"];
        foreign_names.iter().for_each(|it| fs::write(directory.path().join(it), "dump").unwrap());
        claim_directory(directory.path()).unwrap();
        let names = fs::read_dir(&directory).unwrap().map(|it| it.unwrap().file_name());
        let mut names: Vec<_> = names.filter(|it| it.to_string_lossy().ends_with(".tmp")).collect();
        names.sort();
        assert_eq!(names, foreign_names);
    }
}
