//! History files: a gzip stream of a magic string, a header and records in Postcard encoding.
//!
//! Each append ends with a flush, so the file of a killed recorder is readable up to that point.

use super::{Header, History, Record};
use anyhow::{Context, ensure};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use rampart_storage::atomic_file::create_no_follow_options;
use std::{
    fs::File,
    io::{BufReader, ErrorKind, Read, Seek, Write},
    path::Path,
};

/// Names the format and its version.
const MAGIC: &[u8] = b"rampart/history/v3";

/// Appends records to a history file.
pub struct HistoryWriter(GzEncoder<File>);

impl HistoryWriter {
    /// Creates the file at `path`. Replaces only an empty file or another history.
    pub fn create(path: &Path, header: &Header) -> anyhow::Result<Self> {
        let mut file = create_no_follow_options()
            .read(true)
            .write(true)
            .create(true)
            .open(path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        if file.metadata()?.len() > 0 {
            let mut magic = [0; MAGIC.len()];
            let is_history = GzDecoder::new(&file).read_exact(&mut magic).is_ok() && magic == MAGIC;
            ensure!(is_history, "{} exists and is not a history file", path.display());
            file.set_len(0)?;
            file.rewind()?;
        }
        let mut encoder = GzEncoder::new(file, Compression::best());
        encoder.write_all(MAGIC)?;
        encoder.write_all(&postcard::to_stdvec(header)?)?;
        encoder.flush()?;
        Ok(Self(encoder))
    }

    /// Writes `records` through to the operating system.
    pub fn append(&mut self, records: &[Record]) -> anyhow::Result<()> {
        let bytes = records
            .iter()
            .try_fold(Vec::new(), |bytes, record| postcard::to_extend(record, bytes))?;
        self.0.write_all(&bytes)?;
        Ok(self.0.flush()?)
    }

    /// Makes everything appended so far durable.
    pub fn sync(&self) -> anyhow::Result<()> {
        Ok(self.0.get_ref().sync_data()?)
    }
}

/// Reads the history file at `path`, which may be truncated.
pub fn read_history(path: &Path) -> anyhow::Result<History> {
    decode_file(path).with_context(|| format!("cannot read history {}", path.display()))
}

fn decode_file(path: &Path) -> anyhow::Result<History> {
    let mut bytes = Vec::new();
    match GzDecoder::new(BufReader::new(File::open(path)?)).read_to_end(&mut bytes) {
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error.into()),
        _ => {}
    }
    ensure!(bytes.starts_with(MAGIC), "the file is not a history of version 3");
    let (header, mut remainder) = postcard::take_from_bytes(&bytes[MAGIC.len()..])?;
    let mut records = Vec::new();
    loop {
        match postcard::take_from_bytes(remainder) {
            Ok((record, rest)) => {
                records.push(record);
                remainder = rest;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => {
                return Ok(History { header, records });
            }
            Err(error) => return Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{Position, ServerIndex};

    #[test]
    fn file_of_a_killed_recorder_is_readable_up_to_the_last_append() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("history");
        let records: Vec<_> = (0..1000)
            .map(|index| Record::Served {
                server: ServerIndex(1),
                time_ms: index,
                position: Position(index as u64 * 7),
            })
            .collect();
        let mut writer = HistoryWriter::create(&path, &Header::default()).unwrap();
        writer.append(&records[..600]).unwrap();
        let first_length = std::fs::metadata(&path).unwrap().len();
        writer.append(&records[600..]).unwrap();
        assert_eq!(read_history(&path).unwrap().records, records);

        File::options().write(true).open(&path).unwrap().set_len(first_length + 90).unwrap();
        let truncated = read_history(&path).unwrap().records;
        assert!(truncated.len() >= 600 && records.starts_with(&truncated));
    }
}
