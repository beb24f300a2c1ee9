//! Measures the CPU time that a round costs one server's consensus machine, with real cryptography.
//!
//! The peers' messages are generated first. The disk, the ledger and the verification jobs complete
//! at once. The measured work runs on the thread `machine`, which `perf report --comm` can select.

mod trace;

use clap::Parser;
use rampart_core::consensus::{Consensus, ConsensusConfig, ConsensusInput, ConsensusOutput};
use rampart_core::protocol::*;
use rampart_core::{Context, LinkEvent, Machine};
use rampart_testbed::simulator::get_site_round_trip;
use rampart_types::crypto::{FederationVerifier, ServerSigner, deal_federation};
use rampart_types::*;
use rand::SeedableRng;
use rustix::time::{ClockId, clock_gettime};
use std::{collections::VecDeque, convert::Infallible, hint::black_box, sync::Arc, time::Duration};
use trace::{Trace, build_checkpoint, generate_trace};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 400)]
    servers: usize,
    /// Events a second.
    #[arg(long, default_value_t = 30_000.0)]
    rate: f64,
    /// All rounds. The last third is measured, so that pruning has started by default.
    #[arg(long, default_value_t = 129)]
    rounds: u64,
    /// The pacing interval [default: that of a real server].
    #[arg(long)]
    round_interval_ms: Option<u64>,
    /// The shortest time between two polls.
    #[arg(long, default_value_t = 1000)]
    poll_interval_us: u64,
    /// The memory that is written between two polls, as other threads would, to evict the caches.
    #[arg(long, default_value_t = 2048)]
    eviction_kib: usize,
}

/// The CPU time of each part of a server.
#[derive(Default)]
struct Costs {
    machine: Duration,
    decoding: Duration,
    record_encoding: Duration,
    jobs: Duration,
    poll_count: u32,
    event_count: usize,
}

/// Server 0, with stand-ins for its disk, its ledger and the aggregators.
struct Server<'a> {
    context: &'a Context,
    trace: &'a Trace,
    machine: Consensus,
    inputs: Vec<ConsensusInput>,
    resume_states: VecDeque<(CommitIndex, ResumeState)>,
    costs: Costs,
}

/// Runs `work`, and adds its CPU time to `total`.
fn measure_cpu_time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let started_at = read_clock();
    let result = work();
    *total += read_clock() - started_at;
    result
}

impl Server<'_> {
    fn poll_machine(&mut self, now: Duration) {
        self.costs.poll_count += 1;
        let outputs = measure_cpu_time(&mut self.costs.machine, || {
            self.inputs.drain(..).for_each(|input| self.machine.handle_input(now, input));
            self.machine.poll_outputs(now)
        });
        for output in outputs {
            match output {
                ConsensusOutput::Send(envelope) => self.answer_recovery_request(&envelope),
                ConsensusOutput::Write(write) => {
                    let Ok(_) = write.complete(|write| {
                        self.encode_records(&write.records);
                        Ok::<_, Infallible>(())
                    });
                    self.inputs.push(ConsensusInput::WriteCompleted);
                }
                ConsensusOutput::WriteAhead(records) => self.encode_records(&records),
                ConsensusOutput::Verify(job) => {
                    let result = measure_cpu_time(&mut self.costs.jobs, || job.run(self.context));
                    self.inputs.push(ConsensusInput::Verified(result));
                }
                ConsensusOutput::CheckShares(_) => unreachable!("all shares are valid"),
                ConsensusOutput::Ledger(request) => self.handle_ledger_request(request),
                ConsensusOutput::Status(status) => assert!(status.banned_peers.is_empty()),
            }
        }
    }

    fn encode_records(&mut self, records: &[WalRecord]) {
        measure_cpu_time(&mut self.costs.record_encoding, || {
            let records = records.iter().filter(|it| !matches!(it, WalRecord::Batch { .. }));
            black_box(encode(&records.collect::<Vec<_>>()));
        })
    }

    fn answer_recovery_request(&mut self, envelope: &Envelope) {
        for message in &envelope.messages {
            if let &Message::Consensus(ConsensusMessage::RecoveryRequest { nonce }) = message {
                let reply = RecoveryReply {
                    nonce,
                    round: Round(0),
                    latest_vertex: None,
                    sender_state: HandshakeState::Signing,
                };
                self.inputs.extend(envelope.recipients.iter().map(|sender| {
                    let message = ConsensusMessage::RecoveryReply(reply.clone());
                    ConsensusInput::Message { sender, message }
                }));
            }
        }
    }

    fn handle_ledger_request(&mut self, request: LedgerRequest) {
        match request {
            LedgerRequest::Execute(commit) => {
                let commit_index = commit.index;
                let checkpoint = build_checkpoint(&self.context.federation, commit_index);
                let quorum = self.trace.aggregates[commit_index.0 as usize - 1].clone().into();
                let message = ConsensusMessage::CheckpointAggregate { commit_index, quorum };
                self.inputs.push(ConsensusInput::Ledger(LedgerReport::Executed(checkpoint)));
                self.inputs.push(ConsensusInput::Message { sender: ServerIndex(1), message });
                self.costs.event_count +=
                    commit.batches.iter().map(|batch| batch.events.len()).sum::<usize>();
                self.resume_states.push_back((commit_index, commit.resume_state));
            }
            LedgerRequest::Certify(certificate) => {
                self.resume_states.retain(|(it, _)| *it >= certificate.checkpoint.commit_index);
                let resume_state = self.resume_states[0].1.clone();
                let state = CertifiedState { certificate: *certificate, resume_state };
                self.inputs.push(ConsensusInput::Ledger(LedgerReport::Certified(state.into())));
            }
            LedgerRequest::StartConfiguration(_) => unreachable!("the trace has one DAG"),
            LedgerRequest::CatchUp(_)
            | LedgerRequest::FindSaved(_)
            | LedgerRequest::StopDag
            | LedgerRequest::Observe(..)
            | LedgerRequest::SetCpuShortage(_)
            | LedgerRequest::SetChainThrottled(_)
            | LedgerRequest::SetFollower(_) => panic!("the server has fallen behind the trace"),
        }
    }
}

