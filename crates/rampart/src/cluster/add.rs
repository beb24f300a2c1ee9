//! Adds a server to a development cluster.

use super::supervisor::fetch_status;
use super::{Cluster, PortRange, ServerProcess, ServerRecord, create::link_file};
use super::{find_free_ports, probe_port};
use anyhow::{Context, Result, ensure};
use rampart_server::{Config, Home, MemberKeys};
use rampart_types::{ServerIndex, api::Role};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

/// A mirror stays `current` while a majority of these runs. Each one costs it a poll for each commit.
pub(super) const MAX_MIRROR_UPSTREAM_COUNT: usize = 5;

/// Returns the running servers of `cluster` that are members, with their API URLs.
pub async fn list_running_members(cluster: &Cluster) -> Result<Vec<(Home, String)>> {
    let mut members = Vec::new();
    for ServerRecord { home, api_url, .. } in &cluster.servers {
        if ServerProcess::find(home)?.is_some()
            && fetch_status(api_url).await.is_ok_and(|it| it.body.role == Role::Member)
        {
            members.push((Home::new(home), api_url.clone()));
        }
    }
    ensure!(
        !members.is_empty(),
        "no member of the cluster runs; start it with `rampart cluster up`"
    );
    Ok(members)
}

/// Creates the home of a mirror of the running `members`, or with `has_keys` of a joiner, and appends
/// it to `cluster`. Its ports are reserved while the result lives.
pub fn create_added_home(
    cluster: &mut Cluster,
    members: &[(Home, String)],
    has_keys: bool,
) -> Result<Option<PortRange>> {
    let mut members = members.to_vec();
    members.truncate(MAX_MIRROR_UPSTREAM_COUNT);
    let index = ServerIndex(cluster.servers.len().try_into()?);
    let (addresses, ports) = select_addresses(cluster, index)?;
    let (templates, urls): (Vec<_>, Vec<_>) = members.into_iter().unzip();
    let directory = cluster.genesis.with_file_name(format!("server-{index}"));
    let upstreams = if has_keys { Vec::new() } else { urls };
    let home = create_home_from_template(&templates[0], &directory, addresses, upstreams)?;
    if has_keys {
        home.write_member_keys(&MemberKeys::generate(None)?)?;
    }
    let api_url = format!("http://{}", addresses[1]);
    cluster.servers.push(ServerRecord { index, home: directory, api_url, pid: None });
    Ok(ports)
}

/// Creates a home without keys and peers in `directory`, with the settings and the shared files of `template`.
pub fn create_home_from_template(
    template: &Home,
    directory: &Path,
    [peer_listen_address, api_listen_address]: [SocketAddr; 2],
    upstreams: Vec<String>,
) -> Result<Home> {
    let config = Config {
        peer_listen_address,
        api_listen_address,
        public_address: None,
        api_socket_path: None,
        peers: Vec::new(),
        upstreams,
        ..template.read_config()?
    };
    let home = Home::create(directory, &config)?;
    link_file(&template.get_genesis_path(), &home.get_genesis_path())?;
    if template.get_accounts_path().exists() {
        link_file(&template.get_accounts_path(), &home.get_accounts_path())?;
    }
    if template.get_chain_path().exists() {
        link_file(&template.get_chain_path(), &home.get_chain_path())?;
    }
    Ok(home)
}

/// Returns the peer and API addresses that continue the cluster's ports, or else free ones.
fn select_addresses(
    cluster: &Cluster,
    index: ServerIndex,
) -> Result<([SocketAddr; 2], Option<PortRange>)> {
    let build_addresses = |port: u16| [port, port + 1].map(|it| (Ipv4Addr::LOCALHOST, it).into());
    let base_port = Home::new(&cluster.servers[0].home).read_config()?.peer_listen_address.port();
    let port = u16::try_from(usize::from(base_port) + 2 * index.as_usize() + 1).map(|it| it - 1);
    match port.map(build_addresses) {
        Ok(addresses) if addresses.iter().all(|it| probe_port(*it).is_ok()) => {
            Ok((addresses, None))
        }
        _ => {
            let ports = find_free_ports(2).context("cannot select the ports of the new server")?;
            Ok((build_addresses(ports.base_port), Some(ports)))
        }
    }
}
