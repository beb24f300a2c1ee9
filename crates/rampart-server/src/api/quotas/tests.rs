//! The quotas of 400 servers with a common log, in simulated time.

use super::{AccountAge::*, *};
use rampart_types::{EventHeader, EventKind, FederationId, Nonce, Position, Signature};
use std::collections::VecDeque;

const SERVER_COUNT: usize = 400;
const TICKS_PER_SECOND: usize = 10;
/// The time from an admission until the log shows it.
const LATENCY_TICK_COUNT: usize = 20;

struct Federation {
    servers: Vec<Quotas>,
    sampler: LogSampler,
    /// The admitted events of each recent tick, newest last.
    unlogged_events: VecDeque<Vec<(Event, AccountAge)>>,
    now: Timestamp,
}

fn build_event(account: AccountKey, body_bytes: usize) -> Event {
    let (expiry_position, nonce) = (Position(1), Nonce::default());
    let header = EventHeader { account, kind: EventKind::Vote, expiry_position, nonce };
    let body = vec![0; body_bytes];
    Event::new(&FederationId::default(), &header, &body, |_| Signature::default()).unwrap()
}

fn build_event_of_new_key(body_bytes: usize) -> Event {
    build_event(AccountKey(rand::random()), body_bytes)
}

impl Federation {
    fn new() -> Self {
        let create_server = |_| Quotas::new(&Config::default(), SERVER_COUNT);
        Self {
            servers: (0..SERVER_COUNT).map(create_server).collect(),
            sampler: LogSampler::default(),
            unlogged_events: vec![Vec::new(); LATENCY_TICK_COUNT].into(),
            now: Timestamp::ZERO,
        }
    }

    /// Adds `event` to the log without an admission, as a Byzantine server can.
    fn append_event(&mut self, event: &Event, age: AccountAge) {
        self.unlogged_events.back_mut().unwrap().push((event.clone(), age));
    }

    fn submit_event(&mut self, server_index: usize, event: &Event, age: AccountAge) -> bool {
        let result = self.servers[server_index].admit_event(event, age, false, self.now);
        result.map(|()| self.append_event(event, age)).is_ok()
    }

    fn run_for(&mut self, seconds: usize, mut run_tick: impl FnMut(&mut Self)) {
        for _ in 0..seconds * TICKS_PER_SECOND {
            run_tick(self);
            self.now += Duration::from_secs(1) / TICKS_PER_SECOND as u32;
            self.unlogged_events.push_back(Vec::new());
            for (event, age) in self.unlogged_events.pop_front().unwrap() {
                let weight = self.sampler.draw_weight(&event);
                for server in self.servers.iter_mut().filter(|_| weight > 0) {
                    server.count_logged(&event, age, weight, self.now);
                }
            }
        }
    }

    /// Offers 16 MB/s, which is about the capacity, to random servers. Returns the admitted bytes.
    fn flood_servers(&mut self, seconds: usize, events: &[Event], age: AccountAge) -> usize {
        let (mut events, mut admitted_count) = (events.iter().cycle(), 0);
        self.run_for(seconds, |federation| {
            for event in events.by_ref().take(100) {
                let server_index = rand::random_range(0..SERVER_COUNT);
                admitted_count += usize::from(federation.submit_event(server_index, event, age));
            }
        });
        admitted_count * MAX_EVENT_BYTES
    }
}

/// What a flood adds before the log shows it, the burst, and the error of the samples.
const MAX_INITIAL_BYTES: usize = 50_000_000;

#[test]
fn young_accounts_add_one_rate_through_all_servers_together() {
    let events: Vec<_> = (0..2000).map(|_| build_event_of_new_key(16 << 10)).collect();
    let admitted_bytes = Federation::new().flood_servers(600, &events, Young);
    let expected_bytes = 600 * 250_000;
    assert!(admitted_bytes > expected_bytes * 9 / 10, "{admitted_bytes}");
    assert!(admitted_bytes < expected_bytes + MAX_INITIAL_BYTES, "{admitted_bytes}");
}

#[test]
fn one_account_adds_one_rate_through_all_servers_together() {
    let mut federation = Federation::new();
    let admitted_bytes = federation.flood_servers(600, &[build_event_of_new_key(16 << 10)], Aged);
    assert!((MIN_BURST_BYTES..MAX_INITIAL_BYTES).contains(&admitted_bytes), "{admitted_bytes}");
    assert!(federation.submit_event(0, &build_event_of_new_key(16 << 10), Aged));
    // Random sampling can charge that event several times its size, at 4 s for each sample.
    federation.run_for(60, |_| {});
    assert!(federation.submit_event(0, &build_event_of_new_key(0), Aged));
    assert_eq!(federation.servers[0].accounts.len(), 2, "an unused quota was kept");
}

#[test]
fn a_sign_up_wave_with_a_quarter_on_one_server_passes_beside_a_flood_of_long_bodies() {
    Federation::new().run_for(30, |federation| {
        for index in 0..5000 / TICKS_PER_SECOND {
            let server_index = if index % 4 == 0 { 0 } else { rand::random_range(1..SERVER_COUNT) };
            assert!(federation.submit_event(server_index, &build_event_of_new_key(0), Young));
            if index % 50 == 0 {
                federation.submit_event(server_index, &build_event_of_new_key(16 << 10), Young);
            }
        }
    });
}

#[test]
fn byzantine_servers_cannot_take_the_guaranteed_or_the_earned_rate() {
    let (mut federation, mut admitted_counts) = (Federation::new(), [0; 2]);
    let byzantine_event = build_event_of_new_key(MAX_SHORT_BODY_BYTES);
    (0..50_000).for_each(|_| federation.append_event(&byzantine_event, Young));
    federation.run_for(3, |_| {});
    federation.run_for(10, |federation| {
        for _ in 0..750 {
            assert!(federation.submit_event(1, &build_event_of_new_key(40), Aged));
        }
        for server_index in [0, 1].repeat(20) {
            let event = build_event_of_new_key(0);
            admitted_counts[server_index] +=
                usize::from(federation.submit_event(server_index, &event, Young));
        }
    });
    // 2,500 bytes a second for 9.9 s, and the burst of 10 s.
    assert_eq!(admitted_counts, [428, 2000]);
}

#[test]
fn a_congested_server_refuses_young_accounts_only_while_aged_ones_use_it() {
    let mut quotas = Quotas::new(&Config::default(), SERVER_COUNT);
    let mut admit_event = |age, is_congested, now| {
        quotas.admit_event(&build_event_of_new_key(40), age, is_congested, now)
    };
    assert_eq!(admit_event(Young, true, Timestamp::ZERO), Ok(()));
    assert_eq!(admit_event(Aged, true, Timestamp::ZERO), Ok(()));
    assert_eq!(admit_event(Young, true, Timestamp::ZERO), Err(QuotaError::Priority));
    assert_eq!(admit_event(Young, false, Timestamp::ZERO), Ok(()));
    assert_eq!(admit_event(Young, true, AGED_PRIORITY_DURATION), Ok(()));
}
