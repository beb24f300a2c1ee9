//! Detects that `data/` is a copy or was rolled back, so that it may lack what the server has signed.
//!
//! `data/` and the home each have a stamp, which a signing server replaces regularly, first that in
//! `data/`. A stamp holds the creation time of its own file, which no copy of the file shares, and
//! a generation, which in `data/` is never below that in the home. Generations are comparable only
//! within one series, which starts whenever the home has no stamp.

use crate::{Home, ServerHandle, generate_seed};
use anyhow::Context as _;
use rampart_core::consensus::{Admission, DiskCopy};
use rampart_storage::atomic_file::create_no_follow_options;
use rampart_types::{Digest, Epoch};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

/// The name of the stamp, both in `data/` and in the home.
pub const STAMP_FILE_NAME: &str = "stamp.json";
/// The name of the stamp in `data/` that holds its ID.
const ID_FILE_NAME: &str = "id.json";
const TEMPORARY_FILE_NAME: &str = "stamp.json.new";
/// A snapshot of `data/` alone is detected once it is this much older than the home.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stamp {
    #[serde(skip_serializing_if = "Option::is_none")]
    data_id: Option<Digest>,
    /// Beside `data_id`, the last epoch that the directory has entered.
    #[serde(skip_serializing_if = "Option::is_none")]
    entered_epoch: Option<Epoch>,
    series_id: Option<Digest>,
    generation: u64,
    /// Whether the home has a stamp and is expected to keep it. If it then loses the stamp, `data/`
    /// may be a snapshot of any age.
    #[serde(default)]
    has_home_stamp: bool,
    /// Whether the home is expected to get a copy of its stamp for each start, as from a container
    /// image. Otherwise such a copy may be as old as a snapshot of `data/` beside it.
    #[serde(default)]
    has_copied_home_stamp: bool,
    /// `None` on a file system without creation times.
    created_at: Option<SystemTime>,
}

/// The stamps of one home.
#[derive(Clone)]
pub struct RollbackDetector {
    home: Home,
    /// The series of the home's stamp.
    series_id: Option<Digest>,
    generation: u64,
    /// Whether this process found a renewed stamp in `data/` and none in the home.
    is_home_rebuilt: bool,
    /// Whether this process found a copied stamp in the home, and no other sign of a copy.
    has_copied_home_stamp: bool,
    /// Whether a missing or copied stamp in the home is the only sign of a copy.
    is_only_suspected: bool,
    /// Keeps the renewal at the stop from overlapping a regular one.
    renewal_lock: Arc<Mutex<()>>,
    /// Whether `data/` may be older than what this server has signed.
    pub is_copy: bool,
}

impl RollbackDetector {
    /// Compares the stamps of `home`, whose `data/` is locked. Unless that is a
    /// copy, renews them, so that every earlier snapshot is detected.
    pub fn open(home: &Home) -> Self {
        let mut stamp = Self::read(home);
        if !stamp.is_copy {
            stamp.renew_files();
        }
        stamp
    }

    /// Returns whether `data/` is known to be no older than what this server has signed.
    pub fn is_confirmed(&self) -> bool {
        !self.is_copy
    }

    fn read(home: &Home) -> Self {
        let [inner, outer] = read_stamps(home);
        let [inner_generation, outer_generation] = [&inner, &outer].map(|result| match result {
            Ok(Some((stamp, _))) => stamp.generation,
            _ => 0,
        });
        let [inner_series_id, series_id] =
            [&inner, &outer].map(|result| result.as_ref().ok()?.as_ref()?.0.series_id);
        let has_home_stamp = matches!(outer, Ok(Some(_)));
        let has_lost_home_stamp =
            !has_home_stamp && matches!(inner, Ok(Some((Stamp { has_home_stamp: true, .. }, _))));
        let is_detected = inner_generation < outer_generation
            || (series_id.is_some() && inner_series_id != series_id)
            || !matches!(inner, Ok(None | Some((_, FileOrigin::Original))));
        let has_copied_home_stamp =
            !is_detected && matches!(outer, Ok(Some((_, FileOrigin::Copy))));
        let is_copy_expected =
            matches!(inner, Ok(Some((Stamp { has_copied_home_stamp: true, .. }, _))));
        let is_suspected = has_lost_home_stamp || (has_copied_home_stamp && !is_copy_expected);
        let generation = inner_generation.max(outer_generation);
        Self {
            home: home.clone(),
            series_id,
            generation,
            renewal_lock: Arc::default(),
            is_home_rebuilt: !has_home_stamp && inner_generation > 0,
            has_copied_home_stamp,
            is_only_suspected: is_suspected && !is_detected,
            is_copy: is_detected || is_suspected,
        }
    }

