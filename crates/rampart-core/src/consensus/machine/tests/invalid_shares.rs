//! The work that the invalid shares of `f` servers cause.

use super::*;
use crate::consensus::checkpoint::select_aggregators;
use crate::protocol::LedgerReport;

const SERVER_COUNT: u16 = 31;

fn is_liar(index: u16) -> bool {
    index % 3 == 1
}

/// Makes `server` execute the commit at `index`, and returns its certificate.
fn execute_commit(fixture: &Fixture, server: &mut Consensus, index: u64) -> CommitCertificate {
    let certificate = fixture.certify_commit(index, Round(0)).certificate;
    let report = LedgerReport::Executed(certificate.checkpoint);
    server.handle_input(Timestamp::ZERO, ConsensusInput::Ledger(report));
    certificate
}

/// Gives `server` the share of `checkpoint` of each of `senders`. Those of the `liars` are invalid.
fn add_shares(
    fixture: &Fixture,
    server: &mut Consensus,
    checkpoint: Checkpoint,
    senders: impl Fn(u16) -> bool,
    liars: impl Fn(u16) -> bool,
) {
    for Context { own_index, signer, .. } in
        fixture.contexts.iter().filter(|it| senders(it.own_index.0))
    {
        let day = Day(liars(own_index.0).into());
        let share = signer.sign_statement(&Statement::Checkpoint(Checkpoint { day, ..checkpoint }));
        server.certifier.add_share(&server.view, *own_index, checkpoint.commit_index, share);
    }
}

/// Polls at `now` and runs the checks until none is left. Returns the number of checked shares.
pub(super) fn run_checks(server: &mut Consensus, now: Timestamp) -> usize {
    let mut share_count = 0;
    loop {
        let mut is_idle = true;
        for output in server.poll_outputs(now) {
            if let ConsensusOutput::CheckShares(check) = output {
                (share_count, is_idle) = (share_count + check.get_share_count(), false);
                server.handle_input(now, ConsensusInput::SharesChecked(check.run().into()));
            }
        }
        if is_idle && !server.schedule.is_poll_unfinished {
            return share_count;
        }
    }
}

/// Certifies the commit at `index` a minute after the previous one, with a share of each of `senders`.
/// Returns the number of checked shares.
fn certify_from_shares(
    fixture: &Fixture,
    server: &mut Consensus,
    index: u64,
    senders: impl Fn(u16) -> bool,
    liars: impl Fn(u16) -> bool,
) -> usize {
    let checkpoint = execute_commit(fixture, server, index).checkpoint;
    add_shares(fixture, server, checkpoint, senders, liars);
    let share_count = run_checks(server, Duration::from_secs(60 * index));
    assert!(has_certificate(index)(server), "commit {index} has no certificate");
    share_count
}

fn has_certificate(index: u64) -> impl Fn(&Consensus) -> bool {
    move |server| server.certifier.get_highest_index() == CommitIndex(index)
}

#[test]
fn each_share_is_checked_once_and_a_late_certificate_repeats_no_check() {
    let fixture = Fixture::with_size(400);
    let mut server = fixture.start_paced_server();
    let share_counts =
        [1, 2].map(|index| certify_from_shares(&fixture, &mut server, index, |_| true, is_liar));
    assert_eq!(share_counts, [400, 0]);
}

#[test]
fn a_search_ends_although_each_check_outlasts_the_reset_interval_and_liars_repeat_their_shares() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let mut server = fixture.start_paced_server();
    let checkpoint = execute_commit(&fixture, &mut server, 1).checkpoint;
    let mut checks = Vec::new();
    let is_certified = (0..20).any(|minute| {
        let now = Duration::from_secs(60 * minute);
        add_shares(&fixture, &mut server, checkpoint, |_| true, is_liar);
        for check in std::mem::take(&mut checks) {
            server.handle_input(now, ConsensusInput::SharesChecked(Box::new(check)));
        }
        add_shares(&fixture, &mut server, checkpoint, |_| true, is_liar);
        for output in server.poll_outputs(now) {
            if let ConsensusOutput::CheckShares(check) = output {
                checks.push(check.run());
            }
        }
        has_certificate(1)(&server)
    });
    assert!(is_certified);
}

