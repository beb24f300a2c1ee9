//! `rampart keygen`, and the account key file.

use crate::{files, output::Output, saved_output::parse_saved_output};
use anyhow::{Result, ensure};
use clap::Args;
use rampart_server::generate_seed;
use rampart_types::{AccountKey, Digest, crypto::AccountSigner};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

const KEY_FILE_VERSION: u32 = 1;

/// The arguments of `rampart keygen`.
#[derive(Args)]
pub struct KeygenArguments {
    /// The key file to create; an existing file is never overwritten
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
    /// Write the publicly known key of preloaded test account I
    #[arg(long = "test-account", value_name = "I")]
    test_account_index: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    account: AccountKey,
    /// The RFC 8032 private key.
    secret_seed: Digest,
}

/// Writes a key file and prints its public key.
pub fn run_keygen(arguments: &KeygenArguments, output: Output) -> Result<()> {
    let signer = match arguments.test_account_index {
        Some(index) => AccountSigner::for_test_account(index),
        None => AccountSigner::from_seed(generate_seed()?),
    };
    let (path, account) = (&arguments.output_path, signer.get_account_key());
    let file =
        KeyFile { version: KEY_FILE_VERSION, account, secret_seed: Digest(signer.get_seed()) };
    files::create_secret_file(path, (serde_json::to_string_pretty(&file)? + "\n").as_bytes())?;
    let text = format!("Wrote the key of account {account} to {}", path.display());
    output.print_result(&serde_json::json!({ "account": account }), text)
}

/// Reads the key file at `path`.
pub(super) fn read_key_file(path: &Path) -> Result<AccountSigner> {
    let KeyFile { version, account, secret_seed } =
        parse_saved_output(path, "account key file", |text| serde_json::from_str(text))?;
    let (signer, path) = (AccountSigner::from_seed(secret_seed.0), path.display());
    ensure!(
        version == KEY_FILE_VERSION,
        "{path} has version {version}; expected {KEY_FILE_VERSION}"
    );
    ensure!(
        signer.get_account_key() == account,
        "{path} is corrupt: secret_seed does not match account"
    );
    Ok(signer)
}
