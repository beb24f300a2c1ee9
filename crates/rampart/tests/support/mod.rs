//! A real cluster of `rampart run` processes for tests.

// Each test binary compiles this module and uses a part of it.
#![allow(dead_code)]

pub mod command;
pub mod cores;
pub mod mirror;
pub mod probe;

use rampart::cluster::{
    self, Cluster, FederationSpec, LOG_FILE_NAME, PortRange, ServerProcess, Signal, Supervisor,
    create_federation, find_free_ports,
};
use rampart_server::Home;
use rampart_types::{Federation, ServerIndex};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

/// The binary under test.
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_rampart");
/// The limit on any wait. It only ends a test that has failed.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// A cluster on free loopback ports. Dropping it kills the servers and deletes their files.
pub struct TestCluster {
    pub federation: Arc<Federation>,
    supervisor: Supervisor,
    directory: TempDir,
    _ports: PortRange,
}

impl TestCluster {
    /// Starts servers with `account_count` test accounts and a day that outlasts any test.
    pub fn start(server_count: usize, account_count: u64) -> Self {
        Self::start_with(server_count, |spec| spec.test_account_count = account_count)
    }

    /// Starts servers after `customize` has changed their specification, and returns once all are
    /// current. Lower `parameters.day_min_duration_ms` to let days pass.
    pub fn start_with(server_count: usize, customize: impl FnOnce(&mut FederationSpec)) -> Self {
        cores::reserve_cores();
        let ports = find_free_ports(2 * server_count).unwrap();
        let day_duration = Duration::from_secs(3600);
        let mut spec =
            FederationSpec::for_loopback(server_count, ports.base_port, day_duration).unwrap();
        spec.parameters.day_iterations = 10_000;
        // Tests fill requests and pages with large votes.
        spec.parameters.max_vote_body_bytes = None;
        customize(&mut spec);
        let directory = TempDir::new().unwrap();
        let cluster = create_federation(directory.path(), &spec).unwrap();
        let mut cluster = Self::new(cluster, directory, ports);
        block_on(|| cluster.supervisor.start_cluster(TIMEOUT)).unwrap();
        cluster
    }

    /// Extracts the stopped cluster in an archive of `tests/fixtures`, confirms it as intact, and gives
    /// it free ports.
    pub fn extract(archive_name: &str) -> Self {
        cores::reserve_cores();
        let archive =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(archive_name);
        let directory = TempDir::new().unwrap();
        let status = std::process::Command::new("tar")
            .arg("xf")
            .arg(archive)
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
        let mut cluster = Cluster::read(directory.path()).unwrap();
        let ports = find_free_ports(2 * cluster.servers.len()).unwrap();
        let format_address = |offset| format!("127.0.0.1:{}", ports.base_port + offset);
        let peers: Vec<_> = cluster
            .servers
            .iter()
            .map(|it| format_address(2 * it.index.0).parse().unwrap())
            .collect();
        for server in &mut cluster.servers {
            let home = Home::new(&server.home);
            let mut config = home.read_config().unwrap();
            config.peer_listen_address = format_address(2 * server.index.0).parse().unwrap();
            config.api_listen_address = format_address(2 * server.index.0 + 1).parse().unwrap();
            config.peers.clone_from(&peers);
            home.write_config(&config).unwrap();
            if home.get_data_directory().exists() {
                rampart_server::RollbackDetector::confirm_intact(&home).unwrap();
            }
            server.api_url = format!("http://{}", config.api_listen_address);
        }
        cluster.write().unwrap();
        Self::new(cluster, directory, ports)
    }

    fn new(cluster: Cluster, directory: TempDir, ports: PortRange) -> Self {
        Self {
            federation: Arc::new(cluster.load_federation().unwrap()),
            supervisor: Supervisor::new(cluster, PROGRAM.into()),
            directory,
            _ports: ports,
        }
    }

    /// Returns the manifest.
    pub fn get_cluster(&self) -> &Cluster {
        self.supervisor.get_cluster()
    }

    /// Returns the cluster's directory, in which a test may create files.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_url(&self, index: usize) -> String {
        self.get_cluster().servers[index].api_url.clone()
    }

    pub fn get_urls(&self) -> Vec<String> {
        self.get_cluster().servers.iter().map(|server| server.api_url.clone()).collect()
    }

    pub fn get_home(&self, index: usize) -> PathBuf {
        self.get_cluster().servers[index].home.clone()
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_home(index).join(LOG_FILE_NAME)).unwrap()
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.get_cluster().genesis.clone()
    }

    /// Sends `SIGKILL` to a server and waits for its exit.
    pub fn kill(&mut self, index: usize) {
        self.get_process(index).kill().unwrap();
    }

    /// Kills a server if it runs, and starts it again. Does not wait for it to answer.
    pub fn restart(&mut self, index: usize) {
        self.kill(index);
        self.start_server(index);
    }

    /// Starts a stopped server. Does not wait for it to answer.
    pub fn start_server(&mut self, index: usize) {
        self.supervisor.start_servers([ServerIndex(index as u16)]).unwrap();
    }

    pub fn pause(&mut self, index: usize) {
        self.get_process(index).send_signal(Signal::STOP).unwrap();
    }

    pub fn resume(&mut self, index: usize) {
        self.get_process(index).send_signal(Signal::CONT).unwrap();
    }

    /// Kills a server and deletes its `data/`.
    pub fn wipe(&mut self, index: usize) {
        self.kill(index);
        fs::remove_dir_all(Home::new(self.get_home(index)).get_data_directory()).unwrap();
    }

    /// Returns a function that rolls a server's short log back to its current end.
    pub fn back_up_log(&self, index: usize) -> impl FnOnce() + use<> {
        // A running server writes its head files after the segment, so they are read before it.
        let files = ["head-0", "head-1", "entries-00000000000000000001"].map(|name| {
            let path = self.get_home(index).join("data").join(name);
            (fs::read(&path).unwrap(), path)
        });
        move || files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
    }

    /// Waits until each server of `indexes` has reported `current`.
    pub fn wait_until_current(&self, indexes: &[usize]) {
        let servers = &self.get_cluster().servers;
        let servers: Vec<_> = indexes.iter().map(|&index| servers[index].clone()).collect();
        block_on(|| cluster::wait_until_current(&servers, TIMEOUT)).unwrap();
    }

    fn get_process(&mut self, index: usize) -> &mut ServerProcess {
        self.supervisor.get_processes().get_mut(&ServerIndex(index as u16)).unwrap()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for server in &self.get_cluster().servers {
                let log = fs::read_to_string(server.home.join(LOG_FILE_NAME)).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(20)..].join("\n");
                eprintln!("--- log of server {} ---\n{tail}", server.index);
            }
            for (index, process) in self.supervisor.get_processes() {
                if matches!(process.is_running(), Ok(false)) {
                    eprintln!("server {index} has exited: {}", process.describe_exit());
                }
            }
        }
        for process in self.supervisor.get_processes().values_mut() {
            // The supervisor reports a process that cannot be stopped.
            let _ = process.kill();
        }
    }
}

/// Polls `is_done` until it returns true. Panics with `description` after [`TIMEOUT`].
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !is_done() {
        assert!(started_at.elapsed() < TIMEOUT, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(25));
    }
}

/// Runs a future on its own thread and runtime, so that the caller may be inside another runtime.
fn block_on<F: Future<Output: Send>>(create_future: impl FnOnce() -> F + Send) -> F::Output {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(create_future())
    };
    thread::scope(|scope| scope.spawn(run).join().unwrap())
}
