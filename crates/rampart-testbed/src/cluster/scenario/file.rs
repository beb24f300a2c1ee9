//! The scenario file. `docs/testbed.md` describes it.

use crate::cluster::checker::PromiseLimits;
use crate::cluster::load::{ClientOptions, RateOptions};
use crate::cluster::network::{NetworkOptions, validate_loss_fraction};
use crate::launch::validate_behaviours;
use crate::server_list::ServerList;
use crate::workload::Shape;
use anyhow::{Context, Result, ensure};
use rampart_types::{MAX_SERVER_COUNT, ServerIndex, api::ServerState};
use serde::Deserialize;
use std::{num::NonZeroU64, path::Path};

/// The latency that P4 promises.
const DEFAULT_LATENCY_LIMIT_MS: u64 = 5000;
/// The limit on each time in a scenario: one hour.
pub(super) const MAX_DURATION_MS: u64 = 3_600_000;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Scenario {
    #[serde(default)]
    pub steps: Vec<Step>,
    pub cluster: ClusterSection,
    pub load: LoadSection,
    /// Present if the file has this section or a step that changes a link.
    pub network: Option<NetworkOptions>,
    #[serde(default)]
    pub liars: Vec<LiarSection>,
    #[serde(default)]
    pub limits: PromiseLimits,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClusterSection {
    pub server_count: usize,
    pub day_ms: u64,
    #[serde(default)]
    pub account_count: u64,
    #[serde(default)]
    pub parameters: toml::Table,
    #[serde(default)]
    pub config: toml::Table,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LoadSection {
    pub rate: f64,
    /// The shortest duration. The load continues until the last step has finished.
    pub seconds: f64,
    /// By default, all servers that are not faulty.
    pub origins: Option<ServerList>,
    #[serde(default)]
    pub shape: Shape,
    #[serde(default)]
    pub clients: ClientOptions,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LiarSection {
    pub servers: ServerList,
    pub behaviour: String,
    pub onset_round: Option<u64>,
    /// Keys of `config.toml` that differ from those of the honest servers.
    #[serde(default)]
    pub config: toml::Table,
}

/// One step. Steps run in order, and each starts when the previous one has finished.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Step {
    Sleep {
        duration_ms: u64,
    },
    Repeat {
        count: u32,
        steps: Vec<Step>,
    },

    Kill {
        servers: ServerList,
    },
    Terminate {
        servers: ServerList,
    },
    Start {
        servers: ServerList,
    },
    /// Kills and starts.
    Restart {
        servers: ServerList,
    },
    Pause {
        servers: ServerList,
    },
    Resume {
        servers: ServerList,
    },
    /// Starts a second process with the same key, on a copy of the data.
    StartTwin {
        servers: ServerList,
    },
    /// Limits the CPU time of each of `servers`, or lifts the limit without `cores`.
    LimitCpu {
        servers: ServerList,
        cores: Option<f64>,
    },

    WipeDisk {
        servers: ServerList,
    },
    SaveDisk {
        servers: ServerList,
    },
    RestoreDisk {
        servers: ServerList,
    },
    CorruptDisk {
        servers: ServerList,
        file_prefix: String,
    },
    TearTail {
        servers: ServerList,
        tail: TailKind,
    },
    FillDisk {
        servers: ServerList,
    },
    FreeDisk {
        servers: ServerList,
    },

    Partition {
        sides: Vec<ServerList>,
        #[serde(default)]
        one_way: bool,
    },
    /// Degrades all links to and from `servers`.
    DegradeLinks {
        servers: ServerList,
        #[serde(default)]
        delay_ms: u64,
        #[serde(default)]
        loss_fraction: f64,
        bytes_per_second: Option<NonZeroU64>,
    },
    /// Replaces the rates of the `[network]` section for `servers`, which stay live.
    SetRates {
        servers: ServerList,
        uplink_bytes_per_second: Option<NonZeroU64>,
        downlink_bytes_per_second: Option<NonZeroU64>,
    },
    /// Delays what `sender` sends to `receiver`, and not the reverse.
    DelayLink {
        sender: u16,
        receiver: u16,
        delay_ms: u64,
    },
    /// Restores all links.
    Heal {},

    /// Waits until an event scheduled from now on is saved, and `servers` serve it.
    ExpectCommits {
        servers: ServerList,
    },
    /// Checks that no event scheduled from now on is saved within `duration_ms`.
    ExpectNoCommits {
        duration_ms: u64,
    },
    ExpectState {
        servers: ServerList,
        states: Vec<ServerState>,
    },
    /// Waits until the position of each of `servers` rises.
    ExpectAdvance {
        servers: ServerList,
    },
    ExpectDay {
        servers: ServerList,
        day: u32,
    },
    ExpectHaltReason {
        servers: ServerList,
        text: String,
    },
    /// Waits until the standard error of each of `servers` contains `text`.
    ExpectLog {
        servers: ServerList,
        text: String,
        timeout_ms: Option<u64>,
    },
    /// Waits until one of `servers` names all `equivocators`.
    ExpectEquivocators {
        servers: ServerList,
        equivocators: ServerList,
    },
    ExpectNoEquivocators {
        servers: ServerList,
    },
}

/// What a crash leaves after the last complete write.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum TailKind {
    /// The first part of a write.
    Truncated,
    /// Blocks that were allocated but never written.
    Zeroed,
    /// A write whose first block is missing.
    Holed,
    /// The first part of a write whose event body imitates the headers of later writes.
    Forged,
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        let text = rampart_server::files::read_text(path)?;
        let parse = || {
            let mut scenario: Self = toml::from_str(&text)?;
            scenario.limits.latency_limit_ms.get_or_insert(DEFAULT_LATENCY_LIMIT_MS);
            scenario.limits.refusal_limit_percent.get_or_insert(0.0);
            if scenario.has_network_faults() {
                scenario.network.get_or_insert_default();
            }
            scenario.validate()?;
            anyhow::Ok(scenario)
        };
        parse().with_context(|| format!("{} is not a valid scenario", path.display()))
    }

    pub fn list_liars(&self) -> ServerList {
        self.liars.iter().flat_map(|section| section.servers.iter()).collect()
    }

    pub fn list_twins(&self) -> ServerList {
        let twins = flatten_steps(&self.steps).into_iter().filter_map(|step| match step {
            Step::StartTwin { servers } => Some(servers.iter()),
            _ => None,
        });
        twins.flatten().collect()
    }

    fn has_network_faults(&self) -> bool {
        flatten_steps(&self.steps).iter().any(|step| {
            matches!(
                step,
                Step::Partition { .. }
                    | Step::DegradeLinks { .. }
                    | Step::SetRates { .. }
                    | Step::DelayLink { .. }
                    | Step::Heal {}
            )
        })
    }

    fn validate(&self) -> Result<()> {
        let (server_count, load) = (self.cluster.server_count, &self.load);
        ensure!(
            (1..=MAX_SERVER_COUNT).contains(&server_count),
            "server_count is {server_count}; expected 1 to {MAX_SERVER_COUNT}"
        );
        let duration =
            RateOptions { rate: load.rate, seconds: load.seconds }.validate(&load.shape)?;
        validate_duration(duration.as_millis() as u64)?;
        load.clients.validate()?;
        self.network.iter().try_for_each(NetworkOptions::validate)?;
        load.origins.iter().try_for_each(|origins| origins.validate(server_count))?;
        for section in &self.liars {
            section.servers.validate(server_count)?;
            validate_behaviours(&section.behaviour)?;
        }
        for step in flatten_steps(&self.steps) {
            step.validate(server_count).with_context(|| format!("invalid step {step:?}"))?;
        }
        Ok(())
    }
}

