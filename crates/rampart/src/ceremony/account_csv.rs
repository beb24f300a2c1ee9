//! Reads existing accounts and their ages from a table that a spreadsheet or a database saved.

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Trim};
use encoding_rs_io::DecodeReaderBytesBuilder;
use rampart_types::{AccountKey, crypto::is_strong_key};
use rayon::prelude::*;
use std::io::Read;

/// The header must end within this many bytes. Title rows may precede it.
const MAX_HEADER_OFFSET: u64 = 64 * 1024;
/// A century. A larger number is probably a date or a timestamp.
const MAX_AGE_DAYS: u32 = 36_525;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Accepted column names without case and punctuation, the most specific first.
const KEY_NAMES: [&str; 4] = ["accountkey", "publickey", "key", "account"];
const AGE_NAMES: [&str; 3] = ["agedays", "ageindays", "age"];
/// The thousands separators that no locale uses as a decimal mark.
const GROUP_SEPARATORS: [char; 4] = ['\u{a0}', '\u{202f}', '\'', '’'];
const KEY_DIGIT_COUNT: usize = 64;

/// What the header row says about the table.
struct Layout {
    delimiter: u8,
    header_record_index: usize,
    header: ByteRecord,
    key_column: usize,
    age_column: usize,
}

/// Returns the key and age of each account. Errors give the row, counted without empty lines.
pub fn read_accounts(source: impl Read) -> Result<Vec<(AccountKey, u32)>> {
    let mut text = DecodeReaderBytesBuilder::new().strip_bom(true).build(source);
    let mut prefix = Vec::new();
    text.by_ref().take(MAX_HEADER_OFFSET).read_to_end(&mut prefix)?;
    let layout = find_layout(&prefix)?;
    let mut rows = Vec::new();
    let records = create_reader(layout.delimiter, prefix.chain(text)).into_byte_records();
    for (index, record) in records.enumerate() {
        let account =
            layout.parse_row(index, &record?).with_context(|| format!("row {}", index + 1))?;
        rows.extend(account.map(|(key, age)| (key, index + 1, age)));
    }
    ensure!(!rows.is_empty(), "the table has no accounts");

    if let Some((key, row, _)) = rows.par_iter().find_first(|(key, ..)| !is_strong_key(&key.0)) {
        bail!("row {row}: account_key {key} is not an Ed25519 public key, or has small order");
    }
    rows.par_sort_unstable();
    if let Some([(key, first, _), (_, second, _)]) =
        rows.array_windows().find(|[left, right]| left.0 == right.0)
    {
        bail!("rows {first} and {second} have the same account_key {key}");
    }
    Ok(rows.into_iter().map(|(key, _, age)| (key, age)).collect())
}

fn create_reader<R: Read>(delimiter: u8, text: R) -> csv::Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All).from_reader(text)
}

fn find_layout(prefix: &[u8]) -> Result<Layout> {
    for delimiter in DELIMITERS {
        for (index, header) in create_reader(delimiter, prefix).into_byte_records().enumerate() {
            let header = header?;
            let columns = find_column(&header, &KEY_NAMES)?.zip(find_column(&header, &AGE_NAMES)?);
            if let Some((key_column, age_column)) = columns {
                return Ok(Layout {
                    delimiter,
                    header_record_index: index,
                    header,
                    key_column,
                    age_column,
                });
            }
        }
    }
    bail!(
        "no header row names the columns account_key and age_days; expected CSV text with commas, \
         semicolons or tabs (export a workbook as CSV)"
    )
}

fn find_column(header: &ByteRecord, names: &[&str]) -> Result<Option<usize>> {
    for name in names {
        let mut columns = (0..header.len()).filter(|column| {
            let letters = header[*column].iter().filter(|byte| byte.is_ascii_alphanumeric());
            letters.map(u8::to_ascii_lowercase).eq(name.bytes())
        });
        if let Some(column) = columns.next() {
            let text = String::from_utf8_lossy(&header[column]);
            ensure!(columns.next().is_none(), "the header has two columns named {text:?}");
            return Ok(Some(column));
        }
    }
    Ok(None)
}

impl Layout {
    /// Returns `None` for an empty row, a title or a copy of the header.
    fn parse_row(&self, index: usize, record: &ByteRecord) -> Result<Option<(AccountKey, u32)>> {
        ensure!(
            !record.iter().any(spans_rows_with_key),
            "a quoted field continues over rows with account keys; close its quote"
        );
        let get_field = |column| String::from_utf8_lossy(record.get(column).unwrap_or_default());
        let key = parse_key(&get_field(self.key_column));
        // Sorting a sheet can move accounts above the header, so only other rows there are titles.
        let is_title = index < self.header_record_index && key.is_err();
        if is_title || *record == self.header || record.as_slice().is_empty() {
            return Ok(None);
        }
        // An unquoted delimiter shifts the later fields, even if that leaves the surplus ones empty.
        let surplus_count = record.len().saturating_sub(self.header.len());
        let may_be_shifted =
            (1..=surplus_count).any(|shift| parse_age(&get_field(self.age_column + shift)).is_ok());
        ensure!(
            !may_be_shifted && record.iter().skip(self.header.len()).all(<[u8]>::is_empty),
            "the row has {} fields, but the header has {}; quote values that contain {:?}",
            record.len(),
            self.header.len(),
            char::from(self.delimiter)
        );
        Ok(Some((key?, parse_age(&get_field(self.age_column))?)))
    }
}

/// An unclosed quote would otherwise drop accounts without an error: those of the following rows,
/// or that of its own row if it precedes the key.
fn spans_rows_with_key(field: &[u8]) -> bool {
    let mut words = field.split(|byte| !byte.is_ascii_hexdigit());
    field.iter().any(|byte| b"\r\n".contains(byte))
        && words.any(|digits| digits.len() == KEY_DIGIT_COUNT)
}

/// Removes padding, and the `'` or `="..."` that makes a spreadsheet treat a cell as text.
fn unwrap_cell(text: &str) -> &str {
    text.trim_matches(|symbol: char| symbol.is_whitespace() || "='\"".contains(symbol))
}

fn parse_key(text: &str) -> Result<AccountKey> {
    let digits = unwrap_cell(text);
    let key = digits.strip_prefix("0x").unwrap_or(digits).parse().ok();
    key.with_context(|| {
        format!("account_key is {text:.80?}; expected {KEY_DIGIT_COUNT} hex digits")
    })
}

/// Accepts at most two zero decimals, because `1.000` means 1 or 1000, depending on the locale.
fn parse_age(text: &str) -> Result<u32> {
    let number = unwrap_cell(text).replace(GROUP_SEPARATORS, "");
    let digits = match number.rsplit_once(['.', ',']) {
        Some((integer, "0" | "00")) => integer,
        _ => &number,
    };
    digits.parse().ok().filter(|age| *age <= MAX_AGE_DAYS).with_context(|| {
        format!(
            "age_days is {text:.80?}; expected a whole number from 0 to {MAX_AGE_DAYS}, without \
             thousands separators or an exponent"
        )
    })
}

#[cfg(test)]
#[path = "account_csv_tests.rs"]
mod tests;
