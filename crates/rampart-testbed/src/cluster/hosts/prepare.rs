//! `hosts prepare`.

use super::{HostDirectory, Layout, get_descriptor_path, layout::LAYOUT_FILE_NAME};
use crate::{cluster::load::Replacement, server_list::ServerList};
use anyhow::{Context, Result, ensure};
use rampart::cluster::{Cluster, FederationSpec, ServerAddresses, create_federation};
use rampart::cluster::{
    ServerRecord, create_home_from_template, override_parameters, parse_setting,
};
use rampart_server::{Home, MemberKeys, files::read_text};
use rampart_storage::atomic_file::replace_file;
use rampart_types::{Digest, Parameters, ServerIndex, crypto::ceremony::Descriptor};
use std::{
    fs,
    net::IpAddr,
    path::{Path, PathBuf},
};

const CACHE_DIRECTORY_NAME: &str = "account-cache";
const DEFAULT_DAY_MIN_DURATION_MS: u64 = 20_000;
/// About 2 s. Hosts cannot calibrate it, because all must get the same value.
const DEFAULT_DAY_ITERATIONS: u64 = 45_000_000;
/// With fewer accounts, the peak workload would come near the default quota of one account.
const MIN_REALISTIC_ACCOUNT_COUNT: u64 = 100_000;

#[derive(Debug, clap::Args)]
pub struct PrepareArguments {
    #[command(flatten)]
    directory: HostDirectory,
    /// The host list, the same on all hosts. Each line is `HOST` or `HOST SERVER_COUNT`.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This host's index in the list, from 0.
    #[arg(long)]
    host_index: usize,
    /// The number of servers of a host whose line gives none.
    #[arg(long, default_value_t = 1)]
    servers_per_host: u16,
    /// Any text, the same on all hosts. All keys derive from it, so it suits tests only.
    #[arg(long)]
    seed: String,
    /// Server `i` uses ports `BASE_PORT + 2i` and `BASE_PORT + 2i + 1`.
    #[arg(long, default_value_t = 7100)]
    base_port: u16,
    /// The address on which the peer port and the API listen.
    #[arg(long, default_value = "0.0.0.0")]
    listen_address: IpAddr,
    /// The number of preloaded test accounts. Below 100,000 the account quotas are relaxed.
    #[arg(long, default_value_t = 0)]
    accounts: u64,
    /// Keeps account files for later runs [default: DIR/account-cache].
    #[arg(long, value_name = "DIRECTORY")]
    account_cache: Option<PathBuf>,
    /// Sets a genesis parameter. By default days last 20 s, with chains of about 2 s.
    #[arg(long = "parameter", value_name = "KEY=VALUE", value_parser = parse_setting)]
    parameters: Vec<(String, toml::Value)>,
    /// Sets a key of each `config.toml`.
    #[arg(long = "config", value_name = "KEY=VALUE", value_parser = parse_setting)]
    config_overrides: Vec<(String, toml::Value)>,
    /// Creates a joiner on the host of each of these servers, which `hosts change-members` puts in its place.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    joiners_for: ServerList,
    /// Stops and deletes the servers that an earlier `prepare` created in DIR.
    #[arg(long)]
    replace: bool,
}

pub(super) fn prepare_host(arguments: PrepareArguments) -> Result<()> {
    let directory = &arguments.directory.dir;
    let mut layout = Layout::parse(
        &read_text(&arguments.hosts)?,
        arguments.host_index,
        arguments.servers_per_host,
    )?;
    layout.add_joiners(&arguments.joiners_for)?;
    let spec = arguments.build_spec(&layout)?;
    if directory.join(LAYOUT_FILE_NAME).exists() {
        ensure!(
            arguments.replace,
            "{} holds servers already; --replace deletes them",
            directory.display()
        );
        remove_federation(directory)?;
    }
    let mut cluster = create_federation(directory, &spec)?;
    for server in layout.list_local_founders().iter() {
        let home = Home::new(&cluster.servers[server.as_usize()].home);
        let mut config = home.read_config()?;
        config.peer_listen_address.set_ip(arguments.listen_address);
        config.api_listen_address.set_ip(arguments.listen_address);
        home.write_config(&config)?;
    }
    arguments.create_joiners(&layout, &mut cluster)?;
    layout.write(directory)?;
    let local_servers = layout.list_local_servers();
    // The homes must survive a power loss in the test that follows.
    rustix::fs::sync();
    println!("Prepared servers [{local_servers}] of federation {}", cluster.load_federation()?.id);
    Ok(())
}

