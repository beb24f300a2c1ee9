//! `rampart init`: an operator's home, keys and descriptor.

use super::directory::write_public_json;
use crate::commands::init_mirror::{MirrorArguments, create_later_home, create_mirror};
use crate::output::Output;
use anyhow::{Context, Result};
use clap::Args;
use rampart_server::{Config, Home, MemberKeys, PeerAddress, files};
use rampart_types::crypto::{OperatorSecrets, ceremony::Descriptor};

use serde_json::json;
use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
};

/// The arguments of `rampart init`.
#[derive(Args)]
pub struct InitArguments {
    /// The directory to create
    #[arg(long)]
    home: PathBuf,
    /// The server's public name
    #[arg(long, required_unless_present = "upstreams", requires = "address")]
    name: Option<String>,
    /// Where the other servers reach this one
    #[arg(
        long,
        value_name = "HOST:PORT",
        required_unless_present = "upstreams",
        requires = "name",
        value_parser = PeerAddress::parse_destination
    )]
    address: Option<PeerAddress>,
    /// Where to accept other servers [default: every interface, on the port of --address]
    #[arg(long, value_name = "IP:PORT", requires = "address")]
    peer_listen_address: Option<SocketAddr>,
    /// Where to accept clients
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().api_listen_address)]
    api_listen_address: SocketAddr,
    #[command(flatten)]
    mirror: MirrorArguments,
}

/// Creates a home with new keys, and the descriptor that its operator publishes, or a mirror's home.
pub fn run_init(arguments: InitArguments, output: Output) -> Result<()> {
    let InitArguments { home, name, address, peer_listen_address, api_listen_address, mirror } =
        arguments;
    let Some((name, address)) = name.zip(address) else {
        return create_mirror(home, api_listen_address, mirror, output);
    };
    let keys = MemberKeys::generate(None)?;
    let descriptor = Descriptor::sign(name, address.to_string(), &keys.secrets)?;
    let listen_address = peer_listen_address.unwrap_or_else(|| select_listen_address(&address));
    let (config, is_joiner) = (
        Config::new(listen_address, api_listen_address, Vec::new()),
        mirror.genesis_path.is_some(),
    );
    let (home, advice) = if is_joiner {
        let (home, federation_id) = create_later_home(home, config, mirror)?;
        home.write_member_keys(&keys)?;
        let advice = format!(
            " Start the server, and ask a member to propose it.\n\
             `rampart status` of that member must show the federation {federation_id}."
        );
        (home, advice)
    } else {
        let home = Home::create(home, &config)?;
        files::create_secret_file(
            &get_secrets_path(&home),
            &serde_json::to_vec_pretty(&keys.secrets)?,
        )?;
        (home, String::new())
    };
    let descriptor_path = home.get_directory().join("descriptor.json");
    write_public_json(&descriptor_path, &descriptor)?;
    let identity_key = descriptor.content.identity_key;
    output.print_result(
        &json!({ "descriptor": descriptor_path, "identity_key": identity_key }),
        format_args!(
            "Identity key: {identity_key}\nKeep {} secret, and back it up.\nPublish {}.{advice}",
            home.get_keys_directory().display(),
            descriptor_path.display(),
        ),
    )
}

/// Reads the keys that `rampart init` generated.
pub(super) fn read_operator_secrets(home: &Home) -> Result<OperatorSecrets> {
    files::read_json(&get_secrets_path(home), "operator key file")
        .context("--home must name a directory that `rampart init` created")
}

fn get_secrets_path(home: &Home) -> PathBuf {
    home.get_keys_directory().join("operator.json")
}

/// A public address often belongs to a router, so only a loopback address is bound as given.
/// A name may resolve to either protocol, and `[::]` accepts both.
pub(super) fn select_listen_address(address: &PeerAddress) -> SocketAddr {
    match address.as_str().parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V4(address)) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        _ => {
            let port = address.as_str().rsplit(':').next().and_then(|port| port.parse().ok());
            (Ipv6Addr::UNSPECIFIED, port.expect("a peer address ends with a port")).into()
        }
    }
}