fn create_contexts(server_count: usize) -> Vec<Context> {
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (genesis, secrets) = deal_federation(server_count, Parameters::default(), None, random);
    let federation = Arc::new(Federation::new(genesis).unwrap());
    let verifier = Arc::new(FederationVerifier::new(federation.clone()).unwrap());
    let create_context = |secrets| {
        let signer = Arc::new(ServerSigner::new(&federation, secrets).unwrap());
        let own_index = signer.get_server_index();
        Context { federation: federation.clone(), own_index, signer, verifier: verifier.clone() }
    };
    secrets.iter().map(create_context).collect()
}

/// Replays `trace`, and returns the costs and the number of the measured rounds.
fn replay_trace(
    arguments: &Arguments,
    context: &Context,
    config: ConsensusConfig,
    trace: &Trace,
) -> (Costs, u32) {
    let wal = WalContents::default();
    let machine = Consensus::new(context.clone(), config, wal, None, [0; 32], Duration::ZERO);
    let (inputs, resume_states, costs) = Default::default();
    let mut server = Server { context, trace, machine, inputs, resume_states, costs };
    for peer in context.federation.committee.iter().skip(1) {
        let round_trip = LinkEvent::RoundTrip(get_site_round_trip(0, peer.as_usize()));
        let events = [LinkEvent::Connected, round_trip];
        server.inputs.extend(events.map(|event| ConsensusInput::Link { peer, event }));
    }
    let mut eviction_lines = vec![[0_u8; 64]; arguments.eviction_kib * 16];
    let (mut now, mut arrivals) = (Duration::ZERO, &trace.arrivals[..]);
    let (first_round, mut is_measured) = (Round(arguments.rounds * 2 / 3), false);
    while server.machine.get_dag().get_quorum_round() < Round(arguments.rounds) {
        let due_arrivals;
        (due_arrivals, arrivals) = arrivals.split_at(arrivals.partition_point(|it| it.time <= now));
        // The link thread has just written these bytes.
        let frames: Vec<_> = due_arrivals.iter().map(|it| (it.sender, it.bytes.clone())).collect();
        measure_cpu_time(&mut server.costs.decoding, || {
            for (sender, bytes) in &frames {
                let Ok(Message::Consensus(message)) = decode_message(bytes) else { continue };
                server.inputs.push(ConsensusInput::Message { sender: *sender, message });
            }
        });
        server.poll_machine(now);
        if is_measured {
            evict_caches(&mut eviction_lines);
        } else if server.machine.get_dag().get_quorum_round() >= first_round {
            (server.costs, is_measured) = (Costs::default(), true);
        }
        let next_arrival = arrivals.first().map_or(now, |arrival| arrival.time);
        let next_poll_at = server.machine.get_deadline().min(next_arrival);
        let next_poll_at = if server.inputs.is_empty() { next_poll_at } else { now };
        now = next_poll_at.max(now + Duration::from_micros(arguments.poll_interval_us));
    }
    (server.costs, (arguments.rounds - first_round.0) as u32)
}

#[inline(never)]
fn evict_caches(lines: &mut [[u8; 64]]) {
    black_box(lines).iter_mut().for_each(|line| line[0] = line[0].wrapping_add(1));
}

fn main() {
    let arguments = Arguments::parse();
    let contexts = create_contexts(arguments.servers);
    let mut config = ConsensusConfig::for_committee(contexts[0].federation.committee);
    config.round_interval =
        arguments.round_interval_ms.map_or(config.round_interval, Duration::from_millis);
    config.light_round_interval = config.round_interval;
    config.idle_round_interval = config.round_interval;
    let trace = generate_trace(&arguments, &contexts, config.round_interval);
    let (costs, round_count) = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("machine".into());
        let replay = || replay_trace(&arguments, &contexts[0], config, &trace);
        thread.spawn_scoped(scope, replay).unwrap().join().unwrap()
    });
    let [machine, decoding, record_encoding, jobs] =
        [costs.machine, costs.decoding, costs.record_encoding, costs.jobs]
            .map(|total| (total / round_count).as_secs_f64() * 1e3);
    println!(
        "ms a round: machine {machine:.2}, decoding {decoding:.2}, record encoding \
         {record_encoding:.2}, jobs {jobs:.2}; {} polls and {} ordered events a round; vertices of {} B",
        costs.poll_count / round_count,
        costs.event_count / round_count as usize,
        trace.mean_vertex_bytes,
    );
}
