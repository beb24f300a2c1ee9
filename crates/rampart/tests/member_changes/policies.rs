//! Absences, and the votes that servers cast without their operators.

use crate::federation::TestFederation;
use crate::support::wait_until;

#[test]
fn an_absent_member_is_reported_and_then_removed_by_one_command() {
    let mut federation = TestFederation::start_with(7, 7, |spec| {
        (spec.parameters.day_min_duration_ms, spec.parameters.min_member_count) = (2000, Some(6));
        spec.config_overrides.insert("freshness_bound_ms".into(), 1000.into());
        spec.config_overrides.insert("vote_absent_days".into(), 2.into());
    });
    let get_summary = |federation: &TestFederation| {
        federation.wait_for_status(0, "state", "current")["membership"].clone()
    };
    let create = "proposal create --remove-absent-days 2";
    federation.run_as(0, create).expect_failure(1, "missed no member for 2 days");
    wait_until("all members are present", || get_summary(&federation)["fault_margin"] == 2);

    federation.kill(6);
    federation.wait_for_cause(0, "quorum_margin_low");
    federation.kill(5);
    let list_absent_days = |federation: &TestFederation| -> Vec<_> {
        let list = federation.run_as(0, "member list --json").expect_json(0);
        let members = list["members"].as_array().unwrap();
        members.iter().map(|it| it["absent_days"].as_u64().unwrap()).collect()
    };
    wait_until("both are absent for 2 days", || list_absent_days(&federation)[5] >= 2);
    let summary = get_summary(&federation);
    assert_eq!([&summary["absent_member_count"], &summary["fault_margin"]], [2, 0], "{summary}");

    // The count continues after a restart.
    let path = federation.cluster.get_home(0).join("data/observations.json");
    wait_until("the absences are stored", || path.exists());
    federation.cluster.restart(0);
    federation.wait_for_status(0, "state", "current");
    wait_until("the absences are confirmed", || list_absent_days(&federation)[6] > 0);
    assert!(list_absent_days(&federation)[6] >= 4);
    wait_until("both are absent for 2 days", || list_absent_days(&federation)[5] >= 2);

    let result = federation.run_as(0, create);
    assert!(result.stderr.contains("min_member_count keeps 1"), "{}", result.stderr);
    assert!(result.stdout.contains("remove \"server-6\""), "{}", result.stdout);
    for index in 0..5 {
        federation.wait_for_status(index, "member_count", 6);
    }
}
