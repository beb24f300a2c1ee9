//! `rampart verify --configurations` on the published chain.

mod support;

use serde_json::{Value, json};
use support::command::run_rampart;

#[test]
fn receipt_of_later_members_verifies_only_with_an_intact_chain() {
    let vectors: Value = include_str!("../../../docs/vectors/configurations.json").parse().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let write_json = |name, value: &Value| {
        let text = format!("\u{feff}{value:#}").replace('\n', "\r\n");
        std::fs::write(directory.path().join(name), text).unwrap();
    };
    let write_reply = |name, transitions: &[Value]| {
        let reply = json!({"committed_position": 6, "day": 3, "state": "current",
            "configuration_number": 3, "configurations": transitions});
        write_json(name, &reply);
    };
    write_json("genesis.json", &vectors["genesis"]);
    write_json("receipt.json", &vectors["valid"][5]["receipt"]);
    let mut transitions = vectors["configurations"].as_array().unwrap().clone();
    write_reply("all.json", &transitions);
    write_reply("first.json", &transitions[..1]);
    write_reply("rest.json", &transitions[1..]);
    transitions[1]["change"]["members"][0]["name"] = json!("forged");
    write_reply("forged.json", &transitions);

    let run_verify = |names: &[&str]| {
        let options: String = names.iter().map(|it| format!("--configurations {it} ")).collect();
        run_rampart(
            directory.path(),
            &format!("verify --genesis genesis.json {options}receipt.json"),
        )
    };
    run_verify(&["all.json"]).expect_success();
    run_verify(&["first.json", "rest.json"]).expect_success();
    run_verify(&[]).expect_failure(1, "needs the chain of a later configuration");
    run_verify(&["first.json"]).expect_failure(1, "needs the chain of a later configuration");
    run_verify(&["rest.json"]).expect_failure(1, "configuration 2 cannot follow configuration 0");
    run_verify(&["forged.json"]).expect_failure(1, "configuration 2 does not match");
    run_verify(&["genesis.json"]).expect_failure(1, "genesis.json is not a valid chain");
}
