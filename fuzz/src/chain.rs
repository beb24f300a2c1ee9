//! A chain in JSON. Only the published configurations may verify.

use rampart_types::Federation;
use rampart_types::api::{ConfigurationsReply, ReceiptVerifier};
use serde_json::{Value, json};
use std::sync::{Arc, LazyLock};

static VECTORS: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../docs/vectors/configurations.json")).unwrap()
});
static FEDERATION: LazyLock<Arc<Federation>> =
    LazyLock::new(|| Arc::new(Federation::from_json(&VECTORS["genesis"].to_string()).unwrap()));

pub fn check_input(input: &[u8]) -> bool {
    let Ok(reply) = serde_json::from_slice::<ConfigurationsReply>(input) else { return false };
    let verifier = ReceiptVerifier::new(FEDERATION.clone()).unwrap();
    // A signature precedes `apply_change`, so the verifier never passes it a mutated change.
    reply.configurations.iter().try_fold(FEDERATION.configuration.clone(), |configuration, it| {
        configuration.apply_change(&it.change).ok()
    });
    let is_valid = verifier.extend_chain(reply.configurations).is_ok();
    let chain = verifier.get_chain();
    let latest = chain.get_latest_configuration();
    if let Some(index) = latest.number.0.checked_sub(1) {
        assert_eq!(json!(latest.digest), VECTORS["results"][index as usize]["digest"]);
    }
    is_valid
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let reply = json!({"configuration_number": 3, "configurations": VECTORS["configurations"]});
    vec![reply.to_string().into_bytes()]
}
