//! Pruning, old reads and shard repair (H3 to H5).

mod installation;
mod slow_transfers;

use crate::federation::*;
use crate::withheld_bodies::{has_bytes, sign_with_body};
use rampart_core::ledger::sealing::ShardStore;
use rampart_core::ledger::{LedgerInput, RETAINED_SEGMENT_COUNT, StoreError};
use rampart_core::protocol::{DataRequest, FragmentRequest, FragmentSelection, LedgerMessage};
use rampart_storage::{DirectoryStore, Disk, LogReader, initialize_data_directory};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::api::{DiskLimit, PruningWait, StorageStatus};
use rampart_types::fragments::FragmentSet;
use rampart_types::merkle::{verify_consistency, verify_inclusion};
use rampart_types::{Entry, EventKind, Position, ServerIndex};
use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

const STRIPE_ENTRY_COUNT: u64 = 16;
const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));

/// Returns a federation with `segment_count` sealed segments in which nothing is pruned yet, and its entries.
pub fn seal_history(server_count: usize, segment_count: u64) -> (TestFederation, Vec<Entry>) {
    let mut federation =
        TestFederation::start_with_stripes(server_count, server_count, STRIPE_ENTRY_COUNT);
    federation.seal_segments(segment_count);
    federation.network.run_for(Duration::from_secs(1));
    let entries = federation.read_log(0);
    (federation, entries)
}

/// Like [`seal_history`], after all servers have pruned what they may.
pub fn prune_history(server_count: usize) -> (TestFederation, Vec<Entry>) {
    let (mut federation, entries) = seal_history(server_count, 24);
    (0..server_count).for_each(|server| federation.set_disk_limit(server, DiskLimit::Bytes(1)));
    (0..server_count)
        .for_each(|server| federation.wait_for_pruning(server, PruningWait::Retention));
    assert!(federation.get_log(0).get_first_position() > Position(500));
    (federation, entries)
}

impl TestFederation {
    pub fn get_log(&self, server: usize) -> LogReader {
        self.network.get_process(server).log.clone()
    }

    pub fn get_storage(&self, server: usize) -> &StorageStatus {
        &self.network.get_process(server).status.storage
    }

    pub fn set_disk_limit(&mut self, server: usize, limit: DiskLimit) {
        self.network.servers[server].config.disk_limit = Some(limit);
        self.network.restart(server);
    }

    #[track_caller]
    pub fn wait_for_pruning(&mut self, server: usize, wait: PruningWait) {
        self.network
            .run_until(|it| it.get_process(server).status.storage.pruning_wait == Some(wait));
        self.network.run_for(Duration::from_secs(3));
    }

    /// Starts `server` with an empty disk, and waits until it has the newest commit.
    pub fn replace_disk(&mut self, server: usize) {
        self.network.stop(server);
        self.network.servers[server].disk = MemoryDisk::new();
        initialize_data_directory(&self.network.servers[server].disk).unwrap();
        self.network.start(server);
        self.set_target(server);
        let index = self.certificates.len() as u64;
        self.network.run_until(|network| get_stored_index(network, server) == index);
    }

    /// Repeats `read` with each stripe that it lacks, as the API does. Returns `None` after a timeout.
    fn read_history<T>(
        &mut self,
        server: usize,
        read: impl Fn(&LogReader) -> Result<T, StoreError>,
    ) -> Option<T> {
        let mut stripes = Vec::new();
        loop {
            let position = match read(&self.get_log(server).with_old_stripes(stripes.clone())) {
                Err(StoreError::MissingStripe(position)) => position,
                result => return Some(result.unwrap()),
            };
            self.network.servers[server].process.as_mut().unwrap().stripes.clear();
            self.network.deliver(server, LedgerInput::ReadStripe(position));
            self.network.run_until(|it| it.get_process(server).stripes.contains_key(&position));
            stripes.push(self.network.get_process(server).stripes[&position].clone()?);
        }
    }

