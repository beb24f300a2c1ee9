//! What the API sees of a running server.

mod membership;

use crate::health::Health;
use crate::metrics::Metrics;
use crate::network::{Inboxes, PeerStatus, PeerTable};
use crate::old_stripes::OldStripes;
use crate::pool::{Priority, WorkerPool};
use crate::upstream::Upstreams;
use crate::{Config, HomeKeyring, read_clock};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rampart_core::consensus::{Admission, ConsensusInput, ConsensusStatus};
use rampart_core::ledger::control::{ControlState, DayParameters};
use rampart_core::ledger::{CertifiedBlock, LedgerStatus, ServedBlock};
use rampart_core::link::PeerDirectory;
use rampart_core::protocol::{Commit, Exclusion};
use rampart_core::{Context, Timestamp};
use rampart_storage::LogReader;
use rampart_types::api::{Label, PeerCounts, ServerState};
use rampart_types::{
    Batch, CommitCertificate, CommitIndex, Configuration, ConfigurationChain, Federation,
    Parameters, VerifiedEvent,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, broadcast, watch};

/// The number of blocks by which a subscriber may fall behind before it must read the log.
const MAX_UNREAD_BLOCK_COUNT: usize = 128;
/// The number of waiting inputs at which consensus is too slow to take submissions.
const MAX_CONSENSUS_INPUT_COUNT: usize = 1 << 16;

/// The end of the served log.
#[derive(Clone, Debug, Default)]
pub struct ServedHead {
    /// `None` before the first commit.
    pub certificate: Option<Arc<CommitCertificate>>,
    /// When this process created its latest vertex in the served history (R5).
    pub own_vertex_created_at: Option<Timestamp>,
    /// When this process last served a commit.
    pub served_at: Option<Timestamp>,
    /// The control state at `certificate`, if this process has served a block since restoring it.
    control_state: Option<Arc<ControlState>>,
}

/// The batches of a commit that this server has ordered, with the events that take no position.
#[derive(Clone)]
pub(crate) struct OrderedBatches {
    pub index: CommitIndex,
    pub batches: Arc<[Arc<Batch>]>,
}

/// A label with the values that it was derived from, all read at one instant.
#[derive(Clone, Debug)]
pub struct ServerView {
    pub label: Label,
    /// The state of the label, except that it is `Current` also while this member awaits its shards (H5).
    pub log_state: ServerState,
    /// The certificate at `label.committed_position`. `None` before the first commit.
    pub certificate: Option<Arc<CommitCertificate>>,
    /// The served log holds everything that was saved this long ago. `None` before the first
    /// proof of freshness (R5, Z5).
    pub staleness: Option<Duration>,
    /// The control state at `label.committed_position`. `None` until the start has restored it.
    pub control_state: Option<Arc<ControlState>>,
}

/// The state that the threads of one server share.
pub(crate) struct SharedState {
    pub context: Context,
    pub config: Config,
    pub log_reader: LogReader,
    /// `None` on a mirror.
    pub keyring: Option<Arc<HomeKeyring>>,
    pub peers: Arc<PeerTable>,
    pub upstreams: Upstreams,
    pub old_stripes: OldStripes,
    pub metrics: Metrics,
    pub inboxes: Inboxes,
    /// Runs the API's computation and catch-up's downloads.
    pub workers: Arc<WorkerPool>,
    pub consensus_status: Mutex<Arc<ConsensusStatus>>,
    pub ledger_status: Mutex<Arc<LedgerStatus>>,
    pub health: Health,
    /// `None` until the control state is restored.
    pub member_report: watch::Sender<Option<Arc<crate::api::MemberReport>>>,
    pub control_state: watch::Sender<Option<Arc<ControlState>>>,
    chain: Mutex<Arc<ConfigurationChain>>,
    /// The later one of those of `control_state` and `chain`, with this server's index in it.
    configuration: Mutex<(Arc<Configuration>, Option<rampart_types::ServerIndex>)>,
    /// Those of the configuration of `control_state`.
    parameters: Mutex<Option<Parameters>>,
    /// Notified when consensus has started the DAG of another configuration.
    pub dag_replaced: Notify,
    head: watch::Sender<ServedHead>,
    /// The control state of the empty log.
    genesis_state: std::sync::OnceLock<Arc<ControlState>>,
    blocks: broadcast::Sender<Arc<CertifiedBlock>>,
    commits: broadcast::Sender<OrderedBatches>,
    registry: Mutex<Registry>,
}

/// A running server, as the API sees it. Clones are cheap, and no method blocks.
#[derive(Clone)]
pub struct ServerHandle(pub(crate) Arc<SharedState>);

