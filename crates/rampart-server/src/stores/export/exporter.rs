//! Keeps `export_url` equal to the sealed log, without the bodies that this server withholds.
//!
//! The names of the objects are its only state, so it continues after any crash.

use super::{CHAIN_NAME, DAY_PROOF_PREFIX, ExportReader, GENESIS_NAME, SegmentName, SegmentWriter};
use crate::stores::ownership::{OwnedStore, StoreOwner};
use crate::stores::transfer::copy_object;
use crate::stores::{RetryDelay, StoreUrl, UploadSettings};
use crate::{Home, ServerHandle};
use rampart_core::ledger::{DayRecordKey, StoreError, sealing::SharedLog};
use rampart_storage::LogReader;
use rampart_types::api::{ConfigurationsReply, EntryPage, MAX_STRIPE_PAGE_BYTES, ServerState};
use rampart_types::{
    BodyPolicy, ConfigurationNumber, Day, Digest, Entry, ErasureTarget, Position, Seal, encode,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{io, iter::successors};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A new listing finds objects that others have deleted. It takes a request for 1,000 segments.
const LISTING_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A pass ends after this time, so that an erasure does not wait for a long first export.
const MAX_PASS_DURATION: Duration = Duration::from_secs(60);

pub(in crate::stores) struct Exporter {
    handle: ServerHandle,
    runtime: tokio::runtime::Handle,
    home: Home,
    url: StoreUrl,
    owner: StoreOwner,
    upload: UploadSettings,
    listing: Option<Listing>,
}

/// What the store has.
struct Listing {
    store: OwnedStore,
    listed_at: Instant,
    segments: BTreeSet<SegmentName>,
    days: BTreeSet<Day>,
    /// The last configuration of the chain that this process has written.
    chain_number: Option<ConfigurationNumber>,
}

/// A segment whose object is missing or outdated.
struct Task {
    name: SegmentName,
    /// The stored revisions of the segment.
    old_names: Vec<SegmentName>,
    withheld_targets: BTreeSet<ErasureTarget>,
}

/// The values whose change can make a pass necessary.
type Trigger = (usize, BodyPolicy, u64, u64, ConfigurationNumber, Day);

impl Exporter {
    pub fn new(
        handle: &ServerHandle,
        home: &Home,
        url: StoreUrl,
        (owner, upload): (StoreOwner, UploadSettings),
    ) -> Self {
        Self {
            handle: handle.clone(),
            runtime: tokio::runtime::Handle::current(),
            home: home.clone(),
            url,
            owner,
            upload,
            listing: None,
        }
    }

    /// Never returns.
    pub fn run(mut self) {
        let (report, mut retry_delay) =
            (self.handle.0.health.export.clone(), RetryDelay::default());
        loop {
            let (trigger, started_at) = (self.get_trigger(), Instant::now());
            let result = self.run_pass();
            let is_complete = matches!(result, Ok(true));
            let result = result.map_err(|error| io::Error::other(format!("{}: {error}", self.url)));
            retry_delay.handle_result(result.map(drop), &report);
            std::thread::sleep(POLL_INTERVAL);
            while is_complete
                && self.get_trigger() == trigger
                && started_at.elapsed() < LISTING_INTERVAL
            {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }

    fn get_trigger(&self) -> Trigger {
        let state = self.handle.get_control_state();
        (
            self.handle.get_log_reader().iter_missing_bodies(Position(1)).count(),
            self.handle.get_body_policy(),
            state.map_or(0, |it| it.get_seals().get_seal_count()),
            self.handle.get_log_reader().get_body_revision(),
            self.handle.get_chain().get_latest_configuration().number,
            self.handle.get_label().day,
        )
    }

    /// Returns whether the export is complete.
    fn run_pass(&mut self) -> io::Result<bool> {
        // A server that is behind may not know an order that the export already follows.
        let is_current = self.handle.get_label().state == ServerState::Current;
        let Some(state) = self.handle.get_control_state().filter(|_| is_current) else {
            return Ok(false);
        };
        let (log, report) = (self.handle.get_log_reader(), &self.handle.0.health.export);
        let mut listing = match self.listing.take() {
            Some(listing) if listing.listed_at.elapsed() < LISTING_INTERVAL => listing,
            _ => self.list_store()?,
        };
        let seals: Vec<_> =
            successors(log.find_seal(Position(1)), |it| log.find_seal(it.last_position + 1))
                .collect();
        let tasks = self.list_tasks(&listing, &seals);
        let (started_at, mut pending_count, mut read_result) =
            (Instant::now(), tasks.len(), Ok(()));
        report.set_pending_count(pending_count);
        if !tasks.is_empty() {
            listing.store.check_marker()?;
        }
        self.write_chain(&mut listing)?;
        for task in tasks.iter().take_while(|_| started_at.elapsed() < MAX_PASS_DURATION) {
            // A segment that cannot be read must not hold up the others.
            match self.export_segment(&mut listing, task)? {
                Ok(()) => pending_count -= 1,
                Err(error) => read_result = read_result.and(Err(error)),
            }
            report.set_pending_count(pending_count);
        }
        if started_at.elapsed() >= MAX_PASS_DURATION {
            tracing::info!(pending_count, "exporting segments");
        }
        let has_proofs = self.write_day_proofs(&mut listing)?;
        self.listing = Some(listing);
        let has_seals = seals.len() as u64 >= state.get_seals().get_sealed_segment_count();
        read_result.map(|()| pending_count == 0 && has_proofs && has_seals)
    }

    fn list_store(&self) -> io::Result<Listing> {
        let store = self.owner.claim_store(&self.url, &self.upload, None)?;
        let parse_day = |name: &String| name[DAY_PROOF_PREFIX.len()..].parse().ok().map(Day);
        Ok(Listing {
            listed_at: Instant::now(),
            segments: SegmentName::list_stored(&*store.objects)?.collect(),
            days: store
                .objects
                .list_objects(DAY_PROOF_PREFIX)?
                .iter()
                .filter_map(parse_day)
                .collect(),
            chain_number: None,
            store,
        })
    }

    /// Returns the rewrites first.
    fn list_tasks(&self, listing: &Listing, seals: &[Seal]) -> Vec<Task> {
        // After `erase --undo`, the log omits a body until it has loaded the new `erased.json`.
        let erased_events = self.handle.get_log_reader().list_erased_events();
        let build_target = |(id, position)| (position, ErasureTarget { position, id });
        let erased_targets: BTreeMap<_, _> = erased_events.into_iter().map(build_target).collect();
        let policy = self.handle.get_body_policy();
        let log = self.handle.get_log_reader();
        let build_task = |&Seal { first_position, last_position, .. }: &Seal| {
            let positions = first_position..=last_position;
            let mut withheld_targets =
                BTreeSet::from_iter(policy.list_withheld_targets(positions.clone()));
            withheld_targets.extend(erased_targets.range(positions).map(|(_, target)| *target));
            let mut missing_positions: Vec<_> = log
                .iter_missing_bodies(first_position)
                .take_while(|it| *it <= last_position)
                .collect();
            missing_positions
                .retain(|position| withheld_targets.iter().all(|it| it.position != *position));
            let build_name = |revision| SegmentName { first_position, last_position, revision };
            let name = build_name(compute_revision(&withheld_targets, &missing_positions));
            let stored_names = listing.segments.range(build_name(0)..=build_name(u64::MAX));
            let old_names: Vec<_> = stored_names.copied().filter(|it| *it != name).collect();
            (!old_names.is_empty() || !listing.segments.contains(&name)).then_some(Task {
                name,
                old_names,
                withheld_targets,
            })
        };
        let mut tasks: Vec<_> = seals.iter().filter_map(build_task).collect();
        tasks.sort_by_key(|task| task.old_names.is_empty());
        tasks
    }

    /// The outer error is the store's, and the inner one is that of a read of the log.
    fn export_segment(&self, listing: &mut Listing, task: &Task) -> io::Result<io::Result<()>> {
        let (store, name) = (listing.store.objects.clone(), &task.name);
        if !listing.segments.contains(name) {
            let mut old_export = ExportReader::with_names(store.clone(), task.old_names.clone());
            let (mut writer, mut position) =
                (SegmentWriter::create(&*store, name)?, name.first_position);
            while position <= name.last_position {
                match self.build_page(position, task, &mut old_export) {
                    Ok((page, entry_count)) => {
                        writer.append_page(&page)?;
                        position = position + entry_count;
                    }
                    Err(error) => {
                        let message =
                            format!("cannot read the entry at position {position}: {error}");
                        return Ok(Err(io::Error::other(message)));
                    }
                }
            }
            // It must verify the certificates of the pages.
            self.write_chain(listing)?;
            writer.commit_segment()?;
            listing.segments.insert(*name);
        }
        for old_name in &task.old_names {
            store.remove_object(&old_name.to_string())?;
            listing.segments.remove(old_name);
        }
        Ok(Ok(()))
    }

    /// Returns the page at `position` without the withheld bodies, and its entry count.
    fn build_page(
        &self,
        position: Position,
        task: &Task,
        old_export: &mut ExportReader,
    ) -> io::Result<(EntryPage, u64)> {
        let mut page = match self.read_page(self.handle.get_log_reader(), position) {
            Err(StoreError::Pruned(_)) => {
                match self.read_reusable_page(position, task, old_export)? {
                    Some(page) => page,
                    None => self.fetch_pruned_page(position)?,
                }
            }
            result => result.map_err(io::Error::other)?,
        };
        let (mut entries, _) =
            page.verify_inclusion(&self.handle.get_federation().id).map_err(io::Error::other)?;
        let is_withheld = |entry: &Entry| {
            !entry.is_stub()
                && ErasureTarget::from_entry(entry)
                    .is_some_and(|it| task.withheld_targets.contains(&it))
        };
        if !task.withheld_targets.is_empty() && entries.iter().any(is_withheld) {
            entries.iter_mut().filter(|entry| is_withheld(entry)).for_each(Entry::remove_body);
            let mut bytes = Vec::new();
            entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
            page.encoded_entries = bytes.into();
        }
        match entries.len() {
            0 => Err(io::Error::other("the log ends before it")),
            entry_count => Ok((page, entry_count as u64)),
        }
    }

    /// Returns the exported page at `position`, so that the removal of a body does not depend on
    /// peers. Returns `None` if that page lacks a body that is no longer withheld.
    fn read_reusable_page(
        &self,
        position: Position,
        task: &Task,
        old_export: &mut ExportReader,
    ) -> io::Result<Option<EntryPage>> {
        if task.old_names.is_empty() {
            return Ok(None);
        }
        let page = old_export.read_listed_page(position)?;
        let (entries, _) =
            page.verify_inclusion(&self.handle.get_federation().id).map_err(io::Error::other)?;
        let policy = self.handle.get_body_policy();
        let lacks_body = |entry: &Entry| {
            entry.is_stub()
                && !policy.drops_body(entry)
                && ErasureTarget::from_entry(entry)
                    .is_some_and(|it| !task.withheld_targets.contains(&it))
        };
        Ok((page.first_position == position && !entries.iter().any(lacks_body)).then_some(page))
    }

    fn fetch_pruned_page(&self, position: Position) -> io::Result<EntryPage> {
        let stripe = (self.runtime.block_on(self.handle.read_stripe(position)))
            .ok_or_else(|| io::Error::other("the peers have not supplied its stripe"))?;
        let log = self.handle.get_log_reader().with_old_stripes(vec![stripe]);
        self.read_page(&log, position).map_err(io::Error::other)
    }

    fn read_page(&self, log: &LogReader, position: Position) -> Result<EntryPage, StoreError> {
        let stripe_entry_count = self.handle.get_federation().get_parameters().stripe_entry_count;
        let positions = position..=Position(position.0.next_multiple_of(stripe_entry_count));
        let certificate = log.get_head().map(|head| head.certificate.clone());
        crate::api::read_page(log, certificate, positions, MAX_STRIPE_PAGE_BYTES)
    }

    fn write_chain(&self, listing: &mut Listing) -> io::Result<()> {
        let (chain, store) = (self.handle.get_chain(), &listing.store.objects);
        let number = Some(chain.get_latest_configuration().number);
        if listing.chain_number.is_none() {
            let genesis = std::fs::read(self.home.get_genesis_path())?;
            copy_object(&genesis[..], store, GENESIS_NAME)?;
        }
        if listing.chain_number != number {
            let reply = ConfigurationsReply::from(&*chain);
            copy_object(&serde_json::to_vec(&reply)?[..], store, CHAIN_NAME)?;
            listing.chain_number = number;
        }
        Ok(())
    }

    /// Returns whether the store has the proof of every ended day.
    fn write_day_proofs(&self, listing: &mut Listing) -> io::Result<bool> {
        let (log, day_count) = (self.handle.get_log_reader(), self.handle.get_label().day.0);
        for day in (0..day_count).map(Day) {
            if !listing.days.contains(&day)
                && let Some(proof) =
                    log.read_day_record(DayRecordKey::Proof(day)).map_err(io::Error::other)?
            {
                copy_object(
                    &proof[..],
                    &listing.store.objects,
                    &format!("{DAY_PROOF_PREFIX}{day}"),
                )?;
                listing.days.insert(day);
            }
        }
        Ok(listing.days.len() >= day_count as usize)
    }
}

/// A body at one of `missing_positions` may arrive at any time, and its segment is then exported again.
fn compute_revision(
    withheld_targets: &BTreeSet<ErasureTarget>,
    missing_positions: &[Position],
) -> u64 {
    if withheld_targets.is_empty() && missing_positions.is_empty() {
        return 0;
    }
    let digest = Digest::compute_blake3(&encode(&(withheld_targets, missing_positions)));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}
