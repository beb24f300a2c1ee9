//! Orders for a segment with a stripe that the members cannot decode (E5, H5).

use crate::pruning::{create_pruning_scenario, wait_for_pruning};
use crate::support::*;
use rampart_storage::Disk;
use rampart_testbed::simulator::Simulation;
use rampart_types::{ErasureTarget, ServerIndex};

#[test]
fn an_order_is_sealed_in_a_segment_with_a_lost_stripe() {
    let is_sealed = |is_stripe_lost: bool| -> TestResult<bool> {
        let mut simulation =
            Simulation::new(create_pruning_scenario(4).with_erasure_policy(0, 10))?;
        // Simulated servers announce no version.
        simulation.change_protocol_version(9);
        wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
        let entries = simulation.get_checker().get_entries().iter();
        let target = entries.filter_map(ErasureTarget::from_entry).next().unwrap();
        for disk in (0..4).filter(|_| is_stripe_lost).map(|it| simulation.get_disk(ServerIndex(it)))
        {
            disk.flip_bit("shard-0-0", 8 * disk.list_files().unwrap()["shard-0-0"] - 1);
        }
        simulation.submit_order(ServerIndex(0), &[target], 2);
        run_rounds(&mut simulation, 300)?;
        Ok(simulation.get_disk(ServerIndex(0)).open_file("shard-0-0").is_err())
    };
    assert!(is_sealed(false).unwrap(), "control");
    assert!(is_sealed(true).unwrap(), "the shards keep the erased body");
}