#[test]
fn liars_that_start_in_turn_and_alternate_cause_one_search_each() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let mut server = fixture.start_paced_server();
    let liars: Vec<_> = (0..SERVER_COUNT).filter(|it| is_liar(*it)).collect();
    for (index, liar) in (1..).zip(liars.iter().chain(&liars)) {
        let share_count =
            certify_from_shares(&fixture, &mut server, index, |_| true, |it| it == *liar);
        assert_eq!(share_count > 0, index as usize <= liars.len(), "commit {index}");
    }
}

#[test]
fn a_needed_share_of_a_repaired_server_waits_once_and_liars_cause_no_check_before_that() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let mut server = fixture.start_paced_server();
    certify_from_shares(&fixture, &mut server, 1, |_| true, |it| it == 2);
    for (index, expected_counts) in [(2, [0, 1]), (3, [1, 0])] {
        let now = Duration::from_secs(60 * index);
        let checkpoint = fixture.certify_commit(index, Round(0)).certificate.checkpoint;
        server.handle_input(now, ConsensusInput::Ledger(LedgerReport::Executed(checkpoint)));
        add_shares(&fixture, &mut server, checkpoint, |it| !is_liar(it), |_| false);
        let overdue_at = now + server.view.timing.get_round_duration() * 3;
        assert_eq!([now, overdue_at].map(|now| run_checks(&mut server, now)), expected_counts);
        assert!(has_certificate(index)(&server));
    }
}

#[test]
fn an_aggregate_of_an_aggregator_waits_for_no_invalid_one_of_other_servers() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let mut server = fixture.start_paced_server();
    let valid_quorum = execute_commit(&fixture, &mut server, 1).quorum;
    let invalid_quorum = fixture.certify_commit(2, Round(0)).certificate.quorum;
    let aggregators = select_aggregators(server.view.get_committee(), CommitIndex(1));
    let send_aggregate = |server: &mut Consensus, sender, quorum: &QuorumSignature| {
        let (commit_index, quorum) = (CommitIndex(1), Box::new(quorum.clone()));
        let message = ConsensusMessage::CheckpointAggregate { commit_index, quorum };
        receive_message(server, Timestamp::ZERO, sender, message);
    };
    for liar in
        (1..SERVER_COUNT).filter(|it| is_liar(*it) && !aggregators.contains(ServerIndex(*it)))
    {
        send_aggregate(&mut server, liar, &invalid_quorum);
    }
    run_checks(&mut server, Timestamp::ZERO);
    assert!(server.get_deadline() > Timestamp::ZERO);
    send_aggregate(&mut server, aggregators.iter().last().unwrap().0, &valid_quorum);
    run_checks(&mut server, Timestamp::ZERO);
    assert!(has_certificate(1)(&server));
    assert_eq!(server.invalid_signers.get_servers().len(), 1);
}

#[test]
fn invalid_coin_shares_are_checked_outside_the_poll() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let (mut records, mut vertices) = (Vec::new(), Vec::new());
    for _ in 0..Parameters::default().wave_length {
        let sign_vertex = |author: u16| {
            let signer = &fixture.contexts[usize::from(author)].signer;
            fixture.sign_vertex(author, &vertices, |body| {
                body.coin_share = signer.sign_coin_share(body.round + u64::from(is_liar(author)))
            })
        };
        vertices = (1..SERVER_COUNT).map(sign_vertex).collect();
        records.extend(build_records(&vertices));
    }
    let mut server = fixture.start_server(records.clone());
    (0..10).for_each(|_| drop(server.poll_outputs(Timestamp::ZERO)));
    assert_eq!(server.committer.get_index(), CommitIndex(0));
    let mut server = fixture.start_server(records);
    assert!(run_checks(&mut server, Timestamp::ZERO) > 0);
    assert!(server.committer.get_index() > CommitIndex(0));
}
