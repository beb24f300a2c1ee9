//! The quotas of 400 servers with a common log, in simulated time.

use super::debt_file::AccountDebts;
use super::meter::{LogSampler, list_dropped_events, restore_debts, store_debts};
use super::{AccountAge::*, *};
use parking_lot::Mutex;
use rampart_types::{EventHeader, EventKind, FederationId, Nonce, Position, Signature};
use std::{collections::VecDeque, fs, path::Path, time::SystemTime};

const SERVER_COUNT: usize = 400;
const TICKS_PER_SECOND: usize = 10;
/// The time from an admission until the log shows it.
const LATENCY_TICK_COUNT: usize = 20;

struct Federation {
    servers: Vec<Quotas>,
    sampler: LogSampler,
    /// The admitted events of each recent tick, newest last.
    unlogged_events: VecDeque<Vec<(Event, AccountAge)>>,
    /// Whether ordered events take a position, or else have expired.
    has_positions: bool,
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
            has_positions: true,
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
                // No test admits a second short event of an account, so those are skipped for speed.
                if self.has_positions && event.get_body().len() > MAX_SHORT_BODY_BYTES {
                    for server in &mut self.servers {
                        server.count_saved_event(&event, self.now, self.now);
                    }
                }
                let Some(sample) = self.sampler.draw_sample(&event, self.has_positions) else {
                    continue;
                };
                for server in &mut self.servers {
                    sample.count_against(server, (age, self.has_positions), self.now, self.now);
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
    // This event is not logged, because sampling could charge `sustained` several times its size.
    let (event, now) = (build_event_of_new_key(16 << 10), federation.now);
    assert_eq!(federation.servers[0].admit_event(&event, Aged, false, now), Ok(()));
    federation.run_for(10, |_| {});
    assert!(federation.submit_event(0, &build_event_of_new_key(0), Aged));
    assert_eq!(federation.servers[0].accounts.get_length(), 2, "an unused quota was kept");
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

/// Returns the number of events of 16 KiB that `quotas` admits at `now` from the account of `event`.
fn count_admitted(quotas: &mut Quotas, event: &Event, now: Timestamp) -> usize {
    (0..1000).take_while(|_| quotas.admit_event(event, Aged, false, now).is_ok()).count()
}

#[test]
fn expired_events_count_toward_the_quotas_of_young_accounts_and_of_their_own() {
    let mut federation = Federation { has_positions: false, ..Federation::new() };
    let events: Vec<_> = (0..2000).map(|_| build_event_of_new_key(16 << 10)).collect();
    let admitted_bytes = federation.flood_servers(20, &events, Young);
    assert!(admitted_bytes < 20 * 250_000 + MAX_INITIAL_BYTES, "{admitted_bytes}");
    let account = AccountKey([1; 32]);
    let events: Vec<_> = (0..300).map(|index| build_event(account, (16 << 10) - index)).collect();
    let admitted_bytes = federation.flood_servers(20, &events, Aged);
    assert!(admitted_bytes < MAX_INITIAL_BYTES, "{admitted_bytes}");
}

#[test]
fn a_server_that_orders_events_again_cannot_close_the_quota_of_their_account() {
    let (mut sampler, now) = (LogSampler::default(), Timestamp::ZERO);
    for (is_saved, expected_count) in [(true, 63), (false, 62)] {
        let (mut quotas, event) =
            (Quotas::new(&Config::default(), 4), build_event_of_new_key(16 << 10));
        for sample in (0..1000).filter_map(|_| sampler.draw_sample(&event, false)) {
            sample.count_against(&mut quotas, (Aged, is_saved), now, now);
        }
        let logged = quotas.get_account_quota(&event, now).quota.logged;
        assert_eq!(logged.get_balance(MIN_BURST_BYTES, now) / MAX_EVENT_BYTES, expected_count);
    }
}

#[test]
fn duplicates_and_expired_events_are_the_dropped_ones() {
    let [saved, expired] = [0; 2].map(build_event_of_new_key);
    let dropped = list_dropped_events([&saved, &expired, &saved].into_iter(), [&saved].into_iter());
    assert!(dropped == [&expired, &saved]);
}

#[test]
fn duplicates_of_saved_events_leave_the_quota_of_young_accounts_open() {
    let (mut sampler, now) = (LogSampler::default(), Timestamp::ZERO);
    let (mut quotas, event) =
        (Quotas::new(&Config::default(), 4), build_event_of_new_key(16 << 10));
    for sample in (0..1000).filter_map(|_| sampler.draw_sample(&event, false)) {
        sample.count_against(&mut quotas, (Young, true), now, now);
    }
    let mut admit_event =
        || quotas.admit_event(&build_event_of_new_key(16 << 10), Young, false, now);
    assert!((0..100).all(|_| admit_event().is_ok()));
}

fn count_admitted_after_restart() -> usize {
    let mut quotas = Quotas::new(&Config::default(), 4);
    quotas.assume_used(1 << 40, Timestamp::ZERO);
    count_admitted(&mut quotas, &build_event_of_new_key(16 << 10), Timestamp::ZERO)
}

#[test]
fn an_unused_account_has_its_burst_after_a_restart() {
    assert_eq!(count_admitted_after_restart(), 63);
}

#[test]
fn entries_of_a_catch_up_count_with_the_refill_of_the_absence() {
    for (absence_seconds, expected_count) in [(6, 1), (300, 63)] {
        let (mut quotas, event) =
            (Quotas::new(&Config::default(), 4), build_event_of_new_key(16 << 10));
        let now = Duration::from_secs(absence_seconds);
        quotas.count_for_account((&event, Aged), MIN_BURST_BYTES, Timestamp::ZERO, now);
        assert_eq!(count_admitted(&mut quotas, &event, now), expected_count);
    }
}

/// Lets one account add `bytes_per_second` for 600 s, beside a light account. Returns whether a
/// congested server then admits its event.
fn is_admitted_in_congestion(bytes_per_second: usize) -> bool {
    let (mut quotas, event) = (Quotas::new(&Config::default(), 4), build_event_of_new_key(100));
    for now in (0..600).map(Duration::from_secs) {
        quotas.count_for_account((&event, Aged), bytes_per_second, now, now);
    }
    let now = Duration::from_secs(599);
    assert_eq!(quotas.admit_event(&event, Aged, false, now), Ok(()));
    assert_eq!(quotas.admit_event(&build_event_of_new_key(100), Aged, true, now), Ok(()));
    quotas.admit_event(&event, Aged, true, now).is_ok()
}

#[test]
fn accounts_that_use_their_whole_rate_yield_to_others_in_congestion() {
    assert!(!is_admitted_in_congestion(DEFAULT_ACCOUNT_BYTES_PER_SECOND as usize));
}

/// 60,000 accounts at this rate fill the capacity of 400 servers.
#[test]
#[should_panic(expected = "known issue K18")]
fn many_accounts_at_a_low_rate_yield_to_others_in_congestion() {
    assert!(!is_admitted_in_congestion(250), "known issue K18: they look like ordinary accounts");
}

#[test]
#[should_panic(expected = "known issue K19")]
fn one_sender_of_registrations_leaves_room_for_others() {
    let mut quotas = Quotas::new(&Config::default(), SERVER_COUNT);
    let mut register_key =
        || quotas.admit_event(&build_event_of_new_key(1000), Young, false, Timestamp::ZERO);
    while register_key().is_ok() {}
    assert!(register_key().is_ok(), "known issue K19: new keys do not reveal their sender");
}

#[test]
fn the_record_of_a_sampled_account_ends_when_all_its_rates_have_refilled() {
    let (mut quotas, event) = (Quotas::new(&Config::default(), 4), build_event_of_new_key(0));
    quotas.count_for_account((&event, Aged), 16_000, Timestamp::ZERO, Timestamp::ZERO);
    for (seconds, expected) in [(60, true), (65, false)] {
        quotas.get_account_quota(&build_event_of_new_key(0), Duration::from_secs(seconds));
        assert_eq!(quotas.accounts.get_value(&event.get_header().account).is_some(), expected);
    }
}

#[test]
#[should_panic(expected = "known issue api/15")]
fn copies_of_an_event_that_all_servers_admit_count_toward_the_quota_of_its_account() {
    let (mut federation, event) = (Federation::new(), build_event_of_new_key(16 << 10));
    assert!((0..SERVER_COUNT).all(|index| federation.submit_event(index, &event, Aged)));
    // One copy takes a position. The others are ordered as duplicates, 6.6 MB in all.
    let (quotas, now) = (&mut federation.servers[0], federation.now);
    quotas.count_for_account((&event, Aged), MAX_EVENT_BYTES, now, now);
    for sample in (1..SERVER_COUNT).filter_map(|_| federation.sampler.draw_sample(&event, false)) {
        sample.count_against(quotas, (Aged, true), now, now);
    }
    let admitted_count = count_admitted(quotas, &event, now);
    assert!(admitted_count <= 62, "regression of api/15: {admitted_count} events");
    assert!(admitted_count == 0, "known issue api/15: {admitted_count} more events were admitted");
}

#[test]
fn a_restart_keeps_the_excess_of_an_account() {
    let (event, directory) = (build_event_of_new_key(16 << 10), tempfile::tempdir().unwrap());
    let (mut running, now) = (Quotas::new(&Config::default(), 4), Duration::from_secs(1000));
    running.count_for_account((&event, Aged), 32 << 20, now, now);
    AccountDebts::from_quotas(&running, Position(1), now).write_file(directory.path()).unwrap();
    // The first time follows a reboot.
    for (seconds, expected_count) in [(300, 0), (1300, 0), (10_000, 63)] {
        let (mut restarted, now) =
            (Quotas::new(&Config::default(), 4), Duration::from_secs(seconds));
        AccountDebts::read_file(directory.path(), now).unwrap().add_to_quotas(&mut restarted);
        assert_eq!(count_admitted(&mut restarted, &event, now), expected_count);
        assert_eq!(count_admitted(&mut restarted, &build_event_of_new_key(16 << 10), now), 63);
    }
    std::fs::write(directory.path().join("account-debts"), [0; 52]).unwrap();
    assert!(AccountDebts::read_file(directory.path(), now).is_err());
}

#[test]
fn an_account_within_its_quota_has_its_burst_after_a_reboot() {
    let (event, directory) = (build_event_of_new_key(16 << 10), tempfile::tempdir().unwrap());
    let (mut running, now) = (Quotas::new(&Config::default(), 4), Duration::from_secs(1000));
    running.count_for_account((&event, Aged), MIN_BURST_BYTES, now, now);
    let this_boot_id = AccountDebts::from_quotas(&running, Position(1), now).boot_id;
    for (boot_id, seconds, expected_count) in
        [(this_boot_id.as_str(), 1005, 1), (&this_boot_id, 5, 63), ("another", 1005, 63)]
    {
        let mut debts = AccountDebts::from_quotas(&running, Position(1), now);
        debts.boot_id = boot_id.into();
        debts.write_file(directory.path()).unwrap();
        set_write_time(directory.path(), SystemTime::now() + Duration::from_secs(86_400));
        let (mut restarted, now) =
            (Quotas::new(&Config::default(), 4), Duration::from_secs(seconds));
        AccountDebts::read_file(directory.path(), now).unwrap().add_to_quotas(&mut restarted);
        restarted.count_for_downtime(&event, 8 << 20, now);
        assert_eq!(count_admitted(&mut restarted, &event, now), expected_count, "{seconds} s");
    }
}

/// Returns the events of 16 KiB that are admitted from an account that has added `byte_count`
/// bytes during a downtime of `seconds`.
fn count_admitted_after_downtime(byte_count: usize, seconds: u64) -> usize {
    let (mut quotas, now) = (Quotas::new(&Config::default(), 4), Duration::from_secs(seconds));
    AccountDebts::from_quotas(&quotas, Position(0), Timestamp::ZERO).add_to_quotas(&mut quotas);
    let event = build_event_of_new_key(16 << 10);
    (0..64).for_each(|_| quotas.count_for_downtime(&event, byte_count / 64, now));
    count_admitted(&mut quotas, &event, now)
}

#[test]
fn a_burst_during_the_downtime_of_a_server_is_not_renewed() {
    for (seconds, expected_count) in [(0, 1), (100, 25), (300, 63)] {
        assert_eq!(count_admitted_after_downtime(MIN_BURST_BYTES, seconds), expected_count);
    }
    assert_eq!(count_admitted_after_downtime(MAX_EVENT_BYTES, 0), 62);
}

/// Like [`count_admitted_after_downtime`], for downloaded entries on a system with `boot_id`.
fn count_admitted_after_download(boot_id: &str, byte_count: usize, seconds: u64) -> usize {
    let (mut quotas, now) = (Quotas::new(&Config::default(), 4), Duration::from_secs(seconds));
    let mut debts = AccountDebts::from_quotas(&quotas, Position(0), Timestamp::ZERO);
    debts.boot_id = boot_id.into();
    debts.add_to_quotas(&mut quotas);
    let event = build_event_of_new_key(16 << 10);
    (0..64).for_each(|_| quotas.count_downloaded_event(&event, byte_count / 64, now));
    count_admitted(&mut quotas, &event, now)
}

#[test]
fn an_excess_during_a_long_downtime_is_kept() {
    assert_eq!(count_admitted_after_download("boot", 32 << 20, 300), 0);
    // The rate allows 32 MiB in 8,389 s.
    assert_eq!(count_admitted_after_download("boot", 32 << 20, 8389), 63);
    // Without a boot ID, a reboot may hide most of the downtime.
    assert_eq!(count_admitted_after_download("", 32 << 20, 300), 63);
}

fn set_write_time(directory: &Path, time: SystemTime) {
    fs::File::open(directory.join("account-debts")).unwrap().set_modified(time).unwrap();
}

#[test]
fn a_reboot_renews_only_what_its_duration_refills() {
    let (event, directory) = (build_event_of_new_key(16 << 10), tempfile::tempdir().unwrap());
    // At this rate, the duration of the test refills no event.
    let config = Config { api_account_bytes_per_second: Some(1), ..Config::default() };
    let (stopped_at, now) = (Duration::from_secs(1000), Duration::from_secs(5));
    for (downtime_seconds, expected_count) in [(60, 0), (170_000, 10), (2_000_000, 63)] {
        let [mut running, mut restarted] = [4; 2].map(|it| Quotas::new(&config, it));
        running.count_for_account((&event, Aged), MIN_BURST_BYTES, stopped_at, stopped_at);
        let debts = AccountDebts::from_quotas(&running, Position(1), stopped_at);
        debts.write_file(directory.path()).unwrap();
        set_write_time(directory.path(), SystemTime::now() - Duration::from_secs(downtime_seconds));
        AccountDebts::read_file(directory.path(), now).unwrap().add_to_quotas(&mut restarted);
        assert_eq!(count_admitted(&mut restarted, &event, now), expected_count);
    }
}

#[test]
#[should_panic(expected = "known issue history/02")]
fn a_burst_at_the_end_of_a_downtime_is_not_renewed() {
    let admitted_count = count_admitted_after_download("boot", MIN_BURST_BYTES, 300);
    assert!(admitted_count <= 63, "regression of history/02: {admitted_count} events");
    assert!(admitted_count <= 1, "known issue history/02: {admitted_count} events were admitted");
}

/// Stores the debts before and after an account has used its burst, and calls `damage_home` with the
/// home and the earlier file. Returns the events of that account that the next process admits.
fn count_admitted_after_damage(damage_home: impl Fn(&Path, Vec<u8>)) -> usize {
    let (event, directory) = (build_event_of_new_key(16 << 10), tempfile::tempdir().unwrap());
    let home = crate::Home::new(directory.path());
    fs::create_dir(home.get_data_directory()).unwrap();
    // At this rate, the duration of the test refills no event.
    let config = Config { api_account_bytes_per_second: Some(1), ..Config::default() };
    let [running, restarted] = [4; 2].map(|it| Mutex::new(Quotas::new(&config, it)));
    store_debts(&running, &home, Position(0));
    let earlier_file = fs::read(directory.path().join("data/account-debts")).unwrap();
    let now = crate::read_clock();
    running.lock().count_for_account((&event, Aged), MIN_BURST_BYTES, now, now);
    store_debts(&running, &home, Position(1));
    damage_home(directory.path(), earlier_file);
    restore_debts(&restarted, &home);
    count_admitted(&mut restarted.into_inner(), &event, crate::read_clock())
}

#[test]
fn a_lost_old_or_corrupt_debt_file_renews_no_burst_beside_the_other_one() {
    for name in ["data/account-debts", "account-debts"] {
        let admitted_counts = [
            count_admitted_after_damage(|home, _| fs::remove_file(home.join(name)).unwrap()),
            count_admitted_after_damage(|home, old| fs::write(home.join(name), old).unwrap()),
            count_admitted_after_damage(|home, _| fs::write(home.join(name), [0; 52]).unwrap()),
        ];
        assert_eq!(admitted_counts, [0; 3], "{name}");
    }
}

#[test]
#[should_panic(expected = "known issue core4-02")]
fn the_loss_of_both_debt_files_renews_no_burst() {
    let admitted_count = count_admitted_after_damage(|home, _| fs::remove_dir_all(home).unwrap());
    assert!(admitted_count <= 63, "regression of core4-02: {admitted_count} events");
    assert!(admitted_count <= 1, "known issue core4-02: {admitted_count} events were admitted");
}

/// A delayed commit can put the logged debt of an account within its quota above the burst.
#[test]
fn a_reboot_keeps_only_the_debt_beyond_the_burst() {
    let (event, directory) = (build_event_of_new_key(16 << 10), tempfile::tempdir().unwrap());
    let now = Duration::from_secs(1000);
    for (excess_bytes, expected_count) in [(1, 63), (10 * MAX_EVENT_BYTES, 53), (1 << 20, 0)] {
        let [mut running, mut restarted] = [4; 2].map(|it| Quotas::new(&Config::default(), it));
        running.count_for_account((&event, Aged), MIN_BURST_BYTES + excess_bytes, now, now);
        AccountDebts::from_quotas(&running, Position(1), now).write_file(directory.path()).unwrap();
        // The wall clock has gone backwards, so the length of the downtime is unknown.
        set_write_time(directory.path(), SystemTime::now() + Duration::from_secs(86_400));
        let debts = AccountDebts::read_file(directory.path(), Timestamp::ZERO).unwrap();
        debts.add_to_quotas(&mut restarted);
        assert_eq!(count_admitted(&mut restarted, &event, Timestamp::ZERO), expected_count);
    }
}

#[test]
#[should_panic(expected = "known issue fixtest6-02")]
fn a_sampled_expired_event_counts_with_its_own_size() {
    let (mut quotas, mut sampler) = (Quotas::new(&Config::default(), 4), LogSampler::default());
    let now = Timestamp::ZERO;
    let account = loop {
        let event = build_event_of_new_key(0);
        if let Some(sample) = sampler.draw_sample(&event, false) {
            sample.count_against(&mut quotas, (Aged, false), now, now);
        }
        if quotas.accounts.get_value(&event.get_header().account).is_some() {
            break event.get_header().account;
        }
    };
    let admitted_count = count_admitted(&mut quotas, &build_event(account, 16 << 10), now);
    assert!(admitted_count >= 62, "regression of fixtest6-02: {admitted_count} events");
    assert!(admitted_count == 63, "known issue fixtest6-02: {admitted_count} events were admitted");
}
