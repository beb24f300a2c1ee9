//! Measures one ledger on real files: execution, storing, catch-up and restart.
//!
//! Catch-up reads from three ledgers in the same process, so the figure excludes the network.

use anyhow::{Result, bail};
use clap::Parser;
use rampart_core::ledger::{
    AccountRules, JobKind, Ledger, LedgerConfig, LedgerInput, LedgerOutput,
};
use rampart_core::protocol::{Commit, LedgerReport, LedgerRequest, Message};
use rampart_core::{Context, LinkEvent, Machine};
use rampart_storage::{
    AccountFile, FileDisk, StorageConfig, encode_account_file, initialize_data_directory,
    open_storage,
};
use rampart_types::crypto::{FederationVerifier, ServerSigner, deal_federation};
use rampart_types::{
    AccountKey, Batch, Checkpoint, Coin, CommitCertificate, CommitIndex, Digest, Event,
    EventHeader, EventKind, Federation, Nonce, Parameters, Position, ResumeState, Round,
    ServerIndex, Signature, Statement,
};
use rand::SeedableRng;
use rayon::prelude::*;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SERVER_COUNT: usize = 4;
const JOINER: usize = SERVER_COUNT - 1;
/// One round of peak load.
const EVENTS_PER_COMMIT: u64 = 4_500;

#[derive(Parser)]
struct Arguments {
    /// An empty directory for the four logs
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 1_000)]
    commit_count: u64,
    #[arg(long, default_value_t = 12_000_000)]
    account_count: u64,
    /// Measure only a restart on the logs that an earlier run has left in the directory
    #[arg(long)]
    restart: bool,
}

struct Benchmark {
    arguments: Arguments,
    contexts: Vec<Context>,
    accounts: AccountFile,
    started_at: Instant,
}

fn derive_account_key(index: u64) -> AccountKey {
    AccountKey(Digest::compute_sha256(&[&index.to_le_bytes()]).0)
}

impl Benchmark {
    fn new(arguments: Arguments) -> Result<Self> {
        let keys = (0..arguments.account_count).into_par_iter().map(derive_account_key);
        let (bytes, imported) = encode_account_file(keys.map(|key| (key, 90)).collect())?;
        let accounts = AccountFile::from_bytes(bytes, &imported)?;
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (genesis, secrets) =
            deal_federation(SERVER_COUNT, Parameters::default(), Some(imported), rng);
        let federation = Arc::new(Federation::new(genesis)?);
        let verifier = Arc::new(FederationVerifier::new(federation.clone())?);
        let mut contexts = Vec::new();
        for secrets in &secrets {
            let signer = Arc::new(ServerSigner::new(&federation, secrets)?);
            let (own_index, verifier) = (signer.get_server_index(), verifier.clone());
            contexts.push(Context { federation: federation.clone(), own_index, signer, verifier });
        }
        Ok(Self { arguments, contexts, accounts, started_at: Instant::now() })
    }

    fn open_ledger(&self, index: usize) -> Result<Ledger> {
        let context = self.contexts[index].clone();
        let disk = Arc::new(FileDisk::open(&self.arguments.directory.join(index.to_string()))?);
        if !self.arguments.restart {
            initialize_data_directory(&*disk)?;
        }
        let (federation, accounts) = (&context.federation, self.accounts.clone());
        let storage =
            open_storage(disk, federation, accounts, &[0; 32], 0, StorageConfig::default())?;
        std::thread::spawn(move || {
            loop {
                if !storage.maintenance.run_step().expect("maintenance succeeds") {
                    storage.maintenance.wait_for_work(Duration::from_secs(1));
                }
            }
        });
        let config = LedgerConfig::default();
        let application = Box::new(AccountRules::new(federation.get_parameters()));
        let store = Box::new(storage.log_store);
        Ok(Ledger::new(context, config, store, application, [1; 32], self.started_at.elapsed())?)
    }

