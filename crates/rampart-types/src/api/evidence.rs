//! The request and the reply of `POST /v1/evidence`, and the files that hold a client's certificates.

use crate::CommitCertificate;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The size limit of a request. It admits an indented reply with the receipt of the largest event.
pub const MAX_EVIDENCE_REQUEST_BYTES: usize = 64 << 10;

/// How a valid certificate relates to one server's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EvidenceOutcome {
    /// The log starts with the certified entries.
    Consistent,
    /// The certificate is of an earlier epoch, and the log does not start with its entries.
    Outdated,
    /// The log has not reached the certificate. Until it does, the server signs no checkpoint.
    Pending,
    /// The log contradicts the certificate, and the server has halted.
    Conflicting,
}

/// The reply of `POST /v1/evidence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvidenceReply {
    pub outcome: EvidenceOutcome,
}

/// The reason that a text yields no certificates.
#[derive(Debug, thiserror::Error)]
pub enum EvidenceError {
    #[error("the JSON object that starts in line {line_number} is malformed: {cause}")]
    Json { line_number: usize, cause: serde_json::Error },
    #[error("a commit certificate is malformed: {0}")]
    Certificate(serde_json::Error),
    #[error(
        "found no commit certificate; expected the JSON of a receipt, of a certificate, or of a \
         reply that holds one"
    )]
    NoCertificate,
}

/// Returns the unverified commit certificates at any depth of the JSON objects in `text`, at least one.
///
/// The text between the objects is skipped: a byte order mark, HTTP headers, the field names of
/// server-sent events, or the punctuation of an array.
pub fn extract_certificates(text: &str) -> Result<Vec<CommitCertificate>, EvidenceError> {
    let (mut certificates, mut offset) = (Vec::new(), 0);
    while let Some(skipped_bytes) = text[offset..].find('{') {
        offset += skipped_bytes;
        let mut values = serde_json::Deserializer::from_str(&text[offset..]).into_iter();
        let value = values.next().expect("the text starts with a brace").map_err(|cause| {
            EvidenceError::Json { line_number: text[..=offset].lines().count(), cause }
        })?;
        collect_certificates(&value, &mut certificates).map_err(EvidenceError::Certificate)?;
        offset += values.byte_offset();
    }
    if certificates.is_empty() { Err(EvidenceError::NoCertificate) } else { Ok(certificates) }
}

/// The depth limit of the JSON parser bounds the recursion.
fn collect_certificates(
    value: &Value,
    certificates: &mut Vec<CommitCertificate>,
) -> serde_json::Result<()> {
    match value {
        Value::Object(fields)
            if fields.contains_key("checkpoint") && fields.contains_key("quorum") =>
        {
            CommitCertificate::deserialize(value).map(|certificate| certificates.push(certificate))
        }
        Value::Object(fields) => {
            fields.values().try_for_each(|field| collect_certificates(field, certificates))
        }
        Value::Array(items) => {
            items.iter().try_for_each(|item| collect_certificates(item, certificates))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use borsh::BorshDeserialize;
    use serde_json::json;

    fn build_certificate() -> CommitCertificate {
        BorshDeserialize::deserialize(&mut &[0; 512][..]).unwrap()
    }

    #[test]
    fn every_saved_form_yields_its_certificates() {
        let certificate = build_certificate();
        let receipt = json!({"entry": {"body": "7b"}, "proof": [], "certificate": certificate});
        let reply = json!({"state": "current", "receipt": receipt});
        for (text, expected_count) in [
            (json!(certificate).to_string(), 1),
            (format!("\u{feff}{receipt:#}\n").replace('\n', "\r\n"), 1),
            (format!("HTTP/1.1 200 OK\r\nRampart-Day: 0\r\n\r\n{reply}"), 1),
            (format!("{receipt}\n\n{reply}\n"), 2),
            (json!([receipt, reply]).to_string(), 2),
            (format!("event: heartbeat\ndata: {{}}\n\nid: 1\ndata: {receipt}\n\n"), 1),
        ] {
            let expected = vec![certificate.clone(); expected_count];
            assert_eq!(extract_certificates(&text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn a_text_with_an_unreadable_part_or_without_a_certificate_is_an_error() {
        let line = json!(build_certificate()).to_string();
        for (text, expected) in [
            (String::new(), "found no commit certificate"),
            (json!({"position": 1, "day": 0}).to_string(), "found no commit certificate"),
            (format!("{line}\n{}", &line[..100]), "starts in line 2 is malformed"),
            (line.replace("log_root", "root"), "a commit certificate is malformed"),
            (r#"{"a":"#.repeat(100_000), "recursion limit"),
        ] {
            let message = extract_certificates(&text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
