//! Random erasure orders, and the check that exactly the enacted bodies leave every disk (E3 to E5).

use super::body_search::BodyFinder;
use super::checker::Violation;
use super::network::draw_exponential;
use super::scenario::{choose, create_random};
use super::simulation::Action;
use super::{Scenario, Simulation};
use rampart_core::ledger::ServedLog;
use rampart_storage::Disk;
use rampart_types::crypto::{AccountSigner, verify_events};
use rampart_types::{
    Entry, ErasureTarget, EventHeader, EventId, EventKind, Nonce, Position, Record, ServerIndex,
    ServerSet, encode,
};
use rand::{RngExt, seq::IndexedRandom, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, time::Duration};

/// Two of the three keys approve an order.
const POLICY_KEY_COUNT: usize = 3;

fn create_policy_signer(key_index: usize) -> AccountSigner {
    AccountSigner::for_test_account(1_000_000 + key_index as u64)
}

const BODY_REMOVAL_GOAL: &str = "removes the erased bodies from";
/// The round intervals within which a liar that keeps a body in a write-ahead log sends it again.
const REPETITION_ROUND_COUNT: u32 = 400;

impl Scenario {
    /// Sets an erasure policy of three keys, of which two approve an order.
    #[must_use]
    pub fn with_erasure_policy(mut self, grace_days: u64, daily_target_limit: u64) -> Self {
        let keys = (0..POLICY_KEY_COUNT).map(|index| create_policy_signer(index).get_account_key());
        self.parameters.erasure_keys = keys.collect();
        self.parameters.erasure_grace_days = Some(grace_days);
        self.parameters.erasure_daily_target_limit = Some(daily_target_limit);
        self
    }

    /// Draws an erasure policy, and adds orders to the load. Some lack keys or name wrong targets.
    #[must_use]
    pub fn with_orders(mut self) -> Self {
        let random = &mut create_random(!self.seed, 30);
        self.orders_per_second = choose(random, &[2.0, 5.0, 15.0]);
        self.with_erasure_policy(choose(random, &[0, 0, 1, 2]), choose(random, &[3, 1000, 1000]))
    }
}

impl Simulation {
    fn get_order_random(&mut self) -> &mut ChaCha8Rng {
        self.order_random.get_or_insert_with(|| create_random(!self.scenario.seed, 31))
    }

    /// Submits an `order` record of each of the first `key_count` policy keys to the running `server`.
    pub fn submit_order(
        &mut self,
        server: ServerIndex,
        targets: &[ErasureTarget],
        key_count: usize,
    ) {
        for signer in (0..key_count).map(create_policy_signer) {
            let header = EventHeader {
                account: signer.get_account_key(),
                kind: EventKind::Control,
                expiry_position: self.get_process(server).view.get_served_size()
                    + self.scenario.parameters.replay_window,
                nonce: Nonce(self.get_order_random().random()),
            };
            let event = self.keys.sign_header(
                &header,
                &encode(&Record::Order(targets.to_vec())),
                Some(&signer),
            );
            for event in verify_events(&*self.keys.verifier, vec![event]).into_iter().flatten() {
                self.checker.observe_submission(&event);
                self.submit_copy(server, event);
            }
        }
    }

    pub(super) fn submit_random_order(&mut self) {
        if self.workload.is_stopped {
            return;
        }
        let mut random = self.get_order_random().clone();
        let mean_gap = Duration::from_secs_f64(1.0 / self.scenario.orders_per_second);
        self.queue
            .push(self.get_time() + draw_exponential(&mut random, mean_gap), Action::SubmitOrder);
        let entries = self.checker.get_entries();
        let entries = &entries[choose(&mut random, &[0, entries.len().saturating_sub(10)])..];
        let draw_target = |_| {
            let entry = entries.choose(&mut random)?;
            let id = if random.random_bool(0.1) { EventId::default() } else { entry.get_id() };
            Some(ErasureTarget { position: entry.position, id })
        };
        let targets: BTreeSet<_> = (0..1 + entries.len() % 4).filter_map(draw_target).collect();
        let key_count = choose(&mut random, &[1, 2, 2, 2, 3]);
        let server = self.scenario.get_honest_set().iter().choose(&mut random);
        // A change of the policy cancels the open orders.
        let grace_days = random.random_bool(0.02).then(|| random.random_range(3..90));
        self.order_random = Some(random);
        if let Some(server) = server.filter(|it| self.get_view(*it).is_some()) {
            self.submit_order(server, &Vec::from_iter(targets), key_count);
        }
        if let Some(days) = grace_days.filter(|_| self.scenario.switch_count == 0) {
            self.change_parameters(&[("erasure_policy.grace_days", days)]);
        }
    }

    /// Returns the name of a file of `server` that has the event of `entry` with its body.
    pub fn find_body_copy(&self, server: ServerIndex, entry: &Entry) -> Option<String> {
        self.find_body_copies(server, &BodyFinder::new(&[entry]))
    }