    /// Reads an entry of each stripe with its proof, and returns whether `server` has served all.
    pub fn can_serve_entries(&mut self, server: usize, entries: &[Entry]) -> bool {
        let checkpoint = self.certificates.last().unwrap().checkpoint;
        entries.iter().step_by(STRIPE_ENTRY_COUNT as usize - 1).all(|expected| {
            let (position, size) = (expected.position, checkpoint.log_size);
            let read = |log: &LogReader| {
                Ok((log.read_entry(position)?, log.prove_inclusion(position, size)?))
            };
            let Some((entry, proof)) = self.read_history(server, read) else { return false };
            assert_eq!(entry.as_ref(), Some(expected));
            verify_inclusion(
                &expected.compute_leaf_hash(),
                position.0 - 1,
                size.0,
                &checkpoint.log_root,
                &proof,
            )
            .unwrap();
            true
        })
    }

    /// Counts the segments of which `server` has an intact shard.
    pub fn count_shards(&self, server: usize) -> u64 {
        let directory =
            Arc::new(DirectoryStore(Arc::new(self.network.servers[server].disk.clone())));
        let store = ShardStore { shards: directory.clone(), tables: directory };
        let indexes = self
            .federation
            .configuration
            .assignment
            .get_fragment_indexes(ServerIndex(server as u16));
        let tables = (0..self.get_sealed_count())
            .filter_map(|it| store.read_table(it, Position(0)).unwrap());
        tables.filter(|it| store.has_intact_shard(it, indexes).unwrap()).count() as u64
    }

    #[track_caller]
    pub fn wait_for_shards(&mut self, server: usize) {
        for _ in 0..120 {
            self.network.run_for(Duration::from_secs(1));
            if self.count_shards(server) == self.get_sealed_count()
                && self.get_storage(server).missing_shard_count == 0
            {
                return;
            }
        }
        panic!("{} shards after 120 s: {:?}", self.count_shards(server), self.get_storage(server));
    }

    pub fn remove_files(&self, server: usize, prefix: &str) {
        let disk = &self.network.servers[server].disk;
        let names = disk.list_files().unwrap().into_keys();
        names.filter(|name| name.starts_with(prefix)).for_each(|it| disk.remove_file(&it).unwrap());
        disk.sync_directory().unwrap();
    }

    /// Returns the list to which all later messages are added, each with its sender and recipient.
    fn record_messages(&mut self) -> Rc<RefCell<Vec<(usize, usize, LedgerMessage)>>> {
        let messages = Rc::<RefCell<Vec<_>>>::default();
        let list = messages.clone();
        self.network.link_model = Box::new(move |sender, recipient, message| {
            list.borrow_mut().push((sender, recipient, message.clone()));
            LINK_DELAY
        });
        messages
    }
}

#[test]
fn pruned_servers_serve_every_position_and_call_no_pruned_event_absent() {
    let (mut federation, entries) = prune_history(4);
    let (log, disk) = (federation.get_log(1), federation.network.servers[1].disk.clone());
    let segment_count =
        disk.list_files().unwrap().keys().filter(|it| it.starts_with("entries-")).count();
    assert!((RETAINED_SEGMENT_COUNT..22).contains(&(segment_count as u64)), "{segment_count}");
    assert!(log.get_first_position() + 2 * REPLAY_WINDOW <= log.get_log_size() + 1);
    for entry in &entries[..log.get_first_position().0 as usize - 1] {
        assert!(matches!(log.find_event(entry.get_event().unwrap()), Err(StoreError::Pruned(_))));
        assert!(matches!(log.find_entry(&entry.get_id()), Err(StoreError::Pruned(_))));
    }
    federation.network.stop(0);
    assert!(federation.can_serve_entries(1, &entries));
    let [old, new] = [0, 2].map(|index| federation.certificates[index].checkpoint);
    let proof = federation
        .read_history(2, |log| log.prove_consistency(old.log_size, new.log_size))
        .unwrap();
    verify_consistency(old.log_size.0, &old.log_root, new.log_size.0, &new.log_root, &proof)
        .unwrap();
}

#[test]
fn pruning_many_segments_lists_the_directory_only_for_its_periodic_measurements() {
    let (mut federation, _) = seal_history(4, 40);
    federation.set_disk_limit(0, DiskLimit::Bytes(1));
    let disk = federation.network.servers[0].disk.clone();
    federation.network.run_until(|it| it.get_process(0).log.get_first_position() > Position(1));
    let count_segments = || disk.list_names(&|it| it.starts_with("entries-")).unwrap().len() as u64;
    let (segment_count, listing_count) = (count_segments(), disk.get_listing_count());
    let wait = Some(PruningWait::Retention);
    federation.network.run_until(|it| it.get_process(0).status.storage.pruning_wait == wait);
    let listing_count = disk.get_listing_count() - listing_count;
    let pruned_count = segment_count - count_segments();
    assert!(
        pruned_count > 20 && listing_count < pruned_count / 2,
        "{listing_count} listings for {pruned_count} segments"
    );
    let used_bytes: u64 = disk.list_files().unwrap().values().sum();
    assert!(federation.get_storage(0).used_bytes.abs_diff(used_bytes) < used_bytes / 20);
}