    /// Returns whether `home` was copied together with its `data/`, and shows no rollback of that.
    pub fn is_home_copied(home: &Home) -> bool {
        let [Ok(Some((inner, FileOrigin::Copy))), Ok(Some((outer, FileOrigin::Copy)))] =
            read_stamps(home)
        else {
            return false;
        };
        inner.series_id == outer.series_id && inner.generation >= outer.generation
    }

    /// Returns what consensus must know of a copy in `epoch`.
    pub(crate) fn get_disk_copy(&self, epoch: Epoch) -> Option<DiskCopy> {
        let is_suspected = self.is_only_suspected || (self.generation == 0 && epoch == Epoch(0));
        self.is_copy.then_some(if is_suspected { DiskCopy::Suspected } else { DiskCopy::Detected })
    }

    /// Stamps the new `data/` of `home`, so that a copy from before the first start is detected.
    pub(crate) fn create(home: &Home) -> io::Result<()> {
        write_stamp(&home.get_data_directory().join(STAMP_FILE_NAME), Stamp::default())
    }

    /// Returns the ID that is stored in `data/`, which a copy shares with its original.
    pub fn read_stored_id(&self) -> Option<Digest> {
        self.read_id_stamp()?.0.data_id
    }

    /// Returns the ID of `data/`, unless it was copied or rolled back after it got that ID.
    pub fn read_original_id(&self) -> Option<Digest> {
        let (stamp, FileOrigin::Original) = self.read_id_stamp()? else { return None };
        // The generation of a copy is constant until its stamps are renewed.
        let is_current = (stamp.series_id, stamp.generation) == (self.series_id, self.generation);
        stamp.data_id.filter(|_| !self.is_copy || is_current)
    }

    /// Returns [`Self::read_original_id`], or durably assigns a new random ID.
    pub fn read_or_create_id(&self) -> anyhow::Result<Digest> {
        if let Some(id) = self.read_original_id() {
            return Ok(id);
        }
        let id = Digest(generate_seed()?);
        self.write_id_stamp(Stamp {
            data_id: Some(id),
            series_id: self.series_id,
            generation: self.generation,
            ..Stamp::default()
        })?;
        Ok(id)
    }

    /// Returns the last epoch that `data/` has entered under its ID.
    pub fn read_entered_epoch(&self) -> Epoch {
        self.read_id_stamp().and_then(|(stamp, _)| stamp.entered_epoch).unwrap_or_default()
    }

    /// Durably records that the server may sign in `epoch`. The record shares a file with the ID,
    /// so that no loss keeps the ID without it.
    pub fn write_entered_epoch(&self, epoch: Epoch) -> anyhow::Result<()> {
        match self.read_id_stamp() {
            Some((stamp, FileOrigin::Original))
                if stamp.entered_epoch.unwrap_or_default() < epoch =>
            {
                self.write_id_stamp(Stamp { entered_epoch: Some(epoch), ..stamp })
            }
            _ => Ok(()),
        }
    }

