//! Input files that hold a saved API reply, or the output of another command.

use crate::files::read_text;
use anyhow::{Context, Result, anyhow};
use rampart_client::escape_text;
use serde_json::Value;
use std::{fmt::Display, path::Path};

/// A field that identifies each kind of JSON output. The first match counts.
const IDENTIFYING_FIELDS: &[(&str, &str)] = &[
    ("receipt", "receipt"),
    ("is_valid", "result of `rampart verify`, which omits the proof"),
    ("entry", "receipt"),
    ("entries", "page of entries, which has no proofs; GET /v1/events/{id} returns a receipt"),
    ("position", "log entry, which has no proof; GET /v1/events/{id} returns a receipt"),
    ("certificate", "checkpoint"),
    ("configurations", "chain of configurations"),
    ("coin_public_key", "genesis file"),
    ("genesis", "description of a cluster or home, whose field `genesis` names the genesis file"),
    ("secret_seed", "account key file"),
    ("body_hash", "signed event"),
    ("suggested_expiry_position", "status"),
    ("id", "reply about a pending event; submit the same event again for its receipt"),
];

/// Reads the file at `path` with `parse`. If that fails because the file holds something other
/// than a `description`, the error names that content instead of its first unexpected field.
pub fn parse_saved_output<T, E: Display>(
    path: &Path,
    description: &str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T> {
    let text = read_text(path)?;
    parse(&text)
        .map_err(|error| describe_mismatch(&text, description).unwrap_or_else(|| error.to_string()))
        // The error can quote the file, whose line breaks must not start a line of output.
        .map_err(|message| anyhow!(escape_text(&message)))
        .with_context(|| format!("{} is not a valid {description}", path.display()))
}

fn describe_mismatch(text: &str, expected: &str) -> Option<String> {
    let json = match serde_json::from_str::<Value>(text) {
        Ok(json) => json,
        Err(error) => return Some(describe_syntax_error(text.trim(), &error)),
    };
    if let Some(message) = json["message"].as_str() {
        let code = json["code"].as_str().or(json["outcome"].as_str())?;
        return Some(format!("it reports a failure: {code}: {message}"));
    }
    let (_, actual) = IDENTIFYING_FIELDS.iter().find(|(name, _)| json.get(name).is_some())?;
    (*actual != expected).then(|| format!("it holds this instead: {actual}"))
}

fn describe_syntax_error(text: &str, error: &serde_json::Error) -> String {
    if text.is_empty() {
        "it is empty".to_owned()
    } else if text.starts_with("HTTP/") {
        "it starts with HTTP headers; save only the body".to_owned()
    } else if text.starts_with('<') {
        "it is HTML, such as the error page of a proxy".to_owned()
    } else if error.is_eof() {
        format!("it is truncated: {error}")
    } else {
        format!("expected exactly one JSON value: {error}")
    }
}
