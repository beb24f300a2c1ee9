//! Control events in random schedules.

use rampart_core::ledger::control::{ControlState, Stage};
use rampart_testbed::simulator::{Scenario, Simulation, run_scenario};
use rampart_types::{Committee, EntryContent, ServerIndex, Verdict};
use rayon::prelude::*;
use std::{collections::BTreeSet, time::Duration};

#[test]
fn seeds_with_control_events_keep_every_promise() {
    (0..100).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::draw(seed, Committee::new(4 + seed as usize % 4));
        scenario.uses_real_cryptography |= seed == 0;
        if let Err(violation) = run_scenario(scenario.with_control_events()) {
            panic!("seed {seed}: {violation}");
        }
    });
}

#[test]
fn control_load_reaches_every_stage_and_verdict() {
    let mut observations = BTreeSet::new();
    for seed in 0..6 {
        let scenario = Scenario::new(seed, Committee::new(4).unwrap()).with_control_events();
        let mut simulation = Simulation::new(scenario).unwrap();
        simulation.run_for(Duration::from_secs(8)).unwrap();
        let mut state =
            ControlState::new(&simulation.get_context(ServerIndex(0)).federation.genesis);
        observations.insert(if state.is_dormant() { "dormant" } else { "active" });
        for entry in simulation.get_checker().get_entries() {
            state.apply_entry(entry);
            if let EntryContent::Event { verdict: Verdict::Unauthorized, .. } = entry.content {
                observations.insert("unauthorized");
            }
            observations.extend(state.get_proposals().values().map(|it| match it.progress.stage {
                _ if it.progress.abort_count > 0 => "aborted",
                Stage::Voting | Stage::Reopened => "voting",
                Stage::Queued => "queued",
                Stage::Pending => "pending",
                Stage::Void(_) => "void",
                Stage::Activated(_) => "activated",
            }));
        }
    }
    let expected =
        ["aborted", "active", "dormant", "pending", "queued", "unauthorized", "void", "voting"];
    assert_eq!(observations, expected.into());
}

/// Orders give the servers real keys, with which they deal a coin for a candidate that has no server.
#[test]
fn a_change_with_a_candidate_of_the_control_load_aborts() {
    run_scenario(Scenario::draw(4_000_050_851, None).with_drawn_features()).unwrap();
}
