//! Fuzz targets for the decoders of untrusted input. `fuzz/run` runs them under libFuzzer.
//!
//! Each target is a module with two functions. `check_input` returns whether the decoder accepted
//! the input, and panics if the decoder panics or accepts something wrong. `build_seeds` returns
//! accepted inputs, so the initial corpus always has the current formats.

pub mod account_table;
pub mod api_reply;
pub mod batch;
pub mod ceremony_file;
pub mod chain;
pub mod compact_vertex;
pub mod control_record;
pub mod data_directory;
pub mod dealing;
pub mod entry_query;
pub mod evidence;
pub mod export_segment;
pub mod fragment_set;
pub mod history_session;
pub mod http1_request;
pub mod old_directory;
pub mod order_proof;
pub mod peer_message;
pub mod peer_session;
pub mod receipt;
pub mod resume_file;
pub mod s3_reply;
pub mod sealed_object;
pub mod setting;
pub mod stored_record;
pub mod sync_reply;
mod vectors;

#[allow(dead_code, unused_imports)]
#[path = "../../crates/rampart-testbed/tests/storage_faults/fixtures.rs"]
mod fixtures;
#[allow(dead_code)]
#[path = "../../crates/rampart-testbed/tests/storage_faults/log_model.rs"]
mod log_model;
#[allow(dead_code)]
#[path = "../../crates/rampart-migrate/tests/old_formats/fixture.rs"]
mod old_fixture;

use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::encode;

/// The functions of one target's module.
pub struct Target {
    pub name: &'static str,
    pub check_input: fn(&[u8]) -> bool,
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! list_targets {
    ($($module:ident),*) => {
        &[$(Target {
            name: stringify!($module),
            check_input: $module::check_input,
            build_seeds: $module::build_seeds,
        }),*]
    };
}

/// All targets.
pub const TARGETS: &[Target] = list_targets!(
    account_table,
    api_reply,
    batch,
    ceremony_file,
    chain,
    compact_vertex,
    control_record,
    data_directory,
    dealing,
    entry_query,
    evidence,
    export_segment,
    fragment_set,
    history_session,
    http1_request,
    old_directory,
    order_proof,
    peer_message,
    peer_session,
    receipt,
    resume_file,
    s3_reply,
    sealed_object,
    setting,
    stored_record,
    sync_reply
);

/// Decodes `input`, and checks that the value's own encoding is stable and no longer.
fn decode_and_reencode<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<T> {
    let value: T = borsh::from_slice(input).ok()?;
    let bytes = encode(&value);
    assert!(bytes.len() <= input.len(), "{} bytes reencode as {}", input.len(), bytes.len());
    assert_eq!(encode(&borsh::from_slice::<T>(&bytes).unwrap()), bytes);
    Some(value)
}

/// Returns an input whose first byte selects the decoder for `bytes`.
fn prefix_selector(selector: u8, bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&[selector], bytes.as_ref()].concat()
}
