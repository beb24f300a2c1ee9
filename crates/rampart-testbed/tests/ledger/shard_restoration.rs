//! A member that has lost shards, and what it and its peers report (H5).

use crate::control::sign_record;
use crate::federation::*;
use crate::pruning::{prune_history, seal_history};
use rampart_core::Timestamp;
use rampart_core::ledger::LedgerInput;
use rampart_core::ledger::ShardStatus;
use rampart_core::protocol::{DataRequest, FragmentRequest, FragmentSelection, LedgerMessage};
use rampart_storage::Disk;
use rampart_types::api::DiskLimit;
use rampart_types::{Announcement, Position, Record, ServerIndex, ServerSet};
use std::{cell::Cell, rc::Rc, time::Duration};

const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));
/// The repair of all shards then takes about half a minute.
const SLOW_BYTES_PER_SECOND: u64 = 20_000;

impl TestFederation {
    fn get_shard_status(&self, server: usize) -> ShardStatus {
        self.network.get_process(server).status.shards
    }

    fn is_awaiting_shards(&self, server: usize) -> bool {
        self.get_shard_status(server).is_awaiting_shards
    }

    fn replace_disk_with_slow_repair(&mut self, server: usize) {
        self.network.servers[server].config.history_bytes_per_second = SLOW_BYTES_PER_SECOND;
        self.replace_disk(server);
    }

    /// That release sends no report, and the same reply for an absent and an unreadable shard.
    fn restart_as_version_8(&mut self, server: usize) {
        self.network.link_model = Box::new(move |sender, _, message| match message {
            LedgerMessage::ShardReport(_) if sender == server => None,
            LedgerMessage::Fragments(reply) if sender == server => {
                reply.has_more &= !reply.fragments.get_indexes().is_empty();
                LINK_DELAY
            }
            _ => LINK_DELAY,
        });
        self.network.restart(server);
        self.network.run_for(Duration::from_millis(500));
    }

    /// Waits as an operator does for `current`, and returns the duration.
    fn wait_until_ready(&mut self, server: usize) -> Duration {
        self.network.run_until(|it| !it.get_process(server).status.shards.is_awaiting_shards)
    }

    fn read_file(&self, server: usize, name: &str) -> Vec<u8> {
        let file = self.network.servers[server].disk.open_file(name).unwrap();
        file.read_at(0, file.get_length().unwrap() as usize).unwrap()
    }

    fn write_file(&self, server: usize, name: &str, bytes: &[u8]) {
        let disk = &self.network.servers[server].disk;
        let file = disk.create_file(name).unwrap();
        file.write_at(0, bytes).and(file.sync()).and(disk.sync_directory()).unwrap();
    }
}

#[test]
fn members_that_are_wiped_as_soon_as_the_previous_one_is_ready_lose_no_entry() {
    let (mut federation, entries) = prune_history(4);
    for server in [1, 2, 3, 0] {
        federation.replace_disk_with_slow_repair(server);
        federation.wait_until_ready(server);
        assert_eq!(federation.count_shards(server), federation.get_sealed_count());
    }
    (0..2).for_each(|server| federation.network.stop(server));
    assert!(federation.can_serve_entries(3, &entries));
}

#[test]
fn every_member_counts_one_that_lacks_shards_also_across_restarts() {
    let (mut federation, _) = prune_history(4);
    federation.replace_disk_with_slow_repair(3);
    for restarted_server in [0, 3] {
        federation.network.run_for(Duration::from_secs(3));
        federation.network.restart(restarted_server);
        for _ in 0..100 {
            federation.network.run_for(Duration::from_millis(10));
            assert!(federation.is_awaiting_shards(3));
        }
        for server in 0..4 {
            let members_without_shards = ServerSet::from_iter([ServerIndex(3)]);
            let expected = ShardStatus {
                is_awaiting_shards: server == 3,
                members_without_shards,
                ..Default::default()
            };
            assert_eq!(federation.get_shard_status(server), expected);
        }
    }
    federation.wait_until_ready(3);
    federation.network.run_for(Duration::from_millis(100));
    assert!((0..4).all(|server| federation.get_shard_status(server) == ShardStatus::default()));
}