#[test]
fn a_pruned_server_restarts_without_any_derived_file_and_executes_like_its_peers() {
    let (mut federation, entries) = prune_history(4);
    for prefix in ["index-manifest", "accounts", "tree-", "ids-", "control-state-", "table-"] {
        federation.network.stop(3);
        federation.remove_files(3, prefix);
        federation.network.start(3);
        federation.network.run_for(Duration::from_secs(5));
        assert!(federation.get_log(3).get_first_position() > Position(1), "{prefix}");
        let events = Vec::from_iter(entries.iter().filter_map(Entry::get_event).cloned());
        assert_eq!(
            federation.get_stored_index(3),
            federation.certificates.len() as u64,
            "{prefix}"
        );
        assert!(federation.commit(&events).is_empty());
        assert!(federation.can_serve_entries(3, &entries), "{prefix}");
    }
}

#[test]
fn history_decodes_beside_false_and_silent_peers_until_one_loss_too_many() {
    let (mut federation, entries) = prune_history(10);
    federation.network.link_model = Box::new(|sender, _, message| match message {
        LedgerMessage::Fragments(_) if (1..4).contains(&sender) => None,
        LedgerMessage::Fragments(reply) if (4..7).contains(&sender) => {
            let mut bytes = reply.fragments.as_bytes().to_vec();
            bytes[0] ^= 1;
            reply.fragments =
                FragmentSet::from_parts(reply.fragments.get_indexes().to_vec(), bytes);
            LINK_DELAY
        }
        _ => LINK_DELAY,
    });
    // Three shards of 86 fragments decode a stripe.
    federation.remove_files(7, "shard-");
    assert!(federation.can_serve_entries(0, &entries));
    assert_eq!(federation.network.get_process(0).status.counters.invalid_reply_count, 3);
    federation.remove_files(8, "shard-");
    assert!(!federation.can_serve_entries(0, &entries));
}

#[test]
fn a_reader_takes_whole_stripes_from_an_archive_that_has_lost_its_shards() {
    let (mut federation, entries) = seal_history(4, 24);
    (0..3).for_each(|server| federation.set_disk_limit(server, DiskLimit::Bytes(1)));
    federation.wait_for_pruning(0, PruningWait::Retention);
    (0..4).for_each(|server| federation.remove_files(server, "shard-"));
    assert!(federation.can_serve_entries(0, &entries));
}

#[test]
fn a_damaged_shard_is_repaired_before_its_segment_is_pruned() {
    let (mut federation, _) = seal_history(4, 24);
    (0..3).for_each(|server| federation.network.stop(server));
    let disk = federation.network.servers[3].disk.clone();
    disk.flip_bit("shard-1-0", 40_000);
    disk.refuse_new_files(Some("shard-"));
    federation.set_disk_limit(3, DiskLimit::Bytes(1));
    federation.wait_for_pruning(3, PruningWait::Shard);
    let status = federation.get_storage(3);
    assert!(status.missing_shard_count == 1 && status.shard_error.is_some(), "{status:?}");
    let first_position = federation.get_log(3).get_first_position();
    assert!((2..200).contains(&first_position.0), "{first_position}");
    disk.refuse_new_files(None);
    federation.wait_for_pruning(3, PruningWait::Retention);
    assert!(federation.get_log(3).get_first_position() > first_position);
    let expected = federation
        .network
        .get_process(3)
        .control_state
        .as_ref()
        .unwrap()
        .get_seals()
        .get_sealed_segment_count();
    federation.network.start(0);
    assert_eq!(
        (federation.count_shards(3), &federation.get_storage(3).shard_error),
        (expected, &None)
    );
}

#[test]
fn the_scrubber_finds_a_damaged_shard_of_a_pruned_segment() {
    let (mut federation, _) = prune_history(4);
    federation.network.servers[2].disk.flip_bit("shard-0-0", 40_000);
    federation.network.run_for(Duration::from_secs(600 * 26));
    assert_eq!(federation.count_shards(2), federation.get_sealed_count());
}

