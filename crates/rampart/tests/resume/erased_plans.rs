//! Erased bodies in the last signed plan (E5, E6).

use crate::support::{TestCluster, wait_until};
use rampart_types::crypto::AccountSigner;
use std::fs;

const BODY: &str = "a-body-beyond-the-stored-logs";

#[test]
fn an_erasure_removes_the_body_from_the_signed_plan_which_a_later_resume_still_reads() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        (spec.test_account_count, spec.parameters.gc_depth) = (1, 200);
        spec.parameters.erasure_keys = vec![AccountSigner::for_test_account(0).get_account_key()];
        spec.parameters.erasure_grace_days = Some(0);
    });
    let options = format!("--server {} --key policy.key", cluster.get_url(0));
    cluster.run_command("keygen --output policy.key --test-account 0").expect_success();
    cluster.save_vote(0);
    let rollbacks = [0, 1, 2, 3].map(|index| cluster.back_up_log(index));
    cluster.run_command(&format!("submit {options} --kind post --body {BODY}")).expect_success();
    let resume_log = |cluster: &mut TestCluster| {
        for (step, indexes) in [("export", 0..4), ("plan", 0..1), ("sign", 0..4), ("finish", 0..4)]
        {
            cluster.run_steps(step, indexes);
        }
        (0..4).for_each(|index| cluster.start_server(index));
        cluster.wait_until_current(&[0, 1, 2, 3]);
    };
    (0..4).for_each(|index| cluster.kill(index));
    rollbacks.into_iter().for_each(|roll_back_log| roll_back_log());
    resume_log(&mut cluster);
    let has_body = |cluster: &TestCluster, index| {
        let bytes = fs::read(cluster.get_home(index).join("signed-plan.bin")).unwrap();
        bytes.windows(BODY.len()).any(|it| it == BODY.as_bytes())
    };
    assert!((0..4).all(|index| has_body(&cluster, index)));

    cluster.kill(3);
    for index in [2, 3] {
        cluster.run_command(&format!("erase --home server-{index} --position 2")).expect_success();
    }
    assert_eq!([1, 2, 3].map(|index| has_body(&cluster, index)), [true, false, false]);
    cluster.run_command(&format!("erasure approve {options} --position 2")).expect_success();
    wait_until("no plan has the body", || (0..4).all(|index| !has_body(&cluster, index)));

    cluster.start_server(3);
    cluster.wait_until_current(&[3]);
    (0..4).for_each(|index| cluster.kill(index));
    fs::remove_dir_all(cluster.get_directory().join("resume")).unwrap();
    resume_log(&mut cluster);
}
