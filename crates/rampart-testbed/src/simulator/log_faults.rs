//! Faults of stored data that lose no signing state, and may therefore hit more than `f` servers.

use super::network::draw_uniform;
use super::scenario::{choose, create_random};
use super::{CrashKind, Fault, FaultKind, ROUND_INTERVAL, Scenario, Simulation};
use crate::forged_frames::{forge_distant_record, forge_group_headers};
use crate::memory_disk::MemoryDisk;
use rampart_storage::{Disk, OpenError, Storage, StorageConfig};
use rampart_types::{EVENT_OVERHEAD_BYTES, Entry, Federation, ServerIndex, ServerSet};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::{io, time::Duration};

const SECTOR_BYTES: u64 = 512;
const PAGE_BYTES: u64 = 4096;
const MANIFEST_NAME: &str = "index-manifest";
const REDUNDANT_FILE_PREFIXES: [&str; 8] =
    ["offsets-", "nodes-", "states-", "tree-", "ids-", "accounts", "secret-", MANIFEST_NAME];

/// Returns `federation` with segments and stripes as small as the other sizes of `config`. Its ID stays.
pub(super) fn scale_segments(federation: &Federation, config: &StorageConfig) -> Federation {
    let mut federation = federation.clone();
    let parameters = &mut federation.parameters;
    parameters.segment_bytes = parameters.segment_bytes.min(config.flush_bytes);
    parameters.stripe_entry_count =
        parameters.stripe_entry_count.min(config.flush_entry_count.next_power_of_two());
    federation
}

/// Draws the log faults of `scenario` from a random stream of their own.
pub(super) fn draw_log_faults(scenario: &Scenario) -> Vec<Fault> {
    let random = &mut create_random(!scenario.seed, 1);
    let (size, max_faulty) = (scenario.committee.get_size(), scenario.committee.get_max_faulty());
    let fault_count = choose(random, &[0, 0, 0, 0, 1, 3]);
    let draw_fault = |_| {
        let count = choose(random, &[1, max_faulty + 1, size]);
        let servers = scenario.get_honest_set().iter().sample(random, count).into_iter().collect();
        Fault {
            start: draw_uniform(random, scenario.fault_duration),
            duration: draw_uniform(random, ROUND_INTERVAL * 5),
            kind: match random.random_bool(0.7) {
                true => FaultKind::DamagedLogs(servers),
                false => FaultKind::ForgedFrames(servers),
            },
        }
    };
    let mut faults: Vec<_> = (0..fault_count).map(draw_fault).collect();
    // Together, the two kinds could destroy every copy of an entry.
    let has_damage = faults.iter().any(|fault| matches!(fault.kind, FaultKind::DamagedLogs(_)));
    if !has_damage && random.random_bool(0.1) {
        faults.push(Fault {
            start: draw_uniform(random, scenario.fault_duration),
            duration: draw_uniform(random, ROUND_INTERVAL * 5),
            kind: FaultKind::DamagedEntries(scenario.get_honest_set()),
        });
    }
    faults
}

impl Simulation {
    /// Cuts the power of `servers` and damages their logs. No protocol restores an entry of which
    /// no copy is left, so one honest server stays intact, as does each server that is ahead of it.
    pub fn damage_logs(&mut self, servers: ServerSet) {
        let get_index = |server| self.checker.get_served_index(server);
        let candidates = self.scenario.committee.to_set()
            - self.checker.get_faulty_servers()
            - self.checker.corrupted_servers
            - self.scenario.stopped_servers;
        let intact_server =
            self.intact_server.or(candidates.iter().max_by_key(|it| get_index(*it)));
        let is_covered = |server: &_| {
            intact_server.is_some_and(|it| it != *server && get_index(it) >= get_index(*server))
        };
        let damaged_servers: ServerSet = servers.iter().filter(is_covered).collect();
        self.intact_server = intact_server;
        servers.iter().for_each(|server| self.crash_server(server, CrashKind::PowerLoss));
        for server in damaged_servers.iter() {
            self.modify_disk(server, damage_log);
            self.checker.corrupted_servers.insert(server);
            self.report_log_loss(server);
        }
    }

    /// Cuts the power of `servers`, and flips a bit of a different event in the log of each. The
    /// events are adjacent, so they often share a stripe, and a quorum has served each of them.
    pub fn damage_different_entries(&mut self, servers: ServerSet) {
        let intact_servers = self.scenario.get_honest_set()
            - self.checker.get_faulty_servers()
            - self.checker.corrupted_servers
            - self.scenario.stopped_servers;
        let is_replicated = |entry: &&Entry| {
            let has_served =
                |server: &_| self.checker.find_serving_time(*server, entry.position).is_some();
            intact_servers.iter().filter(has_served).count() >= self.scenario.committee.get_quorum()
        };
        let entries = self.checker.get_entries().iter().take_while(is_replicated);
        let signatures: Vec<_> =
            entries.filter_map(|it| Some(it.get_event()?.get_signature().0)).collect();
        let first_index =
            self.random.random_range(0..=signatures.len().saturating_sub(servers.len()));
        servers.iter().for_each(|server| self.crash_server(server, CrashKind::PowerLoss));
        for (server, signature) in servers.iter().zip(&signatures[first_index..]) {
            self.modify_disk(server, |disk, random| corrupt_bytes(disk, signature, random));
            self.checker.corrupted_servers.insert(server);
            self.report_log_loss(server);
        }
    }

