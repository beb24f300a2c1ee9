//! `rampart init --genesis`: the home of a mirror or a joiner.

use crate::{cluster::read_federation, output::Output, saved_output::parse_saved_output};
use anyhow::{Context, Result, ensure};
use clap::Args;
use rampart_server::{Config, Home};
use rampart_storage::{ACCOUNT_FILE_NAME, AccountFile, atomic_file::replace_file};
use rampart_types::api::{ConfigurationsReply, ReceiptVerifier};
use rampart_types::{ConfigurationNumber, FederationId};
use std::{fs::File, net::SocketAddr, path::PathBuf, sync::Arc};

/// The arguments of `rampart init` for a federation that exists.
#[derive(Args)]
#[command(next_help_heading = "Existing federation")]
pub struct MirrorArguments {
    /// The API of a member or of another mirror; give one, or at least three
    #[arg(long = "upstream", value_name = "URL", num_args = 1.., requires = "genesis_path")]
    pub upstreams: Vec<String>,
    /// The federation's genesis file, from a source that you trust
    #[arg(long = "genesis", value_name = "FILE")]
    pub genesis_path: Option<PathBuf>,
    /// A saved reply of GET /v1/configurations that you trust; may be repeated for its pages
    #[arg(long = "configurations", value_name = "FILE", requires = "genesis_path")]
    chain_paths: Vec<PathBuf>,
    /// The imported accounts, if the genesis has any [default: accounts.bin beside the genesis file]
    #[arg(long = "accounts", value_name = "FILE", requires = "genesis_path")]
    accounts_path: Option<PathBuf>,
}

/// Checks all inputs, and then creates in `directory` a home of the federation that they name.
pub fn create_later_home(
    directory: PathBuf,
    config: Config,
    arguments: MirrorArguments,
) -> Result<(Home, FederationId)> {
    let MirrorArguments { upstreams, genesis_path, chain_paths, accounts_path } = arguments;
    let genesis_path = genesis_path.context("--genesis is required")?;
    let config = Config { upstreams, ..config };
    config.validate_upstreams()?;
    let federation = Arc::new(read_federation(&genesis_path)?);
    let verifier = ReceiptVerifier::new(federation.clone())?;
    let mut stated_number = ConfigurationNumber(0);
    for path in &chain_paths {
        let extend_chain = |text: &str| {
            super::verify::extend_chain(&verifier, text)?;
            anyhow::Ok(serde_json::from_str::<ConfigurationsReply>(text)?.configuration_number)
        };
        stated_number =
            stated_number.max(parse_saved_output(path, "chain of configurations", extend_chain)?);
    }
    ensure!(
        accounts_path.is_none() || federation.genesis.accounts.is_some(),
        "--accounts is given, but the genesis file imports no accounts"
    );
    let accounts_path = accounts_path.unwrap_or(genesis_path.with_file_name(ACCOUNT_FILE_NAME));
    if let Some(expected) = &federation.genesis.accounts {
        AccountFile::open(&accounts_path, expected).with_context(|| {
            let path = accounts_path.display();
            format!("cannot open {path}; --accounts must name the federation's {ACCOUNT_FILE_NAME}")
        })?;
    }

    let home = Home::create(directory, &config)?;
    home.write_genesis(&federation.genesis)?;
    if federation.genesis.accounts.is_some() {
        File::open(&accounts_path)
            .and_then(|file| replace_file(&home.get_accounts_path(), file))
            .with_context(|| format!("cannot copy {}", accounts_path.display()))?;
    }
    let chain = verifier.get_chain();
    let configuration_number = chain.get_latest_configuration().number;
    if configuration_number < stated_number {
        crate::output::print_diagnostic(format_args!(
            "warning: --configurations has {configuration_number} of {stated_number} changes, and the server will fetch the others; to verify all now, also give the page /v1/configurations?after={configuration_number}"
        ));
    }
    if configuration_number > ConfigurationNumber(0) {
        let configurations = chain.list_transitions_after(ConfigurationNumber(0)).to_vec();
        home.write_chain(&ConfigurationsReply { configuration_number, configurations })?;
    }
    Ok((home, federation.id))
}

/// Creates the home of a mirror in `directory`.
pub fn create_mirror(
    directory: PathBuf,
    api_listen_address: SocketAddr,
    arguments: MirrorArguments,
    output: Output,
) -> Result<()> {
    let (home, federation_id) = create_later_home(
        directory,
        Config { api_listen_address, ..Config::default() },
        arguments,
    )?;
    let directory = home.get_directory().display();
    output.print_result(
        &serde_json::json!({ "home": home.get_directory(), "federation_id": federation_id }),
        format_args!(
            "Created a mirror of federation {federation_id}.\nStart it with: rampart run --home {directory}"
        ),
    )
}
