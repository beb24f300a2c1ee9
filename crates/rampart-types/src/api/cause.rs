//! The reasons that a server does not do its job, or soon will not.

use serde::{Deserialize, Serialize};
use std::fmt;

/// What a cause asks of the operator. It is also the level of the cause's log line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The server does not do its job until an operator acts.
    Error,
    /// An operator should investigate.
    Warning,
    /// The cause normally ends without an operator.
    Info,
}

impl Severity {
    /// Returns the name that JSON and metrics use.
    pub fn as_str(self) -> &'static str {
        ["error", "warning", "info"][self as usize]
    }
}

macro_rules! define_cause_codes {
    ($($(#[$meaning:meta])* $variant:ident = $name:literal, $severity:ident;)*) => {
        /// The stable name of a cause. `docs/operations.md` has a procedure for each, and a test
        /// checks that. A code precedes those that it can explain.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum CauseCode {
            $($(#[$meaning])* #[serde(rename = $name)] $variant,)*
            /// A code of a later release.
            #[serde(other, rename = "unrecognized")]
            Unrecognized,
        }

        impl CauseCode {
            /// All codes that this release reports.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name that JSON, logs and metrics use.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* Self::Unrecognized => "unrecognized" }
            }

            /// Returns the severity of every cause with this code.
            pub fn get_severity(self) -> Severity {
                match self {
                    $(Self::$variant => Severity::$severity,)*
                    Self::Unrecognized => Severity::Warning,
                }
            }
        }
    };
}

define_cause_codes! {
    /// The server has halted after a failed disk operation.
    StorageError = "storage_error", Error;
    /// The server has halted after another failure of one of its threads.
    InternalError = "internal_error", Error;
    /// The server has halted because its own result differs from a certified one.
    CheckpointMismatch = "checkpoint_mismatch", Error;
    /// The server has halted because a valid certificate contradicts its stored log.
    ForkedLog = "forked_log", Error;
    /// The stored data follows earlier commit rules, and needs a resume; or the server has halted at
    /// a protocol version that it does not implement.
    UpgradeRequired = "upgrade_required", Error;
    /// More than `f` servers have lost their disks, so commits need a resume.
    TooManyLostDisks = "too_many_lost_disks", Error;
    /// A write or an fsync does not return.
    DiskStalled = "disk_stalled", Error;
    /// The free space is below the reserve, so the server accepts only control events.
    DiskFull = "disk_full", Error;
    /// A step of a state machine does not return.
    ThreadStalled = "thread_stalled", Error;
    /// This server's key has signed two vertices of one round, and its peers exclude it.
    Excluded = "excluded", Error;
    /// The home lacks the keys that the newest known configuration names for this member.
    KeysMissing = "keys_missing", Error;
    /// A second process with this server's keys takes its links.
    DuplicateProcess = "duplicate_process", Error;
    /// The log has not reached a certificate that a client has presented.
    UnreachedCertificate = "unreached_certificate", Warning;
    /// Some peers run another version of the peer protocol.
    PeerProtocolMismatch = "peer_protocol_mismatch", Warning;
    /// Some peer addresses answer with another key or another genesis file.
    PeerIdentityMismatch = "peer_identity_mismatch", Warning;
    /// The server has keys, and is no member yet.
    Joining = "joining", Warning;
    /// The server is no member any more, and the members may still need its data.
    Leaving = "leaving", Warning;
    /// The server is no member any more, and may stop.
    Removed = "removed", Warning;
    /// The member lacks its share of the coin key.
    ShareMissing = "share_missing", Warning;
    /// A passed change has timed out, and is retried.
    ChangeStalled = "change_stalled", Warning;
    /// Some peers are in another epoch.
    PeerEpochMismatch = "peer_epoch_mismatch", Warning;
    /// Some upstreams of a mirror do not answer, or send invalid certificates.
    UpstreamFailed = "upstream_failed", Warning;
    /// The reachable peers and this server are fewer than a quorum.
    TooFewPeers = "too_few_peers", Warning;
    /// Stored entries are corrupt, and no reachable peer has one of them.
    MissingEntries = "missing_entries", Warning;
    /// Stored entries are corrupt, and no selection of the peers' copies has the certified root.
    ConflictingCopies = "conflicting_copies", Warning;
    /// The stored log lacks the certificate that starts this server's epoch, or a resume is unfinished.
    EpochNotStarted = "epoch_not_started", Info;
    /// The server rebuilds a lost or stale data directory, and signs nothing meanwhile.
    RecoveringDisk = "recovering_disk", Info;
    /// The server is short of CPU time, and downloads the log instead of voting.
    FollowerMode = "follower_mode", Warning;
    /// The server downloads entries that it has missed.
    DownloadingLog = "downloading_log", Info;
    /// The member's log is up to date, but it has yet to restore or check shards.
    AwaitingShards = "awaiting_shards", Info;
    /// The process has just started.
    Starting = "starting", Info;
    /// A quorum is reachable, but this server has served no commit within the freshness bound.
    NoCommits = "no_commits", Warning;
    /// The server serves commits, but none with a recent vertex of its own.
    Lagging = "lagging", Warning;
    /// Every round waits for the named servers.
    SlowServers = "slow_servers", Warning;
    /// The server refuses submissions because its queue of events is full.
    Overloaded = "overloaded", Info;
    /// Half of the members that may fail are absent or excluded, or lack shards.
    QuorumMarginLow = "quorum_margin_low", Warning;
    /// The file system of the data directory will soon be full.
    LowDiskSpace = "low_disk_space", Warning;
    /// The store at `shard_store_url`, or an earlier one, refuses requests or does not answer.
    ShardStoreFailed = "shard_store_failed", Warning;
    /// The export at `export_url` cannot be written.
    ExportFailed = "export_failed", Warning;
    /// The server cannot store its shard or a snapshot, and so submits no `seal` record.
    SealingDelayed = "sealing_delayed", Warning;
    /// The member cannot restore a shard that it lacks.
    ShardRepairDelayed = "shard_repair_delayed", Warning;
    /// The member restores shards, after a lost disk, damage or a change of the members.
    RepairingShards = "repairing_shards", Info;
    /// The data directory exceeds `max_disk_bytes`, and its oldest segment cannot be pruned yet.
    PruningDelayed = "pruning_delayed", Warning;
    /// An open proposal lacks this member's vote.
    VoteRequested = "vote_requested", Info;
    /// The day's hash chain takes this server longer than `day_min_duration_ms`.
    SlowProver = "slow_prover", Warning;
    /// This server signed the end of the day long ago, and a quorum has not.
    DayOverdue = "day_overdue", Warning;
    /// A write to standard error does not return.
    LogOutputBlocked = "log_output_blocked", Warning;
}

impl fmt::Display for CauseCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// One reason that a server does not do its job, or soon will not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    pub code: CauseCode,
    pub severity: Severity,
    /// The details, for people. The wording may change.
    pub message: String,
    /// The time for which this process has observed the cause without interruption.
    pub age_ms: u64,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} for {} s: {}", self.code, self.age_ms / 1000, self.message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cause_has_a_procedure() {
        let manual = include_str!("../../../../docs/operations.md");
        for code in CauseCode::ALL {
            let row_start = format!("\n| `{code}` |");
            assert!(manual.contains(&row_start), "docs/operations.md has no row for {code}");
        }
    }

    #[test]
    fn a_code_of_a_later_release_is_decoded_as_unrecognized() {
        let codes: Vec<CauseCode> = serde_json::from_str(r#"["excluded", "new_code"]"#).unwrap();
        assert_eq!(codes, [CauseCode::Excluded, CauseCode::Unrecognized]);
    }
}
