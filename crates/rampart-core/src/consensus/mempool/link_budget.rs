//! The part of this server's link that batches may use (B5).

use crate::Timestamp;
use crate::consensus::common::{ConsensusConfig, Environment};
use crate::link::TokenBucket;

/// The share of the link for all consensus messages. Packet headers and clients use the rest.
const CONSENSUS_SHARE_OF_LINK: f64 = 0.8;
/// The share of the uplink that batches keep whatever other messages take.
const MIN_PAYLOAD_SHARE_OF_UPLINK: f64 = 0.3;
/// The share of the uplink that is reserved for history at most, which is its guarantee.
const MAX_HISTORY_SHARE_OF_UPLINK: f64 = 0.28;
/// The rounds for which unused link time accrues.
const BURST_ROUNDS: usize = 2;

/// The budgets for sent and received batches. The downlink is taken to be as fast as the uplink.
pub struct LinkBudget {
    link_bytes_per_second: f64,
    uplink: TokenBucket,
    downlink: TokenBucket,
    /// The moving average of the rate of vertices, replies, forwards and history.
    overhead_bytes_per_second: f64,
    sample_started_at: Timestamp,
    sample_bytes: usize,
    /// The queued history that no sample has counted yet.
    history_bytes: usize,
    /// `ConsensusCounters::proposed_vertex_bytes` at the start of the sample.
    earlier_vertex_bytes: u64,
}

impl LinkBudget {
    /// Returns full budgets.
    pub fn new(config: &ConsensusConfig) -> Self {
        let link_bytes_per_second = config.upload_bytes_per_second as f64;
        let bucket = TokenBucket::new(link_bytes_per_second * CONSENSUS_SHARE_OF_LINK);
        Self {
            link_bytes_per_second,
            uplink: bucket,
            downlink: bucket,
            overhead_bytes_per_second: 0.0,
            sample_started_at: Timestamp::ZERO,
            sample_bytes: 0,
            history_bytes: 0,
            earlier_vertex_bytes: 0,
        }
    }

    /// Counts sent replies or forwards.
    pub fn add_overhead(&mut self, byte_count: usize) {
        self.sample_bytes += byte_count;
    }

    /// Counts a reply with history. Samples take it at its guaranteed rate, for at most a second.
    pub fn add_history(&mut self, byte_count: usize) {
        let max_bytes = self.link_bytes_per_second * MAX_HISTORY_SHARE_OF_UPLINK;
        self.history_bytes = (self.history_bytes + byte_count).min(max_bytes as usize);
    }

    /// Gives batches the rate that the other messages have lately left.
    pub fn adjust_rate(&mut self, environment: &Environment) {
        let elapsed = environment.view.now.saturating_sub(self.sample_started_at);
        if elapsed < environment.view.timing.get_active_round_duration() * 2 {
            return;
        }
        let total_vertex_bytes = environment.effects.counters.proposed_vertex_bytes;
        let vertex_bytes = (total_vertex_bytes - self.earlier_vertex_bytes) as usize;
        let history_rate = self.link_bytes_per_second * MAX_HISTORY_SHARE_OF_UPLINK;
        let history_bytes = self.history_bytes.min((history_rate * elapsed.as_secs_f64()) as usize);
        self.history_bytes -= history_bytes;
        let byte_count =
            self.sample_bytes + history_bytes + vertex_bytes * count_recipients(environment);
        self.overhead_bytes_per_second +=
            (byte_count as f64 / elapsed.as_secs_f64() - self.overhead_bytes_per_second) / 4.0;
        let spare_rate =
            self.link_bytes_per_second * CONSENSUS_SHARE_OF_LINK - self.overhead_bytes_per_second;
        let min_rate = self.link_bytes_per_second * MIN_PAYLOAD_SHARE_OF_UPLINK;
        self.uplink.set_bytes_per_second(spare_rate.max(min_rate), environment.view.now);
        (self.sample_started_at, self.sample_bytes) = (environment.view.now, 0);
        self.earlier_vertex_bytes = total_vertex_bytes;
    }

    /// Returns the batch size that the uplink sustains in every round.
    pub fn get_sustained_batch_bytes(&self, environment: &Environment) -> usize {
        compute_round_bytes(&self.uplink, environment) / count_recipients(environment)
    }

    /// Returns the batch size that a peer with an equal link and no other traffic sustains.
    pub fn get_peer_batch_bytes(&self, environment: &Environment) -> usize {
        compute_round_bytes(&self.downlink, environment) / count_recipients(environment)
    }

    /// Returns the batch size that the uplink allows at `time`, if `target_bytes` are usual.
    pub fn get_batch_balance(
        &self,
        environment: &Environment,
        target_bytes: usize,
        time: Timestamp,
    ) -> usize {
        let recipient_count = count_recipients(environment);
        self.uplink.get_balance(BURST_ROUNDS * target_bytes * recipient_count, time)
            / recipient_count
    }

    /// Charges the broadcast of an own batch.
    pub fn charge_sent_batch(&mut self, environment: &Environment, byte_count: usize) {
        self.uplink.spend(byte_count * count_recipients(environment), environment.view.now);
    }

    /// Charges a peer's batch. The debt is limited, so that a backlog has no lasting effect.
    pub fn charge_received_batch(&mut self, environment: &Environment, byte_count: usize) {
        let max_debt = (BURST_ROUNDS + 1) * compute_round_bytes(&self.downlink, environment);
        let balance = self.downlink.get_balance(max_debt, environment.view.now);
        self.downlink.spend(byte_count.min(balance), environment.view.now);
    }

    /// Returns whether all authors together propose more than the downlink carries. Their budgets
    /// allow that, so liars with fast links can cause it.
    pub fn is_downlink_full(&self, environment: &Environment) -> bool {
        let burst_bytes = BURST_ROUNDS * compute_round_bytes(&self.downlink, environment);
        self.downlink.get_balance(burst_bytes.max(1), environment.view.now) == 0
    }
}

fn compute_round_bytes(bucket: &TokenBucket, environment: &Environment) -> usize {
    let round_duration = environment.view.timing.get_active_round_duration();
    (bucket.get_bytes_per_second() * round_duration.as_secs_f64()) as usize
}

/// Returns the number of copies of a batch. With fewer live servers each must carry more payload,
/// and can, because it sends fewer copies.
fn count_recipients(environment: &Environment) -> usize {
    environment
        .view
        .peers
        .get_reachable()
        .len()
        .max(environment.get_committee().get_quorum() - 1)
        .max(1)
}
