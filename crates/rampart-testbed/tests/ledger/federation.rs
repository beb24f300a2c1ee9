//! A federation of ledgers, in which the test takes the part of consensus.

use crate::network::{Network, Server};
use rampart_core::Context;
use rampart_core::ledger::{LedgerConfig, LedgerInput};
use rampart_core::protocol::{Commit, LedgerRequest};
use rampart_storage::{AccountFile, StorageConfig, encode_account_file, initialize_data_directory};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::crypto::{AccountSigner, FederationVerifier, ServerSigner, deal_federation};
use rampart_types::{
    Batch, Checkpoint, Coin, CommitCertificate, CommitIndex, Day, DayCertificate, Entry, Event,
    EventKind, Federation, Nonce, Parameters, Position, QuorumSignature, ResumeState, Round,
    Statement,
};
use rand::SeedableRng;
use std::{cell::Cell, sync::Arc, time::Duration};

/// The test account that genesis imports, with an age of 90 days.
pub const IMPORTED_ACCOUNT: u64 = 0;
pub const DAY_DURATION: Duration = Duration::from_secs(20);
pub const DAY_ITERATIONS: u64 = 10_000;
pub const REPLAY_WINDOW: u64 = 1_000;
const CHAIN_DURATION: Duration = Duration::from_secs(16);
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);

pub struct TestFederation {
    pub network: Network,
    pub federation: Arc<Federation>,
    /// The certificate of each commit that [`Self::commit`] has made.
    pub certificates: Vec<CommitCertificate>,
    /// The servers' identity keys, which sign control events.
    pub identity_signers: Vec<AccountSigner>,
    next_nonce: Cell<u64>,
}

impl TestFederation {
    /// Creates `server_count` servers, and starts the first `running_count`.
    pub fn start(server_count: usize, running_count: usize) -> Self {
        Self::start_with_stripes(server_count, running_count, 64)
    }

    pub fn start_with_stripes(
        server_count: usize,
        running_count: usize,
        stripe_entry_count: u64,
    ) -> Self {
        Self::start_with(server_count, running_count, |it| {
            it.stripe_entry_count = stripe_entry_count
        })
    }

    pub fn start_with(
        server_count: usize,
        running_count: usize,
        customize: impl FnOnce(&mut Parameters),
    ) -> Self {
        let account_key = AccountSigner::for_test_account(IMPORTED_ACCOUNT).get_account_key();
        let (account_bytes, imported) = encode_account_file(vec![(account_key, 90)]).unwrap();
        let accounts = AccountFile::from_bytes(account_bytes, &imported).unwrap();
        let mut parameters = Parameters {
            replay_window: REPLAY_WINDOW,
            day_iterations: DAY_ITERATIONS,
            day_min_duration_ms: DAY_DURATION.as_millis() as u64,
            segment_bytes: 16 << 10,
            stripe_entry_count: 64,
            post_min_age: 1,
            moderation_min_age: 2,
            // Tests fill segments with large votes.
            max_vote_body_bytes: None,
            ..Parameters::default()
        };
        customize(&mut parameters);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (genesis, secrets) =
            deal_federation(server_count, parameters, Some(imported), &mut rng);
        let federation = Arc::new(Federation::new(genesis).unwrap());
        let verifier = Arc::new(FederationVerifier::new(federation.clone()).unwrap());
        let servers = secrets.iter().map(|secrets| {
            let signer = Arc::new(ServerSigner::new(&federation, secrets).unwrap());
            let (own_index, verifier) = (signer.get_server_index(), verifier.clone());
            let disk = MemoryDisk::new();
            initialize_data_directory(&disk).unwrap();
            Server {
                context: Context { federation: federation.clone(), own_index, signer, verifier },
                config: LedgerConfig {
                    chain_job_iterations: DAY_ITERATIONS / 100,
                    chunk_bytes: 4 << 10,
                    download_window_bytes: 128 << 10,
                    ..LedgerConfig::default()
                },
                storage_config: StorageConfig::small(),
                disk,
                erased_events: Default::default(),
                process: None,
                chain_step_duration: CHAIN_DURATION / DAY_ITERATIONS as u32,
                clock_rate: 1,
            }
        });
        let mut network = Network::new(servers.collect(), accounts);
        (0..running_count).for_each(|index| network.start(index));
        let identity_signers =
            secrets.iter().map(|it| AccountSigner::from_seed(*it.get_identity_seed())).collect();
        Self {
            network,
            federation,
            certificates: Vec::new(),
            identity_signers,
            next_nonce: Cell::new(0),
        }
    }

    /// Returns the log size of the last commit.
    pub fn get_log_size(&self) -> Position {
        self.certificates.last().map_or(Position(0), |last| last.checkpoint.log_size)
    }

    pub fn get_day(&self) -> Day {
        self.certificates.last().map_or(Day(0), |last| last.checkpoint.day)
    }

    pub fn sign_event(
        &self,
        account: u64,
        kind: EventKind,
        expiry: Position,
        body: &[u8],
    ) -> Event {
        let nonce = Nonce(self.next_nonce.replace(self.next_nonce.get() + 1).to_le_bytes());
        let signer = AccountSigner::for_test_account(account);
        signer.sign_event(&self.federation.id, kind, expiry, nonce, body).unwrap()
    }

    /// Returns an event with the latest expiry position that the next position admits.
    pub fn create_event(&self, account: u64, kind: EventKind) -> Event {
        self.sign_event(account, kind, self.get_log_size() + 1 + REPLAY_WINDOW, b"body")
    }

