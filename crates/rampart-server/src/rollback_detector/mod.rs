//! Decides whether `data/` may be older than what the server has signed.
//!
//! `data/` and the home each have a stamp, which a server replaces at each start and stop, and
//! regularly in between. `data/` is *confirmed* if both stamps are the files that the server wrote
//! last. Anything else is a [`Doubt`], which only peers, a resume or the operator end.

mod data_id;
mod first_stamp;
mod stamp;
#[cfg(test)]
mod tests;

pub use stamp::{STAMP_FILE_NAME, Stamp};

use crate::{Home, ServerHandle, generate_seed};
use anyhow::{Context as _, Result, ensure};
use rampart_core::consensus::Admission;
use rampart_storage::FileDisk;
use rampart_types::Digest;
use stamp::StampFile;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A snapshot of `data/` alone is detected once it is this much older than the home.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The reason that `data/` is unconfirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("data/ is a copy")]
    Copied,
    #[error("the home's {STAMP_FILE_NAME} is missing, damaged or restored")]
    HomeStampLost,
    #[error("data/{STAMP_FILE_NAME} is missing, damaged or from another data/ than the home's")]
    Replaced,
    #[error("the server has run on a later state of data/")]
    RolledBack,
    #[error("{STAMP_FILE_NAME} cannot be written")]
    Unwritable,
}

/// The stamps of one home.
pub struct RollbackDetector {
    home: Home,
    /// The series of the home's stamp.
    series_id: Option<Digest>,
    generation: u64,
    doubt: Option<Doubt>,
    /// Whether `config.toml` sets `confirm_intact`.
    is_declared_intact: bool,
}

impl RollbackDetector {
    /// Compares the stamps of `home`, whose `data/` is locked. If that is confirmed, renews them,
    /// so that every earlier snapshot is detected.
    pub fn open(home: &Home) -> Self {
        let mut detector = Self::read(home);
        if detector.is_confirmed() && !detector.renew_files() {
            detector.doubt.get_or_insert(Doubt::Unwritable);
        }
        detector
    }

    /// Compares the stamps of `home` without a write. Its server may be running.
    pub fn read(home: &Home) -> Self {
        let files = read_stamp_files(home);
        let doubt = if first_stamp::is_new_data(home, files) {
            None
        } else if first_stamp::is_restored_old_data(home, files[0]) {
            Some(Doubt::Copied)
        } else {
            compare_stamps(files)
        };
        let [data_stamp, home_stamp] = files.map(|file| file.get_stamp().unwrap_or_default());
        Self {
            home: home.clone(),
            series_id: home_stamp.series_id,
            generation: match doubt {
                None => home_stamp.generation,
                Some(_) => home_stamp.generation.max(data_stamp.generation),
            },
            doubt,
            is_declared_intact: home.read_config().is_ok_and(|it| it.confirm_intact == Some(true)),
        }
    }

    /// Returns why `data/` is unconfirmed. `confirm_intact` does not overrule a home that has
    /// recorded another `data/`.
    pub fn get_doubt(&self) -> Option<Doubt> {
        self.doubt.filter(|doubt| {
            !self.is_declared_intact || matches!(doubt, Doubt::Replaced | Doubt::RolledBack)
        })
    }

    /// Returns whether `data/` is known to be no older than what this server has signed.
    pub fn is_confirmed(&self) -> bool {
        self.get_doubt().is_none()
    }

    /// Records the operator's statement that the stopped server of `home` has signed nothing that
    /// its `data/` lacks. Fails if the stamps show the opposite.
    pub fn confirm_intact(home: &Home) -> Result<()> {
        let path = home.get_data_directory();
        ensure!(
            home.has_data_files(),
            "{} is missing or empty; mount its volume, or start the server to let it recover",
            path.display()
        );
        let _lock = FileDisk::open(&path)
            .with_context(|| format!("cannot lock {}; stop its server", path.display()))?;
        let mut detector = Self::read(home);
        ensure!(
            detector.doubt != Some(Doubt::RolledBack),
            "{} is not intact: {}; put that one back, or start the server to let it recover; if \
             more than f servers have lost data, see docs/guides/recover.md",
            path.display(),
            Doubt::RolledBack
        );
        detector.start_series()
    }