#[test]
fn a_report_ends_once_its_member_runs_a_release_without_reports() {
    let (mut federation, _) = prune_history(4);
    let announce_version = |federation: &mut TestFederation, highest_version| {
        let member_id = federation.federation.configuration.members[3].id;
        let record = Record::Announce(Announcement { member_id, address: None, highest_version });
        federation.commit(&[sign_record(federation, 3, &record)]);
        federation.network.run_for(Duration::from_secs(1));
        federation.get_shard_status(0).members_without_shards.len()
    };
    federation.replace_disk_with_slow_repair(3);
    federation.network.run_for(Duration::from_secs(1));
    federation.restart_as_version_8(3);
    assert!(federation.get_shard_status(0).members_without_shards.is_empty(), "never announced");
    federation.network.link_model = Box::new(|_, _, _| LINK_DELAY);
    federation.network.restart(3);
    assert_eq!(announce_version(&mut federation, 9), 1);
    federation.restart_as_version_8(3);
    assert_eq!(federation.get_shard_status(0).members_without_shards.len(), 1);
    assert_eq!(announce_version(&mut federation, 8), 0);
}

#[test]
fn a_stripe_is_not_lost_while_a_holder_of_version_8_cannot_read_its_shard() {
    let (mut federation, _) = prune_history(4);
    federation.network.servers[1].disk.flip_bit("shard-0-0", 8 * 500);
    federation.network.servers[2].disk.refuse_new_files(Some("table-0-"));
    federation.remove_files(2, "table-0-");
    federation.restart_as_version_8(2);
    federation.replace_disk(3);
    federation.network.run_for(Duration::from_secs(60));
    assert!(federation.is_awaiting_shards(3));
    federation.network.servers[2].disk.refuse_new_files(None);
    federation.wait_until_ready(3);
    assert_eq!(federation.get_storage(3).missing_shard_count, 0);
}

#[test]
fn an_ordinary_restart_waits_for_no_check_and_no_peer() {
    let (mut federation, _) = prune_history(4);
    (0..4).for_each(|server| federation.network.stop(server));
    federation.network.start(3);
    federation.network.run_for(Duration::from_millis(1));
    assert!(federation.wait_until_ready(3) < Duration::from_millis(100));
}

#[test]
fn a_copy_of_the_data_of_another_member_awaits_its_own_shards() {
    let (mut federation, _) = prune_history(4);
    federation.network.stop(2);
    federation.network.stop(3);
    federation.network.servers[3].disk = federation.network.servers[2].disk.copy();
    federation.network.servers[3].config.history_bytes_per_second = SLOW_BYTES_PER_SECOND;
    (2..4).for_each(|server| federation.network.start(server));
    federation.network.run_for(Duration::from_millis(1));
    federation.wait_until_ready(3);
    assert_eq!(federation.count_shards(3), federation.get_sealed_count());
}

#[test]
fn a_restart_does_not_end_a_restoration_although_each_shard_has_a_file() {
    let (mut federation, _) = prune_history(4);
    federation.network.servers[3].config.history_bytes_per_second = SLOW_BYTES_PER_SECOND;
    federation.network.stop(3);
    federation.remove_files(3, "shard-0-");
    for name in ["shard-1-0", "shard-2-0", "shard-3-0"] {
        federation.write_file(3, name, &federation.read_file(2, name));
    }
    federation.network.start(3);
    federation.network.run_until(|it| it.servers[3].disk.open_file("shard-0-0").is_ok());
    federation.network.restart(3);
    federation.network.run_for(Duration::from_millis(1));
    federation.wait_until_ready(3);
    assert_eq!(federation.count_shards(3), federation.get_sealed_count());
    federation.network.run_for(Duration::from_millis(100));
    assert!(federation.network.servers[3].disk.open_file("restoring-shards").is_err());
}

