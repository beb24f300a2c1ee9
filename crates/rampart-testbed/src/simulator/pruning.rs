//! Servers that prune all that they may, and the check that they still serve it (H3 to H5).

use super::checker::Violation;
use super::scenario::{choose, create_random};
use super::{ROUND_INTERVAL, Scenario, Simulation};
use rampart_core::ledger::{LedgerInput, StoreError};
use rampart_types::api::DiskLimit;
use rampart_types::merkle::verify_inclusion;
use rampart_types::{Position, ServerIndex, ServerSet};

/// The pruned positions that each server must serve at the end of a run.
const READ_COUNT: u64 = 3;
/// Larger committees take minutes to fill the 17 segments that precede pruning.
const MAX_DRAWN_PRUNING_SERVER_COUNT: usize = 7;

impl Scenario {
    /// Draws small segments that every server prunes as early as it may. The faults start later, so
    /// that they meet pruned logs.
    #[must_use]
    pub fn with_pruning(self) -> Self {
        let delay = ROUND_INTERVAL * choose(&mut create_random(!self.seed, 25), &[40, 120, 160]);
        let mut scenario = self.with_small_segments();
        scenario.ledger_config.disk_limit = Some(DiskLimit::Bytes(1));
        scenario.parameters.replay_window = scenario.parameters.replay_window.min(100);
        scenario.load.events_per_second = 25.0 * scenario.committee.get_size() as f64;
        scenario.fault_duration += delay;
        scenario.faults.iter_mut().for_each(|fault| fault.start += delay);
        scenario
    }

    /// Draws the rules of a new federation (E1, N4), which select a genesis of version 2, and for half
    /// of those seeds also small segments or pruning. Half of all seeds stay an upgraded federation.
    #[must_use]
    pub fn with_drawn_storage(mut self) -> Self {
        let random = &mut create_random(!self.seed, 26);
        let variant = choose(random, &[0, 0, 0, 0, 1, 1, 2, 3]);
        if variant > 0 {
            self = self.with_content_rules(random);
        }
        match variant {
            2 => self.with_small_segments(),
            3 if self.committee.get_size() <= MAX_DRAWN_PRUNING_SERVER_COUNT => self.with_pruning(),
            _ => self,
        }
    }

    pub(super) fn with_content_rules(mut self, random: &mut rand_chacha::ChaCha8Rng) -> Self {
        self.parameters.drop_rejected_bodies = true;
        self.parameters.registration_step = Some(choose(random, &[2, 65_536]));
        self
    }

    pub(super) fn has_pruning(&self) -> bool {
        self.ledger_config.disk_limit.is_some_and(|it| it != DiskLimit::Unlimited)
    }
}

impl Simulation {
    /// Returns whether the running `server` serves `position` with its proof. Otherwise it asks its
    /// ledger for the stripe, as the API does.
    pub fn read_position(
        &mut self,
        server: ServerIndex,
        position: Position,
    ) -> Result<bool, Violation> {
        let process = self.get_process(server);
        let stripes = process.view.stripes.values().flatten().cloned().collect();
        let reader = process.log_reader.with_old_stripes(stripes);
        let Some(head) = reader.get_head().map(|it| it.certificate.checkpoint) else {
            return Ok(false);
        };
        let proof = reader.prove_inclusion(position, head.log_size);
        let reject = |reason| Violation::WrongEntry { server, position, reason };
        match reader.read_entry(position).and_then(|entry| Ok(entry.zip(Some(proof?)))) {
            Ok(Some((entry, proof))) => {
                if !self.checker.is_served_entry(&entry) {
                    return Err(reject("it differs from the served one".into()));
                }
                let (leaf_hash, size) = (entry.compute_leaf_hash(), head.log_size.0);
                verify_inclusion(&leaf_hash, position.0 - 1, size, &head.log_root, &proof)
                    .map_err(|error| reject(error.to_string()))?;
                Ok(true)
            }
            Err(StoreError::MissingStripe(position)) => {
                self.push_ledger_input(server, LedgerInput::ReadStripe(position));
                Ok(false)
            }
            _ => Ok(false),
        }
    }

    /// Describes the first of `servers` that lacks a shard, or has yet to serve some of `1..=sealed_size`.
    pub(super) fn find_unrestored_history(
        &mut self,
        servers: ServerSet,
        sealed_size: Position,
    ) -> Result<Option<String>, Violation> {
        let mut unmet_goal = None;
        if !self.scenario.has_small_segments()
            || !self.is_quorum(servers)
            || sealed_size == Position(0)
        {
            return Ok(None);
        }
        for server in servers.iter() {
            let status = &self.get_process(server).view.ledger.storage;
            if status.missing_shard_count > 0 {
                unmet_goal = Some(format!("server {server} repairs its shards: {status:?}"));
            }
            let read_count = if self.scenario.has_pruning() { READ_COUNT } else { 0 };
            for index in 0..read_count {
                let position = Position(
                    (index * sealed_size.0 / READ_COUNT + 7 * u64::from(server.0)) % sealed_size.0
                        + 1,
                );
                if !self.read_position(server, position)? {
                    unmet_goal = Some(format!("server {server} serves position {position}"));
                }
            }
        }
        Ok(unmet_goal)
    }
}