    /// Records that `data/` has all that this server has signed, and returns whether that is durable.
    pub fn renew_files(&mut self) -> bool {
        // A home that declares `confirm_intact` may refuse or discard the stamp of a new series.
        let keeps_series =
            self.is_declared_intact || matches!(self.doubt, None | Some(Doubt::Unwritable));
        let result = match self.series_id.filter(|_| keeps_series) {
            // `data/` is first, so a failure leaves it one generation ahead and still confirmed.
            Some(series_id) => self.write_stamps(series_id, get_stamp_paths(&self.home)),
            None => self.start_series(),
        };
        // A home that declares `confirm_intact` may be read-only on purpose.
        if let (Err(error), false) = (&result, self.is_declared_intact) {
            tracing::warn!("{error:#}");
        }
        result.is_ok()
    }

    /// Writes stamps that no earlier `data/` matches. The home is first, so that `data/` still
    /// matches a read-only one.
    pub(crate) fn start_series(&mut self) -> Result<()> {
        let [data_path, home_path] = get_stamp_paths(&self.home);
        self.write_stamps(Digest(generate_seed()?), [home_path, data_path])
    }

    fn write_stamps(&mut self, series_id: Digest, paths: [PathBuf; 2]) -> Result<()> {
        let (series_id, generation) = (Some(series_id), self.generation.saturating_add(1));
        let has_old_format = first_stamp::has_old_format(&self.home);
        for path in paths {
            Stamp { series_id, generation, has_old_format, ..Stamp::default() }
                .write_file(&path)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        (self.series_id, self.generation, self.doubt) = (series_id, generation, None);
        Ok(())
    }
}

/// The whole rule for stamped homes.
fn compare_stamps([data_file, home_file]: [StampFile; 2]) -> Option<Doubt> {
    let is_data_copied = matches!(data_file, StampFile::Copy(_));
    let home_stamp = match home_file {
        StampFile::Original(stamp) => stamp,
        _ if is_data_copied => return Some(Doubt::Copied),
        _ => return Some(Doubt::HomeStampLost),
    };
    let data_stamp = data_file.get_stamp().filter(|it| it.series_id == home_stamp.series_id);
    match data_stamp.map(|stamp| stamp.generation.checked_sub(home_stamp.generation)) {
        None => Some(Doubt::Replaced),
        Some(None) => Some(Doubt::RolledBack),
        Some(Some(0 | 1)) => is_data_copied.then_some(Doubt::Copied),
        Some(Some(_)) => Some(Doubt::HomeStampLost),
    }
}

/// Returns the paths of the stamps of `data/` and of the home.
fn get_stamp_paths(home: &Home) -> [PathBuf; 2] {
    [&home.get_data_directory(), home.get_directory()].map(|it| it.join(STAMP_FILE_NAME))
}

/// Reads in the opposite order of a renewal, so that a concurrent one is no rollback.
fn read_stamp_files(home: &Home) -> [StampFile; 2] {
    let [data_path, home_path] = get_stamp_paths(home);
    let home_file = StampFile::read(&home_path);
    [StampFile::read(&data_path), home_file]
}

/// Renews the stamps of a running server.
#[derive(Clone)]
pub(crate) struct StampRenewer {
    detector: Arc<Mutex<RollbackDetector>>,
    handle: ServerHandle,
    was_confirmed_at_start: bool,
}

impl StampRenewer {
    pub fn new(detector: RollbackDetector, handle: ServerHandle) -> Self {
        let was_confirmed_at_start = detector.is_confirmed();
        Self { detector: Arc::new(Mutex::new(detector)), handle, was_confirmed_at_start }
    }

    /// Renews the stamps forever, from the time at which `data/` is confirmed.
    pub async fn renew_regularly(self) {
        if self.was_confirmed_at_start {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
        loop {
            while !self.is_confirmed() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let renewer = self.clone();
            // An error means that the runtime is shutting down.
            let _ = tokio::task::spawn_blocking(move || renewer.renew_files(true)).await;
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Returns the last renewal, after which every snapshot of this run is detected. Call this
    /// before the server's threads stop, and the result afterwards.
    pub fn prepare_last_renewal(self) -> impl FnOnce() + Send {
        let is_confirmed = self.is_confirmed();
        move || self.renew_files(is_confirmed)
    }

    /// Peers have confirmed `data/` once the server signs.
    fn is_confirmed(&self) -> bool {
        // The handle alone also reports an overload of a server that does not sign.
        let admissions =
            [self.handle.get_admission(), self.handle.get_consensus_status().admission];
        self.was_confirmed_at_start || !admissions.contains(&Admission::Unavailable)
    }

    fn renew_files(&self, is_confirmed: bool) {
        let mut detector = self.detector.lock().expect("a renewal does not panic");
        if is_confirmed || detector.is_confirmed() {
            detector.renew_files();
        }
    }
}
