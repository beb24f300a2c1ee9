//! Orders for a segment with a stripe that the members cannot decode (E5, H5).

use crate::pruning::{create_pruning_scenario, wait_for_pruning};
use crate::support::*;
use rampart_storage::Disk;
use rampart_storage::checksum::{read_file, write_file};
use rampart_testbed::simulator::{CrashKind, Simulation};
use rampart_types::{ErasureTarget, Position, ServerIndex};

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

#[test]
fn shards_that_return_after_an_order_restore_the_other_stripes() -> TestResult {
    let mut simulation = Simulation::new(create_pruning_scenario(4).with_erasure_policy(0, 10))?;
    simulation.change_protocol_version(9);
    wait_for_pruning(&mut simulation, build_set(0..4), 2)?;
    let entries = simulation.get_checker().get_entries().iter();
    let target = entries.filter_map(ErasureTarget::from_entry).next().unwrap();
    let other_position = Position(simulation.list_segments()[0].end as u64);
    let disks = [0, 1, 2, 3].map(|it| simulation.get_disk(ServerIndex(it)).clone());
    let shards = disks.each_ref().map(|disk| read_file(disk, "shard-0-0").unwrap());
    disks[..3].iter().for_each(|disk| disk.remove_file("shard-0-0").unwrap());
    simulation.submit_order(ServerIndex(0), &[target], 2);
    simulation.run_until("the order is sealed", |_| disks[3].open_file("shard-0-0").is_err())?;
    for index in 0..3 {
        simulation.crash_server(ServerIndex(index as u16), CrashKind::Kill);
        write_file(&disks[index], "shard-0-0", &shards[index]).unwrap();
        simulation.start_server(ServerIndex(index as u16))?;
    }
    simulation.run_until("the earlier generation is removed", |_| {
        disks.iter().all(|disk| disk.open_file("shard-0-0").is_err())
    })?;
    for _ in 0..400 {
        if simulation.read_position(ServerIndex(3), other_position)? {
            return Ok(());
        }
        run_rounds(&mut simulation, 1)?;
    }
    panic!("server 3 does not serve position {other_position}");
}
