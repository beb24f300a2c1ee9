//! A resume that voids an enacted order (N5).

use crate::support::{TestCluster, wait_until};
use rampart_types::crypto::AccountSigner;
use std::fs;

const BODY: &str = "a-body-that-must-not-return";

#[test]
fn a_body_stays_erased_after_a_resume_has_voided_its_order() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        spec.test_account_count = 1;
        spec.parameters.erasure_keys = vec![AccountSigner::for_test_account(0).get_account_key()];
        spec.parameters.erasure_grace_days = Some(0);
    });
    let options = format!("--server {} --key policy.key", cluster.get_url(0));
    cluster.run_command("keygen --output policy.key --test-account 0").expect_success();
    cluster.run_command(&format!("submit {options} --kind post --body {BODY}")).expect_success();
    let has_body = |cluster: &TestCluster, index| {
        let bytes =
            fs::read(cluster.get_home(index).join("data/entries-00000000000000000001")).unwrap();
        bytes.windows(BODY.len()).any(|it| it == BODY.as_bytes())
    };
    let read_status = |cluster: &TestCluster, index| {
        let result = cluster.run_command(&format!(
            "tail --json --server {} --from 1 --count 1",
            cluster.get_url(index)
        ));
        result.expect_json(0)["body_status"].clone()
    };
    wait_until("all servers have the body", || (0..4).all(|index| has_body(&cluster, index)));
    cluster.back_up_data(&[0, 1, 2, 3]);
    // Server 3 never learns of the order.
    cluster.kill(3);
    cluster.run_command(&format!("erasure approve {options} --position 1")).expect_success();
    wait_until("the body is removed", || {
        (0..3).all(|index| {
            !has_body(&cluster, index) && cluster.get_home(index).join("erased-by-order").exists()
        })
    });

    (0..4).for_each(|index| cluster.restore_data(index));
    for (step, indexes) in [("export", 0..4), ("plan", 3..4), ("sign", 0..4), ("finish", 0..4)] {
        cluster.run_steps(step, indexes);
    }
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    assert_eq!([0, 1].map(|index| read_status(&cluster, index)), ["withheld"; 2]);
    wait_until("the body is removed again", || (0..3).all(|index| !has_body(&cluster, index)));
    // A new disk gets the log from a peer that has the body.
    cluster.wipe(2);
    cluster.start_server(2);
    cluster.wait_until_current(&[2]);
    assert!(has_body(&cluster, 3) && !has_body(&cluster, 2));

    cluster.run_command(&format!("erasure approve {options} --position 1")).expect_success();
    wait_until("the repeated order is enacted", || !has_body(&cluster, 3));
    assert_eq!(read_status(&cluster, 3), "erased");
}
