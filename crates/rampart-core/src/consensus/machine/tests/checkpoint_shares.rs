//! Checkpoint shares of a server that has sent an invalid one.

use super::*;
use crate::consensus::checkpoint::Certifier;

#[test]
fn an_overdue_certificate_uses_the_share_of_a_repaired_server_after_the_reset_interval() {
    let fixture = Fixture::new();
    let server = &mut fixture.start_server(Vec::new());
    let checkpoint = fixture.certify_commit(1, Round(0)).certificate.checkpoint;
    server.certifier.add_checkpoint(&server.view, checkpoint);
    // (seconds, whether the share of server 1 is valid, whether a certificate is expected)
    for (seconds, is_valid, expected) in [
        (0, false, false),
        (0, true, false),
        (60, false, false),
        (64, true, false),
        (65, true, true),
    ] {
        for Context { own_index, signer, .. } in &fixture.contexts[1..] {
            let day = Day((own_index.0 == 1 && !is_valid).into());
            let share =
                signer.sign_statement(&Statement::Checkpoint(Checkpoint { day, ..checkpoint }));
            server.certifier.add_share(&server.view, *own_index, checkpoint.commit_index, share);
        }
        super::invalid_shares::run_checks(server, Duration::from_secs(seconds));
        assert_eq!(server.certifier.get_highest().is_some(), expected, "after {seconds} s");
    }
}

#[test]
fn replies_without_a_newer_certificate_are_charged_a_sixteenth_of_a_slow_link() {
    let context = Fixture::new().contexts[0].clone();
    let mut config = ConsensusConfig::for_committee(context.federation.committee);
    config.upload_bytes_per_second = 16 * 10 * crate::link::MIN_REPLY_BYTES as u64;
    let wal = WalContents { records: Vec::new(), is_incomplete: false };
    let Consensus { view, effects, certifier, .. } =
        &mut Consensus::new(context, config, wal, None, [0; 32], Timestamp::ZERO);
    view.peers.handle_link_event(ServerIndex(1), crate::LinkEvent::Connected);
    effects.take_outputs();
    view.now += view.timing.get_stall_timeout();
    let mut request_count = 0;
    for _ in 0..1000 {
        view.now += Duration::from_millis(1);
        certifier.request_overdue(view, effects, true);
        request_count += effects.take_outputs().len();
    }
    assert_eq!(request_count, 10);
}

#[test]
fn no_checkpoint_is_signed_until_a_presented_one_is_computed_or_stored() {
    let fixture = Fixture::new();
    let [first, second] =
        [1, 2].map(|it| fixture.certify_commit(it, Round(0)).certificate.checkpoint);
    for presented in [second, Checkpoint { day: Day(1), ..second }] {
        let Consensus { view, effects, certifier, .. } = &mut fixture.start_server(Vec::new());
        let mut count_shares = |certifier: &mut Certifier| {
            certifier.sign_checkpoints(view, effects);
            certifier.start_write(view.now);
            certifier.complete_write(view, effects);
            certifier.build_reply(CommitIndex(0)).len()
        };
        certifier.await_checkpoint(presented);
        certifier.add_checkpoint(view, first);
        assert_eq!(count_shares(certifier), 0);
        certifier.add_checkpoint(view, second);
        assert_eq!(count_shares(certifier), if presented == second { 2 } else { 0 });
        certifier.observe_stored(second.commit_index);
        assert_eq!(count_shares(certifier), 2);
    }
}
