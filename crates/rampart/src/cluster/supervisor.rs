//! Owns the server processes of a cluster on this machine.

use super::{Cluster, ServerProcess, ServerRecord, probe_port, stop_servers};
use crate::output::{create_progress_bar, print_diagnostic};
use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use rampart_client::{ClientError, ServerClient, TransportConfig};
use rampart_server::Home;
use rampart_types::{
    ServerIndex,
    api::{Labelled, Role, ServerState, Status},
};
use std::{
    collections::BTreeMap,
    os::unix::process::CommandExt,
    path::PathBuf,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The limit on concurrent requests, which keeps 1,000 servers within the descriptor limit.
const MAX_CONCURRENT_PROBE_COUNT: usize = 32;

/// Starts servers, and stops those that it started when it is dropped.
pub struct Supervisor {
    cluster: Cluster,
    program: PathBuf,
    processes: BTreeMap<ServerIndex, ServerProcess>,
    /// Whether each server gets its own process group, which a terminal's signals do not reach.
    pub has_separate_process_groups: bool,
}

impl Supervisor {
    /// Returns a supervisor that runs the servers of `cluster` with the `rampart` binary `program`.
    pub fn new(cluster: Cluster, program: PathBuf) -> Self {
        Self { cluster, program, processes: BTreeMap::new(), has_separate_process_groups: false }
    }

    /// Returns the cluster with its latest PIDs.
    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns the processes that this supervisor started and has not reported as exited.
    pub fn get_processes(&mut self) -> &mut BTreeMap<ServerIndex, ServerProcess> {
        &mut self.processes
    }

    /// Starts those servers of `indexes` that are not running, and updates `cluster.json`.
    pub fn start_servers(&mut self, indexes: impl IntoIterator<Item = ServerIndex>) -> Result<()> {
        let indexes: Vec<_> = indexes.into_iter().collect();
        let progress_bar = create_progress_bar("Starting servers", indexes.len() as u64);
        for index in progress_bar.wrap_iter(indexes.into_iter()) {
            let record = &mut self.cluster.servers[index.as_usize()];
            if let Some(process) = ServerProcess::find(&record.home)? {
                record.pid = Some(process.get_pid());
                continue;
            }
            let mut command = ServerProcess::build_command(&self.program, &record.home);
            if self.has_separate_process_groups {
                command.process_group(0);
            }
            let process = ServerProcess::start_command(command, &record.home)?;
            record.pid = Some(process.get_pid());
            self.processes.insert(index, process);
        }
        self.cluster.write()
    }

    /// Starts every server that is not running, and waits until all are `current`. Fails as soon
    /// as one of the started processes exits. If a server that was already running exits, it is
    /// started too, which resets `timeout`.
    pub async fn start_cluster(&mut self, timeout: Duration) -> Result<()> {
        let (mirrors, others): (Vec<_>, _) =
            self.cluster.servers.iter().cloned().partition(super::mirrors::is_mirror);
        self.start_until_current(others, timeout).await?;
        if !mirrors.is_empty() {
            super::replace_former_upstreams(&self.cluster, None).await?;
            self.start_until_current(mirrors, timeout).await?;
        }
        Ok(())
    }

    async fn start_until_current(
        &mut self,
        servers: Vec<ServerRecord>,
        timeout: Duration,
    ) -> Result<()> {
        let mut unowned_servers = servers.clone();
        loop {
            // Another cluster's server on such a port would answer for the one that cannot start.
            for ServerRecord { index, home, .. } in &unowned_servers {
                if ServerProcess::find(home)?.is_none() {
                    let address = Home::new(home).read_config()?.api_listen_address;
                    probe_port(address)
                        .with_context(|| format!("server {index} cannot listen on {address}"))?;
                }
            }
            self.start_servers(unowned_servers.iter().map(|server| server.index))?;
            unowned_servers.retain(|server| !self.processes.contains_key(&server.index));
            tokio::select! {
                result = wait_until_current(&servers, timeout) => break result?,
                description = self.wait_for_exit() => bail!(description?),
                // On busy cores, a killed process holds its locks for seconds.
                result = wait_for_stopped_server(&unowned_servers) => result?,
            }
        }
        self.take_exit()?.map_or(Ok(()), |description| bail!(description))
    }

    /// Waits until a started process exits, and describes the exit.
    pub async fn wait_for_exit(&mut self) -> Result<String> {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(description) = self.take_exit()? {
                return Ok(description);
            }
        }
    }

    /// Removes one started process that has exited, if any, and describes the exit.
    fn take_exit(&mut self) -> Result<Option<String>> {
        for (&index, process) in &mut self.processes {
            if !process.is_running()? {
                let description = format!("server {index} exited: {}", process.describe_exit());
                self.processes.remove(&index);
                return Ok(Some(description));
            }
        }
        Ok(None)
    }

    /// Leaves the started processes running, and returns the cluster.
    pub fn detach(mut self) -> Cluster {
        self.processes.clear();
        self.cluster.clone()
    }

    /// Appends the servers that `cluster add` has recorded in the manifest meanwhile, and returns them.
    fn read_added_servers(&mut self) -> Result<Vec<ServerRecord>> {
        let directory = self.cluster.genesis.parent().context("the genesis has no directory")?;
        let known_count = self.cluster.servers.len();
        let added = Vec::from_iter(Cluster::read(directory)?.servers.into_iter().skip(known_count));
        self.cluster.servers.extend(added.iter().cloned());
        Ok(added)
    }

    /// Makes [`Self::stop`] include the running servers that `cluster add` has added meanwhile, and
    /// the mirrors that `cluster remove` has restarted.
    pub fn adopt_later_processes(&mut self) -> Result<()> {
        let added = self.read_added_servers()?;
        for server in &self.cluster.servers {
            if (added.contains(server) || super::mirrors::is_mirror(server))
                && let Some(process) = ServerProcess::find(&server.home)?
            {
                self.processes.entry(server.index).or_insert(process);
            }
        }
        Ok(())
    }

    /// Stops the started processes, and updates `cluster.json`.
    pub fn stop(&mut self) -> Result<()> {
        if self.processes.is_empty() {
            return Ok(());
        }
        stop_servers(&mut std::mem::take(&mut self.processes).into_values().collect::<Vec<_>>())?;
        self.read_added_servers()?;
        for record in &mut self.cluster.servers {
            record.pid = ServerProcess::find(&record.home)?.map(|process| process.get_pid());
        }
        self.cluster.write()
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        if let Err(error) = self.stop() {
            print_diagnostic(format_args!("error: cannot stop the servers: {error:#}"));
        }
    }
}