impl ServerHandle {
    pub(crate) fn new(
        context: Context,
        keyring: Option<Arc<HomeKeyring>>,
        config: Config,
        log_reader: LogReader,
        health: Health,
    ) -> anyhow::Result<Self> {
        let workers =
            WorkerPool::new("worker", Priority::Normal, config.get_worker_thread_count())?;
        let certificate = log_reader.get_head().map(|state| Arc::new(state.certificate.clone()));
        let upstreams = Upstreams::new(&config)?;
        Ok(Self(Arc::new_cyclic(|shared| {
            let mut registry = Registry::with_prefix("rampart");
            SharedState {
                peers: Arc::new(PeerTable::new(
                    PeerDirectory::new(&context.federation.configuration).into(),
                )),
                metrics: Metrics::register(&mut registry, shared.clone()),
                inboxes: Inboxes::default(),
                workers,
                upstreams,
                old_stripes: OldStripes::new(
                    config.get_history_bytes_per_second(context.federation.committee),
                ),
                consensus_status: Mutex::default(),
                ledger_status: Mutex::default(),
                health,
                member_report: watch::Sender::default(),
                control_state: watch::Sender::default(),
                chain: Mutex::new(
                    ConfigurationChain::new(
                        context.federation.configuration.clone(),
                        context.verifier.clone(),
                    )
                    .into(),
                ),
                configuration: Mutex::new((
                    context.federation.configuration.clone().into(),
                    context.is_member().then_some(context.own_index),
                )),
                keyring,
                parameters: Mutex::default(),
                dag_replaced: Notify::new(),
                genesis_state: Default::default(),
                head: watch::Sender::new(ServedHead { certificate, ..ServedHead::default() }),
                blocks: broadcast::Sender::new(MAX_UNREAD_BLOCK_COUNT),
                commits: broadcast::Sender::new(MAX_UNREAD_BLOCK_COUNT),
                registry: Mutex::new(registry),
                context,
                config,
                log_reader,
            }
        })))
    }

    /// Returns this server's index, keys and federation.
    pub fn get_context(&self) -> &Context {
        &self.0.context
    }

    /// Returns whether HTTP upstreams replace consensus and the peer links (M11).
    pub fn uses_upstreams(&self) -> bool {
        self.0.keyring.is_none()
    }

    /// Returns the number of peers, or of upstreams, that have recently sent data.
    pub fn count_peers(&self) -> PeerCounts {
        if self.uses_upstreams() {
            return self.0.upstreams.table.lock().count_upstreams();
        }
        let (committee, own_count) = (
            self.get_configuration().get_committee(),
            usize::from(self.get_member_index().is_some()),
        );
        PeerCounts {
            connected_count: self.0.peers.get_responsive_count(),
            total_count: committee.get_size() - own_count,
            required_count: committee.get_quorum() - own_count,
        }
    }

    /// Returns the federation in configuration 0. [`Self::get_parameters`] follows later ones.
    pub fn get_federation(&self) -> &Arc<Federation> {
        &self.0.context.federation
    }

    /// Returns the parameters of the active configuration, or `None` until the start has restored them.
    pub fn get_parameters(&self) -> Option<Parameters> {
        self.0.parameters.lock().clone()
    }

    /// Returns the policy of the served log, or that of the genesis until its state is restored.
    pub fn get_body_policy(&self) -> rampart_types::BodyPolicy {
        match self.get_control_state() {
            Some(state) => state.get_body_policy(),
            None => self.get_federation().genesis.get_body_policy(),
        }
    }

    /// Returns the parameters of the served log's current day.
    pub fn get_day_parameters(&self) -> DayParameters {
        let genesis_parameters = self.get_federation().get_parameters();
        let day = self.0.head.borrow().certificate.as_ref().map(|it| it.checkpoint.day);
        self.get_control_state().zip(day).map_or(genesis_parameters.into(), |(state, day)| {
            state.find_day_parameters(genesis_parameters, day)
        })
    }

    /// Returns the contents of `config.toml`.
    pub fn get_config(&self) -> &Config {
        &self.0.config
    }

    /// Returns the stored log. It always reaches the label's position, and may be ahead of it.
    pub fn get_log_reader(&self) -> &LogReader {
        &self.0.log_reader
    }

    /// Returns whether the log is fresh, so that this server does a member's work. Unlike the label, it
    /// does not wait for shards.
    pub(crate) fn is_log_current(&self) -> bool {
        self.get_view().log_state == ServerState::Current
    }

