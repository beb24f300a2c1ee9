//! Why a server does not do its job: the causes in its status, its log and its health checks.

mod diagnosis;
mod disk_space;
mod peers;
mod stall;

pub(crate) use disk_space::monitor_disk_space;
pub(crate) use stall::StallDetector;

use crate::{ServerHandle, prover::ChainSpeed, read_clock, stores::StoreReport};
use parking_lot::Mutex;
use rampart_core::{Timestamp, ledger::HaltReason, ledger::StoreError};
use rampart_types::api::{Cause, CauseCode, DiskSpace, ServerState, Severity};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A stall of this many freshness bounds fails the liveness check: one minute by default.
const FATAL_STALL_FACTOR: u32 = 12;

/// The observations from which causes are derived, apart from the machines' statuses.
#[derive(Default)]
pub(crate) struct Health {
    pub wal_write: StallDetector,
    pub log_sync: StallDetector,
    pub day_record_write: StallDetector,
    pub consensus_step: StallDetector,
    pub ledger_step: StallDetector,
    pub chain_speed: ChainSpeed,
    pub shard_store: Arc<StoreReport>,
    pub export: Arc<StoreReport>,
    log_output: Arc<StallDetector>,
    started_at: Timestamp,
    halt: OnceLock<(CauseCode, String)>,
    disk_space: Mutex<Option<DiskSpace>>,
    /// When each present cause was first observed.
    onsets: Mutex<BTreeMap<CauseCode, Timestamp>>,
}

impl Health {
    pub fn new(log_output: Arc<StallDetector>) -> Self {
        Self { log_output, started_at: read_clock(), ..Self::default() }
    }

    /// Records the failure that has halted the server, unless an earlier one has.
    pub fn record_halt(&self, error: &anyhow::Error) {
        let code = match error.downcast_ref() {
            Some(HaltReason::Store(_)) => CauseCode::StorageError,
            Some(
                HaltReason::CheckpointMismatch(_)
                | HaltReason::EntryMismatch(_)
                | HaltReason::InvalidDayProof(_),
            ) => CauseCode::CheckpointMismatch,
            Some(HaltReason::UpgradeRequired(_)) => CauseCode::UpgradeRequired,
            Some(HaltReason::Fork { .. }) => CauseCode::ForkedLog,
            None if error.is::<StoreError>() || error.is::<std::io::Error>() => {
                CauseCode::StorageError
            }
            None => CauseCode::InternalError,
        };
        self.halt.get_or_init(|| (code, format!("{error:#}")));
    }

    /// Returns whether the server has halted for a reason that a restart does not remove.
    pub fn is_halt_durable(&self) -> bool {
        matches!(self.halt.get(), Some((CauseCode::ForkedLog | CauseCode::CheckpointMismatch, _)))
    }

    pub fn get_halt_reason(&self) -> Option<&str> {
        self.halt.get().map(|(_, reason)| reason.as_str())
    }

    pub fn has_storage_error(&self) -> bool {
        matches!(self.halt.get(), Some((CauseCode::StorageError, _)))
    }

    pub fn get_disk_space(&self) -> Option<DiskSpace> {
        *self.disk_space.lock()
    }

    /// Returns the age of the oldest running operation that commits wait for.
    pub fn get_stall_duration(&self) -> Duration {
        let detectors = self.list_detectors().into_iter();
        let critical = detectors.filter(|(_, code, _)| *code != CauseCode::LogOutputBlocked);
        critical.map(|(detector, ..)| detector.get_duration()).max().unwrap_or_default()
    }

    /// Returns each detector with the code of its stall and the name of its operation.
    fn list_detectors(&self) -> [(&StallDetector, CauseCode, &'static str); 6] {
        [
            (&self.wal_write, CauseCode::DiskStalled, "a write of the write-ahead log"),
            (&self.log_sync, CauseCode::DiskStalled, "an fsync of the log"),
            (
                &self.day_record_write,
                CauseCode::DiskStalled,
                "a write of a day's proof or progress",
            ),
            (&self.consensus_step, CauseCode::ThreadStalled, "a step of the consensus thread"),
            (&self.ledger_step, CauseCode::ThreadStalled, "a step or a write of the ledger thread"),
            (&self.log_output, CauseCode::LogOutputBlocked, "a write to standard error"),
        ]
    }
}

impl ServerHandle {
    /// Returns the present causes, the most fundamental first. The list is not empty unless
    /// `state`, which is that of the caller's label, is `Current`.
    pub fn list_causes(&self, state: ServerState) -> Vec<Cause> {
        let mut onsets = self.0.health.onsets.lock();
        let now = read_clock();
        let messages = diagnosis::diagnose_server(self, state, now);
        onsets.retain(|code, _| messages.contains_key(code));
        let build_cause = |(code, message): (CauseCode, String)| {
            let age = now - *onsets.entry(code).or_insert(now);
            let (severity, age_ms) = (code.get_severity(), age.as_millis() as u64);
            let is_reported = age >= diagnosis::get_grace_period(self, code);
            is_reported.then_some(Cause { code, severity, message, age_ms })
        };
        messages.into_iter().filter_map(build_cause).collect()
    }

    /// Returns whether a supervisor should restart the process. After a halt on contradicting
    /// results it should not: the halt is stored, and only an operator can end it.
    pub fn needs_restart(&self) -> bool {
        match self.0.health.halt.get() {
            Some((code, _)) => matches!(code, CauseCode::StorageError | CauseCode::InternalError),
            None => {
                let timeout = self.get_config().get_freshness_bound() * FATAL_STALL_FACTOR;
                self.0.health.get_stall_duration() >= timeout
            }
        }
    }
}

/// Advances the stall detectors, and logs each change of the state and the causes, forever.
pub(crate) async fn monitor_health(handle: ServerHandle) {
    let (mut previous_state, mut previous_causes) = (None, Vec::new());
    loop {
        for (detector, ..) in handle.0.health.list_detectors() {
            detector.count_check();
        }
        let label = handle.get_label();
        if previous_state.replace(label.state) != Some(label.state) {
            tracing::info!(
                state = label.state.as_str(),
                position = label.committed_position.0,
                day = label.day.0,
                connected_peers = handle.count_peers().connected_count,
                "state changed"
            );
        }
        let causes = handle.list_causes(label.state);
        log_cause_changes(&previous_causes, &causes);
        previous_causes = causes;
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

fn log_cause_changes(previous_causes: &[Cause], causes: &[Cause]) {
    let lacks_code = |causes: &[Cause], code| causes.iter().all(|cause| cause.code != code);
    for ended in previous_causes.iter().filter(|cause| lacks_code(causes, cause.code)) {
        tracing::info!(cause = ended.code.as_str(), age_ms = ended.age_ms, "the cause has ended");
    }
    for new in causes.iter().filter(|cause| lacks_code(previous_causes, cause.code)) {
        let (cause, message) = (new.code.as_str(), &new.message);
        match new.severity {
            Severity::Error => tracing::error!(cause, "{message}"),
            Severity::Warning => tracing::warn!(cause, "{message}"),
            Severity::Info => tracing::info!(cause, "{message}"),
        }
    }
}
