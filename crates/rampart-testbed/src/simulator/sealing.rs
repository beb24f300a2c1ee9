//! Small segments, the servers' `seal` records, and the check that sealed history decodes (H1, H2).

use super::scenario::{choose, create_random};
use super::switches::RETRY_ROUND_COUNT;
use super::{Scenario, Simulation};
use rampart_core::consensus::{Admission, ConsensusInput};
use rampart_core::ledger::{control::RecordSubmitter, sealing::ShardStore};
use rampart_storage::{DirectoryStore, Disk, LogReader};
use rampart_types::fragments::VerifiedFragments;
use rampart_types::memoization::{SMALL_RESULT_CAPACITY, memoize};
use rampart_types::{
    Entry, GENESIS_PROTOCOL_VERSION, Position, Round, Seal, ServerIndex, ServerSet,
};
use std::{io::ErrorKind, ops::Range, sync::Arc};

/// The largest segments that the simulated storage does not scale down.
const MAX_SMALL_SEGMENT_BYTES: u64 = 32 << 10;

/// The rounds beyond `wave_length` in which a record is proposed, acknowledged, certified and seen.
const SEAL_OVERHEAD_ROUND_COUNT: u64 = 4;

/// The progress of sealing at one time.
#[derive(Clone, Copy)]
pub(super) struct SealProgress {
    sealed_count: u64,
    round: Round,
}

impl Scenario {
    /// Draws segments of a few dozen entries, which the members seal.
    #[must_use]
    pub fn with_small_segments(self) -> Self {
        let random = &mut create_random(!self.seed, 24);
        let (factor, stripe_entry_count) =
            (choose(random, &[1, 1, 2]), choose(random, &[4, 8, 16, 32]));
        let segment_bytes = (factor * self.committee.get_size() as u64) << 10;
        let mut scenario =
            self.with_segments(segment_bytes.min(MAX_SMALL_SEGMENT_BYTES), stripe_entry_count);
        scenario.load.events_per_second = scenario.load.events_per_second.max(40.0);
        scenario
    }

    /// Sets the sizes of G1, which select a genesis of version 2.
    #[must_use]
    pub fn with_segments(mut self, segment_bytes: u64, stripe_entry_count: u64) -> Self {
        self.parameters.segment_bytes = segment_bytes;
        self.parameters.stripe_entry_count = stripe_entry_count;
        self.storage_config.flush_bytes = self.storage_config.flush_bytes.max(segment_bytes);
        self
    }

    pub(super) fn has_small_segments(&self) -> bool {
        self.parameters.segment_bytes <= MAX_SMALL_SEGMENT_BYTES
    }
}

impl Simulation {
    /// Lets a running server submit the `seal` records that its certified state lacks. A liar
    /// attests to another table.
    pub(super) fn submit_seal_record(&mut self, server: ServerIndex) {
        let member_id = self.keys.member_ids[server.as_usize()];
        let view =
            self.get_view(server).filter(|it| it.consensus.admission != Admission::Unavailable);
        let Some(view) = view else { return };
        let find_record = |(number, mut seal): (_, Seal)| {
            seal.table_digest.0[0] ^= u8::from(self.scenario.liars.contains_key(&server));
            let state = view.control_state.as_ref()?;
            let member = state.get_configuration().members.iter().find(|it| it.id == member_id)?;
            state.find_missing_seal_record(&member.identity_key, (number, seal))
        };
        let records: Vec<_> =
            view.ledger.sealing.iter_attested_seals().filter_map(find_record).collect();
        let (log_size, now) = (view.get_served_size(), self.get_time());
        let timeout = self.scenario.consensus_config.round_interval * RETRY_ROUND_COUNT;
        let new_submitter = RecordSubmitter::new(timeout, self.scenario.parameters.replay_window);
        let submitter = self.get_process(server).view.seal_submitter.get_or_insert(new_submitter);
        for record in submitter.select_due_records(records, log_size, now) {
            // Like the server, this skips admission, and relies on the retry.
            let events = self.sign_record(server, &record).into_iter().collect();
            self.push_consensus_input(server, ConsensusInput::Submit(events));
        }
    }

    /// Returns the number of segments that the longest served log has sealed.
    pub fn get_sealed_count(&self) -> u64 {
        self.checker.get_control_state().get_seals().get_sealed_segment_count()
    }

    pub(super) fn get_seal_progress(&self) -> SealProgress {
        let views = self.scenario.get_honest_set().iter().filter_map(|it| self.get_view(it));
        let round = views.map(|view| view.consensus.round).max().unwrap_or_default();
        SealProgress { sealed_count: self.get_sealed_count(), round }
    }

    /// Returns whether some of `segment_count` segments were unsealed at `start`, and protocol version 8
    /// has sealed at least half as fast as it can since then: one segment for each commit of a record.
    pub(super) fn is_draining_seal_backlog(&self, start: SealProgress, segment_count: u64) -> bool {
        let state = self.checker.get_control_state();
        let end = self.get_seal_progress();
        let (seal_count, round_count) =
            (end.sealed_count.saturating_sub(start.sealed_count), (end.round - start.round.0).0);
        let max_round_count =
            2 * (state.build_parameters().wave_length + SEAL_OVERHEAD_ROUND_COUNT);
        !self.scenario.activates_latest_version
            && state.get_configuration().protocol_version == GENESIS_PROTOCOL_VERSION
            && start.sealed_count < segment_count
            && (1..=seal_count * max_round_count).contains(&round_count)
    }