    /// Ignores `archived-*` files, which a server only reports.
    fn find_body_copies(&self, server: ServerIndex, finder: &BodyFinder) -> Option<String> {
        let disk = self.get_disk(server);
        let has_body = |(name, length): &(String, u64)| {
            let bytes =
                disk.open_file_read_only(name).and_then(|file| file.read_at(0, *length as usize));
            bytes.is_ok_and(|bytes| finder.has_match(&bytes))
        };
        let mut files =
            disk.list_files().ok()?.into_iter().filter(|it| !it.0.starts_with("archived-"));
        files.find(has_body).map(|(name, _)| name)
    }

    fn list_erased_entries(&self) -> Vec<&Entry> {
        let policy = self.checker.get_control_state().get_body_policy();
        self.checker.get_entries().iter().filter(|it| policy.drops_body(it)).collect()
    }

    /// If `unmet_goal` is a body in a write-ahead log, stops the liars that still send an erased body.
    /// Returns whether there are any.
    pub(super) fn stop_repeating_liars(&mut self, unmet_goal: &str) -> Result<bool, Violation> {
        if !unmet_goal.contains(&format!("{BODY_REMOVAL_GOAL} wal-")) {
            return Ok(false);
        }
        self.record_messages();
        let first_index = self.get_sent_messages().len();
        self.run_for(self.scenario.consensus_config.round_interval * REPETITION_ROUND_COUNT)?;
        let finder = BodyFinder::new(&self.list_erased_entries());
        let liars: ServerSet = (self.get_sent_messages()[first_index..].iter())
            .filter(|it| self.scenario.liars.contains_key(&it.sender))
            .filter(|it| finder.has_match(&encode(&it.message)))
            .map(|it| it.sender)
            .collect();
        liars.iter().for_each(|liar| self.stop_server(liar));
        Ok(!liars.is_empty())
    }

    /// A server learns of seals only up to 16 segments ahead of the sealed ones, which a flood can exceed.
    fn has_replaced_shard(&self, server: ServerIndex) -> bool {
        let stores = self
            .get_log_reader(server)
            .and_then(|log| log.get_history_stores())
            .expect("the server is running");
        let (segments, policy) =
            (self.list_segments(), self.checker.get_control_state().get_body_policy());
        let is_lagging = segments.len() as u64 >= self.get_sealed_count() + 16;
        let shards = stores.shards.list_shard_generations().unwrap_or_default();
        shards.range(..self.get_sealed_count()).any(|(index, generations)| {
            let segment = &segments[*index as usize];
            let (first, last) = (Position(segment.start as u64 + 1), Position(segment.end as u64));
            let generation = match is_lagging {
                true => stores.log.find_seal(first).map_or(Position(0), |seal| seal.generation),
                false => policy.find_generation(first..=last),
            };
            generations.first() < Some(&generation)
        })
    }

    /// Describes the first duty of E4 and E5 that the running `servers` have not fulfilled.
    pub(super) fn find_unmet_erasure(&self, servers: ServerSet) -> Option<String> {
        let state = self.checker.get_control_state();
        state.get_erasure_policy()?;
        let (policy, entries) = (state.get_body_policy(), self.checker.get_entries());
        // Slow servers or double signers leave no quorum of honest records.
        let has_quorum = servers.len() >= state.get_configuration().get_committee().get_quorum();
        if let Some(order) = state.list_due_orders(self.checker.get_latest_day()).first() {
            return Some(format!("the order at position {} is enacted", order.position));
        }
        if let Some(stripe) =
            state.get_seals().list_resealed_stripes().first().filter(|_| has_quorum)
        {
            let statuses = servers.iter().map(|it| self.get_view(it).map(|it| &it.ledger.sealing));
            return Some(format!(
                "the stripe at position {stripe} is sealed again: {:?}",
                statuses.collect::<Vec<_>>()
            ));
        }
        if let Some(server) = servers.iter().find(|it| has_quorum && self.has_replaced_shard(*it)) {
            return Some(format!("server {server} removes the shards of replaced generations"));
        }
        let finder = BodyFinder::new(&self.list_erased_entries());
        for server in servers.iter() {
            let log = self.get_log_reader(server)?.get_history_stores()?.log;
            let first = log.get_first_position();
            let (mut expected, last) =
                (Vec::new(), log.get_log_size().min(Position(entries.len() as u64)));
            let mut canonical_entries = entries[(first.0 - 1) as usize..last.0 as usize].to_vec();
            policy.drop_bodies(&mut canonical_entries);
            canonical_entries.iter().for_each(|entry| entry.encode_into(&mut expected));
            let stored = log.read_encoded_entries(first..=last, usize::MAX).map(|it| it.0);
            if !stored.as_ref().is_ok_and(|it| *it == expected) {
                let (length, expected_length) = (stored.map(|it| it.len()), expected.len());
                return Some(format!(
                    "server {server} stores exactly the bodies that no enacted order names: \
                     {length:?} bytes; expected {expected_length}"
                ));
            }
            if let Some(name) = self.find_body_copies(server, &finder) {
                return Some(format!("server {server} {BODY_REMOVAL_GOAL} {name}"));
            }
        }
        None
    }
}
