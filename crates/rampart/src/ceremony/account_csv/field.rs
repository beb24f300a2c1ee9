//! Parses one field of a table.

use anyhow::{Context, Result};
use csv::ByteRecord;
use rampart_types::AccountKey;
use std::borrow::Cow;

/// A century. A larger number is probably a date or a timestamp.
const MAX_AGE_DAYS: u32 = 36_525;
/// The thousands separators that no locale uses as a decimal mark.
const GROUP_SEPARATORS: [char; 4] = ['\u{a0}', '\u{202f}', '\'', '’'];
const KEY_DIGIT_COUNT: usize = 64;
/// A run of this many hex digits is taken for a part of a key. A timestamp has at most 19.
const MIN_KEY_FRAGMENT_DIGIT_COUNT: usize = 20;

pub(super) fn get_field(record: &ByteRecord, column: usize) -> Cow<'_, str> {
    String::from_utf8_lossy(record.get(column).unwrap_or_default())
}

/// An unclosed quote would otherwise drop accounts without an error: those of the following rows,
/// or that of its own row if it precedes the key.
pub(super) fn spans_rows_with_key(field: &[u8]) -> bool {
    field.iter().any(|byte| b"\r\n".contains(byte)) && has_key_fragment(field)
}

pub(super) fn has_key_fragment(field: &[u8]) -> bool {
    let mut words = field.split(|byte| !byte.is_ascii_hexdigit());
    words.any(|digits| digits.len() >= MIN_KEY_FRAGMENT_DIGIT_COUNT)
}

/// Returns whether `fields` together hold something as long as a key, and a separate number.
pub(super) fn has_key_and_number<'a>(fields: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
    let mut hex_words = fields.clone().flat_map(|it| it.split(|byte| !byte.is_ascii_hexdigit()));
    let mut words = fields.flat_map(|it| it.split(|byte| b" \t,;|".contains(byte)));
    let is_short_number =
        |word: &[u8]| word.len() < KEY_DIGIT_COUNT && is_number(&String::from_utf8_lossy(word));
    hex_words.any(|digits| digits.len() >= KEY_DIGIT_COUNT) && words.any(is_short_number)
}

/// Returns whether `text` has digits, and otherwise only decimal marks and thousands separators.
pub(super) fn is_number(text: &str) -> bool {
    let is_separator = |symbol: &char| "., ".contains(*symbol) || GROUP_SEPARATORS.contains(symbol);
    let mut digits = unwrap_cell(text).chars().filter(|symbol| !is_separator(symbol)).peekable();
    digits.peek().is_some() && digits.all(|symbol| symbol.is_ascii_digit())
}

/// Removes padding, and the `'` or `="..."` that makes a spreadsheet treat a cell as text.
fn unwrap_cell(text: &str) -> &str {
    text.trim_matches(|symbol: char| symbol.is_whitespace() || "='\"".contains(symbol))
}

pub(super) fn parse_key(text: &str) -> Result<AccountKey> {
    let digits = unwrap_cell(text);
    let key = digits.strip_prefix("0x").unwrap_or(digits).parse().ok();
    key.with_context(|| {
        format!("account_key is {text:.80?}; expected {KEY_DIGIT_COUNT} hex digits")
    })
}

/// Accepts at most two zero decimals, because `1.000` means 1 or 1000, depending on the locale.
pub(super) fn parse_age(text: &str) -> Result<u32> {
    let number = unwrap_cell(text);
    let digits = match number.rsplit_once(['.', ',']) {
        Some((integer, "0" | "00")) => integer,
        _ => number,
    };
    let has_valid_groups = (digits.split_once(GROUP_SEPARATORS))
        .is_none_or(|(thousands, units)| !thousands.starts_with('0') && units.len() == 3);
    let age = digits.replace(GROUP_SEPARATORS, "").parse().ok();
    age.filter(|age| has_valid_groups && *age <= MAX_AGE_DAYS).with_context(|| {
        format!(
            "age_days is {text:.80?}; expected a whole number from 0 to {MAX_AGE_DAYS}, without \
             thousands separators or an exponent"
        )
    })
}