#[test]
fn a_fast_repair_stops_at_the_reserve() {
    const TOTAL_BYTES: u64 = 16 << 20;
    let (mut federation, _) = seal_history(4, 24);
    let disk = federation.network.servers[3].disk.clone();
    federation.remove_files(3, "shard-");
    disk.refuse_new_files(Some("shard-"));
    federation.set_disk_limit(3, DiskLimit::Unlimited);
    federation.network.run_for(Duration::from_secs(3));
    let other_bytes = TOTAL_BYTES - TOTAL_BYTES / 16 - disk.get_used_bytes() - 100_000;
    disk.create_file("other-data").unwrap().set_length(other_bytes).unwrap();
    disk.set_capacity(Some(TOTAL_BYTES));
    disk.refuse_new_files(None);
    federation.network.run_for(Duration::from_secs(10));
    assert!((1..5).contains(&federation.count_shards(3)), "{}", federation.count_shards(3));
    // The last stripe has 11 KB of fragments.
    let free_bytes = TOTAL_BYTES - disk.get_used_bytes();
    assert!(free_bytes > TOTAL_BYTES / 16 - 20_000, "{free_bytes}");
}

#[test]
fn a_wiped_member_is_ready_at_once_only_while_enough_peers_store_all_entries() {
    let (mut federation, _) = seal_history(4, 24);
    for (server, expected) in [(3, [false, false]), (2, [true, true])] {
        federation.replace_disk_with_slow_repair(server);
        federation.network.run_for(Duration::from_secs(1));
        assert_eq!([2, 3].map(|it| federation.is_awaiting_shards(it)), expected);
        assert!(federation.get_shard_status(0).members_without_shards.contains(ServerIndex(3)));
    }
}

#[test]
fn a_lost_stripe_keeps_no_member_waiting_and_the_rest_of_its_segment_survives() {
    for server_count in [4, 7] {
        let (mut federation, entries) = prune_history(server_count);
        // The byte is in the first stripe, after the header.
        (0..server_count)
            .for_each(|it| federation.network.servers[it].disk.flip_bit("shard-0-0", 8 * 500));
        for server in (0..server_count).rev() {
            federation.replace_disk(server);
            federation.network.run_for(Duration::from_secs(10));
            let storage = federation.get_storage(server);
            assert!(
                !federation.is_awaiting_shards(server),
                "{server} of {server_count}: {storage:?}"
            );
        }
        federation.network.restart(1);
        federation.network.run_for(Duration::from_secs(5));
        let storage = federation.get_storage(1);
        assert!(storage.missing_shard_count == 1 && storage.shard_error.is_some(), "{storage:?}");
        assert_eq!(federation.get_shard_status(1), ShardStatus::default());
        assert!(federation.can_serve_entries(1, &entries[16..]));
    }
}

#[test]
fn a_stripe_is_not_lost_while_a_holder_is_absent_or_cannot_read_its_shard() {
    let (mut federation, entries) = prune_history(4);
    federation.network.servers[1].disk.flip_bit("shard-0-0", 8 * 500);
    federation.network.stop(2);
    federation.replace_disk(3);
    federation.network.run_for(Duration::from_secs(60));
    assert!(federation.is_awaiting_shards(3));
    // Without its table, it cannot tell what it has.
    federation.remove_files(2, "table-0-");
    federation.network.servers[2].disk.refuse_new_files(Some("table-0-"));
    federation.network.start(2);
    federation.network.run_for(Duration::from_secs(60));
    assert!(federation.is_awaiting_shards(3));
    federation.network.servers[2].disk.refuse_new_files(None);
    federation.wait_until_ready(3);
    (0..2).for_each(|server| federation.network.stop(server));
    assert!(federation.can_serve_entries(3, &entries));
}

#[test]
fn a_shard_with_the_right_name_and_indexes_but_other_contents_is_rebuilt_at_a_start() {
    let (mut federation, _) = prune_history(4);
    federation.network.stop(3);
    let [other, expected] = ["shard-1-0", "shard-2-0"].map(|it| federation.read_file(3, it));
    let truncated = federation.read_file(3, "shard-3-0");
    federation.write_file(3, "shard-2-0", &other);
    federation.write_file(3, "shard-3-0", &truncated[..truncated.len() - 1]);
    federation.network.start(3);
    federation.network.run_for(Duration::from_secs(5));
    assert!(federation.read_file(3, "shard-2-0") == expected);
    assert_eq!(federation.count_shards(3), federation.get_sealed_count());
}

