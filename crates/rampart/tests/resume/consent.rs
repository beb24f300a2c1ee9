//! Each operator passes `--discard-after` for their own server.

use crate::local_federation::*;
use crate::refusals::lose_two_disks;
use rampart_types::Position;

#[test]
fn a_quorum_of_lost_disks_resumes_only_on_demand_although_no_server_is_absent() {
    let mut federation = lose_two_disks(20);
    federation.wipe(0);
    federation.download_log(&ALL_SERVERS);
    federation.run_steps(EXPORT, 0, &ALL_SERVERS);
    for (step, indexes) in [(PLAN, &[1][..]), (SIGN, &ALL_SERVERS), (FINISH, &ALL_SERVERS)] {
        for &index in indexes {
            federation.discard_after = None;
            federation.expect_refusal(
                step,
                0,
                index,
                "{0, 2, 3} have lost their disks and are a quorum",
            );
            federation.discard_after = Some(Position(1));
            federation.run_steps(step, 0, &[index]);
        }
    }
}

#[test]
fn one_forced_finish_ends_no_refusal_of_the_other_signers() {
    let mut federation = LocalFederation::create();
    federation.save_events(&ALL_SERVERS, 1);
    // These outdated exports let `plan` and `sign` pass.
    (0..2).for_each(|attempt| federation.run_steps(EXPORT, attempt, &[0]));
    federation.save_events(&[0, 2, 3], 20);
    (2..4).for_each(|index| federation.wipe(index));
    federation.download_log(&[1, 2, 3]);
    federation.create_plan(0, &[1, 2, 3]);
    federation.run_steps(SIGN, 0, &[1, 2, 3]);
    federation.create_plan(1, &[1, 2, 3]);
    federation.discard_after = Some(Position(1));
    federation.run_steps(FINISH, 0, &[3]);
    // A later forced step does not replace the record of that one.
    federation.try_follow_epoch(3, rampart_types::Epoch(2)).unwrap();
    federation.discard_after = None;
    for attempt in 0..2 {
        federation.run_steps(EXPORT, attempt, &[3]);
        federation.run_steps(SIGN, attempt, &[1, 2, 3]);
        federation.expect_refusal(FINISH, attempt, 1, "servers {2, 3} have lost their disks");
        federation.run_steps(EXPORT, attempt, &[0]);
        federation.expect_refusal(
            FINISH,
            attempt,
            2,
            "server 0 has certified entries up to position 21",
        );
    }
    federation.download_log(&[0, 1, 2]);
    federation.resume(2, &[0, 1, 2]);
    federation.wipe(3);
    federation.run_steps(FINISH, 2, &[3]);
    federation.expect_complete_logs();
}
