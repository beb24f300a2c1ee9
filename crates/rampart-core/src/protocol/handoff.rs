//! What consensus and the ledger tell each other. Both queues are ordered and lossless.

use crate::{Context, Timestamp, link::PeerMap};
use rampart_types::{
    Batch, CertifiedState, Checkpoint, Coin, CommitCertificate, CommitIndex, Configuration,
    ConfigurationNumber, DayCertificate, Event, EventId, Position, ResumeState, Round, ServerIndex,
    VerifiedEvent,
};
use std::sync::Arc;

/// The committed slots of one round, with the batches that they order.
#[derive(Debug)]
pub struct Commit {
    pub index: CommitIndex,
    /// The checkpoint's GC round.
    pub gc_round: Round,
    pub coin: Coin,
    /// Batches with verified signatures, in their final order.
    pub batches: Vec<Arc<Batch>>,
    /// The unverified day certificates of the committed leaders and their parents (C5), in slot order.
    pub day_certificates: Vec<DayCertificate>,
    pub resume_state: ResumeState,
    /// When this process created its latest vertex in the committed history. This value is local,
    /// and only the freshness rule uses it.
    pub own_vertex_created_at: Option<Timestamp>,
}

/// From consensus to the ledger.
#[derive(Debug)]
pub enum LedgerRequest {
    /// Execute a commit and report `Executed`. Indexes have no gaps. The ledger ignores a commit
    /// that catch-up has passed already.
    Execute(Box<Commit>),
    /// A verified certificate for an index that the ledger has reported as `Executed`. The ledger
    /// stores all entries up to it and reports `Certified`, or halts if its checkpoint differs.
    /// Indexes may skip. The ledger ignores a certificate at or below its stored one.
    Certify(Box<CommitCertificate>),
    /// A verified certificate that this server should reach by downloading the log. Consensus
    /// may raise the target as it learns of higher ones. It also keeps sending any commit whose batches
    /// it has, because no peer may have stored the target yet.
    CatchUp(Box<CommitCertificate>),
    /// Later commits are of the DAG of this configuration. The ledger discards the commits that
    /// follow a final one until then (M7).
    StartConfiguration(ConfigurationNumber),
    /// Report as `Downloaded` those of a follower's events that have a position already, because no
    /// later download brings them.
    FindSaved(Vec<Event>),
    /// Whether this server is a follower, whose downloads follow each other without a pause (Y3).
    SetFollower(bool),
    /// Whether this server is short of CPU time, and so paces its chain and defers its checks of day proofs (Y0).
    SetCpuShortage(bool),
    /// Whether that shortage delays events, so that the chain runs below its schedule (Y0).
    SetChainThrottled(bool),
    /// No DAG runs until the next `StartConfiguration`, so the ledger asks its peers for their heads.
    StopDag,
    /// An unverified certificate of the peer with this peer index, which no running DAG can verify.
    Observe(ServerIndex, Box<CommitCertificate>),
}

/// What this server needs in order to extend the DAG of one configuration.
#[derive(Clone)]
pub struct MemberContext {
    pub context: Context,
    pub peers: PeerMap,
}

impl std::fmt::Debug for MemberContext {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MemberContext({})", self.context.federation.configuration.number)
    }
}

/// From the ledger to consensus.
#[derive(Debug)]
pub enum LedgerReport {
    /// The checkpoint of the next commit. Its entries are in memory until it is certified.
    Executed(Checkpoint),
    /// The log is durable up to this state, through `Certify` or catch-up. Consensus may now
    /// delete data below its GC round, and continues from it if it is ahead of consensus.
    Certified(Box<CertifiedState>),
    /// The log is durable up to `head`, after which `configuration` applies. It is sent once for
    /// each configuration other than 0, and precedes the `Certified` report of `head` unless the
    /// control state was still being restored.
    Configuration { head: Box<CertifiedState>, configuration: Arc<Configuration> },
    /// The events of a block that catch-up appends, and the size of the log that ends with it.
    Downloaded { event_ids: Vec<EventId>, log_size: Position },
    /// The certificate that this server's vertices carry from now on. `None` once the day has ended.
    DayCertificate(Option<Box<DayCertificate>>),
    /// A certified checkpoint that a client has presented. Consensus signs no checkpoint until it
    /// has been reported as `Executed`, or the log is `Certified` up to its index (R7).
    Evidence(Checkpoint),
    /// This server is a member of the stored log's configuration, and has its keys and its coin share.
    /// It precedes that `Configuration` report unless the share is late.
    Member(Box<MemberContext>),
    /// The next `Executed` is a final commit after which other keys sign.
    KeysRetiring,
    /// Control events of this server or of a peer without a DAG, which consensus proposes.
    Records(Vec<VerifiedEvent>),
    /// The log was in this configuration after the start of this process, and this server is no member of
    /// it. So no earlier process has signed in a later one (M8).
    Unsigned(ConfigurationNumber),
    /// This server has left before this configuration of its log, which has an erasure policy. No later
    /// DAG will replace the batches in its write-ahead log (E5).
    Left(ConfigurationNumber),
}