#[test]
fn wiped_members_regain_their_shards_of_pruned_history_in_turn() {
    let (mut federation, entries) = prune_history(4);
    for server in 0..4 {
        federation.replace_disk(server);
        federation.wait_for_shards(server);
    }
    (0..2).for_each(|server| federation.network.stop(server));
    assert!(federation.can_serve_entries(3, &entries));
}

#[test]
fn peers_compute_a_small_shard_so_that_its_member_downloads_no_stripe() {
    let (mut federation, _) = prune_history(7);
    let messages = federation.record_messages();
    federation.replace_disk(6);
    federation.wait_for_shards(6);
    let messages = messages.borrow();
    let selections = messages.iter().filter_map(|it| match it {
        (_, 6, LedgerMessage::Fragments(reply)) => Some((it.0, reply.request.selection)),
        _ => None,
    });
    let (helpers, selections): (std::collections::BTreeSet<_>, std::collections::BTreeSet<_>) =
        selections.unzip();
    assert_eq!(
        (helpers.len(), selections),
        (6, [FragmentSelection::Computed { member: ServerIndex(6) }].into())
    );
}

#[test]
fn a_member_decodes_its_shard_itself_if_all_helpers_fail() {
    let (mut federation, _) = prune_history(7);
    federation.network.link_model = Box::new(|_, _, message| match message {
        LedgerMessage::Fragments(it)
            if matches!(it.request.selection, FragmentSelection::Computed { .. }) =>
        {
            it.fragments = FragmentSet::default();
            LINK_DELAY
        }
        _ => LINK_DELAY,
    });
    federation.replace_disk(6);
    federation.wait_for_shards(6);
}

/// Removes the files with `prefixes` from the only archive, which must then serve all entries again.
fn repair_archive(prefixes: &[&str]) {
    let (mut federation, entries) = seal_history(4, 24);
    for server in 1..4 {
        federation.set_disk_limit(server, DiskLimit::Bytes(1));
        federation.wait_for_pruning(server, PruningWait::Retention);
    }
    federation.network.stop(0);
    crate::serving::corrupt_event(
        &federation.network.servers[0].disk,
        entries[300].get_event().unwrap(),
    );
    prefixes.iter().for_each(|prefix| federation.remove_files(0, prefix));
    federation.network.start(0);
    for _ in 0..60 {
        federation.commit_votes(1, 1);
        federation.network.run_for(Duration::from_secs(2));
        let log = federation.get_log(0);
        if entries.iter().all(|it| log.read_entry(it.position).ok().flatten().as_ref() == Some(it))
        {
            return;
        }
    }
    panic!("the archive is not repaired after 120 s");
}

#[test]
fn an_archive_decodes_damaged_entries_that_all_peers_have_pruned() {
    repair_archive(&[]);
    repair_archive(&[&format!("entries-{:020}", 1)]);
}

#[test]
fn an_archive_without_snapshots_decodes_damaged_entries_that_all_peers_have_pruned() {
    repair_archive(&["snapshot-"]);
}

#[test]
fn an_archive_restores_the_segments_that_all_peers_have_pruned() {
    let (mut federation, entries) = prune_history(4);
    federation.network.servers[3].config.disk_limit = Some(DiskLimit::Unlimited);
    federation.replace_disk(3);
    federation.network.run_until(|it| it.get_process(3).log.get_first_position() == Position(1));
    federation.network.restart(3);
    assert_eq!(federation.read_log(3), entries);
    assert_eq!(
        federation.get_log(3).find_entry(&entries[5].get_id()).unwrap().as_ref(),
        Some(&entries[5])
    );
}

#[test]
fn a_repeated_search_for_a_certificate_skips_the_decoded_segments() {
    let (mut federation, _) = seal_history(4, 60);
    (0..3).for_each(|server| federation.set_disk_limit(server, DiskLimit::Bytes(1)));
    (0..3).for_each(|server| federation.wait_for_pruning(server, PruningWait::Retention));
    federation.replace_disk(3);
    federation.network.run_until(|it| it.get_process(3).log.get_first_position() == Position(1));
    let (log, disk) = (federation.get_log(3), &federation.network.servers[3].disk);
    let expected = log.find_state(Position(1)).unwrap().unwrap().certificate.checkpoint;
    assert!(expected.log_size >= federation.get_log(0).get_first_position());
    let read_count = disk.get_read_count();
    assert_eq!(log.find_state(Position(20)).unwrap().unwrap().certificate.checkpoint, expected);
    assert!(disk.get_read_count() - read_count < 20, "{}", disk.get_read_count() - read_count);
}

