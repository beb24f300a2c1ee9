//! Evaluates the merged histories of a run against the promises P1 to P7.

mod agreement;
mod liveness;
mod merge;
#[cfg(test)]
mod tests;
mod timeline;

pub use merge::{MergedHistory, ServerHistory};
pub use timeline::Timeline;

use crate::cluster::history::ComparisonKind;
use crate::server_list::ServerList;
use serde::Serialize;

/// What the checker may assume about a run, and the optional limits.
#[derive(Clone, Debug, Default)]
pub struct CheckOptions {
    /// Liars and other servers whose answers and events are ignored.
    pub excluded_servers: ServerList,
    /// Servers that may be unreachable when the run ends.
    pub crashed_servers: ServerList,
    /// Servers whose disk may have lost data while they were unreachable.
    pub changed_disks: ServerList,
    /// The largest difference between the clocks of two recorders.
    pub clock_tolerance_ms: i64,
    /// The length of the period in which memory must level off. By default, that of the load.
    pub memory_period_ms: Option<u64>,
    pub limits: PromiseLimits,
}

/// Limits that depend on the speed of the machines, and are therefore optional.
#[derive(Clone, Copy, Debug, Default, clap::Args, serde::Deserialize)]
#[command(about = None, long_about = None)]
#[serde(deny_unknown_fields)]
pub struct PromiseLimits {
    /// P4: the latency limit of every event that is sent while a quorum is up.
    #[arg(long, value_parser = clap::value_parser!(u64).range(..=86_400_000))]
    pub latency_limit_ms: Option<u64>,
    /// P4: the limit on the refused share of the events that are sent while a quorum is up.
    #[arg(long)]
    pub refusal_limit_percent: Option<f64>,
    /// P7: the limit on the rise of a server's median memory from the middle to the last third.
    #[arg(long)]
    pub memory_growth_limit_mib: Option<u64>,
}

/// The promise that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// Saved events stay saved.
    P1,
    /// All honest servers deliver one sequence.
    P2,
    /// Days never skip, go back or end early.
    P3,
    /// Events commit within the latency limit while a quorum is up.
    P4,
    /// Labels are true.
    P5,
    /// No server is censored.
    P6,
    /// Memory is bounded.
    P7,
}

/// A broken promise, or a check of it that could not run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Promise {
    fn to_violation(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }
}

/// Returns the receipts whose root no feed reproduces, and the feeds that could not be read.
pub fn find_root_violations(history: &MergedHistory) -> Vec<Violation> {
    let root_comparisons =
        history.comparisons.iter().filter(|comparison| comparison.kind == ComparisonKind::Roots);
    let unread_feeds = root_comparisons.filter_map(|comparison| {
        let cause = comparison.result.as_ref().err()?;
        Some(Promise::P1.to_violation(format!("server {}: {cause}", comparison.server)))
    });
    unread_feeds.chain(agreement::check_roots(history)).collect()
}

/// Returns every violation in `history`, ordered by promise.
pub fn find_violations(history: &MergedHistory) -> Vec<Violation> {
    let checks = [
        agreement::check_answers,
        agreement::check_roots,
        agreement::check_comparisons,
        agreement::check_final_positions,
        agreement::check_days,
        agreement::check_freshness,
        agreement::check_regressions,
        liveness::check_latency,
        liveness::check_refusals,
        liveness::check_joiners,
        liveness::check_origins,
        liveness::check_memory,
    ];
    let mut violations: Vec<_> = checks.iter().flat_map(|check| check(history)).collect();
    violations.sort_by_key(|violation| violation.promise);
    violations
}
