//! Disks whose throughput limits the load.

use crate::bandwidth::{MAX_LATENCY, assert_refused_percent};
use crate::distance::create_nearby_scenario;
use crate::support::*;
use rampart_storage::StorageConfig;
use rampart_testbed::simulator::{LatencyReport, Scenario, measure_latency};
use rampart_types::ServerIndex;
use std::time::Duration;

fn create_disk_scenario() -> Scenario {
    Scenario { storage_config: StorageConfig::default(), ..create_nearby_scenario(4, 0, &[]) }
}

/// Steps from a tenth of `events_per_second` to that rate. Each thread writes 333 KB/s.
fn measure_load_step(events_per_second: f64) -> LatencyReport {
    let (mut scenario, step_time) = (create_disk_scenario(), Duration::from_secs(3));
    scenario.load.events_per_second = events_per_second;
    (scenario.load.step_time, scenario.load.initial_rate_factor) = (step_time, 0.1);
    scenario.hardware.iter_mut().for_each(|it| it.write_byte_duration = Duration::from_micros(3));
    measure_latency(scenario, step_time, Duration::from_secs(8), false).unwrap()
}

#[test]
#[should_panic(expected = "known issue release-02")]
fn servers_admit_only_what_their_disks_store_in_5_seconds() {
    let report = measure_load_step(500.0);
    assert!(report.refused_count == 0 && report.quantiles[1] < MAX_LATENCY, "control: {report:?}");
    let report = measure_load_step(2000.0);
    assert_refused_percent(&report, 70);
    assert_known_delay("release-02", report.quantiles[1], MAX_LATENCY, 20);
}

/// Returns the bytes that server 1 writes in the 3 s in which it saves `event_count` events.
fn measure_written_bytes(event_count: u64, body_bytes: usize) -> TestResult<u64> {
    let mut scenario = create_disk_scenario();
    scenario.load.events_per_second = 0.0;
    let mut simulation = start_simulation(scenario)?;
    let disk = simulation.get_disk(ServerIndex(1));
    let initial_bytes = disk.get_written_bytes();
    for _ in 0..event_count {
        simulation.submit_sized_event(ServerIndex(0), Some(body_bytes)).expect("it is admitted");
    }
    simulation.run_for(Duration::from_secs(3))?;
    assert!(get_view(&simulation, 1).get_served_size().0 >= event_count);
    Ok(disk.get_written_bytes() - initial_bytes)
}

#[test]
#[should_panic(expected = "known issue journal-24")]
fn a_server_writes_each_body_once() {
    let [idle_bytes, loaded_bytes] = [0, 100].map(|it| measure_written_bytes(it, 8000).unwrap());
    let factor = (loaded_bytes - idle_bytes) as f64 / (100.0 * 8000.0);
    assert!(factor < 2.8, "regression of journal-24: {factor:.2} B for each byte of a body");
    assert!(factor < 1.5, "known issue journal-24: {factor:.2} B for each byte of a body");
}