#[test]
fn a_server_whose_gap_is_pruned_catches_up_and_deletes_its_old_segments() {
    let (mut federation, _) = prune_history(4);
    let old_size = federation.get_log_size();
    federation.network.stop(3);
    federation.seal_segments(46);
    federation.network.run_for(Duration::from_secs(3));
    assert!(federation.get_log(0).get_first_position() > old_size);
    federation.network.start(3);
    federation.set_target(3);
    federation.wait_for_shards(3);
    assert_eq!(federation.get_stored_index(3), federation.certificates.len() as u64);
    federation.seal_segments(48);
    federation.network.run_for(Duration::from_secs(3));
    let names = federation.network.servers[3].disk.list_files().unwrap().into_keys();
    let oldest_name = names.into_iter().find(|it| it.starts_with("entries-")).unwrap();
    assert!(oldest_name["entries-".len()..].parse::<u64>().unwrap() > old_size.0, "{oldest_name}");
}

#[test]
fn a_joiner_stores_the_shard_of_a_body_that_it_has_erased_and_serves_no_such_body() {
    const BODY: [u8; 100] = [b'j'; 100];
    let mut federation = TestFederation::start_with_stripes(4, 4, STRIPE_ENTRY_COUNT);
    let event = sign_with_body(&federation, IMPORTED_ACCOUNT, EventKind::Post, &BODY);
    let entry = federation.commit(&[event]).remove(0);
    federation.seal_segments(24);
    federation.network.servers[3].erased_events = [(entry.get_id(), entry.position)].into();
    federation.replace_disk(3);
    federation.wait_for_shards(3);
    federation.network.run_until(|it| it.get_process(3).log.get_first_position() == Position(1));
    assert!(!has_bytes(&federation, 3, &BODY));
    federation.set_disk_limit(3, DiskLimit::Bytes(1));
    federation.wait_for_pruning(3, PruningWait::Retention);
    assert!(federation.get_log(3).get_first_position() > entry.position);
    assert_eq!(
        federation.read_history(3, |log| log.read_entry(entry.position)),
        Some(Some(entry.to_stub()))
    );
}

#[test]
fn a_flood_of_requests_gets_the_configured_rate_and_leaves_another_peer_its_share() {
    const BYTES_PER_SECOND: u64 = 100_000;
    let (mut federation, entries) = prune_history(4);
    federation.network.servers[0].config.history_bytes_per_second = BYTES_PER_SECOND;
    federation.network.restart(0);
    federation.network.stop(2);
    federation.network.run_for(Duration::from_secs(1));
    let (messages, started_at) = (federation.record_messages(), federation.network.now);
    federation.network.stop(3);
    for entry in entries.iter().step_by(64).take(8) {
        for position in (1..1000).step_by(STRIPE_ENTRY_COUNT as usize).map(Position) {
            let selection = FragmentSelection::Stored { first_index: 0 };
            let request = DataRequest::Fragments(FragmentRequest {
                position,
                generation: Position(0),
                selection,
            });
            let input = LedgerInput::Message {
                sender: ServerIndex(3),
                message: LedgerMessage::Request(request),
            };
            federation.network.deliver(0, input);
        }
        let requested_at = federation.network.now;
        assert!(federation.can_serve_entries(1, std::slice::from_ref(entry)));
        assert!(federation.network.now - requested_at < Duration::from_millis(600));
        federation.network.run_for(Duration::from_secs(1));
    }
    let count_bytes = |it: &(usize, usize, LedgerMessage)| match it {
        (0, _, LedgerMessage::Fragments(reply)) => reply.fragments.as_bytes().len() as f64,
        _ => 0.0,
    };
    let rate = messages.borrow().iter().map(count_bytes).sum::<f64>()
        / (federation.network.now - started_at).as_secs_f64();
    assert!((0.9..1.1).contains(&(rate / BYTES_PER_SECOND as f64)), "{rate}");
}