    /// Cuts the power of `servers` while they write an event whose author knows the offsets of its
    /// body in both logs. The body reaches the disk, and the headers before it do not.
    pub fn tear_forged_writes(&mut self, servers: ServerSet) {
        for server in servers.iter() {
            self.crash_server(server, CrashKind::PowerLoss);
            self.modify_disk(server, append_forged_bodies);
        }
    }

    /// Damages one page of the write-ahead log and one of a derived file on each of the stopped `servers`.
    pub(super) fn damage_redundant_pages(&mut self, servers: ServerSet) {
        for server in servers.iter() {
            self.modify_disk(server, |disk, random| {
                damage_page(disk, &["wal-"], random)?;
                damage_page(disk, &REDUNDANT_FILE_PREFIXES, random)
            });
        }
    }

    /// Opens the storage of `server`. At one start in four, reads of one kind of file fail for up to 7 s.
    pub(super) fn open_storage_with_read_errors(
        &self,
        server: ServerIndex,
    ) -> Result<Storage, OpenError> {
        let disk = self.get_disk(server);
        let random = &mut create_random(self.scenario.seed, !disk.get_operation_count());
        if random.random_bool(0.25) {
            let name_prefix =
                choose(random, &["entries-", "head-", "wal-", "offsets-", MANIFEST_NAME]);
            disk.set_read_outage(name_prefix, Duration::from_secs(random.random_range(1..=7)));
        }
        let result = self.open_server_storage(server);
        disk.set_read_outage("", Duration::ZERO);
        result
    }

    fn modify_disk(
        &mut self,
        server: ServerIndex,
        modify: impl FnOnce(&MemoryDisk, &mut ChaCha8Rng) -> io::Result<()>,
    ) {
        if let Err(error) = modify(&self.get_disk(server), &mut self.random) {
            // A partial write to an unreadable page fails too.
            assert!(
                [io::ErrorKind::StorageFull, io::ErrorKind::InvalidData].contains(&error.kind())
            );
        }
    }
}

/// Flips a bit of a file that starts with one of `name_prefixes`, or makes one of its pages unreadable.
fn damage_page(
    disk: &MemoryDisk,
    name_prefixes: &[&str],
    random: &mut ChaCha8Rng,
) -> io::Result<()> {
    let mut files = disk.list_files()?;
    files.retain(|name, length| *length > 0 && name_prefixes.iter().any(|it| name.starts_with(it)));
    if let Some((name, length)) = files.iter().choose(random) {
        let offset = random.random_range(0..*length);
        match random.random_bool(0.75) {
            true => disk.make_unreadable(name, offset),
            false => disk.flip_bit(name, 8 * offset),
        }
    }
    Ok(())
}

fn damage_log(disk: &MemoryDisk, random: &mut ChaCha8Rng) -> io::Result<()> {
    let files = disk.list_files()?;
    let segments =
        files.iter().filter(|(name, length)| name.starts_with("entries-") && **length > 0);
    let Some((name, length)) = segments.choose(random) else { return Ok(()) };
    let (file, offset) = (disk.open_file(name)?, random.random_range(0..*length));
    match random.random_range(0..5) {
        0 => disk.remove_file(name)?,
        1 => file.set_length(offset)?,
        2 => file.write_at(offset, &vec![0; SECTOR_BYTES.min(length - offset) as usize])?,
        _ => disk.flip_bit(name, 8 * offset),
    }
    // A separate random stream keeps this fault from replacing any of the others.
    if offset.is_multiple_of(3) {
        damage_page(disk, &["entries-"], &mut create_random(offset, 0))?;
    }
    if files.contains_key(MANIFEST_NAME) && random.random() {
        disk.remove_file(MANIFEST_NAME)?;
    }
    file.sync().and(disk.sync_directory())
}

/// Flips a bit of the signature `bytes` where the log holds it, and at times
/// one in each byte of its event's fields.
fn corrupt_bytes(disk: &MemoryDisk, bytes: &[u8], random: &mut ChaCha8Rng) -> io::Result<()> {
    let files = disk.list_files()?;
    for (name, length) in files.iter().filter(|it| it.0.starts_with("entries-")) {
        let contents = disk.open_file(name)?.read_at(0, *length as usize)?;
        if let Some(offset) = contents.windows(bytes.len()).position(|window| window == bytes) {
            disk.flip_bit(name, 8 * offset as u64);
            // The fields of an event precede its signature, and include its length.
            if offset.is_multiple_of(3) {
                let start = offset.saturating_sub(EVENT_OVERHEAD_BYTES - bytes.len());
                (start..offset).for_each(|offset| disk.flip_bit(name, 8 * offset as u64));
            }
        }
    }
    if files.contains_key(MANIFEST_NAME) && random.random() {
        disk.remove_file(MANIFEST_NAME)?;
    }
    disk.sync_directory()
}

fn append_forged_bodies(disk: &MemoryDisk, random: &mut ChaCha8Rng) -> io::Result<()> {
    let files = disk.list_files()?;
    if let Some((name, length)) = files.iter().rfind(|(name, _)| name.starts_with("entries-")) {
        let offset = length + random.random_range(100..SECTOR_BYTES);
        disk.open_file(name)?.write_at(offset, &forge_distant_record())?;
    }
    for (name, length) in files.iter().filter(|(name, _)| name.starts_with("wal-")) {
        let offset = length.next_multiple_of(PAGE_BYTES) + PAGE_BYTES;
        disk.open_file(name)?.write_at(offset, &forge_group_headers(1, [0; 8]))?;
    }
    Ok(())
}
