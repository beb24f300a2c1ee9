//! The random ID by which the steps of a resume recognize one `data/`.

use super::RollbackDetector;
use super::stamp::{Stamp, StampFile};
use crate::generate_seed;
use anyhow::Context as _;
use rampart_types::{Digest, Epoch};
use std::path::PathBuf;

/// The name of the stamp in `data/` that holds its ID.
const ID_FILE_NAME: &str = "id.json";

impl RollbackDetector {
    /// Returns the ID that is stored in `data/`, which a copy shares with its original.
    pub fn read_stored_id(&self) -> Option<Digest> {
        self.read_id_file().get_stamp()?.data_id
    }

    /// Returns the ID of `data/`, unless it was copied or rolled back after it got that ID.
    pub fn read_original_id(&self) -> Option<Digest> {
        let StampFile::Original(stamp) = self.read_id_file() else { return None };
        // The generation of a copy is constant until its stamps are renewed.
        let is_current = (stamp.series_id, stamp.generation) == (self.series_id, self.generation);
        stamp.data_id.filter(|_| self.is_confirmed() || is_current)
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
        self.read_id_file().get_stamp().and_then(|stamp| stamp.entered_epoch).unwrap_or_default()
    }

    /// Durably records that the server may sign in `epoch`. The record shares a file with the ID,
    /// so that no loss keeps the ID without it.
    pub fn write_entered_epoch(&self, epoch: Epoch) -> anyhow::Result<()> {
        match self.read_id_file() {
            StampFile::Original(stamp) if stamp.entered_epoch.unwrap_or_default() < epoch => {
                self.write_id_stamp(Stamp { entered_epoch: Some(epoch), ..stamp })
            }
            _ => Ok(()),
        }
    }

    fn write_id_stamp(&self, stamp: Stamp) -> anyhow::Result<()> {
        let path = self.get_id_path();
        stamp.write_file(&path).with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_id_file(&self) -> StampFile {
        StampFile::read(&self.get_id_path())
    }

    fn get_id_path(&self) -> PathBuf {
        self.home.get_data_directory().join(ID_FILE_NAME)
    }
}