    /// 85% votes of 40 bytes and 15% posts of 400 bytes. The ledger checks no event signature.
    fn create_batch(&self, commit_index: u64) -> Result<Arc<Batch>> {
        let federation = &self.contexts[0].federation;
        let mut bytes = Vec::new();
        for number in commit_index * EVENTS_PER_COMMIT..(commit_index + 1) * EVENTS_PER_COMMIT {
            let (kind, length) =
                if number % 20 < 3 { (EventKind::Post, 400) } else { (EventKind::Vote, 40) };
            let header = EventHeader {
                account: derive_account_key(number % self.arguments.account_count),
                kind,
                expiry_position: Position(
                    number + federation.get_parameters().replay_window * 9 / 10,
                ),
                nonce: Nonce(number.to_le_bytes()),
            };
            let event =
                Event::new(&federation.id, &header, &[7; 400][..length], |_| Signature::default())?;
            bytes.extend_from_slice(event.as_bytes());
        }
        Ok(Arc::new(Batch::decode(&federation.id, bytes.into())?))
    }

    fn sign_checkpoint(&self, checkpoint: Checkpoint) -> Result<Box<CommitCertificate>> {
        let statement = Statement::Checkpoint(checkpoint);
        let sign =
            |context: &Context| (context.own_index, context.signer.sign_statement(&statement));
        let shares: Vec<_> = self.contexts.iter().map(sign).collect();
        let quorum = self.contexts[0].verifier.aggregate_shares(&statement, &shares)?;
        Ok(Box::new(CommitCertificate { checkpoint, quorum }))
    }

    /// Adds the duration of `request` to `total`, and returns the report that answers it.
    fn time_request(
        &self,
        ledger: &mut Ledger,
        request: LedgerRequest,
        total: &mut Duration,
    ) -> Result<LedgerReport> {
        let now = self.started_at.elapsed();
        ledger.handle_input(now, LedgerInput::Request(request));
        let report = ledger.poll_outputs(now).into_iter().find_map(|output| match output {
            LedgerOutput::Report(report) => Some(report),
            _ => None,
        });
        *total += self.started_at.elapsed() - now;
        report.ok_or_else(|| anyhow::anyhow!("the ledger has not answered a request"))
    }

    /// Builds the log of server `index`, and returns its ledger and last certificate.
    fn measure_commits(&self, index: usize) -> Result<(Ledger, Option<Box<CommitCertificate>>)> {
        let mut ledger = self.open_ledger(index)?;
        let (mut execution_time, mut storing_time) = (Duration::ZERO, Duration::ZERO);
        let mut certificate = None;
        for commit_index in 1..=self.arguments.commit_count {
            let request = LedgerRequest::Execute(Box::new(Commit {
                index: CommitIndex(commit_index),
                gc_round: Round(0),
                coin: Coin::default(),
                batches: vec![self.create_batch(commit_index)?],
                day_certificates: Vec::new(),
                resume_state: ResumeState::default(),
                own_vertex_created_at: None,
            }));
            let LedgerReport::Executed(checkpoint) =
                self.time_request(&mut ledger, request, &mut execution_time)?
            else {
                bail!("commit {commit_index} was not executed");
            };
            let request = LedgerRequest::Certify(
                certificate.insert(self.sign_checkpoint(checkpoint)?).clone(),
            );
            self.time_request(&mut ledger, request, &mut storing_time)?;
        }
        let event_count = (self.arguments.commit_count * EVENTS_PER_COMMIT) as u32;
        let (execution, storing) = (execution_time / event_count, storing_time / event_count);
        println!("server {index}: {execution:?} to execute and {storing:?} to store an event");
        Ok((ledger, certificate))
    }

