//! Signs this server's automatic records, and relays those of peers that have no DAG (M2, M11).

use super::Keyring;
use crate::Context;
use crate::ledger::control::{ControlState, RecordSubmitter};
use crate::ledger::effects::Effects;
use crate::ledger::log::Log;
use crate::link::{PeerEntry, TokenBucket};
use crate::protocol::{LedgerMessage, LedgerReport, Payload};
use rampart_types::crypto::{OperatorSecrets, verify_events};
use rampart_types::{
    Event, EventKind, IdentityKey, MAX_EVENT_BYTES, Nonce, Record, ServerIndex, ServerSet, encode,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, collections::VecDeque, time::Duration};

/// The members that get each record of a server without a DAG. One in nine pairs is faulty.
const RELAY_COUNT: usize = 2;
/// What one peer may have relayed at once: the largest dealing, and its other records.
const RELAY_BURST_BYTES: usize = 16 * MAX_EVENT_BYTES;
/// The size that a peer regains in a request timeout, and the least that a record is charged.
const RELAY_BYTES_PER_TIMEOUT: usize = 4 << 10;
const MIN_RELAY_CHARGE_BYTES: usize = 512;
/// The number of own events among which [`RecordSender::has_ordered_event`] searches.
const MAX_RECENT_EVENT_COUNT: usize = 32;

pub(super) struct RecordSender {
    context: Context,
    submitter: RecordSubmitter,
    random: ChaCha8Rng,
    recent_events: VecDeque<Event>,
    unused_bucket: TokenBucket,
    relay_buckets: BTreeMap<ServerIndex, TokenBucket>,
}

impl RecordSender {
    pub fn new(context: Context, request_timeout: Duration, seed: [u8; 32]) -> Self {
        let replay_window = context.federation.get_parameters().replay_window;
        Self {
            context,
            submitter: RecordSubmitter::new(request_timeout * 2, replay_window),
            random: ChaCha8Rng::from_seed(seed),
            recent_events: VecDeque::new(),
            unused_bucket: TokenBucket::new(
                RELAY_BYTES_PER_TIMEOUT as f64 / request_timeout.as_secs_f64(),
            ),
            relay_buckets: BTreeMap::new(),
        }
    }

    /// Returns whether `log` has an event that this process has created.
    pub fn has_ordered_event(&self, log: &Log) -> bool {
        self.recent_events.iter().any(|event| log.has_position(event))
    }

    /// Signs those of the missing `records` that are due, each with its keys. They go to consensus, or
    /// without a DAG to some of `relays`.
    pub fn send_records(
        &mut self,
        keyring: &dyn Keyring,
        records: Vec<(&OperatorSecrets, Record)>,
        (log, relays): (&Log, Option<ServerSet>),
        effects: &mut Effects,
    ) {
        if relays.is_some_and(|it| it.is_empty()) {
            return;
        }
        let due_records = self.submitter.select_due_records(
            records.iter().map(|it| it.1.clone()),
            log.get_head().log_size,
            effects.now,
        );
        let federation = &self.context.federation;
        let expiry_position = log.get_head().log_size + federation.get_parameters().replay_window;
        let events =
            records.iter().filter(|it| due_records.contains(&it.1)).map(|(secrets, record)| {
                keyring.sign_record(
                    secrets,
                    &federation.id,
                    (expiry_position, Nonce(self.random.random())),
                    &encode(record),
                )
            });
        let events: Vec<_> = events.collect();
        if events.is_empty() {
            return;
        }
        let Some(relays) = relays else { return self.report_events(events, effects) };
        let relays: ServerSet =
            relays.iter().sample(&mut self.random, RELAY_COUNT).into_iter().collect();
        for event in events {
            effects.multicast(
                relays,
                LedgerMessage::Record(Payload(event.as_bytes().to_vec().into())),
            );
            self.recent_events.push_front(event);
        }
        self.recent_events.truncate(MAX_RECENT_EVENT_COUNT);
    }

    /// Gives consensus the control event in `payload`, if `sender` has signed it and `state` authorizes it.
    pub fn relay_record(
        &mut self,
        (sender, entry): (ServerIndex, &PeerEntry),
        mut payload: Payload,
        state: &ControlState,
        effects: &mut Effects,
    ) {
        let (bucket, byte_count) = (
            self.relay_buckets.entry(sender).or_insert(self.unused_bucket),
            payload.0.len().max(MIN_RELAY_CHARGE_BYTES),
        );
        if bucket.get_balance(RELAY_BURST_BYTES, effects.now) < byte_count {
            return;
        }
        bucket.spend(byte_count, effects.now);
        let Ok(event) = Event::decode_next(&self.context.federation.id, &mut payload.0) else {
            return;
        };
        let (account, key) =
            (event.get_header().account, IdentityKey(event.get_header().account.0));
        let is_new_key = state
            .get_requests()
            .get(&entry.id)
            .and_then(|it| it.action.get_descriptor())
            .is_some_and(|it| it.content.identity_key == key);
        if event.get_kind() == EventKind::Control
            && state.is_authorized(&account)
            && (entry.identity_keys.contains(&key) || is_new_key)
        {
            self.report_events(vec![event], effects);
        }
    }

    fn report_events(&self, events: Vec<Event>, effects: &mut Effects) {
        let events = verify_events(&*self.context.verifier, events);
        effects.send_report(LedgerReport::Records(events.into_iter().flatten().collect()));
    }
}
