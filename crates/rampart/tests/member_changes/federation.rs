//! Founders and joiners as their operators run them, and a client's load.

use crate::support::command::{CommandResult, RunningCommand, run_rampart};
use crate::support::{TestCluster, wait_until};
use rampart::cluster::{FederationSpec, PortRange, find_free_ports};
use rampart_client::{FederationClient, SubmitOutcome};
use rampart_server::{Config, Home};
use rampart_types::api::Receipt;
use rampart_types::{EventKind, Position, crypto::AccountSigner};
use serde_json::Value;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    thread,
};

/// Server `i` has the home `server-i`. The founders come first.
pub struct TestFederation {
    pub cluster: TestCluster,
    founder_count: usize,
    joiners: BTreeMap<usize, RunningCommand>,
    ports: PortRange,
    pub urls: Vec<String>,
}

impl TestFederation {
    /// Starts the founders, and reserves the ports of the others.
    pub fn start(founder_count: usize, server_count: usize) -> Self {
        Self::start_with_day_duration(founder_count, server_count, 4000)
    }

    pub fn start_with_day_duration(
        founder_count: usize,
        server_count: usize,
        day_min_duration_ms: u64,
    ) -> Self {
        Self::start_with(founder_count, server_count, |spec| {
            spec.parameters.day_min_duration_ms = day_min_duration_ms
        })
    }

    pub fn start_with(
        founder_count: usize,
        server_count: usize,
        customize: impl FnOnce(&mut FederationSpec),
    ) -> Self {
        let cluster = TestCluster::start_with(founder_count, |spec| {
            spec.test_account_count = 1;
            customize(spec)
        });
        let ports = find_free_ports(2 * server_count).unwrap();
        let mut urls = cluster.get_urls();
        urls.extend(
            (founder_count..server_count).map(|it| {
                format!("http://127.0.0.1:{}", usize::from(ports.base_port) + 2 * it + 1)
            }),
        );
        Self { cluster, founder_count, joiners: BTreeMap::new(), ports, urls }
    }

    pub fn run(&self, arguments: &str) -> CommandResult {
        run_rampart(self.cluster.get_directory(), arguments)
    }

    pub fn run_as(&self, index: usize, arguments: &str) -> CommandResult {
        self.run(&format!("{arguments} --home server-{index}"))
    }

    /// Creates the home of a joiner with the further `options` of `init`, and starts it.
    pub fn start_joiner(&mut self, index: usize, options: &str) {
        self.create_joiner(index, options);
        self.start_server(index);
    }

    pub fn create_joiner(&self, index: usize, options: &str) {
        let port = usize::from(self.ports.base_port) + 2 * index;
        let addresses =
            format!("--address 127.0.0.1:{port} --api-listen-address 127.0.0.1:{}", port + 1);
        self.run_as(
            index,
            format!("init --name server-{index} {addresses} --genesis genesis.json {options}")
                .trim(),
        )
        .expect_success();
    }

    pub fn start_server(&mut self, index: usize) {
        if index < self.founder_count {
            return self.cluster.start_server(index);
        }
        self.joiners.insert(
            index,
            RunningCommand::start(
                self.cluster.get_directory(),
                &format!("run --home server-{index}"),
            ),
        );
    }

    pub fn kill(&mut self, index: usize) {
        match self.joiners.remove(&index) {
            Some(process) => drop(process),
            None => self.cluster.kill(index),
        }
    }

    pub fn get_home(&self, index: usize) -> Home {
        Home::new(self.cluster.get_directory().join(format!("server-{index}")))
    }

