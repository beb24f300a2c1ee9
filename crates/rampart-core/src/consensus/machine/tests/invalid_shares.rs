//! The work that the invalid shares of `f` servers cause in one poll.

use super::*;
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

/// Gives `server` a share of `checkpoint` from every server. Those of the liars are invalid.
fn add_shares(fixture: &Fixture, server: &mut Consensus, checkpoint: Checkpoint) {
    for Context { own_index, signer, .. } in &fixture.contexts {
        let day = Day(is_liar(own_index.0).into());
        let share = signer.sign_statement(&Statement::Checkpoint(Checkpoint { day, ..checkpoint }));
        server.certifier.add_share(&server.view, *own_index, checkpoint.commit_index, share);
    }
}

/// Returns the number of polls at `now` until `is_complete`. Each of the others must request the next.
fn count_polls(
    server: &mut Consensus,
    now: Timestamp,
    is_complete: impl Fn(&Consensus) -> bool,
) -> usize {
    for poll_count in 1..100 {
        server.poll_outputs(now);
        if is_complete(server) {
            return poll_count;
        }
        assert_eq!(server.get_deadline(), now, "poll {poll_count} has requested no further poll");
    }
    panic!("the search is incomplete after 100 polls");
}

fn has_certificate(index: u64) -> impl Fn(&Consensus) -> bool {
    move |server| server.certifier.get_highest_index() == CommitIndex(index)
}

#[test]
fn the_search_for_invalid_checkpoint_shares_spans_polls_and_is_not_repeated_for_a_late_certificate()
{
    let fixture = Fixture::with_size(400);
    let mut server = fixture.start_paced_server();
    let poll_counts = [(1, 0), (2, 3)].map(|(index, late_round_count)| {
        let now = server.view.timing.get_round_duration() * late_round_count;
        let checkpoint = execute_commit(&fixture, &mut server, index).checkpoint;
        add_shares(&fixture, &mut server, checkpoint);
        count_polls(&mut server, now, has_certificate(index))
    });
    assert!(poll_counts[0] >= 50 && poll_counts[1] == 1, "{poll_counts:?}");
}

#[test]
fn a_search_ends_although_each_poll_outlasts_the_reset_interval_and_liars_repeat_their_shares() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let mut server = fixture.start_paced_server();
    let checkpoint = execute_commit(&fixture, &mut server, 1).checkpoint;
    let is_certified = (0..20).any(|minute| {
        add_shares(&fixture, &mut server, checkpoint);
        server.poll_outputs(Duration::from_secs(60 * minute));
        has_certificate(1)(&server)
    });
    assert!(is_certified);
}

#[test]
fn the_checks_of_invalid_aggregates_span_polls() {
    let fixture = Fixture::with_size(SERVER_COUNT.into());
    let mut server = fixture.start_paced_server();
    let valid_quorum = execute_commit(&fixture, &mut server, 1).quorum;
    let invalid_quorum = fixture.certify_commit(2, Round(0)).certificate.quorum;
    for sender in (1..SERVER_COUNT).filter(|it| is_liar(*it) || *it == SERVER_COUNT - 1) {
        let quorum =
            Box::new(if is_liar(sender) { &invalid_quorum } else { &valid_quorum }.clone());
        let message =
            ConsensusMessage::CheckpointAggregate { commit_index: CommitIndex(1), quorum };
        receive_message(&mut server, Timestamp::ZERO, sender, message);
    }
    assert_eq!(count_polls(&mut server, Timestamp::ZERO, has_certificate(1)), 2);
}

#[test]
fn the_search_for_invalid_coin_shares_spans_polls() {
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
    let mut server = fixture.start_server(records);
    let has_commit = |server: &Consensus| server.committer.get_index() > CommitIndex(0);
    let poll_count = count_polls(&mut server, Timestamp::ZERO, has_commit);
    assert!(poll_count >= 3, "{poll_count}");
}
