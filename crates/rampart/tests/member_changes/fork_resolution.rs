//! The guide's steps after a fork in which both branches have changed the configuration (M13).

use crate::federation::TestFederation;
use crate::forks::{copy_home, restore_home};
use crate::format_additions;
use crate::resumes::{fetch_status, force_step, remove_data, run_step, start_federation};
use crate::support::mirror::save_event;
use crate::support::wait_until;
use std::fs;

const FOUNDERS: [usize; 4] = [0, 1, 2, 3];
const KEPT_MEMBERS: [usize; 5] = [0, 1, 2, 3, 4];
const DISCARDED_SERVERS: [usize; 3] = [1, 2, 3];

/// Runs the founders until the proposal with `options` is active on `members`, and stops those.
fn activate_change(federation: &mut TestFederation, options: &str, members: &[usize]) {
    members.iter().for_each(|index| federation.start_server(*index));
    federation.cluster.wait_until_current(&FOUNDERS);
    federation.pass_proposal(&[0, 1, 2], options);
    federation.wait_for_members(members, 1);
    save_event(&federation.cluster, &federation.urls[0]);
    members.iter().for_each(|index| federation.kill(*index));
}

/// Returns stopped servers. Server 0 has added server 4, and the others have changed a parameter.
fn create_detected_fork() -> TestFederation {
    let mut federation = start_federation(5);
    save_event(&federation.cluster, &federation.urls[0]);
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    FOUNDERS.into_iter().for_each(|index| copy_home(&federation, index, &format!("old-{index}")));
    federation.create_joiner(4, "");
    activate_change(&mut federation, &format_additions(&[4]), &KEPT_MEMBERS);
    copy_home(&federation, 0, "branch");
    FOUNDERS.into_iter().for_each(|it| restore_home(&federation, it, &format!("old-{it}")));
    activate_change(&mut federation, "--set post_min_age=6", &FOUNDERS);
    restore_home(&federation, 0, "branch");
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    FOUNDERS.into_iter().for_each(|index| federation.wait_for_cause(index, "forked_log"));
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    federation
}

#[test]
fn a_fork_with_a_change_on_each_branch_is_resolved_with_the_kept_chain() {
    let mut federation = create_detected_fork();
    // An operator who has moved only `data/` learns the missing step from `plan`.
    DISCARDED_SERVERS.into_iter().for_each(|index| remove_data(&federation, index));
    for index in DISCARDED_SERVERS {
        federation.start_server(index);
        federation.wait_for_status(index, "is_recovering", true);
        federation.kill(index);
    }
    FOUNDERS.into_iter().for_each(|it| _ = run_step(&federation, it, "export").expect_success());
    force_step(&federation, 0, "plan").expect_failure(1, "this server's configurations.json");

    let kept_chain = fs::read(federation.get_home(0).get_chain_path()).unwrap();
    for index in DISCARDED_SERVERS {
        remove_data(&federation, index);
        fs::write(federation.get_home(index).get_chain_path(), &kept_chain).unwrap();
    }
    KEPT_MEMBERS.into_iter().for_each(|index| federation.start_server(index));
    wait_until("all members have the kept log and their coin shares", || {
        let has_share =
            |index| federation.get_home(index).get_data_directory().join("coin-1").exists();
        let indexes = KEPT_MEMBERS.map(|it| fetch_status(&federation, it)["commit_index"].as_u64());
        indexes[0].is_some()
            && indexes == [indexes[0]; 5]
            && KEPT_MEMBERS.into_iter().all(has_share)
    });
    KEPT_MEMBERS.into_iter().for_each(|index| federation.kill(index));
    for index in KEPT_MEMBERS {
        run_step(&federation, index, "export").expect_success();
    }
    force_step(&federation, 0, "plan").expect_success();
    for step in ["sign", "finish"] {
        for index in KEPT_MEMBERS {
            force_step(&federation, index, step).expect_success();
        }
    }
    KEPT_MEMBERS.into_iter().for_each(|index| federation.start_server(index));
    federation.wait_for_members(&KEPT_MEMBERS, 1);
    save_event(&federation.cluster, &federation.urls[1]);
}
