use super::*;

/// Returns the state of server 0 of four, whose first nonce is `u64::MAX`.
fn create_freshness() -> Freshness {
    Freshness::new(ServerIndex(0), 3, u64::MAX)
}

fn start_probe(freshness: &mut Freshness, seconds: u64) {
    freshness.start_probe(Duration::from_secs(seconds), ServerSet::EMPTY);
}

/// Passes `(sender, nonce, log_size)` reports, and returns the confirmation time in seconds.
fn receive_reports(freshness: &mut Freshness, reports: &[(u16, u64, u64)]) -> Option<u64> {
    for (sender, nonce, log_size) in reports {
        freshness.receive_report(ServerIndex(*sender), *nonce, Position(*log_size));
    }
    freshness.confirm_probes();
    freshness.get_confirmation_time().map(|time| time.as_secs())
}

#[test]
fn a_probe_needs_a_quorum_of_distinct_servers_with_stored_sizes() {
    let freshness = &mut create_freshness();
    freshness.enable_reports();
    start_probe(freshness, 7);
    let reports = [(1, u64::MAX, 0), (1, u64::MAX, 0), (2, u64::MAX, 5), (3, u64::MAX, u64::MAX)];
    assert_eq!(receive_reports(freshness, &reports), None);
    freshness.observe_stored(Position(5));
    assert_eq!(receive_reports(freshness, &[]), Some(7));
}

#[test]
fn a_report_counts_for_earlier_probes_and_not_for_later_or_unknown_ones() {
    let freshness = &mut create_freshness();
    freshness.enable_reports();
    [1, 2].into_iter().for_each(|seconds| start_probe(freshness, seconds));
    assert_eq!(receive_reports(freshness, &[(1, 0, 0), (3, 1, 0)]), None);
    start_probe(freshness, 3);
    assert_eq!(receive_reports(freshness, &[(2, u64::MAX, 0)]), Some(1));
}

#[test]
fn a_restarted_server_neither_reports_nor_counts_itself() {
    let freshness = &mut create_freshness();
    freshness.receive_probe(ServerIndex(1), 9);
    assert!(freshness.take_envelopes().is_empty());
    start_probe(freshness, 1);
    assert_eq!(receive_reports(freshness, &[(1, u64::MAX, 0), (2, u64::MAX, 0)]), None);
    assert_eq!(receive_reports(freshness, &[(3, u64::MAX, 0)]), Some(1));
}

#[test]
fn a_report_covers_executed_commits_and_answers_only_the_latest_nonce() {
    let freshness = &mut create_freshness();
    freshness.enable_reports();
    freshness.observe_executed(Position(4));
    (0..100).for_each(|nonce| freshness.receive_probe(ServerIndex(1), nonce));
    let messages: Vec<_> =
        freshness.take_envelopes().into_iter().flat_map(|it| it.messages).collect();
    assert!(matches!(
        messages[..],
        [Message::Consensus(ConsensusMessage::FreshnessReport {
            nonce: 99,
            log_size: Position(4)
        })]
    ));
    start_probe(freshness, 1);
    assert_eq!(receive_reports(freshness, &[(1, u64::MAX, 0), (2, u64::MAX, 0)]), None);
}
