//! Clusters that the `hosts` commands create on loopback.

#[path = "../../../rampart/tests/support/cores.rs"]
mod cores;

use rampart::cluster::{PortRange, find_free_ports};
use serde_json::Value;
use std::{
    path::PathBuf,
    process::{Command, Output},
};

const PROGRAM: &str = env!("CARGO_BIN_EXE_rampart-testbed");

/// Four servers on two hosts, or on one. Dropping the value kills them.
pub struct TestHosts {
    directory: tempfile::TempDir,
    ports: PortRange,
    host_count: usize,
    joiners_for: &'static str,
}

impl TestHosts {
    /// Prepares and starts the hosts. Host `i` has the directory `host-i`.
    pub fn start(host_count: usize, account_count: u64) -> Self {
        Self::start_with_joiners(host_count, account_count, "")
    }

    /// Also starts a joiner for each server in the list `joiners_for`.
    pub fn start_with_joiners(
        host_count: usize,
        account_count: u64,
        joiners_for: &'static str,
    ) -> Self {
        cores::reserve_cores();
        let hosts = Self {
            directory: tempfile::tempdir().unwrap(),
            ports: find_free_ports(16).unwrap(),
            host_count,
            joiners_for,
        };
        std::fs::write(hosts.get_path("hosts.txt"), "127.0.0.1\n".repeat(host_count)).unwrap();
        hosts.prepare_hosts(account_count);
        hosts.start_servers();
        hosts
    }

    /// Creates the same federation each time, with empty logs.
    pub fn prepare_hosts(&self, account_count: u64) {
        // A change aborts after two days.
        let day_ms = if self.joiners_for.is_empty() { 500 } else { 10_000 };
        for index in 0..self.host_count {
            self.run_command(&format!(
                "hosts prepare --dir host-{index} --hosts hosts.txt --host-index {index} --seed test \
                 --servers-per-host {} --base-port {} --listen-address 127.0.0.1 --replace \
                 --accounts {account_count} --parameter day_min_duration_ms={day_ms} \
                 --parameter day_iterations=10000 --config round_interval_ms=20 \
                 --config idle_round_interval_ms=50 --joiners-for={}",
                4 / self.host_count,
                self.ports.base_port,
 self.joiners_for
            ));
        }
    }

    /// Starts all servers, and waits until they are current.
    pub fn start_servers(&self) {
        for options in [&[][..], &["--wait-seconds", "90"]] {
            for index in 0..self.host_count {
                let mut command = self.build_command(&format!("hosts start --dir host-{index}"));
                assert_success(
                    command.args(["--program", PROGRAM]).args(options).output().unwrap(),
                );
            }
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the testbed with `arguments`, which are split at spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command
    }

    /// Runs a command that must succeed, and returns its stdout.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        assert_success(self.build_command(arguments).output().unwrap())
    }

    /// Runs a command that must succeed, and returns its JSON report.
    #[track_caller]
    pub fn get_report(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    /// Runs a command that must fail with a message that contains `expected`.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{arguments}: {message}");
    }
}

impl Drop for TestHosts {
    fn drop(&mut self) {
        for index in 0..self.host_count {
            _ = self
                .build_command(&format!("hosts stop --dir host-{index} --signal kill"))
                .output();
        }
    }
}

#[track_caller]
pub fn assert_success(output: Output) -> String {
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout
}