#[test]
fn the_repair_precedes_the_backfill_and_the_end_of_its_own_pass() {
    let (mut federation, _) = seal_history(4, 40);
    federation.network.servers[3].config.disk_limit = Some(DiskLimit::Unlimited);
    federation.replace_disk_with_slow_repair(3);
    federation.network.run_until(|it| it.servers[3].disk.open_file("shard-0-0").is_ok());
    assert!(federation.get_storage(3).unchecked_shard_count > 0);
    federation.wait_for_shards(3);
    let first_position = federation.get_log(3).get_first_position();
    assert!(first_position + 2 * REPLAY_WINDOW > federation.get_log_size(), "{first_position}");
    federation.network.run_until(|it| it.get_process(3).log.get_first_position() == Position(1));
}

#[test]
fn a_request_is_charged_for_the_fragments_that_are_read_and_not_only_for_its_reply() {
    let (mut federation, _) = prune_history(4);
    federation.network.servers[0].config.history_bytes_per_second = SLOW_BYTES_PER_SECOND;
    federation.network.restart(0);
    federation.network.run_for(Duration::from_secs(1));
    let reply_count = Rc::new(Cell::new(0));
    let counter = reply_count.clone();
    federation.network.link_model = Box::new(move |_, _, message| {
        counter.set(counter.get() + u64::from(matches!(message, LedgerMessage::Fragments(_))));
        LINK_DELAY
    });
    for position in (1..).step_by(16).take(40).map(Position) {
        let selection = FragmentSelection::Stored { first_index: u16::MAX };
        let request = FragmentRequest { position, generation: Position(0), selection };
        let message = LedgerMessage::Request(DataRequest::Fragments(request));
        federation.network.deliver(0, LedgerInput::Message { sender: ServerIndex(3), message });
    }
    federation.network.run_for(Duration::from_secs(5));
    // Each request reads 171 fragments of 64 B.
    assert!((5..15).contains(&reply_count.get()), "{}", reply_count.get());
}

#[test]
fn a_restart_does_not_hide_the_damage_that_the_scrubber_has_found() {
    let (mut federation, _) = prune_history(4);
    let disk = federation.network.servers[2].disk.clone();
    disk.flip_bit("shard-0-0", 8 * 500);
    disk.refuse_new_files(Some("shard-"));
    while federation.get_storage(2).missing_shard_count == 0 {
        assert!(federation.network.now < Timestamp::ZERO + Duration::from_secs(600 * 30));
        federation.network.run_for(Duration::from_secs(60));
    }
    federation.network.restart(2);
    disk.refuse_new_files(None);
    federation.wait_for_shards(2);
    assert!(disk.open_file("restoring-shards").is_err());
}

#[test]
fn a_shard_with_a_lost_stripe_gets_its_new_indexes_for_the_other_stripes() {
    let (mut federation, entries) = prune_history(4);
    (0..4).for_each(|it| federation.network.servers[it].disk.flip_bit("shard-0-0", 8 * 500));
    // As after a change of members, the shard has other indexes than the assigned ones.
    federation.write_file(3, "shard-0-0", &federation.read_file(2, "shard-0-0"));
    federation.network.restart(3);
    federation.network.run_for(Duration::from_secs(30));
    (0..2).for_each(|server| federation.network.stop(server));
    assert!(federation.can_serve_entries(3, &entries[16..]));
}

#[test]
#[should_panic(expected = "known issue doc-01")]
fn pruned_entries_survive_the_loss_of_the_shard_stores_of_three_members() {
    let (mut federation, entries) = prune_history(4);
    (1..4).for_each(|server| federation.remove_files(server, "shard-"));
    assert!(federation.can_serve_entries(0, &entries), "known issue doc-01");
}
