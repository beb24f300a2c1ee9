//! The processes and links of a scenario.

use super::{
    cpu_limiter::CpuLimiter,
    disk::copy_directory,
    file::{LiarSection, Scenario},
};
use crate::cluster::network::Network;
use crate::{launch::build_liar_command, server_list::ServerList};
use anyhow::{Context, Result, bail};
use rampart::cluster::override_parameters;
use rampart::cluster::{
    Cluster, FederationSpec, LOG_FILE_NAME, PortRange, ServerProcess, Signal, create_federation,
    find_free_ports,
};
use rampart_server::{Config, Home};
use rampart_types::ServerIndex;
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

/// A cluster on one machine. Dropping it kills its processes.
pub(super) struct ScenarioCluster {
    pub cluster: Cluster,
    pub network: Option<Network>,
    pub processes: BTreeMap<ServerIndex, ServerProcess>,
    cpu_limiters: BTreeMap<ServerIndex, CpuLimiter>,
    twins: Vec<ServerProcess>,
    program: PathBuf,
    behaviours: BTreeMap<ServerIndex, LiarSection>,
    /// Two ports for each server, and two for each twin.
    ports: PortRange,
}

impl ScenarioCluster {
    /// Creates the federation of `scenario` in `directory`, and starts no server.
    pub fn create(scenario: &Scenario, directory: &Path, program: PathBuf) -> Result<Self> {
        let section = &scenario.cluster;
        let (server_count, servers) =
            (section.server_count, ServerList::list_all(section.server_count));
        let ports = find_free_ports(4 * server_count)?;
        let start_network = |options| Network::start(options, server_count, ports.base_port);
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
        let this = Self {
            cluster: create_federation(directory, &spec)?,
            network: scenario.network.as_ref().map(start_network).transpose()?,
            cpu_limiters: BTreeMap::new(),
            processes: BTreeMap::new(),
            twins: Vec::new(),
            program,
            behaviours: behaviours.collect(),
            ports,
        };
        if let Some(network) = &this.network {
            for server in servers.iter() {
                let mut config = this.get_home(server).read_config()?;
                config.peer_listen_address = network.get_listen_address(server);
                config.peers = servers
                    .iter()
                    .map(|peer| network.get_dial_address(server, peer).into())
                    .collect();
                this.get_home(server).write_config(&config)?;
            }
        }
        for (server, liar) in &this.behaviours {
            let home = this.get_home(*server);
            let mut table = toml::Table::try_from(home.read_config()?)?;
            table.extend(liar.config.clone());
            home.write_config(&Config::from_toml(&table.to_string())?)?;
        }
        Ok(this)
    }

    pub fn get_home(&self, server: ServerIndex) -> Home {
        Home::new(&self.cluster.servers[server.as_usize()].home)
    }

    pub fn get_process(&mut self, server: ServerIndex) -> Result<&mut ServerProcess> {
        self.processes.get_mut(&server).with_context(|| format!("server {server} is not running"))
    }

    /// Sends `signal` to `server`, and lifts its CPU limit, which would send signals of its own.
    pub fn send_signal(&mut self, server: ServerIndex, signal: Signal) -> Result<()> {
        self.limit_cpu(server, None)?;
        self.get_process(server)?.send_signal(signal)
    }

    /// Replaces the limit on the CPU time of `server`.
    pub fn limit_cpu(&mut self, server: ServerIndex, cores: Option<f64>) -> Result<()> {
        self.cpu_limiters.remove(&server);
        if let Some(cores) = cores {
            let limiter = CpuLimiter::start(self.get_process(server)?.get_pid(), cores)?;
            self.cpu_limiters.insert(server, limiter);
        }
        Ok(())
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
        self.send_signal(server, Signal::STOP)?;
        copy_directory(source, destination).and(self.send_signal(server, Signal::CONT))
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
        self.cpu_limiters.clear();
        for process in self.processes.values_mut().chain(&mut self.twins) {
            if let Err(error) = process.kill() {
                eprintln!("error: {error:#}");
            }
        }
    }
}