    /// Returns the label of a reply that is sent now.
    pub fn get_label(&self) -> Label {
        self.get_view().label
    }

    /// Returns the restored control state if `certificate`, which ends the stored log, covers it.
    fn find_restored_state(
        &self,
        certificate: Option<&CommitCertificate>,
    ) -> Option<Arc<ControlState>> {
        let state = self.get_control_state()?;
        let Some(certificate) = certificate else {
            // The ledger publishes the state of its first block or snapshot before that is served.
            let create_state = || ControlState::new(&self.get_federation().genesis);
            return Some(self.0.genesis_state.get_or_init(create_state).clone());
        };
        let is_covered = self.0.log_reader.get_head().is_some_and(|head| {
            head.certificate.checkpoint == certificate.checkpoint && state.is_certified_by(&head)
        });
        is_covered.then_some(state)
    }

    /// Returns the current label with its certificate and staleness.
    pub fn get_view(&self) -> ServerView {
        // The head is read second, so that it includes the log to which `confirmed_at` refers.
        let confirmed_at = self.0.consensus_status.lock().confirmed_at;
        let ServedHead { certificate, own_vertex_created_at, control_state, .. } =
            self.0.head.borrow().clone();
        let control_state =
            control_state.or_else(|| self.find_restored_state(certificate.as_deref()));
        let staleness =
            own_vertex_created_at.max(confirmed_at).map(|time| read_clock().saturating_sub(time));
        let log_state = if self.get_halt_reason().is_some() {
            ServerState::Halted
        } else if !self.reaches_quorum() {
            ServerState::NoQuorum
        } else if staleness.is_some_and(|age| age <= self.0.config.get_freshness_bound())
            && !self.may_lack_batches(certificate.as_deref())
            && self.0.control_state.borrow().is_some()
        {
            ServerState::Current
        } else {
            ServerState::CatchingUp
        };
        let is_awaiting_shards = self.0.ledger_status.lock().shards.is_awaiting_shards;
        let state = match log_state {
            ServerState::Current if is_awaiting_shards => ServerState::CatchingUp,
            state => state,
        };
        let (committed_position, day) = certificate
            .as_ref()
            .map(|certificate| (certificate.checkpoint.log_size, certificate.checkpoint.day))
            .unwrap_or_default();
        ServerView {
            label: Label { committed_position, day, state },
            log_state,
            certificate,
            staleness,
            control_state,
        }
    }

    /// A rotation replaces its member's links, which takes no member away from the quorum.
    fn reaches_quorum(&self) -> bool {
        let PeerCounts { connected_count, required_count, .. } = self.count_peers();
        // The links are counted again, because one may have opened since the first count.
        connected_count >= required_count
            || self.0.peers.count_relinking_members(read_clock())
                + self.count_peers().connected_count
                >= required_count
    }

    /// Returns whether a commit after `certificate` can still order a batch that this server has
    /// acknowledged and then lost with its disk. Until then it counts toward `f`.
    pub(crate) fn may_lack_batches(&self, certificate: Option<&CommitCertificate>) -> bool {
        let gc_round = certificate.map(|it| it.checkpoint.gc_round).unwrap_or_default();
        gc_round < self.0.consensus_status.lock().signing_floor
    }

    /// Returns why the server is halted, if it is.
    pub fn get_halt_reason(&self) -> Option<&str> {
        self.0.health.get_halt_reason()
    }

    /// Returns the exclusion of this server, while it lasts.
    pub(crate) fn find_own_exclusion(&self) -> Option<Exclusion> {
        let (own_index, status) = (self.get_member_index()?, self.0.consensus_status.lock());
        let exclusion = status.exclusions.iter().find(|it| it.author == own_index);
        exclusion.filter(|it| it.excluded_until > status.round).copied()
    }

    /// Returns whether the server takes submissions.
    pub fn get_admission(&self) -> Admission {
        let is_stalled = self.0.health.get_stall_duration() >= self.0.config.get_freshness_bound();
        if is_stalled || self.get_halt_reason().is_some() || self.0.inboxes.ledger.is_closed() {
            Admission::Unavailable
        } else if self.0.inboxes.consensus.get_length() >= MAX_CONSENSUS_INPUT_COUNT {
            Admission::Overloaded
        } else {
            self.0.consensus_status.lock().admission
        }
    }

    /// Gives `events` to consensus. The caller checks [`Self::get_admission`] first. Each call
    /// wakes the consensus thread, so large batches are cheaper.
    pub fn submit(&self, events: Vec<VerifiedEvent>) {
        match self.uses_upstreams() {
            true => self.0.upstreams.relay.push_events(&events),
            false => self.0.inboxes.consensus.push(ConsensusInput::Submit(events).into()),
        }
    }

