//! Reading the text files that users edit, and writing secret ones.

use anyhow::{Context, Result, ensure};
use rampart_storage::atomic_file::create_private_file;
use serde::de::DeserializeOwned;
use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

/// The size limit of a text file. The genesis file of 1,000 servers has about 1 MB.
pub const MAX_TEXT_FILE_BYTES: u64 = 16 << 20;

/// Reads a UTF-8 file, or a UTF-16 file with a byte order mark, which PowerShell's `>` writes.
/// The path `-` is standard input.
pub fn read_text(path: &Path) -> Result<String> {
    let read = || {
        let source: Box<dyn Read> =
            if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        source.take(MAX_TEXT_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(
            bytes.len() as u64 <= MAX_TEXT_FILE_BYTES,
            "the file exceeds the limit of {MAX_TEXT_FILE_BYTES} bytes"
        );
        decode_text(&bytes)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a JSON file. `description` names the expected content in errors.
pub fn read_json<T: DeserializeOwned>(path: &Path, description: &str) -> Result<T> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("{} is not a valid {description}", path.display()))
}

/// Creates a durable file that only its owner can read. Fails if `path` exists.
pub fn create_secret_file(path: &Path, content: &[u8]) -> Result<()> {
    create_private_file(path, content).with_context(|| format!("cannot create {}", path.display()))
}

pub(crate) fn decode_text(bytes: &[u8]) -> Result<String> {
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        let (units, remainder) = bytes.as_chunks();
        ensure!(remainder.is_empty(), "UTF-16 text has an odd number of bytes");
        Ok(String::from_utf16(&units.iter().copied().map(decode_unit).collect::<Vec<_>>())?)
    };
    match bytes {
        [0xff, 0xfe, text @ ..] => decode_utf16(text, u16::from_le_bytes),
        [0xfe, 0xff, text @ ..] => decode_utf16(text, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, text @ ..] | text => Ok(str::from_utf8(text)?.to_owned()),
    }
}
