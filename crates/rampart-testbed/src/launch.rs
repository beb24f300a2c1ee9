//! The commands that run honest and lying servers.

use crate::{byzantine::Behaviour, server_list::ServerList};
use anyhow::{Result, anyhow};
use clap::ValueEnum;
use rampart::cluster::ServerProcess;
use std::{path::Path, process::Command};

/// Checks that `text` is a comma-separated list of behaviour names.
pub fn validate_behaviours(text: &str) -> Result<String> {
    for name in text.split(',') {
        Behaviour::from_str(name, false)
            .map_err(|_| anyhow!("`{name}` is not a behaviour; see `liar --help`"))?;
    }
    Ok(text.to_owned())
}

/// Returns the command that runs the server of `home` in opaque-payload mode.
pub fn build_opaque_command(home: &Path) -> Result<Command> {
    let mut command = ServerProcess::build_command(&std::env::current_exe()?, home);
    command.arg("--opaque");
    Ok(command)
}

/// Returns the command that runs the server of `home` as one of `liars`.
pub fn build_liar_command(
    home: &Path,
    behaviours: &str,
    liars: &ServerList,
    onset_round: Option<u64>,
) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("liar").arg("--home").arg(home);
    command.args(["--behaviour", behaviours, "--accomplices", &liars.to_string()]);
    command.args(onset_round.map(|round| format!("--onset-round={round}")));
    Ok(command)
}