/// Returns a federation whose server 3 prunes, and whose jobs take `durations`.
fn start_with_slow_encoder(durations: (Duration, Duration)) -> TestFederation {
    let mut federation = TestFederation::start_with_stripes(4, 4, STRIPE_ENTRY_COUNT);
    federation.network.encoding_durations.insert(3, durations);
    (0..4).for_each(|server| federation.set_disk_limit(server, DiskLimit::Bytes(1)));
    federation
}

#[test]
fn a_server_that_is_short_of_cpu_time_encodes_without_pauses_while_pruning_waits() {
    let mut federation =
        start_with_slow_encoder((Duration::from_secs(1), Duration::from_millis(1)));
    federation.seal_segments(40);
    federation.network.run_for(Duration::from_secs(2));
    let [first_position, peer_first_position] =
        [3, 0].map(|server| federation.get_log(server).get_first_position());
    assert!(peer_first_position > Position(2000));
    assert!(first_position + REPLAY_WINDOW > peer_first_position, "{first_position}");
}

#[test]
fn sealing_waits_for_no_pause_of_a_server_that_is_short_of_cpu_time() {
    let mut federation = TestFederation::start_with_stripes(4, 3, STRIPE_ENTRY_COUNT);
    let durations = (Duration::from_secs(1), Duration::from_millis(1));
    federation.network.encoding_durations.insert(2, durations);
    federation.seal_segments(10);
    let commit_count = federation.certificates.len();
    assert!(commit_count < 100, "10 seals have taken {commit_count} commits");
}

#[test]
#[should_panic(expected = "known issue journal-23")]
fn the_repair_of_a_shard_transfers_less_than_its_whole_segment() {
    let (mut federation, _) = prune_history(4);
    let shard_bytes = federation.network.servers[3].disk.list_files().unwrap()["shard-0-0"];
    federation.remove_files(3, "shard-0-0");
    let messages = federation.record_messages();
    federation.network.restart(3);
    federation.wait_for_shards(3);
    let count_bytes = |(_, _, message): &(usize, usize, LedgerMessage)| match message {
        LedgerMessage::Fragments(reply) => reply.fragments.as_bytes().len() as u64,
        _ => 0,
    };
    let byte_count: u64 = messages.borrow().iter().map(count_bytes).sum();
    assert!(byte_count >= shard_bytes * 9 / 10);
    // The shard has 171 of the 256 fragments that decode a stripe.
    assert!(byte_count < shard_bytes * 256 / 171, "known issue journal-23: {byte_count} B");
}

#[test]
fn a_disk_that_is_too_small_for_the_retained_segments_halts_no_server() {
    const FREE_BYTES: usize = 512 << 10;
    let mut federation = TestFederation::start_with_stripes(4, 4, STRIPE_ENTRY_COUNT);
    federation.set_disk_limit(3, DiskLimit::Bytes(1));
    federation.seal_segments(6);
    let disk = federation.network.servers[3].disk.clone();
    disk.create_file("other-data").unwrap().write_at(0, &vec![0; FREE_BYTES * 16]).unwrap();
    disk.set_capacity(Some(disk.get_used_bytes() + FREE_BYTES as u64));
    for count in 7..24 {
        federation.seal_segments(count);
        federation.network.run_for(Duration::from_secs(2));
        let halt_reason = &federation.network.get_process(3).halt_reason;
        assert!(halt_reason.is_none(), "{halt_reason:?}");
    }
    assert!(federation.get_storage(3).is_full);
    federation.network.restart(3);
    federation.seal_segments(26);
    assert_eq!(federation.get_stored_index(3), federation.certificates.len() as u64);
    assert!(federation.can_serve_entries(3, &federation.read_log(0)));
}

#[test]
fn a_full_disk_is_pruned_although_the_encoder_is_slower_than_the_log() {
    let mut federation =
        start_with_slow_encoder((Duration::from_secs(1), Duration::from_millis(100)));
    federation.seal_segments(40);
    let disk = federation.network.servers[3].disk.clone();
    assert_eq!(federation.get_log(3).get_first_position(), Position(1));
    // The reserve is a sixteenth of the file system.
    disk.create_file("other-data").unwrap().write_at(0, &vec![0; 40 << 20]).unwrap();
    disk.set_capacity(Some(disk.get_used_bytes() + (1 << 20)));
    federation.network.run_for(Duration::from_secs(15));
    assert!(federation.get_log(3).get_first_position() > Position(2000));
}