impl PrepareArguments {
    /// Returns the peer port and the API port of `server`.
    fn compute_ports(&self, server: ServerIndex) -> Result<[u16; 2]> {
        let api_port = self.base_port.checked_add(2 * server.0 + 1);
        api_port.map(|port| [port - 1, port]).context("--base-port is too high")
    }

    fn build_addresses(&self, layout: &Layout, server: ServerIndex) -> Result<ServerAddresses> {
        let name = &layout.hosts[layout.find_host_index(server)].name;
        let [peer, api] = self.compute_ports(server)?.map(|port| format!("{name}:{port}"));
        Ok(ServerAddresses { peer, api })
    }

    /// Adds all joiners to `cluster`, writes their descriptors, and creates the homes of the local ones.
    fn create_joiners(&self, layout: &Layout, cluster: &mut Cluster) -> Result<()> {
        for Replacement { founder, joiner } in layout.list_replacements() {
            let (addresses, name) =
                (self.build_addresses(layout, joiner)?, format!("server-{joiner}"));
            let seed = Digest::compute_sha256(&[self.seed.as_bytes(), name.as_bytes()]);
            let keys = MemberKeys::derive(seed.0);
            let directory = cluster.genesis.with_file_name(&name);
            let descriptor = Descriptor::sign(name, addresses.peer, &keys.secrets)?;
            replace_file(
                &get_descriptor_path(cluster, joiner),
                &serde_json::to_vec(&descriptor)?[..],
            )?;
            if layout.find_host_index(joiner) == layout.host_index {
                let template = Home::new(&cluster.servers[founder.as_usize()].home);
                let addresses =
                    self.compute_ports(joiner)?.map(|port| (self.listen_address, port).into());
                create_home_from_template(&template, &directory, addresses, Vec::new())?
                    .write_member_keys(&keys)?;
            }
            let api_url = format!("http://{}", addresses.api);
            cluster.servers.push(ServerRecord {
                index: joiner,
                home: directory,
                api_url,
                pid: None,
            });
        }
        cluster.write()
    }

    fn build_spec(&self, layout: &Layout) -> Result<FederationSpec> {
        let founders = layout.hosts.iter().flat_map(|host| host.servers.clone()).map(ServerIndex);
        let addresses =
            founders.map(|server| self.build_addresses(layout, server)).collect::<Result<_>>()?;
        let parameters = Parameters {
            day_min_duration_ms: DEFAULT_DAY_MIN_DURATION_MS,
            day_iterations: DEFAULT_DAY_ITERATIONS,
            // A trace may have bodies of any size.
            max_registration_body_bytes: None,
            max_vote_body_bytes: None,
            max_moderation_body_bytes: None,
            ..Parameters::default()
        };
        let default_cache = self.directory.dir.join(CACHE_DIRECTORY_NAME);
        let mut spec = FederationSpec {
            addresses,
            parameters: override_parameters(&parameters, self.parameters.clone())?,
            test_account_count: self.accounts,
            account_cache_directory: Some(self.account_cache.clone().unwrap_or(default_cache)),
            seed: Some(Digest::compute_sha256(&[self.seed.as_bytes()]).0),
            local_indexes: Some(layout.list_local_founders().iter().collect()),
            config_overrides: self.config_overrides.iter().cloned().collect(),
        };
        if self.accounts < MIN_REALISTIC_ACCOUNT_COUNT {
            spec.set_benchmark_quotas();
        }
        Ok(spec)
    }
}

/// Deletes only what `prepare` created, and keeps the account cache.
fn remove_federation(directory: &Path) -> Result<()> {
    let mut cluster = Cluster::read(directory)?;
    cluster.stop()?;
    for server in cluster.servers.iter().filter(|server| server.home.exists()) {
        fs::remove_dir_all(&server.home)
            .with_context(|| format!("cannot delete {}", server.home.display()))?;
    }
    let shared = Home::new(directory);
    let paths =
        [shared.get_genesis_path(), shared.get_accounts_path(), directory.join(LAYOUT_FILE_NAME)];
    let descriptor_paths =
        cluster.servers.iter().map(|server| get_descriptor_path(&cluster, server.index));
    for path in descriptor_paths.chain(paths).filter(|path| path.exists()) {
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(())
}
