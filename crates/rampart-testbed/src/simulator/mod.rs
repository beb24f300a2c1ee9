//! A seeded discrete-event simulator of whole servers.
//!
//! Each server runs the real consensus and ledger machines, and the real write-ahead log and log
//! store on a [`crate::memory_disk::MemoryDisk`]. Every message passes through its wire encoding.
//! Faults come first; then [`Simulation::converge`] requires progress. A seed reproduces a run.

mod attack_search;
mod body_search;
mod checker;
mod command;
mod control_load;
mod convergence;
mod driver;
mod event_queue;
mod failover;
mod fault;
mod features;
mod injection;
mod keyring;
mod keys;
mod latency;
mod log_faults;
mod machines;
mod member_changes;
mod model_crypto;
mod network;
mod operators;
mod orders;
mod phases;
mod processor;
mod progress;
mod pruning;
mod read_limits;
mod resume;
mod scenario;
mod scheduler;
mod sealing;
mod server;
mod shared_data;
mod simulation;
mod stages;
mod switches;
mod traffic;
mod transport;
mod wide_area;
mod wide_area_command;
mod workload;

pub use attack_search::{SearchArguments, run_search};
pub use checker::{Checker, Violation};
pub use command::{SimulateArguments, run_simulate};
pub use convergence::{RunSummary, run_scenario, run_uncached_scenario};
pub use fault::{CrashKind, Fault, FaultKind, MessageClass};
pub use latency::{LatencyReport, measure_latency};
pub use machines::MachineLayout;
pub use member_changes::MemberChanges;
pub use network::{LinkEffect, LinkRule, NetworkModel, RuleId, SlowDownlink};
pub use operators::Operators;
pub use phases::{Burst, LastingFault, Phase};
pub use resume::{ResumeFiles, StepCrash};
pub use scenario::{Hardware, Load, PlantedBug, ROUND_INTERVAL, Scenario, SlowServers};
pub use server::ProcessView;
pub use simulation::{SentMessage, Simulation};
pub use wide_area::get_site_round_trip;
pub use wide_area_command::{WideAreaArguments, run_wide_area};
