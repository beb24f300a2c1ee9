//! The processes and links of a scenario.

use super::{
    disk::copy_directory,
    file::{LiarSection, Scenario},
    proxy::Network,
};
use crate::{launch::build_liar_command, server_list::ServerList, settings::override_parameters};
use anyhow::{Context, Result, bail};
use rampart::cluster::{
    Cluster, FederationSpec, LOG_FILE_NAME, PortRange, ServerProcess, Signal, create_federation,
    find_free_ports,
};
use rampart_server::Home;
use rampart_types::ServerIndex;
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

/// A cluster on loopback. Dropping it kills its processes.
pub(super) struct ScenarioCluster {
    pub cluster: Cluster,
    pub network: Network,
    pub processes: BTreeMap<ServerIndex, ServerProcess>,
    twins: Vec<ServerProcess>,
    program: PathBuf,
    behaviours: BTreeMap<ServerIndex, LiarSection>,
    /// Two ports for each server, two for each twin, and one for each ordered pair.
    ports: PortRange,
}

impl ScenarioCluster {
    /// Creates the federation of `scenario` in `directory`, and starts no server.
    pub async fn create(scenario: &Scenario, directory: &Path, program: PathBuf) -> Result<Self> {
        let section = &scenario.cluster;
        let (server_count, servers) =
            (section.server_count, ServerList::list_all(section.server_count));
        let proxy_count =
            if scenario.has_network_faults() { server_count * server_count } else { 0 };
        let ports = find_free_ports(4 * server_count + proxy_count)?;
        let mut spec = FederationSpec::for_loopback(
            server_count,
            ports.base_port,
            Duration::from_millis(section.day_ms),
        )?;
        spec.test_account_count = section.account_count;
        spec.parameters = override_parameters(&spec.parameters, section.parameters.clone())?;
        spec.config_overrides.extend(section.config.clone());
        let behaviours = scenario
            .liars
            .iter()
            .flat_map(|liar| liar.servers.iter().map(|server| (server, liar.clone())));
        let mut this = Self {
            cluster: create_federation(directory, &spec)?,
            network: Network::new(&servers),
            processes: BTreeMap::new(),
            twins: Vec::new(),
            program,
            behaviours: behaviours.collect(),
            ports,
        };
        for dialer in servers.iter().filter(|_| proxy_count > 0) {
            let mut config = this.get_home(dialer).read_config()?;
            for peer in servers.iter().filter(|peer| *peer != dialer) {
                let address =
                    this.get_address((4 + dialer.as_usize()) * server_count + peer.as_usize());
                let peer_address = this.get_address(2 * peer.as_usize());
                this.network.add_proxy(dialer, address, peer, peer_address).await?;
                config.peers[peer.as_usize()] = address.into();
            }
            this.get_home(dialer).write_config(&config)?;
        }
        Ok(this)
    }

    pub fn get_home(&self, server: ServerIndex) -> Home {
        Home::new(&self.cluster.servers[server.as_usize()].home)
    }

    pub fn get_process(&mut self, server: ServerIndex) -> Result<&mut ServerProcess> {
        self.processes.get_mut(&server).with_context(|| format!("server {server} is not running"))
    }

    pub fn start_server(&mut self, server: ServerIndex) -> Result<()> {
        let process = self.start_process(server, self.get_home(server).get_directory())?;
        self.processes.insert(server, process);
        Ok(())
    }

    /// Starts a second process of `server` on a copy of its home, with ports of its own.
    pub fn start_twin(&mut self, server: ServerIndex) -> Result<()> {
        let original = self.get_home(server);
        let twin = Home::new(original.get_directory().with_extension("twin"));
        self.copy_while_paused(server, original.get_directory(), twin.get_directory())?;
        let mut config = twin.read_config()?;
        let port_offset = 2 * (self.cluster.servers.len() + server.as_usize());
        config.peer_listen_address = self.get_address(port_offset);
        config.api_listen_address = self.get_address(port_offset + 1);
        twin.write_config(&config)?;
        self.twins.push(self.start_process(server, twin.get_directory())?);
        Ok(())
    }

    /// Copies files of `server` as a file system snapshot would.
    pub fn copy_while_paused(
        &mut self,
        server: ServerIndex,
        source: &Path,
        destination: &Path,
    ) -> Result<()> {
        let process = self.get_process(server)?;
        process.send_signal(Signal::STOP)?;
        copy_directory(source, destination).and(process.send_signal(Signal::CONT))
    }

    /// Returns what `server` has written to its standard error.
    pub fn read_log(&self, server: ServerIndex) -> Result<String> {
        Ok(std::fs::read_to_string(self.get_home(server).get_directory().join(LOG_FILE_NAME))?)
    }

    /// Fails if the log of one of `honest_servers` reports a ban of another.
    pub fn check_bans(&self, honest_servers: &ServerList) -> Result<()> {
        for server in honest_servers.iter() {
            let log = self.read_log(server)?;
            for line in log.lines().filter(|line| line.contains("ignoring a faulty peer")) {
                if honest_servers.iter().any(|peer| line.contains(&format!(" peer={peer} "))) {
                    bail!("server {server} has banned an honest server: {line}");
                }
            }
        }
        Ok(())
    }

    /// Fails if a server has exited by itself.
    pub fn check_processes(&mut self) -> Result<()> {
        for (server, process) in &mut self.processes {
            if !process.is_running()? {
                bail!("server {server} exited: {}", process.describe_exit());
            }
        }
        Ok(())
    }

    fn start_process(&self, server: ServerIndex, home: &Path) -> Result<ServerProcess> {
        let command = match self.behaviours.get(&server) {
            Some(liar) => build_liar_command(
                home,
                &liar.behaviour,
                &self.behaviours.keys().copied().collect(),
                liar.onset_round,
            )?,
            None => ServerProcess::build_command(&self.program, home),
        };
        // With SIGXFSZ ignored, a write beyond the file size limit fails as on a full disk.
        let mut shell = Command::new("sh");
        shell
            .args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#])
            .arg(command.get_program())
            .args(command.get_args());
        ServerProcess::start_command(shell, home)
    }

    fn get_address(&self, port_offset: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports.base_port + port_offset as u16).into()
    }
}

impl Drop for ScenarioCluster {
    fn drop(&mut self) {
        for process in self.processes.values_mut().chain(&mut self.twins) {
            if let Err(error) = process.kill() {
                eprintln!("error: {error:#}");
            }
        }
    }
}