    pub fn create_votes(&self, count: usize) -> Vec<Event> {
        (0..count).map(|_| self.create_event(IMPORTED_ACCOUNT, EventKind::Vote)).collect()
    }

    pub fn sign_statement(&self, statement: &Statement) -> QuorumSignature {
        let contexts = self.network.servers.iter().map(|server| &server.context);
        let shares: Vec<_> = (contexts.take(self.federation.committee.get_quorum()))
            .map(|context| (context.own_index, context.signer.sign_statement(statement)))
            .collect();
        self.network.servers[0].context.verifier.aggregate_shares(statement, &shares).unwrap()
    }

    pub fn sign_checkpoint(&self, checkpoint: Checkpoint) -> CommitCertificate {
        CommitCertificate {
            checkpoint,
            quorum: self.sign_statement(&Statement::Checkpoint(checkpoint)),
        }
    }

    pub fn send_request(&mut self, server: usize, request: LedgerRequest) {
        self.network.deliver(server, LedgerInput::Request(request));
    }

    pub fn send_commit(
        &mut self,
        server: usize,
        index: u64,
        events: &[Event],
        day_certificates: &[DayCertificate],
    ) {
        let bytes: Vec<u8> = events.iter().flat_map(|event| event.as_bytes().to_vec()).collect();
        let commit = Commit {
            index: CommitIndex(index),
            gc_round: Round(0),
            coin: Coin([index as u8; 32]),
            batches: vec![Arc::new(Batch::decode(&self.federation.id, bytes.into()).unwrap())],
            day_certificates: day_certificates.to_vec(),
            resume_state: ResumeState { round: Round(index), ..ResumeState::default() },
            own_vertex_created_at: Some(self.network.now),
        };
        if let Some(process) = &mut self.network.servers[server].process
            && let Some(state) = &process.control_state
            && let number = state.get_configuration().number
            && std::mem::replace(&mut process.dag_number, number) != number
        {
            self.send_request(server, LedgerRequest::StartConfiguration(number));
        }
        self.send_request(server, LedgerRequest::Execute(Box::new(commit)));
    }

    /// Executes and certifies a commit on every running server that has stored the previous one.
    /// Returns the new entries.
    pub fn commit_with(
        &mut self,
        events: &[Event],
        day_certificates: &[DayCertificate],
    ) -> Vec<Entry> {
        let index = self.certificates.len() as u64 + 1;
        let mut servers = self.network.list_running();
        servers.retain(|server| self.get_stored_index(*server) == index - 1);
        let get_checkpoint = |network: &Network, server| {
            let checkpoint = network.get_process(server).checkpoints.last();
            checkpoint.filter(|checkpoint| checkpoint.commit_index.0 == index).copied()
        };
        for server in &servers {
            self.send_commit(*server, index, events, day_certificates);
            self.network.run_until(|network| get_checkpoint(network, *server).is_some());
        }
        let certificate = self.sign_checkpoint(get_checkpoint(&self.network, servers[0]).unwrap());
        for server in &servers {
            self.send_request(*server, LedgerRequest::Certify(Box::new(certificate.clone())));
            assert_eq!(self.get_stored_index(*server), index, "server {server} disagrees");
        }
        self.certificates.push(certificate);
        self.network.get_process(servers[0]).served_blocks.last().unwrap().block.entries.clone()
    }

    pub fn commit(&mut self, events: &[Event]) -> Vec<Entry> {
        self.commit_with(events, &[])
    }

    pub fn commit_votes(&mut self, commit_count: usize, votes_per_commit: usize) {
        for _ in 0..commit_count {
            self.commit(&self.create_votes(votes_per_commit));
        }
    }

    /// Waits one commit interval, and commits the day certificates that servers carry, if any.
    pub fn commit_day_certificates(&mut self) {
        self.network.run_for(COMMIT_INTERVAL);
        let certificates: Vec<_> = (self.network.list_running().into_iter())
            .filter_map(|server| self.network.get_process(server).day_certificate.clone())
            .collect();
        if certificates.iter().any(|certificate| certificate.day == self.get_day()) {
            self.commit_with(&[], &certificates);
        }
    }

    /// Returns the time until the current day has ended.
    pub fn finish_day(&mut self) -> Duration {
        let (day, start) = (self.get_day(), self.network.now);
        while self.get_day() == day {
            assert!(self.network.now - start < 20 * DAY_DURATION, "day {day} does not end");
            self.commit_day_certificates();
        }
        self.network.now - start
    }

    pub fn get_stored_index(&self, server: usize) -> u64 {
        get_stored_index(&self.network, server)
    }

    /// Makes the last commit the target of `server`.
    pub fn set_target(&mut self, server: usize) {
        let target = Box::new(self.certificates.last().unwrap().clone());
        self.send_request(server, LedgerRequest::CatchUp(target));
    }

    /// Returns the time until `server` has stored the last commit, and compares its log.
    #[track_caller]
    pub fn wait_for_catch_up(&mut self, server: usize) -> Duration {
        let index = self.certificates.len() as u64;
        let duration = self.network.run_until(|network| get_stored_index(network, server) == index);
        assert_eq!(self.read_log(server), self.read_log(0));
        duration
    }

    pub fn read_log(&self, server: usize) -> Vec<Entry> {
        let log = &self.network.get_process(server).log;
        log.read_entries(Position(1)..=log.get_log_size(), usize::MAX).unwrap()
    }
}

pub fn get_stored_index(network: &Network, server: usize) -> u64 {
    let head = network.get_process(server).log.get_head();
    head.map_or(0, |head| head.certificate.checkpoint.commit_index.0)
}
