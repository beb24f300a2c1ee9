//! The temporary faults of a seeded run.

use super::network::draw_uniform;
use super::scenario::{choose, create_random};
use super::{LinkEffect, NetworkModel, ROUND_INTERVAL, Scenario};
use rampart_core::protocol::{ConsensusMessage, LedgerMessage, Message};
use rampart_types::{ServerIndex, ServerSet};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// What a crash does to unsynced writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// They survive in the page cache, until a later power loss.
    Kill,
    /// They are lost or torn.
    PowerLoss,
}

/// The messages that a link fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageClass {
    All,
    /// Batches and downloads.
    Bulk,
    Vertices,
    /// Checkpoint shares and day shares.
    Shares,
    /// Requests, announcements, certificates and everything else.
    Others,
}

impl MessageClass {
    /// Returns whether `message` belongs to the class.
    pub fn contains(self, message: &Message) -> bool {
        let class = match message.get_consensus_message() {
            Some(ConsensusMessage::Vertex(_)) => Self::Vertices,
            Some(
                ConsensusMessage::CheckpointShare { .. }
                | ConsensusMessage::CheckpointAggregate { .. },
            ) => Self::Shares,
            _ if matches!(message, Message::Ledger(LedgerMessage::DayShare { .. })) => Self::Shares,
            _ if message.is_bulk() => Self::Bulk,
            _ => Self::Others,
        };
        self == Self::All || self == class
    }
}

/// What happens during a [`Fault`].
#[derive(Clone, Debug)]
pub enum FaultKind {
    /// A rule applies to the links from `senders` to `recipients`.
    Link { senders: ServerSet, recipients: ServerSet, effect: LinkEffect, class: MessageClass },
    /// The servers are down. With `after_operation_count`, each one stops in the middle of a later
    /// disk operation.
    Crash { servers: ServerSet, kind: CrashKind, after_operation_count: Option<u64> },
    /// The servers' processes are suspended.
    Pause(ServerSet),
    /// The server's fsyncs and jobs take `factor` times as long.
    Slowdown { server: ServerIndex, factor: u32 },
    /// The servers have half of the CPU time that the vertices of paced rounds need.
    CpuShortage(ServerSet),
    /// The server's disk has no free space. The server restarts when the fault ends.
    FullDisk(ServerIndex),
    /// The server is down, and returns with an empty disk.
    WipedDisk(ServerIndex),
    /// The server is down, and returns with one bit of its disk flipped.
    CorruptDisk(ServerIndex),
    /// The server's disk is copied at the start. At the end it restarts on that copy.
    RestoredDisk(ServerIndex),
    /// The servers are down, and return with a corrupt, short or missing log segment.
    DamagedLogs(ServerSet),
    /// The servers are down, and each returns with damage to another event, to a derived file and to
    /// one page of its write-ahead log.
    DamagedEntries(ServerSet),
    /// The servers are down, and return with a torn event body that imitates stored headers.
    ForgedFrames(ServerSet),
}

/// A fault that lasts from `start` for `duration`.
#[derive(Clone, Debug)]
pub struct Fault {
    pub start: Duration,
    pub duration: Duration,
    pub kind: FaultKind,
}

/// The number of fault categories that [`draw_kind`] knows.
const CATEGORY_COUNT: u32 = 13;

/// Draws the faults of `scenario`. Each run enables only some categories, because a run with all
/// of them rarely gets far enough to reach the deep states of any one.
pub(super) fn draw_faults(scenario: &Scenario, random: &mut ChaCha8Rng) -> Vec<Fault> {
    let category_count = choose(random, &[1, 2, 3, 5, 13]);
    let categories = (0..CATEGORY_COUNT).sample(random, category_count);
    let gc_depth = scenario.parameters.gc_depth as u32;
    let fault_count = choose(random, &[0, 1, 2, 4, 4, 8, 8, 16]);
    let draw_fault = |_| {
        let max_round_count = choose(random, &[1, 5, 5, gc_depth, 2 * gc_depth, 5 * gc_depth]);
        let start = draw_uniform(random, scenario.fault_duration);
        let duration = draw_uniform(random, ROUND_INTERVAL * max_round_count);
        let category = choose(random, &categories);
        Fault { start, duration, kind: draw_kind(category, scenario, random) }
    };
    (0..fault_count).map(draw_fault).collect()
}