    fn write_id_stamp(&self, stamp: Stamp) -> anyhow::Result<()> {
        let path = self.get_id_path();
        write_stamp(&path, stamp).with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_id_stamp(&self) -> Option<(Stamp, FileOrigin)> {
        read_stamp(&self.get_id_path()).ok().flatten()
    }

    fn get_id_path(&self) -> PathBuf {
        self.home.get_data_directory().join(ID_FILE_NAME)
    }

    /// Renews the stamps forever, from the time at which the server signs.
    pub(crate) async fn renew_regularly(mut self, handle: ServerHandle) {
        if !self.is_copy {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
        loop {
            // The handle alone also reports an overload of a server that does not sign.
            while [handle.get_admission(), handle.get_consensus_status().admission]
                .contains(&Admission::Unavailable)
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let renewal = tokio::task::spawn_blocking(move || {
                let lock = self.renewal_lock.clone();
                let _guard = lock.lock();
                self.renew_files();
                self
            });
            // An error means that the runtime is shutting down.
            let Ok(renewed) = renewal.await else { return std::future::pending().await };
            self = renewed;
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Renews the stamps unless `data/` is still a copy, so that every snapshot of this run is detected.
    pub(crate) fn renew_at_stop(&self) {
        let _guard = self.renewal_lock.lock();
        let Self { is_home_rebuilt, has_copied_home_stamp, .. } = *self;
        let mut stamp = Self { is_home_rebuilt, has_copied_home_stamp, ..Self::read(&self.home) };
        if !stamp.is_copy {
            stamp.renew_files();
        }
    }

    /// Records that `data/` has all that this server has signed. A failure leaves the previous
    /// stamps valid, and the home may be read-only on purpose.
    pub fn renew_files(&mut self) {
        self.generation = self.generation.saturating_add(1);
        let [inner_path, outer_path] = [&self.home.get_data_directory(), self.home.get_directory()]
            .map(|directory| directory.join(STAMP_FILE_NAME));
        let home_stamp = read_stamp(&outer_path).ok().flatten();
        self.series_id = (home_stamp.as_ref().and_then(|(stamp, _)| stamp.series_id))
            .or_else(|| generate_seed().ok().map(Digest));
        let Self { series_id, generation, is_home_rebuilt, has_copied_home_stamp, .. } = *self;
        let has_home_stamp = home_stamp.is_some() && !is_home_rebuilt;
        let stamp = Stamp {
            series_id,
            generation,
            has_home_stamp,
            has_copied_home_stamp,
            ..Stamp::default()
        };
        let mut result =
            write_stamp(&inner_path, stamp).and_then(|()| write_stamp(&outer_path, stamp));
        // `data/` records the home's first stamp only once that is durable, so that neither a crash
        // nor a read-only home looks like its loss.
        if result.is_ok() && !has_home_stamp && !is_home_rebuilt {
            result = write_stamp(&inner_path, Stamp { has_home_stamp: true, ..stamp });
        }
        if let Err(error) = result {
            tracing::debug!(%error, "cannot renew {STAMP_FILE_NAME}");
        }
    }
}

enum FileOrigin {
    Original,
    Copy,
}

/// Reads the stamps of `data/` and of the home.
fn read_stamps(home: &Home) -> [io::Result<Option<(Stamp, FileOrigin)>>; 2] {
    [&home.get_data_directory(), home.get_directory()]
        .map(|directory| read_stamp(&directory.join(STAMP_FILE_NAME)))
}

fn read_stamp(path: &Path) -> io::Result<Option<(Stamp, FileOrigin)>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let stamp: Stamp = serde_json::from_reader(io::BufReader::new(&file))?;
    let is_original = stamp.created_at == file.metadata()?.created().ok();
    Ok(Some((stamp, if is_original { FileOrigin::Original } else { FileOrigin::Copy })))
}

fn write_stamp(path: &Path, stamp: Stamp) -> io::Result<()> {
    let temporary_path = path.with_file_name(TEMPORARY_FILE_NAME);
    let mut file =
        create_no_follow_options().write(true).create(true).truncate(true).open(&temporary_path)?;
    let stamp = Stamp { created_at: file.metadata()?.created().ok(), ..stamp };
    file.write_all(&serde_json::to_vec(&stamp)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_home() -> (tempfile::TempDir, Home) {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::create(directory.path(), &Default::default()).unwrap();
        (directory, home)
    }

    fn is_copy(home: &Home) -> bool {
        // Creation times have the resolution of the kernel's tick.
        std::thread::sleep(Duration::from_millis(20));
        RollbackDetector::open(home).is_copy
    }

    #[test]
    fn a_restart_and_a_crash_between_the_two_stamps_are_no_copy() {
        let (_directory, home) = create_home();
        assert!(!is_copy(&home) && !is_copy(&home));
        let path = home.get_data_directory().join(STAMP_FILE_NAME);
        write_stamp(&path, Stamp { generation: 3, ..read_stamp(&path).unwrap().unwrap().0 })
            .unwrap();
        assert!(!is_copy(&home));
    }

    #[test]
    fn a_copied_home_stays_a_copy_until_it_signs_or_is_resumed() {
        let [(_first, original), (_second, copy)] = [create_home(), create_home()];
        assert!(!is_copy(&original));
        for name in ["data/stamp.json", "stamp.json"] {
            fs::copy(original.get_directory().join(name), copy.get_directory().join(name)).unwrap();
        }
        assert!(is_copy(&copy) && is_copy(&copy));
        RollbackDetector::open(&copy).renew_files();
        assert!(!is_copy(&copy));
    }

    #[test]
    fn the_id_of_data_outlasts_a_restart_but_no_rollback() {
        let (_directory, home) = create_home();
        let id = RollbackDetector::open(&home).read_or_create_id().unwrap();
        assert_eq!(RollbackDetector::open(&home).read_original_id(), Some(id));
        write_stamp(&home.get_data_directory().join(STAMP_FILE_NAME), Stamp::default()).unwrap();
        let stamp = RollbackDetector::open(&home);
        assert_eq!((stamp.read_original_id(), stamp.read_stored_id()), (None, Some(id)));
        let new_id = stamp.read_or_create_id().unwrap();
        assert_ne!(new_id, id);
        assert_eq!(RollbackDetector::open(&home).read_original_id(), Some(new_id));
    }

    #[test]
    fn a_home_that_was_copied_before_its_first_start_is_a_copy() {
        let (_first, original) = create_home();
        std::thread::sleep(Duration::from_millis(20));
        let (_second, copy) = create_home();
        let [source, target] =
            [&original, &copy].map(|it| it.get_data_directory().join(STAMP_FILE_NAME));
        fs::copy(source, target).unwrap();
        assert!(is_copy(&copy));
    }

    #[test]
    fn data_beside_a_home_that_has_lost_its_stamp_is_a_copy() {
        let (_directory, home) = create_home();
        assert!(!is_copy(&home) && !is_copy(&home));
        fs::remove_file(home.get_directory().join(STAMP_FILE_NAME)).unwrap();
        assert!(is_copy(&home));
        assert_eq!(
            RollbackDetector::open(&home).get_disk_copy(Epoch(0)),
            Some(DiskCopy::Suspected)
        );
        fs::remove_file(home.get_data_directory().join(STAMP_FILE_NAME)).unwrap();
        assert!(!is_copy(&home));
    }

    #[test]
    fn data_beside_a_home_that_is_rebuilt_for_each_start_is_suspected_only_once() {
        let (_directory, home) = create_home();
        for start_index in 0..5 {
            let mut stamp = RollbackDetector::open(&home);
            let expected = (start_index == 1).then_some(DiskCopy::Suspected);
            assert_eq!(stamp.get_disk_copy(Epoch(0)), expected, "start {start_index}");
            stamp.renew_files();
            stamp.renew_at_stop();
            fs::remove_file(home.get_directory().join(STAMP_FILE_NAME)).unwrap();
        }
    }

    /// Returns whether a snapshot of `data/` from the next run is detected two starts later, in a
    /// home without a stamp.
    fn is_snapshot_of_next_run_detected(home: &Home) -> bool {
        let path = home.get_data_directory().join(STAMP_FILE_NAME);
        let snapshot_path = home.get_directory().join("snapshot");
        RollbackDetector::open(home).renew_files();
        fs::hard_link(&path, &snapshot_path).unwrap();
        assert!(!is_copy(home) && !is_copy(home));
        fs::rename(snapshot_path, &path).unwrap();
        fs::remove_file(home.get_directory().join(STAMP_FILE_NAME)).unwrap();
        is_copy(home)
    }

    #[test]
    fn a_snapshot_of_data_from_the_first_run_is_a_copy_in_a_home_without_a_stamp() {
        let (_directory, home) = create_home();
        assert!(is_snapshot_of_next_run_detected(&home));
        // An upgrade and a move start without either stamp.
        fs::remove_file(home.get_data_directory().join(STAMP_FILE_NAME)).unwrap();
        assert!(is_snapshot_of_next_run_detected(&home));
    }

    #[test]
    #[should_panic(expected = "known issue K1")]
    fn a_snapshot_of_data_from_a_run_in_a_rebuilt_home_is_a_copy_in_a_home_without_a_stamp() {
        let (_directory, home) = create_home();
        assert!(!is_copy(&home));
        fs::remove_file(home.get_directory().join(STAMP_FILE_NAME)).unwrap();
        let is_detected = is_snapshot_of_next_run_detected(&home);
        assert!(is_detected, "known issue K1: the home looks as if it is rebuilt for each start");
    }

    /// Replaces the file at `path` with a new one that holds `contents`, as a file backup does.
    fn restore_file(path: &Path, contents: &[u8]) {
        // Creation times have the resolution of the kernel's tick.
        std::thread::sleep(Duration::from_millis(20));
        fs::remove_file(path).unwrap();
        fs::write(path, contents).unwrap();
    }

    #[test]
    fn a_snapshot_of_data_beside_a_restored_home_stamp_is_a_copy() {
        let (directory, home) = create_home();
        let [inner_path, outer_path] =
            [&home.get_data_directory(), home.get_directory()].map(|it| it.join(STAMP_FILE_NAME));
        let snapshot_path = directory.path().join("snapshot");
        // The second snapshot is from a run after a copy of the whole home.
        for _ in 0..2 {
            RollbackDetector::open(&home).renew_files();
            fs::hard_link(&inner_path, &snapshot_path).unwrap();
            let backup = fs::read(&outer_path).unwrap();
            assert!(!is_copy(&home));
            fs::rename(&snapshot_path, &inner_path).unwrap();
            restore_file(&outer_path, &backup);
            assert!(is_copy(&home));
            assert_eq!(
                RollbackDetector::open(&home).get_disk_copy(Epoch(0)),
                Some(DiskCopy::Suspected)
            );
            restore_file(&inner_path, &fs::read(&inner_path).unwrap());
        }
    }

    #[test]
    fn data_beside_a_home_stamp_that_is_restored_for_each_start_is_suspected_only_once() {
        for is_read_only in [false, true] {
            let (_directory, home) = create_home();
            let path = home.get_directory().join(STAMP_FILE_NAME);
            assert!(!is_copy(&home));
            let backup = fs::read(&path).unwrap();
            if is_read_only {
                fs::create_dir(home.get_directory().join(TEMPORARY_FILE_NAME)).unwrap();
            }
            for start_index in 0..4 {
                restore_file(&path, &backup);
                let mut stamp = RollbackDetector::open(&home);
                let expected = (start_index == 0).then_some(DiskCopy::Suspected);
                assert_eq!(stamp.get_disk_copy(Epoch(0)), expected, "start {start_index}");
                stamp.renew_files();
                stamp.renew_at_stop();
            }
            fs::remove_file(path).unwrap();
            assert!(is_copy(&home));
        }
    }

    /// Runs `intermediate_run` between starts that each get the same copy of the home's stamp, and
    /// asserts that the next such start is no copy.
    fn assert_no_copy_after_run(intermediate_run: impl FnOnce(&Home, &dyn Fn())) {
        let (_directory, home) = create_home();
        let path = home.get_directory().join(STAMP_FILE_NAME);
        assert!(!is_copy(&home));
        let backup = fs::read(&path).unwrap();
        let install_stamp = || restore_file(&path, &backup);
        install_stamp();
        RollbackDetector::open(&home).renew_files();
        install_stamp();
        assert!(!is_copy(&home));
        intermediate_run(&home, &install_stamp);
        install_stamp();
        let disk_copy = RollbackDetector::open(&home).get_disk_copy(Epoch(0));
        assert_ne!(disk_copy, Some(DiskCopy::Detected));
        assert_eq!(disk_copy, None, "known issue fixtest10-01: the home is suspected again");
    }

    /// `resume finish` has the same effect as such a restart, because it opens the stamps twice.
    #[test]
    #[should_panic(expected = "known issue fixtest10-01")]
    fn a_home_stamp_from_an_image_is_no_copy_after_a_restart_in_place() {
        assert_no_copy_after_run(|home, _| assert!(!is_copy(home)));
    }

    #[test]
    #[should_panic(expected = "known issue fixtest10-01")]
    fn a_home_stamp_from_an_image_is_no_copy_after_a_confirmed_copy_of_data() {
        assert_no_copy_after_run(|home, install_stamp| {
            let path = home.get_data_directory().join(STAMP_FILE_NAME);
            restore_file(&path, &fs::read(&path).unwrap());
            install_stamp();
            RollbackDetector::open(home).renew_files();
        });
    }

    #[test]
    #[should_panic(expected = "known issue ops4-03")]
    fn a_snapshot_of_data_in_a_home_without_a_stamp_needs_peers_that_are_no_copies() {
        let (_directory, home) = create_home();
        assert!(is_snapshot_of_next_run_detected(&home));
        assert_eq!(
            RollbackDetector::open(&home).get_disk_copy(Epoch(0)),
            Some(DiskCopy::Detected),
            "known issue ops4-03: suspected copies confirm each other once all servers have replied"
        );
    }

    #[test]
    fn data_beside_a_read_only_home_is_no_copy() {
        let (_directory, home) = create_home();
        fs::create_dir(home.get_directory().join(TEMPORARY_FILE_NAME)).unwrap();
        assert!((0..3).all(|_| !is_copy(&home)));
    }

    #[test]
    #[should_panic(expected = "known issue K1")]
    fn a_snapshot_of_data_beside_a_home_that_keeps_no_stamp_is_a_copy() {
        let (directory, home) = create_home();
        // This fails every write of the home's stamp, also for root.
        fs::create_dir(home.get_directory().join(TEMPORARY_FILE_NAME)).unwrap();
        let (path, snapshot_path) =
            (home.get_data_directory().join(STAMP_FILE_NAME), directory.path().join("snapshot"));
        assert!(!is_copy(&home));
        fs::hard_link(&path, &snapshot_path).unwrap();
        assert!(!is_copy(&home));
        fs::rename(snapshot_path, &path).unwrap();
        assert!(is_copy(&home), "known issue K1: nothing outside data/ records the later start");
    }

    #[test]
    fn data_from_before_the_deletion_of_both_stamps_is_a_copy() {
        let (directory, home) = create_home();
        let (path, snapshot_path) =
            (home.get_data_directory().join(STAMP_FILE_NAME), directory.path().join("snapshot"));
        assert!(!is_copy(&home) && !is_copy(&home));
        let id = RollbackDetector::open(&home).read_or_create_id().unwrap();
        fs::rename(&path, &snapshot_path).unwrap();
        fs::remove_file(home.get_directory().join(STAMP_FILE_NAME)).unwrap();
        assert!(!is_copy(&home));
        fs::rename(snapshot_path, &path).unwrap();
        assert!(is_copy(&home));
        let mut stamp = RollbackDetector::open(&home);
        assert_eq!((stamp.read_original_id(), stamp.read_stored_id()), (None, Some(id)));
        stamp.renew_files();
        assert!(!is_copy(&home));
    }

    #[test]
    fn a_snapshot_of_data_from_before_a_stop_is_a_copy() {
        let (directory, home) = create_home();
        let path = home.get_data_directory().join(STAMP_FILE_NAME);
        let (stamp, snapshot_path) =
            (RollbackDetector::open(&home), directory.path().join("snapshot"));
        fs::hard_link(&path, &snapshot_path).unwrap();
        stamp.renew_at_stop();
        fs::rename(snapshot_path, &path).unwrap();
        RollbackDetector::open(&home).renew_at_stop();
        assert!(is_copy(&home));
    }

    #[test]
    fn a_snapshot_of_data_from_before_a_start_is_a_copy() {
        let (directory, home) = create_home();
        let path = home.get_data_directory().join(STAMP_FILE_NAME);
        let snapshot_path = directory.path().join("snapshot");
        assert!(!is_copy(&home));
        // A hard link keeps the creation time, as a snapshot of the file system does.
        fs::hard_link(&path, &snapshot_path).unwrap();
        assert!(!is_copy(&home));
        fs::rename(snapshot_path, &path).unwrap();
        assert!(is_copy(&home));
        fs::remove_file(path).unwrap();
        assert!(is_copy(&home));
    }
}
