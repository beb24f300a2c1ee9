//! Latency in the wide-area model while liars send their vertices to only some honest servers (V7).

use crate::bandwidth::{MAX_LATENCY, assert_refused_percent, run_model};
use crate::support::assert_known_delay;
use std::time::Duration;

const COMMON_ARGUMENTS: &str = "--uplink-mbit 200 --rate 50 --poll-delay-ms 20";

#[test]
fn liars_that_omit_half_of_the_servers_in_each_round_are_avoided() {
    let arguments = "--servers 31 --seconds 15 --behaviour withhold-in-turn --seed 3";
    let report = run_model(&format!("{COMMON_ARGUMENTS} {arguments}"));
    assert_refused_percent(&report, 0);
    assert!(report.quantiles[1] < Duration::from_millis(2500), "{report:?}");
}

#[test]
fn slots_are_decided_directly_while_liars_cut_off_f_servers() {
    for seed in [3, 87] {
        let arguments =
            "--servers 61 --warm-up-seconds 6 --seconds 10 --behaviour withhold-from-some";
        let report = run_model(&format!("{COMMON_ARGUMENTS} {arguments} --seed {seed}"));
        // In the first rounds the coin can select a Byzantine author before it has any miss.
        // That slot is decided about ten rounds later.
        let name = "indirect_decision_count";
        assert_eq!(report.counters[name], report.warm_up_counters[name], "{report:?}");
        assert!(report.counters[name] <= 2 * 41, "over two slots an honest server: {report:?}");
    }
}

#[test]
#[should_panic(expected = "known issue X3")]
fn slots_are_decided_directly_from_the_first_round_while_liars_cut_off_f_servers() {
    let decision_counts = [3, 87, 114000001].map(|seed| {
        let arguments = "--servers 61 --seconds 5 --behaviour withhold-from-some";
        let report = run_model(&format!("{COMMON_ARGUMENTS} {arguments} --seed {seed}"));
        let decision_count = report.counters["indirect_decision_count"];
        assert!(decision_count <= 2 * 41, "regression of X3: {report:?}");
        decision_count
    });
    assert!(decision_counts == [0; 3], "known issue X3: {decision_counts:?} indirect decisions");
}

#[test]
fn liars_that_have_made_honest_authors_avoided_cannot_stretch_every_round() {
    let report = run_model(
        "--servers 61 --uplink-mbit 30 --rate 4500 --seconds 10 --onset-round 10 \
         --behaviour relay-vertices,false-reports,slow-vertices,ignore-requests",
    );
    assert!(
        report.quantiles[1] < Duration::from_secs(5) && report.refused_count == 0,
        "{report:?}"
    );
}

/// The relays are excluded after they have proposed events. With timeouts alone, those take 2.9 to 3.6 s.
#[test]
fn events_at_relays_that_become_avoided_are_retried_at_once() {
    for seed in 1..=3 {
        let report = run_model(&format!(
            "--servers 31 --uplink-mbit 15 --rate 1500 --seconds 6 --onset-round 24 \
             --behaviour future-vertices --seed {seed}"
        ));
        assert_refused_percent(&report, 0);
        assert!(report.quantiles[2] < Duration::from_millis(2800), "{report:?}");
    }
}

/// If each child of a twin needs a reply of its own author, the p99 is over 3.5 s.
#[test]
fn a_twin_and_a_hidden_parent_in_each_round_delay_events_by_under_2_seconds() {
    for seed in 1..4 {
        let report = run_model(&format!(
            "--servers 61 --uplink-mbit 30 --rate 300 --onset-round 22 \
             --behaviour twin-each-round,hide-each-round --seed {seed}"
        ));
        assert_refused_percent(&report, 0);
        assert!(report.quantiles[1] < Duration::from_millis(3200), "{report:?}");
    }
}

/// The uplink falls with the square of the committee size, and is 60% of that of 400 servers.
const SOLE_HOLDER_ARGUMENTS: &str = "--servers 31 --uplink-mbit 0.75 --rate 5 --seconds 15 --onset-round 25 --behaviour reveal-to-one";