/// Waits until one of `servers` is not running.
async fn wait_for_stopped_server(servers: &[ServerRecord]) -> Result<()> {
    let mut has_stopped_server = false;
    while !has_stopped_server {
        for server in servers {
            has_stopped_server |= ServerProcess::find(&server.home)?.is_none();
        }
        // Also after the last poll: the kernel may close the PID file before the sockets.
        tokio::time::sleep(POLL_INTERVAL + Duration::from_millis(servers.len() as u64)).await;
    }
    Ok(())
}

/// Waits until each of `servers` has reported `current`. Fails at once if one has halted.
pub async fn wait_until_current(servers: &[ServerRecord], timeout: Duration) -> Result<()> {
    let started_at = Instant::now();
    let progress_bar = create_progress_bar("Servers current", servers.len() as u64);
    let mut waiting: Vec<usize> = (0..servers.len()).collect();
    loop {
        let mut probes = stream::iter(std::mem::take(&mut waiting))
            .map(async |index| (index, fetch_status(&servers[index].api_url).await))
            .buffered(MAX_CONCURRENT_PROBE_COUNT);
        while let Some((index, status)) = probes.next().await {
            let server_index = servers[index].index;
            let problem = match status.map(|status| (status.label.state, status.body)) {
                Ok(
                    (ServerState::Current, _)
                    | (_, Status { role: Role::Leaving | Role::Removed, .. }),
                ) => {
                    progress_bar.inc(1);
                    continue;
                }
                Ok((_, Status { halt_reason: Some(reason), .. })) => {
                    bail!("server {server_index} has halted: {reason}")
                }
                Ok((state, Status { causes, .. })) => causes
                    .iter()
                    .fold(format!("is {state}"), |text, cause| format!("{text}; {cause}")),
                Err(error) => format!("does not answer: {error}"),
            };
            if started_at.elapsed() >= timeout {
                bail!("timed out after {timeout:?}: server {server_index} {problem}");
            }
            waiting.push(index);
        }
        if waiting.is_empty() {
            return Ok(());
        }
        progress_bar.tick();
        // Scaled, so that probes take little of the CPU time that starting servers compete for.
        tokio::time::sleep(POLL_INTERVAL + Duration::from_millis(2) * waiting.len() as u32).await;
    }
}

/// Uses a new client, because idle connections would take one descriptor for each server.
pub(super) async fn fetch_status(api_url: &str) -> Result<Labelled<Status>, ClientError> {
    let config = TransportConfig { reply_timeout: Duration::from_secs(5), ..Default::default() };
    ServerClient::with_config(api_url, &config)?.get_status().await
}
