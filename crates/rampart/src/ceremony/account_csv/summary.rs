//! What the import reports about a table.

use super::{Layout, field::get_field};
use csv::ByteRecord;
use serde::Serialize;
use std::fmt;

const MAX_LISTED_ROW_COUNT: usize = 20;

/// How a table was read, for its author to check.
#[derive(Debug, Default, Serialize)]
pub struct TableSummary {
    key_column: NumberedText,
    age_column: NumberedText,
    min_age_days: u32,
    max_age_days: u32,
    /// Titles, copies of the header and rows of empty fields.
    skipped_row_count: usize,
    /// The first `MAX_LISTED_ROW_COUNT` of them.
    skipped_rows: Vec<NumberedText>,
}

/// A row or a column, counted from 1, with its content or name.
#[derive(Debug, Default, Serialize)]
struct NumberedText {
    number: usize,
    text: String,
}

impl TableSummary {
    pub(super) fn new(layout: &Layout) -> Self {
        let [key_column, age_column] = [layout.key_column, layout.age_column].map(|column| {
            NumberedText { number: column + 1, text: get_field(&layout.header, column).into() }
        });
        Self { key_column, age_column, min_age_days: u32::MAX, ..Self::default() }
    }

    pub(super) fn record_age(&mut self, age_days: u32) {
        self.min_age_days = self.min_age_days.min(age_days);
        self.max_age_days = self.max_age_days.max(age_days);
    }

    pub(super) fn record_skipped_row(
        &mut self,
        layout: &Layout,
        record: &ByteRecord,
        number: usize,
    ) {
        self.skipped_row_count += 1;
        if self.skipped_rows.len() < MAX_LISTED_ROW_COUNT {
            let fields: Vec<_> = record.iter().map(String::from_utf8_lossy).collect();
            let text = fields.join(&char::from(layout.delimiter).to_string());
            self.skipped_rows.push(NumberedText { number, text: format!("{text:.80}") });
        }
    }
}

impl fmt::Display for TableSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key_column, age_column, min_age_days, max_age_days, .. } = self;
        writeln!(formatter, "Keys: column {key_column}")?;
        writeln!(
            formatter,
            "Ages: column {age_column}, from {min_age_days} to {max_age_days} days"
        )?;
        write!(formatter, "Skipped rows: {}", self.skipped_row_count)?;
        self.skipped_rows.iter().try_for_each(|row| write!(formatter, "\n  row {row}"))?;
        match self.skipped_row_count - self.skipped_rows.len() {
            0 => Ok(()),
            unlisted_count => write!(formatter, "\n  and {unlisted_count} more"),
        }
    }
}

impl fmt::Display for NumberedText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}", self.number, self.text)
    }
}
