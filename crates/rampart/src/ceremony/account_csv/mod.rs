//! Reads existing accounts and their ages from a table that a spreadsheet or a database saved.

mod alignment;
mod field;
mod summary;

pub use summary::TableSummary;

use alignment::ColumnAlignment;
use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Trim};
use encoding_rs_io::DecodeReaderBytesBuilder;
use field::{
    get_field, has_key_and_number, has_key_fragment, is_number, parse_age, parse_key,
    spans_rows_with_key,
};
use rampart_types::{AccountKey, crypto::is_strong_key};
use rayon::prelude::*;
use std::io::Read;

/// The header must end within this many bytes. Title rows may precede it.
const MAX_HEADER_OFFSET: u64 = 64 * 1024;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Accepted column names without case and punctuation, the most specific first.
const KEY_NAMES: [&str; 4] = ["accountkey", "publickey", "key", "account"];
const AGE_NAMES: [&str; 3] = ["agedays", "ageindays", "age"];

/// The accounts of a table.
#[derive(Debug)]
pub struct AccountTable {
    /// Each account's key and age in days, sorted by key.
    pub accounts: Vec<(AccountKey, u32)>,
    pub summary: TableSummary,
}

/// What the header row says about the table.
struct Layout {
    delimiter: u8,
    header_record_index: usize,
    header: ByteRecord,
    key_column: usize,
    age_column: usize,
}

/// Reads a table of accounts. Errors give the row, counted without empty lines.
pub fn read_accounts(source: impl Read) -> Result<AccountTable> {
    let mut text = DecodeReaderBytesBuilder::new().strip_bom(true).build(source);
    let mut prefix = Vec::new();
    text.by_ref().take(MAX_HEADER_OFFSET).read_to_end(&mut prefix)?;
    let layout = find_layout(&prefix)?;
    let (mut rows, mut summary) = (Vec::new(), TableSummary::new(&layout));
    let (mut alignment, mut other_header_row) = (ColumnAlignment::default(), None);
    let records = create_reader(layout.delimiter, prefix.chain(text)).into_byte_records();
    for (record, row_number) in records.zip(1..) {
        let record = record?;
        // Sorting a sheet can move accounts above the header, and no title follows an account.
        let may_be_title = row_number <= layout.header_record_index && rows.is_empty();
        let account = layout.parse_row(&record, may_be_title);
        match account.with_context(|| format!("row {row_number}"))? {
            Some((key, age)) => {
                if let Some(other_row) = other_header_row
                    && row_number <= layout.header_record_index
                {
                    bail!(
                        "rows {other_row} and {} name different age columns; keep one header, and \
                         give every row its order of columns",
                        layout.header_record_index + 1
                    );
                }
                alignment.record_row(&layout, &record, row_number);
                summary.record_age(age);
                rows.push((key, row_number, age));
            }
            None if row_number == layout.header_record_index + 1 => {}
            None => {
                if find_column(&record, &AGE_NAMES)?.is_some_and(|it| it != layout.age_column) {
                    other_header_row = Some(row_number);
                }
                summary.record_skipped_row(&layout, &record, row_number);
            }
        }
    }
    ensure!(!rows.is_empty(), "the table has no accounts");
    alignment.check_rows(&layout)?;

    if let Some((key, row, _)) = rows.par_iter().find_first(|(key, ..)| !is_strong_key(&key.0)) {
        bail!("row {row}: account_key {key} is not an Ed25519 public key, or has small order");
    }
    rows.par_sort_unstable();
    if let Some([(key, first, _), (_, second, _)]) =
        rows.array_windows().find(|[left, right]| left.0 == right.0)
    {
        bail!("rows {first} and {second} have the same account_key {key}");
    }
    let accounts = rows.into_iter().map(|(key, _, age)| (key, age)).collect();
    Ok(AccountTable { accounts, summary })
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
            // A letter of any script or code page can be a unit, as in "Age (лет)".
            let is_letter = |symbol: &char| symbol.is_alphanumeric() || *symbol == '\u{fffd}';
            get_field(header, *column).to_lowercase().chars().filter(is_letter).eq(name.chars())
        });
        if let Some(column) = columns.next() {
            let text = get_field(header, column);
            ensure!(columns.next().is_none(), "the header has two columns named {text:?}");
            return Ok(Some(column));
        }
    }
    Ok(None)
}

impl Layout {
    /// Returns `None` for an empty row, a title, the header or a copy of it.
    fn parse_row(
        &self,
        record: &ByteRecord,
        may_be_title: bool,
    ) -> Result<Option<(AccountKey, u32)>> {
        ensure!(
            !record.iter().any(spans_rows_with_key),
            "a quoted field continues over rows with account keys; close its quote"
        );
        let is_other =
            |(column, _): &(usize, &[u8])| ![self.key_column, self.age_column].contains(column);
        ensure!(
            !has_key_and_number(record.iter().enumerate().filter(is_other).map(|(_, field)| field)),
            "other columns of the row hold a second key and a number; put each account on its own \
             row, or delete those columns if they are no account"
        );
        if *record == self.header || record.as_slice().is_empty() {
            return Ok(None);
        }
        let key = parse_key(&get_field(record, self.key_column));
        let age_text = get_field(record, self.age_column);
        if may_be_title && let Err(error) = key {
            ensure!(
                !is_number(&age_text) && !record.iter().any(has_key_fragment),
                "{error}. Delete the row if it is a title"
            );
            return Ok(None);
        }
        ensure!(
            record.iter().skip(self.header.len()).all(<[u8]>::is_empty),
            self.describe_field_count(record.len())
        );
        Ok(Some((key?, parse_age(&age_text)?)))
    }

    fn describe_field_count(&self, field_count: usize) -> String {
        format!(
            "the row has {field_count} fields, and its age may be split or in another column; give \
             every row the header's {} fields, and quote values that contain {:?}",
            self.header.len(),
            char::from(self.delimiter)
        )
    }
}

#[cfg(test)]
mod tests;