fn draw_kind(category: u32, scenario: &Scenario, random: &mut ChaCha8Rng) -> FaultKind {
    let committee = scenario.committee;
    let (size, max_faulty) = (committee.get_size(), committee.get_max_faulty());
    let count = choose(random, &[1, 1, max_faulty, max_faulty + 1, size / 2, size]);
    let servers: ServerSet = committee.iter().sample(random, count).into_iter().collect();
    let (all, honest) = (committee.to_set(), scenario.get_honest_set());
    let others = if count == size { all } else { all - servers };
    let server = honest.iter().choose(random).expect("some server is honest");
    let long_delay = ROUND_INTERVAL * choose(random, &[2, 8, 30]);
    let classes =
        [MessageClass::Bulk, MessageClass::Vertices, MessageClass::Shares, MessageClass::Others];
    let class = if random.random_bool(0.5) { MessageClass::All } else { choose(random, &classes) };
    let (senders, recipients) = choose(random, &[(servers, others), (others, servers), (all, all)]);
    let affect_links = |effect| FaultKind::Link { senders, recipients, effect, class };
    match category {
        0 => affect_links(LinkEffect::Drop(choose(random, &[0.02, 0.1, 0.5, 1.0, 1.0]))),
        1 => affect_links(LinkEffect::Hold),
        2 => affect_links(LinkEffect::Delay(long_delay)),
        3 => affect_links(LinkEffect::Reorder(long_delay)),
        4 => affect_links(LinkEffect::Duplicate(long_delay)),
        5 => FaultKind::Link {
            senders: servers,
            recipients: others,
            effect: LinkEffect::Disconnect,
            class: MessageClass::All,
        },
        6 => FaultKind::Crash {
            servers: servers & honest,
            kind: choose(random, &[CrashKind::Kill, CrashKind::PowerLoss, CrashKind::PowerLoss]),
            after_operation_count: random.random_bool(0.6).then(|| random.random_range(0..12)),
        },
        7 => FaultKind::Pause(servers),
        8 => FaultKind::Slowdown { server, factor: choose(random, &[10, 50, 300]) },
        9 => FaultKind::FullDisk(server),
        10 => FaultKind::WipedDisk(server),
        11 => FaultKind::CorruptDisk(server),
        _ => FaultKind::RestoredDisk(server),
    }
}

/// Adds a [`FaultKind::CpuShortage`] of up to `f + 1` honest servers, or of all, to every tenth run. It starts
/// early, so that the other faults meet followers.
pub(super) fn draw_cpu_shortage(scenario: &mut Scenario) {
    let random = &mut create_random(!scenario.seed, 21);
    if scenario.seed % 10 != 8 {
        return;
    }
    let (size, max_faulty) = (scenario.committee.get_size(), scenario.committee.get_max_faulty());
    let count =
        choose(random, &[1, 1, 1, max_faulty, max_faulty, max_faulty, max_faulty + 1, size]);
    let servers = scenario.get_honest_set().iter().sample(random, count).into_iter().collect();
    // Rounds that the network slows leave enough CPU time.
    if let NetworkModel::Random { max_link_delay, mean_jitter } = &mut scenario.network {
        *max_link_delay = (*max_link_delay).min(ROUND_INTERVAL / 3);
        *mean_jitter = (*mean_jitter).min(ROUND_INTERVAL / 10);
    }
    let delay = ROUND_INTERVAL * choose(random, &[80, 120, 160]);
    scenario.faults.iter_mut().for_each(|fault| fault.start += delay);
    scenario.fault_duration += delay;
    let (start, duration) = (Duration::ZERO, scenario.fault_duration);
    scenario.faults.push(Fault { start, duration, kind: FaultKind::CpuShortage(servers) });
}

/// Returns the faults that keep 40% of the honest servers down from the start, for up to `max_delay`.
pub(super) fn draw_late_starts(scenario: &Scenario, max_delay: Duration) -> Vec<Fault> {
    let random = &mut create_random(scenario.seed, 9);
    let draw_fault = |server| {
        let (servers, kind) = (ServerSet::from_iter([server]), CrashKind::Kill);
        (!max_delay.is_zero() && random.random_bool(0.4)).then(|| Fault {
            start: Duration::ZERO,
            duration: draw_uniform(random, max_delay),
            kind: FaultKind::Crash { servers, kind, after_operation_count: None },
        })
    };
    scenario.get_honest_set().iter().filter_map(draw_fault).collect()
}
