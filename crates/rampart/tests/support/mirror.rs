//! A mirror that runs from the two commands of its guide.

use super::command::{RunningCommand, run_rampart};
use super::{TestCluster, wait_until};
use rampart::cluster::{PortRange, find_free_ports};
use serde_json::Value;
use std::path::PathBuf;

/// Dropping it stops the process. Its home is in the cluster's directory.
pub struct TestMirror {
    pub url: String,
    pub home: String,
    pub process: Option<RunningCommand>,
    directory: PathBuf,
    _ports: PortRange,
}

impl TestMirror {
    pub fn start(cluster: &TestCluster, upstreams: &[String]) -> Self {
        let (ports, directory) = (find_free_ports(1).unwrap(), cluster.get_directory().to_owned());
        let (home, address) =
            (format!("mirror-{}", ports.base_port), format!("127.0.0.1:{}", ports.base_port));
        let arguments = format!(
            "init --home {home} --genesis genesis.json --api-listen-address {address} --upstream {}",
            upstreams.join(" ")
        );
        run_rampart(&directory, &arguments).expect_success();
        let url = format!("http://{address}");
        let mut mirror = Self { url, home, process: None, directory, _ports: ports };
        mirror.restart();
        mirror
    }

    pub fn restart(&mut self) {
        self.process = None;
        let arguments = format!("run --home {}", self.home);
        self.process = Some(RunningCommand::start(&self.directory, &arguments));
    }

    /// Returns the first status that `is_expected` accepts.
    pub fn wait_for_status(
        &self,
        description: &str,
        is_expected: impl Fn(&Value) -> bool,
    ) -> Value {
        let mut status = Value::Null;
        wait_until(&format!("the mirror {description}"), || {
            let result =
                run_rampart(&self.directory, &format!("status --json --server {}", self.url));
            status = serde_json::from_str(&result.stdout).unwrap_or_default();
            is_expected(&status)
        });
        status
    }

    pub fn wait_for_state(&self, state: &str) -> Value {
        self.wait_for_status(&format!("is {state}"), |status| status["state"] == state)
    }

    pub fn wait_for_cause(&self, code: &str) -> Value {
        self.wait_for_status(&format!("reports {code}"), |status| {
            status["causes"].as_array().into_iter().flatten().any(|cause| cause["code"] == code)
        })
    }

    /// Waits for the position of `receipt`, and compares the verified entry.
    #[track_caller]
    pub fn expect_entry(&self, receipt: &Value) {
        let position = &receipt["entry"]["position"];
        self.wait_for_status(&format!("serves position {position}"), |status| {
            status["committed_position"].as_u64() >= position.as_u64()
        });
        let command = format!("tail --json --server {} --from {position} --count 1", self.url);
        assert_eq!(run_rampart(&self.directory, &command).expect_json(0), receipt["entry"]);
    }
}

/// Submits a new event of test account 0 to `url`, and returns its verified receipt.
#[track_caller]
pub fn save_event(cluster: &TestCluster, url: &str) -> Value {
    let directory = cluster.get_directory();
    if !directory.join("account.json").exists() {
        run_rampart(directory, "keygen --output account.json --test-account 0").expect_success();
    }
    let arguments = format!("submit --json --server {url} --key account.json --kind post --body x");
    run_rampart(directory, &arguments).expect_json(0)
}