    /// Returns the entry indexes of each complete segment of the longest served log.
    pub fn list_segments(&self) -> Vec<Range<usize>> {
        let (parameters, mut segments) = (&self.scenario.parameters, Vec::new());
        let (mut start, mut byte_count) = (0, 0);
        for (count, entry) in (1..).zip(self.checker.get_entries()) {
            byte_count += entry.count_segment_bytes();
            if byte_count >= parameters.segment_bytes
                && count % parameters.stripe_entry_count as usize == 0
            {
                segments.push(start..count);
                (start, byte_count) = (count, 0);
            }
        }
        segments
    }

    /// Returns the log of a running server.
    pub fn get_log_reader(&self, server: ServerIndex) -> Option<&LogReader> {
        self.servers[server.as_usize()].process.as_ref().map(|process| &process.log_reader)
    }

    /// Returns the shards and stripe tables on the disk of `server`.
    pub fn get_shard_store(&self, server: ServerIndex) -> ShardStore {
        let directory = Arc::new(DirectoryStore(Arc::new(self.get_disk(server))));
        ShardStore { shards: directory.clone(), tables: directory }
    }

    /// Returns whether the shards of `servers` decode to the entries of a segment.
    pub fn decode_segment(&self, servers: ServerSet, segment_index: u64) -> bool {
        self.decode_entries(
            servers,
            segment_index,
            self.list_segments()[segment_index as usize].clone(),
        )
    }

    fn decode_entries(
        &self,
        servers: ServerSet,
        segment_index: u64,
        entry_indexes: Range<usize>,
    ) -> bool {
        let mut entries = self.checker.get_entries()[entry_indexes].to_vec();
        let policy = self.checker.get_control_state().get_body_policy();
        policy.drop_bodies(&mut entries);
        let generation =
            policy.find_generation(entries[0].position..=entries[entries.len() - 1].position);
        let encode_entries = |entries: &[Entry]| {
            let mut bytes = Vec::new();
            entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
            bytes
        };
        let stripes = entries.chunks(self.scenario.parameters.stripe_entry_count as usize);
        let stripes: Vec<_> = stripes.map(encode_entries).collect();
        // Each scan of the disks repeats this check, and most files are unchanged.
        let read_files = |server| {
            let disk = self.get_disk(server);
            ["table", "shard"].map(|kind| {
                let file =
                    disk.open_file_read_only(&format!("{kind}-{segment_index}-{generation}"));
                file.and_then(|it| it.read_at(0, usize::MAX)).map_err(|error| error.kind())
            })
        };
        let files: Vec<_> = servers.iter().map(read_files).collect();
        let decode = || self.decode_stripes(servers, (segment_index, generation), &stripes);
        let is_comparable = |file: &Result<_, _>| matches!(file, Ok(_) | Err(ErrorKind::NotFound));
        match files.as_flattened().iter().all(is_comparable) {
            true => memoize(
                SMALL_RESULT_CAPACITY,
                (segment_index, generation, &stripes, &files),
                decode,
            ),
            false => decode(),
        }
    }

    fn decode_stripes(
        &self,
        servers: ServerSet,
        (segment_index, generation): (u64, Position),
        stripes: &[Vec<u8>],
    ) -> bool {
        let mut fragments: Vec<Option<VerifiedFragments>> = vec![None; stripes.len()];
        let read_shard = |server| {
            let store = self.get_shard_store(server);
            let table = store.read_table(segment_index, generation).ok()??;
            store.open_shard(&table).ok()??.read_stripes(0..table.table.rows.len()).ok()
        };
        for shard in servers.iter().filter_map(read_shard) {
            for (known, new) in fragments.iter_mut().zip(shard) {
                match (known, new) {
                    (Some(known), Some(new)) => known.merge(new),
                    (known @ None, new) => *known = new,
                    _ => {}
                }
            }
        }
        (fragments.iter().zip(stripes)).all(|(it, stripe)| {
            it.as_ref().and_then(|it| it.decode_stripe()).as_ref() == Some(stripe)
        })
    }

    /// Slow servers or double signers can leave no quorum of honest records.
    pub(super) fn is_quorum(&self, servers: ServerSet) -> bool {
        servers.len()
            >= self.checker.get_control_state().get_configuration().get_committee().get_quorum()
    }

    /// Describes the first of `segment_count` segments that is not sealed, or that `servers` cannot decode.
    pub(super) fn find_unsealed_segment(
        &self,
        servers: ServerSet,
        segment_count: u64,
    ) -> Option<String> {
        if !self.scenario.has_small_segments() || !self.is_quorum(servers) {
            return None;
        }
        let sealed_count = self.get_sealed_count();
        if sealed_count < segment_count {
            let statuses = servers.iter().map(|it| self.get_view(it).map(|it| &it.ledger.sealing));
            return Some(format!(
                "segment {sealed_count} is sealed: {:?}",
                statuses.collect::<Vec<_>>()
            ));
        }
        let segments = self.list_segments();
        let is_decoded =
            |index| self.decode_entries(servers, index, segments[index as usize].clone());
        let index = (0..segment_count).find(|index| !is_decoded(*index))?;
        Some(format!("the shards of servers {servers:?} decode segment {index}"))
    }
}