    fn measure_restart(&self) -> Result<()> {
        let start = Instant::now();
        let mut ledger = self.open_ledger(0)?;
        let opening_time = start.elapsed();
        let is_rebuilt = |output: &_| matches!(output, LedgerOutput::Status(status) if !status.is_rebuilding_replay_set);
        while !ledger.poll_outputs(self.started_at.elapsed()).iter().any(is_rebuilt) {}
        println!("restart: reads after {opening_time:?}, execution after {:?}", start.elapsed());
        Ok(())
    }

    /// Runs a ledger until `inputs` yields `None`.
    fn drive_ledger(&self, index: usize, mut ledger: Ledger, inputs: Receiver, queues: &[Sender]) {
        loop {
            for output in ledger.poll_outputs(self.started_at.elapsed()) {
                self.dispatch_output(index, output, queues);
            }
            let timeout = ledger.get_deadline().saturating_sub(self.started_at.elapsed());
            for input in inputs.recv_timeout(timeout).into_iter().chain(inputs.try_iter()) {
                let Some(input) = input else { return };
                ledger.handle_input(self.started_at.elapsed(), input);
            }
        }
    }

    fn dispatch_output(&self, index: usize, output: LedgerOutput, queues: &[Sender]) {
        match output {
            LedgerOutput::Send(envelope) => {
                for (recipient, message) in envelope.recipients.iter().zip(envelope.messages) {
                    let Message::Ledger(message) = message else { continue };
                    let input = LedgerInput::Message { sender: ServerIndex(index as u16), message };
                    _ = queues[recipient.as_usize()].send(Some(input));
                }
            }
            LedgerOutput::Job(job) if job.get_kind() == JobKind::Download => {
                let (context, queue) = (self.contexts[index].clone(), queues[index].clone());
                rayon::spawn(move || {
                    _ = queue.send(Some(LedgerInput::JobCompleted(job.run(&context))))
                });
            }
            LedgerOutput::Report(LedgerReport::Certified(state))
                if state.certificate.checkpoint.commit_index.0 == self.arguments.commit_count =>
            {
                queues.iter().for_each(|queue| _ = queue.send(None));
            }
            LedgerOutput::Halted(reason) => panic!("server {index} has halted: {reason}"),
            _ => {}
        }
    }

    fn measure_catch_up(
        &self,
        mut ledgers: Vec<Ledger>,
        target: Box<CommitCertificate>,
    ) -> Result<()> {
        let entry_count = target.checkpoint.log_size.0;
        ledgers.push(self.open_ledger(JOINER)?);
        let (queues, receivers): (Vec<Sender>, Vec<Receiver>) =
            ledgers.iter().map(|_| mpsc::channel()).unzip();
        for peer in (0..JOINER as u16).map(ServerIndex) {
            queues[JOINER].send(Some(LedgerInput::Link { peer, event: LinkEvent::Connected }))?;
        }
        queues[JOINER].send(Some(LedgerInput::Request(LedgerRequest::CatchUp(target))))?;
        let start = Instant::now();
        std::thread::scope(|scope| {
            for (index, (ledger, inputs)) in ledgers.into_iter().zip(receivers).enumerate() {
                let queues = &queues;
                scope.spawn(move || self.drive_ledger(index, ledger, inputs, queues));
            }
        });
        println!("catch-up: {:.0} events/s", entry_count as f64 / start.elapsed().as_secs_f64());
        Ok(())
    }
}

/// `None` ends the thread that receives it.
type Sender = mpsc::Sender<Option<LedgerInput>>;
type Receiver = mpsc::Receiver<Option<LedgerInput>>;

fn main() -> Result<()> {
    let benchmark = Benchmark::new(Arguments::parse())?;
    if benchmark.arguments.restart {
        return benchmark.measure_restart();
    }
    let results = (0..JOINER).into_par_iter().map(|index| benchmark.measure_commits(index));
    let (ledgers, mut targets): (Vec<_>, Vec<_>) = results.collect::<Result<_>>()?;
    let Some(target) = targets.pop().flatten() else { bail!("commit_count must be at least 1") };
    benchmark.measure_catch_up(ledgers, target)
}
