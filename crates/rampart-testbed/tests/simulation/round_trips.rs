//! Liars that control their measured round trip lengthen no wait for another source (S2).

use crate::bandwidth::{assert_refused_percent, run_model};
use crate::puppet::{ScriptedLiars, collect_ids};
use crate::support::*;
use rampart_core::protocol::ConsensusMessage;
use rampart_testbed::byzantine::build_envelope;
use rampart_testbed::simulator::ROUND_INTERVAL;
use rampart_types::ServerIndex;
use std::time::Duration;

#[test]
fn a_silent_source_with_a_round_trip_of_an_hour_pauses_no_commit() -> TestResult {
    for server_count in [4, 13] {
        let mut scenario = create_liar_scenario(server_count, &[]);
        scenario.parameters.gc_depth = 40;
        let (honest, liar) = (scenario.get_honest_set(), ServerIndex(server_count as u16 - 1));
        let mut simulation = start_simulation(scenario)?;
        simulation.report_round_trip(ServerIndex(0), liar, Duration::from_secs(3600));
        let mut liars = ScriptedLiars::take_over(&mut simulation);
        run_rounds(&mut simulation, 20)?;

        // Server 0 learns of the liar's vertex only from the liar, and every quorum needs server 0.
        let round = get_view(&simulation, 0).consensus.round;
        let parents = collect_ids(&find_vertices(&simulation, honest, round - 1));
        let vertex = liars.sign_vertex(&simulation, liar, round, parents);
        let mut parents = collect_ids(&find_vertices(&simulation, honest, round));
        parents.push(vertex.get_id());
        let child = liars.sign_vertex(&simulation, liar, round + 1, parents);
        let messages = [
            ConsensusMessage::Held(vec![(round, build_set([liar.0]))]),
            ConsensusMessage::Tips(vec![vertex.get_id()]),
            ConsensusMessage::Vertex(child),
        ];
        simulation.send_envelope(liar, build_envelope(build_set([0]), messages))?;
        run_rounds(&mut simulation, 2)?;
        liars.send_vertex(&mut simulation, &vertex, honest - build_set([0]))?;
        run_rounds(&mut simulation, 2)?;
        liars.stop_liars(&mut simulation);

        let started_at = simulation.get_time();
        save_event(&mut simulation, 0)?;
        let pause = simulation.get_time() - started_at;
        assert!(pause < ROUND_INTERVAL * 30, "{server_count} servers: {pause:?}");
    }
    Ok(())
}

#[test]
fn false_round_trips_delay_no_vertex_twin_batch_or_forward() {
    for behaviour in ["reveal-selectively", "equivocate", "batch-for-quorum", "drop-forwards"] {
        let report = run_model(&format!(
            "--servers 19 --uplink-mbit 9.5 --rate 1000 --onset-round 24 \
             --behaviour false-round-trips,ignore-requests,{behaviour}"
        ));
        assert_refused_percent(&report, 0);
        assert!(report.quantiles[3] < Duration::from_secs(5), "{behaviour}: {report:?}");
    }
}
