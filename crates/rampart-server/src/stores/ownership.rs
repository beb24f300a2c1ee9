//! Reserves a store for one server and purpose, with an object whose name says so.

use super::{StoreUrl, UploadSettings};
use rampart_core::ledger::ObjectStore;
use rampart_storage::{FileDisk, atomic_file::create_directory, remove_temporary_objects};
use rampart_types::{FederationId, MemberId};
use std::{io, sync::Arc};

const MARKER_PREFIX: &str = "owner.";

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

fn build_missing_marker_error() -> io::Error {
    io::Error::other("its owner object is missing, so it is not mounted or has lost its contents")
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
        let marker = match (expected_marker, markers.first()) {
            (Some(expected), _) if markers.iter().any(|it| it == expected) => expected.to_owned(),
            (Some(_), _) => return Err(build_missing_marker_error()),
            (None, Some(marker)) => marker.clone(),
            (None, None) => self.write_marker(&*objects)?,
        };
        if let Some(path) = url.get_directory() {
            remove_temporary_objects(&FileDisk::open_unlocked(path)?, &[""])?;
        }
        Ok(OwnedStore { objects, marker })
    }

    /// Of two servers that do this at once, at least one sees the other's marker and gives up.
    fn write_marker(&self, objects: &dyn ObjectStore) -> io::Result<String> {
        if !objects.list_objects("")?.is_empty() {
            let message = "it has other contents; choose an empty directory or prefix";
            return Err(io::Error::other(message));
        }
        let fields = self.list_fields().join(".");
        let marker = format!("{MARKER_PREFIX}{fields}.{:016x}", rand::random::<u64>());
        let mut writer = objects.create_object(&marker)?;
        writer.append_bytes(b"A Rampart server writes here. Do not delete this object.\n")?;
        writer.commit_object()?;
        if objects.list_objects(MARKER_PREFIX)? != [marker.as_str()] {
            objects.remove_object(&marker)?;
            return Err(io::Error::other("another server reserves it at the same time"));
        }
        Ok(marker)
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