    /// Returns the reserved address with `index`, which must be below the number of founders.
    pub fn get_unused_address(&self, index: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports.base_port + 2 * index).into()
    }

    /// Makes the next process of server `index` listen on `address`, which it does not announce.
    pub fn move_server(&self, index: usize, address: SocketAddr) {
        let home = self.get_home(index);
        let config = Config { peer_listen_address: address, ..home.read_config().unwrap() };
        home.write_config(&config).unwrap();
    }

    /// Requests a rotation for each of `members`, and waits until they have deleted their old keys.
    pub fn rotate_keys(&self, members: &[usize]) {
        members.iter().for_each(|it| _ = self.run_as(*it, "member rotate-keys").expect_success());
        wait_until("the rotations are complete", || {
            members
                .iter()
                .all(|it| !self.get_home(*it).get_keys_directory().join("next.json").exists())
        });
    }

    /// Returns the first status of server `index` whose `field` is `expected`.
    pub fn wait_for_status(&self, index: usize, field: &str, expected: impl Into<Value>) -> Value {
        let (expected, mut status) = (expected.into(), Value::Null);
        wait_until(&format!("server {index} has {field} {expected}"), || {
            status = serde_json::from_str(
                &self.run(&format!("status --json --server {}", self.urls[index])).stdout,
            )
            .unwrap_or_default();
            status[field] == expected
        });
        status
    }

    pub fn wait_for_position(&self, index: usize, position: Position) {
        wait_until(&format!("server {index} serves position {position}"), || {
            let status = self.wait_for_status(index, "state", "current");
            status["committed_position"].as_u64() >= Some(position.0)
        });
    }

    /// Waits until each of `members` is current in configuration `number`.
    pub fn wait_for_members(&self, members: &[usize], number: u32) {
        for &index in members {
            self.wait_for_status(index, "configuration_number", number);
            let status = self.wait_for_status(index, "state", "current");
            assert_eq!(
                (&status["role"], &status["member_count"]),
                (&"member".into(), &members.len().into()),
                "{status}"
            );
        }
    }

    /// Proposes `options` with the first of `voters`, and votes with the others.
    pub fn pass_proposal(&self, voters: &[usize], options: &str) {
        let proposal =
            self.run_as(voters[0], &format!("proposal create {options} --json")).expect_json(0);
        let vote = format!(
            "proposal vote {} yes --server {}",
            proposal["id"].as_str().unwrap(),
            self.urls[voters[0]]
        );
        voters[1..].iter().for_each(|voter| _ = self.run_as(*voter, &vote).expect_success());
    }

    /// Stops `members`, runs all steps of a resume with them, and starts them again.
    pub fn resume_members(&mut self, members: &[usize]) {
        // A member that lacks the last entries could not sign the plan.
        let list_positions = || -> BTreeSet<_> {
            let get_position = |it: &usize| {
                self.wait_for_status(*it, "state", "current")["committed_position"]
                    .as_u64()
                    .unwrap()
            };
            members.iter().map(get_position).collect()
        };
        wait_until("the log stops growing", || {
            let positions = list_positions();
            std::thread::sleep(Duration::from_secs(1));
            positions.len() == 1 && positions == list_positions()
        });
        members.iter().for_each(|index| self.kill(*index));
        let run_step =
            |step, index: &usize| self.run_as(*index, &format!("resume {step} --dir resume"));
        members.iter().for_each(|it| _ = run_step("export", it).expect_success());
        assert!(members.iter().any(|it| run_step("plan", it).exit_code == Some(0)));
        for step in ["sign", "finish"] {
            members.iter().for_each(|it| _ = run_step(step, it).expect_success());
        }
        members.iter().for_each(|index| self.start_server(*index));
    }

    /// Waits until the status of server `index` has the cause `code`.
    pub fn wait_for_cause(&self, index: usize, code: &str) {
        wait_until(&format!("server {index} reports {code}"), || {
            self.run(&format!("status --json --server {}", self.urls[index])).stdout.contains(code)
        });
    }

    /// Saves the chain of server `index` as `chain.json`.
    pub fn save_chain(&self, index: usize) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let server = rampart_client::ServerClient::new(&self.urls[index]).unwrap();
        let reply = runtime.block_on(server.get_configurations(Default::default())).unwrap();
        std::fs::write(
            self.cluster.get_directory().join("chain.json"),
            serde_json::to_vec(&reply).unwrap(),
        )
        .unwrap();
    }

    /// Reads the log with a new client that has only the genesis, and checks that each of `receipts`
    /// verifies and has exactly its entry. Returns the number of committees that have signed them.
    pub fn verify_receipts(&self, receipts: &[(Instant, Receipt)]) -> usize {
        let client = self.create_client();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (mut feed, mut entries) = (client.follow_feed(Position(1)), BTreeMap::new());
        let last_position = receipts.iter().map(|(_, it)| it.entry.position).max().unwrap();
        while feed.get_next_position() <= last_position {
            for entry in runtime.block_on(feed.read_entries()).unwrap() {
                assert_eq!(entry.position, Position(entries.len() as u64 + 1));
                assert_eq!(entries.insert(entry.get_id(), entry), None);
            }
        }
        let mut committees = BTreeSet::new();
        for (_, receipt) in receipts {
            let entry = client.get_verifier().verify_receipt_signatures(receipt).unwrap();
            assert_eq!(entries.get(&entry.get_id()), Some(&entry));
            committees.insert(receipt.certificate.checkpoint.committee_digest);
        }
        committees.len()
    }

    /// Returns a client of all servers that has only the genesis.
    pub fn create_client(&self) -> FederationClient {
        FederationClient::new(self.cluster.federation.clone(), self.urls.clone()).unwrap()
    }
}

/// A client that submits events without a pause, and repeats each one until it is saved.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    saved_count: Arc<AtomicUsize>,
    thread: Option<thread::JoinHandle<Vec<(Instant, Receipt)>>>,
}

impl Load {
    pub fn start(client: FederationClient) -> Self {
        Self::start_with_batches(client, 1)
    }

    pub fn start_with_batches(client: FederationClient, batch_size: usize) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let saved_count = Arc::new(AtomicUsize::new(0));
        let (should_stop, counter) = (is_stopped.clone(), saved_count.clone());
        let submit_events = async move {
            let (signer, mut receipts) = (AccountSigner::for_test_account(0), Vec::new());
            while !should_stop.load(Relaxed) {
                let mut events = Vec::new();
                while events.len() < batch_size && !should_stop.load(Relaxed) {
                    events.extend(client.sign_event(&signer, EventKind::Vote, b"x").await);
                }
                let deadline = Instant::now() + crate::support::TIMEOUT;
                while !events.is_empty() {
                    let mut outcomes = client.submit_bulk(&events).await.into_iter();
                    events.retain(|_| match outcomes.next().unwrap() {
                        SubmitOutcome::Saved(saved) => {
                            receipts.push((Instant::now(), saved.build_receipt()));
                            false
                        }
                        outcome => {
                            assert!(Instant::now() < deadline, "{outcome:?}");
                            true
                        }
                    });
                }
                counter.fetch_add(1, Relaxed);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            receipts
        };
        let run = move || {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap()
                .block_on(submit_events)
        };
        Self { is_stopped, saved_count, thread: Some(thread::spawn(run)) }
    }

    /// Returns once an event that is signed after this call has a receipt.
    pub fn wait_for_receipts(&self) {
        let expected = self.saved_count.load(Relaxed) + 2;
        wait_until("the client gets receipts", || self.saved_count.load(Relaxed) >= expected);
    }

    /// Returns each receipt with the time of its arrival.
    pub fn stop(mut self) -> Vec<(Instant, Receipt)> {
        self.is_stopped.store(true, Relaxed);
        self.thread.take().unwrap().join().unwrap()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
    }
}