fn flatten_steps(steps: &[Step]) -> Vec<&Step> {
    let nested_steps = steps.iter().map(|step| match step {
        Step::Repeat { steps, .. } => flatten_steps(steps),
        step => vec![step],
    });
    nested_steps.flatten().collect()
}

fn validate_duration(duration_ms: u64) -> Result<()> {
    ensure!(
        duration_ms <= MAX_DURATION_MS,
        "a time of {duration_ms} ms exceeds {MAX_DURATION_MS} ms"
    );
    Ok(())
}

impl Step {
    fn validate(&self, server_count: usize) -> Result<()> {
        use Step::*;
        match self {
            Sleep { duration_ms } | ExpectNoCommits { duration_ms } => {
                validate_duration(*duration_ms)
            }
            Repeat { .. } | Heal {} => Ok(()),
            Partition { sides, .. } => {
                let members: ServerList = sides.iter().flat_map(ServerList::iter).collect();
                let listed_count: usize = sides.iter().map(|side| side.0.len()).sum();
                ensure!(
                    sides.len() >= 2 && members.0.len() == listed_count,
                    "expected two or more disjoint sides"
                );
                members.validate(server_count)
            }
            LimitCpu { servers, cores } => {
                let cores = cores.unwrap_or(1.0);
                ensure!(
                    (0.001..=1000.0).contains(&cores),
                    "cores is {cores}; expected 0.001 to 1000"
                );
                servers.validate(server_count)
            }
            DegradeLinks { servers, delay_ms, loss_fraction, .. } => {
                validate_loss_fraction(*loss_fraction)?;
                validate_duration(*delay_ms).and(servers.validate(server_count))
            }
            DelayLink { sender, receiver, delay_ms } => {
                let servers: ServerList =
                    [*sender, *receiver].map(ServerIndex).into_iter().collect();
                validate_duration(*delay_ms).and(servers.validate(server_count))
            }
            ExpectEquivocators { servers, equivocators } => {
                servers.validate(server_count).and(equivocators.validate(server_count))
            }
            Kill { servers }
            | Terminate { servers }
            | Start { servers }
            | Restart { servers }
            | Pause { servers }
            | Resume { servers }
            | StartTwin { servers }
            | SetRates { servers, .. }
            | WipeDisk { servers }
            | SaveDisk { servers }
            | RestoreDisk { servers }
            | CorruptDisk { servers, .. }
            | TearTail { servers, .. }
            | FillDisk { servers }
            | FreeDisk { servers }
            | ExpectCommits { servers }
            | ExpectState { servers, .. }
            | ExpectNoEquivocators { servers }
            | ExpectAdvance { servers }
            | ExpectLog { servers, .. }
            | ExpectDay { servers, .. }
            | ExpectHaltReason { servers, .. } => servers.validate(server_count),
        }
    }
}