/// If the sole holder references a hidden round in every quorum, events take over 20 s.
#[test]
fn commits_continue_while_liars_reveal_their_vertices_to_one_server() {
    for seed in 1..5 {
        let report = run_model(&format!("{SOLE_HOLDER_ARGUMENTS} --seed {seed}"));
        assert_refused_percent(&report, 0);
        assert!(report.quantiles[1] < Duration::from_secs(20), "{report:?}");
    }
}

#[test]
#[should_panic(expected = "known issue K23")]
fn commits_take_under_5_seconds_while_liars_reveal_their_vertices_to_one_server() {
    let latencies = (1..10).map(|seed| {
        let report = run_model(&format!("{SOLE_HOLDER_ARGUMENTS} --seed {seed}"));
        assert_refused_percent(&report, 0);
        report.quantiles[1]
    });
    assert_known_delay("K23", latencies.max().unwrap(), MAX_LATENCY, 16);
}

/// The liars and the followers exceed `f`, so the hidden vertices complete every quorum until a recall.
#[test]
fn followers_vote_again_while_liars_reveal_their_vertices_to_one_server() {
    let report = run_model(
        "--servers 31 --round-interval-ms 200 --max-round-interval-ms 400 --uplink-mbit 5 --rate 30 \
         --warm-up-seconds 16 --seconds 4 --onset-round 48 --behaviour reveal-to-one --seed 1 \
         --slow-server-count 2 --slow-server-cpu-percent 100 --slow-server-shortage-start-seconds 0",
    );
    assert_refused_percent(&report, 0);
    assert!(report.quantiles[1] < Duration::from_secs(2), "{report:?}");
}

/// Below 32 servers there are no version checks, so the honest vertices reference the twins.
const REFERENCED_TWIN_ARGUMENTS: &str = "--servers 31 --uplink-mbit 0.6 --rate 5 \
    --warm-up-seconds 6 --onset-round 15 --behaviour equivocate-per-server,wide-vertices";

/// On these links, repeated requests and new edges to the equivocators would stop commits permanently.
#[test]
fn commits_resume_after_every_honest_server_has_referenced_its_own_wide_twins() {
    for seed in 0..3 {
        let report = run_model(&format!("{REFERENCED_TWIN_ARGUMENTS} --seed {seed}"));
        assert_refused_percent(&report, 40);
        assert!(report.quantiles[3] < Duration::from_secs(20), "{report:?}");
    }
}

#[test]
#[should_panic(expected = "known issue X7")]
fn commits_take_under_5_seconds_after_every_honest_server_has_referenced_its_own_wide_twins() {
    let report = run_model(REFERENCED_TWIN_ARGUMENTS);
    assert_refused_percent(&report, 40);
    assert_known_delay("X7", report.quantiles[1], MAX_LATENCY, 20);
}

#[test]
fn commits_take_under_5_seconds_when_every_honest_server_gets_its_own_wide_twins() {
    let report = run_model(
        "--servers 61 --uplink-mbit 8 --rate 100 --seconds 4 --warm-up-seconds 3 --onset-round 10 \
         --behaviour equivocate-per-server,wide-vertices",
    );
    assert_refused_percent(&report, 0);
    assert!(report.quantiles[3] < Duration::from_secs(5), "{report:?}");
}

#[test]
fn version_checks_keep_wide_twins_out_of_the_honest_vertices() {
    let report = run_model(
        "--servers 100 --uplink-mbit 12.5 --rate 50 --warm-up-seconds 3 --seconds 2 --onset-round 10 \
         --behaviour equivocate-per-server,wide-vertices",
    );
    assert_refused_percent(&report, 0);
    assert!(report.quantiles[3] < Duration::from_secs(5), "{report:?}");
    // Without the checks, fetching the twins takes 17,000 requests.
    assert!(report.counters["repair_request_count"] < 6000, "{report:?}");
}