    /// Returns a receiver that changes with every served commit, including empty ones.
    pub fn watch_head(&self) -> watch::Receiver<ServedHead> {
        self.0.head.subscribe()
    }

    /// Returns a receiver of every block that is served from now on, in order and after the label
    /// has reached it. After `RecvError::Lagged` the missed entries are in the log.
    pub fn subscribe_blocks(&self) -> broadcast::Receiver<Arc<CertifiedBlock>> {
        self.0.blocks.subscribe()
    }

    /// Returns a receiver of the commits that are ordered from now on, each before it is served.
    pub(crate) fn subscribe_commits(&self) -> broadcast::Receiver<OrderedBatches> {
        self.0.commits.subscribe()
    }

    /// Sends the batches of `commit` to the subscribers, if there are any.
    pub(crate) fn publish_commit(&self, commit: &Commit) {
        let batches = commit.batches.as_slice().into();
        let _ = self.0.commits.send(OrderedBatches { index: commit.index, batches });
    }

    /// Returns the latest snapshot of consensus.
    pub fn get_consensus_status(&self) -> Arc<ConsensusStatus> {
        self.0.consensus_status.lock().clone()
    }

    /// Makes `status` visible to the API.
    pub(crate) fn publish_consensus_status(&self, status: Arc<ConsensusStatus>) {
        let number = status.configuration_number;
        let previous = std::mem::replace(&mut *self.0.consensus_status.lock(), status);
        if previous.configuration_number != number {
            self.0.dag_replaced.notify_one();
        }
    }

    /// Returns the latest snapshot of the ledger.
    pub fn get_ledger_status(&self) -> Arc<LedgerStatus> {
        self.0.ledger_status.lock().clone()
    }

    /// Returns the certified control state, which is at least as new as the label. It is `None`
    /// until the ledger has restored it after the start.
    pub fn get_control_state(&self) -> Option<Arc<ControlState>> {
        self.0.control_state.borrow().clone()
    }

    /// Makes `state` visible to the API.
    pub(crate) fn publish_control_state(&self, state: Arc<ControlState>) {
        *self.0.parameters.lock() = Some(state.build_parameters());
        self.0.control_state.send_replace(Some(state));
        self.update_configuration();
    }

    /// Returns the links to all other servers, in index order.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        let own_index = self.get_member_index();
        self.0.peers.list_statuses().filter(|peer| Some(peer.index) != own_index).collect()
    }

    /// Lets `register` add metrics. Their names get the prefix `rampart_`.
    pub fn register_metrics(&self, register: impl FnOnce(&mut Registry)) {
        register(&mut self.0.registry.lock());
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn encode_metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.registry.lock())
            .expect("writing to a string cannot fail");
        text
    }

    /// Advances the label to the end of `served`, and then notifies the subscribers.
    pub(crate) fn publish_block(&self, served: ServedBlock) {
        self.0.metrics.count_served_entries(&served.block.entries);
        self.0.head.send_modify(|head| {
            head.certificate = Some(Arc::new(served.block.state.certificate.clone()));
            head.served_at = Some(read_clock());
            head.control_state = served.control_state;
            head.own_vertex_created_at =
                head.own_vertex_created_at.max(served.own_vertex_created_at);
        });
        // An error means that nobody subscribes.
        let _ = self.0.blocks.send(served.block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_storage::{AccountFile, FileDisk, initialize_data_directory, open_storage};
    use rampart_types::crypto::{FederationVerifier, deal_federation};
    use rand::SeedableRng;

    #[tokio::test]
    async fn the_view_of_an_empty_log_has_no_state_that_the_ledger_is_installing() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let [genesis, later_genesis] =
            [4, 5].map(|count| deal_federation(count, Default::default(), None, rng).0);
        let federation = Arc::new(Federation::new(genesis).unwrap());
        let verifier = Arc::new(FederationVerifier::new(federation.clone()).unwrap());
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        initialize_data_directory(&*disk).unwrap();
        let accounts = AccountFile::default();
        let storage = open_storage(disk, &federation, accounts, &[1; 32], 0, Default::default());
        let (context, reader) =
            (Context::for_non_member(federation, verifier), storage.unwrap().log_reader);
        let handle =
            ServerHandle::new(context, None, Config::default(), reader, Health::default()).unwrap();
        handle.publish_control_state(ControlState::new(&later_genesis));
        let state = handle.get_view().control_state.unwrap();
        assert_eq!(state.get_configuration().members.len(), 4);
    }
}
