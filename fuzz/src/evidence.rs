//! A client's saved text with certificates. Each one that is found is found again in its own JSON.

use rampart_types::api::extract_certificates;

pub use crate::receipt::build_seeds;

pub fn check_input(input: &[u8]) -> bool {
    let Ok(certificates) = extract_certificates(&String::from_utf8_lossy(input)) else {
        return false;
    };
    let text = serde_json::to_string(&certificates).unwrap();
    assert_eq!(extract_certificates(&text).unwrap(), certificates);
    true
}
