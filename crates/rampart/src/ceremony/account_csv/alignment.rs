//! Checks that each row's age is in the age column.

use super::{
    Layout,
    field::{get_field, is_number, parse_age},
};
use anyhow::{Result, bail};
use csv::ByteRecord;
use std::collections::BTreeMap;

/// Finds rows whose age an unquoted delimiter or an omitted field may have split or moved.
#[derive(Default)]
pub(super) struct ColumnAlignment {
    min_field_count: Option<usize>,
    /// For each field count that a row has if another of its numbers is or ends its age: the number
    /// and the actual field count of the first such row.
    rows_by_intended_count: BTreeMap<usize, (usize, usize)>,
    /// The first row whose age and next field also read as one number, such as `1,095`.
    first_split_row: Option<(usize, String)>,
    /// Whether a row has an empty last field, or a number after its age that is no digit group.
    has_complete_row: bool,
    /// Whether an age of four or more digits has no comma, so that the table's author writes none.
    has_unseparated_age: bool,
    /// Whether the second field of a split row starts with 0, as a digit group does and a number does not.
    has_padded_group: bool,
}

impl ColumnAlignment {
    pub(super) fn record_row(&mut self, layout: &Layout, record: &ByteRecord, row_number: usize) {
        let field_count = record.len();
        self.min_field_count = Some(field_count.min(self.min_field_count.unwrap_or(usize::MAX)));
        // A valid key shows that the fields before it are in their columns.
        if layout.age_column < layout.key_column {
            return;
        }
        for column in layout.key_column + 1..field_count {
            if column != layout.age_column && is_number(&get_field(record, column)) {
                let intended_count = field_count + layout.age_column - column;
                let row = (row_number, field_count);
                self.rows_by_intended_count.entry(intended_count).or_insert(row);
            }
        }
        let [age, next] = [0, 1].map(|offset| get_field(record, layout.age_column + offset));
        let is_next_numeric = layout.delimiter == b',' && is_number(&next);
        if is_next_numeric && parse_age(&format!("{age}'{next}")).is_ok() {
            let create_row = || (row_number, format!("{age},{next}"));
            if next.starts_with('0') && !std::mem::replace(&mut self.has_padded_group, true) {
                self.first_split_row = None;
            }
            self.first_split_row.get_or_insert_with(create_row);
        } else {
            self.has_unseparated_age |= parse_age(&age).is_ok_and(|age| age >= 1000);
            self.has_complete_row |= is_next_numeric || record[field_count - 1].is_empty();
        }
    }

    pub(super) fn check_rows(&self, layout: &Layout) -> Result<()> {
        let header_length = layout.header.len();
        let plausible_counts = self.min_field_count.unwrap_or(0).min(header_length)..=header_length;
        let rows = self.rows_by_intended_count.range(plausible_counts).map(|(_, row)| row);
        let first_row = rows.min_by_key(|(number, count)| (*count == header_length, *number));
        if let Some((row_number, field_count)) = first_row {
            bail!("row {row_number}: {}", layout.describe_field_count(*field_count));
        }
        let has_two_fields =
            self.has_complete_row && self.has_unseparated_age && !self.has_padded_group;
        match &self.first_split_row {
            Some((number, text)) if !has_two_fields => bail!(
                "row {number}: {text:?} can be one age or two fields; remove thousands separators, \
                 delete the column after the age, or separate the columns with semicolons"
            ),
            _ => Ok(()),
        }
    }
}
