//! Blocking requests for one server's status, health and metrics.

use super::{TIMEOUT, TestCluster, wait_until};
use rampart_client::ServerClient;
use rampart_types::api::{Cause, CauseCode, Labelled, ServerState, Status};
use std::io::{Write, read_to_string};
use std::net::TcpStream;

pub struct Probe {
    runtime: tokio::runtime::Runtime,
    client: ServerClient,
    url: String,
}

impl Probe {
    pub fn new(cluster: &TestCluster, index: usize) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let url = cluster.get_url(index);
        Self { runtime, client: ServerClient::new(&url).unwrap(), url }
    }

    /// Waits until the server answers. Asserts that a state other than `current` has a cause.
    pub fn fetch_status(&self) -> Labelled<Status> {
        let mut reply = None;
        wait_until("the server answers", || {
            reply = self.runtime.block_on(self.client.get_status()).ok();
            reply.is_some()
        });
        let reply = reply.unwrap();
        let is_current = reply.label.state == ServerState::Current;
        assert!(is_current || !reply.body.causes.is_empty(), "{reply:?}");
        reply
    }

    pub fn wait_for_state(&self, expected: ServerState) {
        let description = format!("the state is {expected}");
        wait_until(&description, || self.fetch_status().label.state == expected);
    }

    pub fn wait_for_cause(&self, code: CauseCode) -> Cause {
        let mut cause = None;
        wait_until(&format!("the status has the cause {code}"), || {
            cause = self.fetch_status().body.causes.into_iter().find(|cause| cause.code == code);
            cause.is_some()
        });
        cause.unwrap()
    }

    pub fn fetch_http_status(&self, path: &str) -> u16 {
        let mut stream = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        read_to_string(stream).unwrap().split(' ').nth(1).unwrap().parse().unwrap()
    }

    pub fn fetch_metrics(&self) -> String {
        self.runtime.block_on(self.client.get_metrics()).unwrap().body
    }

    pub fn read_metric(&self, name: &str) -> f64 {
        let text = self.fetch_metrics();
        let prefix = format!("rampart_{name} ");
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
        value.unwrap_or_else(|| panic!("no metric {name} in {text}")).parse().unwrap()
    }
}
