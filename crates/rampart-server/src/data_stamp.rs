//! Detects that `data/` is a copy or was rolled back, so that it may lack what the server has signed.
//!
//! `data/` and the home each have a stamp, which a signing server replaces regularly, first that in
//! `data/`. A stamp holds the creation time of its own file, which no copy of the file shares, and
//! a generation, which in `data/` is never below that in the home.

use crate::{Home, ServerHandle};
use rampart_core::consensus::Admission;
use rampart_storage::atomic_file::create_no_follow_options;
use rampart_types::Epoch;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

/// The name of the stamp, both in `data/` and in the home.
pub const STAMP_FILE_NAME: &str = "stamp.json";
const TEMPORARY_FILE_NAME: &str = "stamp.json.new";
/// A snapshot of `data/` alone is detected once it is this much older than the home.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stamp {
    /// A resume decides anew what the log holds, so a stamp of an earlier epoch proves nothing.
    epoch: Epoch,
    generation: u64,
    /// `None` on a file system without creation times.
    created_at: Option<SystemTime>,
}

/// The stamps of one home.
#[derive(Clone)]
pub(crate) struct DataStamp {
    home: Home,
    epoch: Epoch,
    generation: u64,
    /// Whether `data/` may be older than what this server has signed.
    pub is_copy: bool,
}

impl DataStamp {
    /// Compares the stamps of `home`, whose `data/` is locked and in `epoch`. Unless that is a
    /// copy, renews them, so that every earlier snapshot is detected.
    pub fn open(home: &Home, epoch: Epoch) -> Self {
        let [inner, outer] = [&home.get_data_directory(), home.get_directory()].map(|directory| {
            read_stamp(directory).map(|stamp| stamp.filter(|(stamp, _)| stamp.epoch >= epoch))
        });
        let [inner_generation, outer_generation] = [&inner, &outer].map(|result| match result {
            Ok(Some((stamp, _))) => stamp.generation,
            _ => 0,
        });
        let is_copy = inner_generation < outer_generation
            || !matches!(inner, Ok(None | Some((_, FileOrigin::Original))));
        let generation = inner_generation.max(outer_generation);
        let mut stamp = Self { home: home.clone(), epoch, generation, is_copy };
        if !is_copy {
            stamp.renew_files();
        }
        stamp
    }

    /// Stamps the new `data/` of `home`, so that a copy from before the first start is detected.
    pub fn create(home: &Home) -> io::Result<()> {
        write_stamp(&home.get_data_directory(), Epoch(0), 0)
    }

    /// Renews the stamps forever, from the time at which the server signs.
    pub async fn renew_regularly(mut self, handle: ServerHandle) {
        if !self.is_copy {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
        loop {
            while handle.get_admission() == Admission::Unavailable {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let renewal = tokio::task::spawn_blocking(move || {
                self.renew_files();
                self
            });
            // An error means that the runtime is shutting down.
            let Ok(renewed) = renewal.await else { return std::future::pending().await };
            self = renewed;
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// A failure leaves the previous stamps valid, and the home may be read-only on purpose.
    fn renew_files(&mut self) {
        self.generation = self.generation.saturating_add(1);
        let result = [&self.home.get_data_directory(), self.home.get_directory()]
            .into_iter()
            .try_for_each(|directory| write_stamp(directory, self.epoch, self.generation));
        if let Err(error) = result {
            tracing::debug!(%error, "cannot renew {STAMP_FILE_NAME}");
        }
    }
}

enum FileOrigin {
    Original,
    Copy,
}

fn read_stamp(directory: &Path) -> io::Result<Option<(Stamp, FileOrigin)>> {
    let file = match File::open(directory.join(STAMP_FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let stamp: Stamp = serde_json::from_reader(io::BufReader::new(&file))?;
    let is_original = stamp.created_at == file.metadata()?.created().ok();
    Ok(Some((stamp, if is_original { FileOrigin::Original } else { FileOrigin::Copy })))
}

fn write_stamp(directory: &Path, epoch: Epoch, generation: u64) -> io::Result<()> {
    let path = directory.join(TEMPORARY_FILE_NAME);
    let mut file =
        create_no_follow_options().write(true).create(true).truncate(true).open(&path)?;
    let stamp = Stamp { epoch, generation, created_at: file.metadata()?.created().ok() };
    file.write_all(&serde_json::to_vec(&stamp)?)?;
    file.sync_all()?;
    fs::rename(path, directory.join(STAMP_FILE_NAME))?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_home() -> (tempfile::TempDir, Home) {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::create(directory.path(), &Default::default()).unwrap();
        (directory, home)
    }

    fn is_copy(home: &Home, epoch: Epoch) -> bool {
        // Creation times have the resolution of the kernel's tick.
        std::thread::sleep(Duration::from_millis(20));
        DataStamp::open(home, epoch).is_copy
    }

    #[test]
    fn a_restart_and_a_crash_between_the_two_stamps_are_no_copy() {
        let (_directory, home) = create_home();
        assert!(!is_copy(&home, Epoch(0)) && !is_copy(&home, Epoch(0)));
        write_stamp(&home.get_data_directory(), Epoch(0), 3).unwrap();
        assert!(!is_copy(&home, Epoch(0)));
    }

    #[test]
    fn a_copied_home_stays_a_copy_until_it_signs_or_is_resumed() {
        let [(_first, original), (_second, copy)] = [create_home(), create_home()];
        assert!(!is_copy(&original, Epoch(0)));
        for name in ["data/stamp.json", "stamp.json"] {
            fs::copy(original.get_directory().join(name), copy.get_directory().join(name)).unwrap();
        }
        assert!(is_copy(&copy, Epoch(0)) && is_copy(&copy, Epoch(0)));
        assert!(!is_copy(&copy, Epoch(1)));
    }

    #[test]
    fn a_home_that_was_copied_before_its_first_start_is_a_copy() {
        let (_first, original) = create_home();
        std::thread::sleep(Duration::from_millis(20));
        let (_second, copy) = create_home();
        let [source, target] =
            [&original, &copy].map(|it| it.get_data_directory().join(STAMP_FILE_NAME));
        fs::copy(source, target).unwrap();
        assert!(is_copy(&copy, Epoch(0)));
    }

    #[test]
    fn a_snapshot_of_data_from_before_a_start_is_a_copy() {
        let (directory, home) = create_home();
        let path = home.get_data_directory().join(STAMP_FILE_NAME);
        let snapshot_path = directory.path().join("snapshot");
        assert!(!is_copy(&home, Epoch(0)));
        // A hard link keeps the creation time, as a snapshot of the file system does.
        fs::hard_link(&path, &snapshot_path).unwrap();
        assert!(!is_copy(&home, Epoch(0)));
        fs::rename(snapshot_path, &path).unwrap();
        assert!(is_copy(&home, Epoch(0)));
        fs::remove_file(path).unwrap();
        assert!(is_copy(&home, Epoch(0)));
    }
}
