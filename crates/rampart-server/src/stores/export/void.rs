//! Keeps the entries that a resume has voided beside the export, and applies erasures to them.
//!
//! A void segment can be the only copy of entries with receipts. Its pages move to an object
//! `void-FIRST-LAST-DIGEST.gz`, which no reader of the export lists. The digest is that of the
//! contents, so no upload overwrites other entries.

use super::source::{LogSource, ObjectError};
use super::{CHAIN_NAME, MAX_METADATA_BYTES, SegmentReader, SegmentWriter, VOID_PREFIX};
use crate::ServerHandle;
use crate::stores::transfer::{ObjectReader, ObjectSink, copy_object};
use rampart_core::ledger::{ObjectStore, ServedLog, StoreError};
use rampart_types::api::{ConfigurationsReply, EntryPage};
use rampart_types::{Digest, Entry, ErasureTarget, Event, Position, Transition, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::{io, io::Write, sync::Arc};

/// An event ID, or a digest of an account and a body. The second also matches an event that its
/// client has signed again after the resume.
type ErasureKey = [u8; 32];

pub(super) struct VoidObjects {
    handle: ServerHandle,
    /// For each object, once it was read: the sorted hashes of the keys of its erasable bodies. An
    /// erasure therefore downloads only the objects that it affects.
    key_hashes: BTreeMap<String, Option<Vec<u64>>>,
    /// Keyed, so that no order can name an ID with the hash of another key.
    key_hasher: RandomState,
    /// The events whose bodies the server withholds.
    targets: Vec<ErasureTarget>,
    /// The second key of each target that was looked up, unless the log has another event there.
    body_keys: BTreeMap<ErasureTarget, Option<ErasureKey>>,
}

/// An object to copy.
pub(super) struct SourceObject<'a> {
    pub store: &'a Arc<dyn ObjectStore>,
    pub name: &'a str,
    /// Whether the part that the store cannot read counts as damaged.
    pub ignores_read_error: bool,
}

/// Describes the intact pages of an object, without the withheld bodies.
#[derive(Default)]
struct CopySummary {
    page_hasher: blake3::Hasher,
    /// The first and the last position, unless no page is intact.
    positions: Option<(Position, Position)>,
    key_hashes: Vec<u64>,
    has_removed_body: bool,
    is_damaged: bool,
    /// `None` if the log has pruned the root after each page.
    is_in_log: Option<bool>,
}

fn format_digest(digest: blake3::Hash) -> String {
    digest.to_hex()[..32].to_owned()
}

fn compute_body_key(event: &Event) -> ErasureKey {
    Digest::compute_blake3(&encode(&(event.get_header().account, event.get_body_hash()))).0
}

/// Returns the keys of `entry`, if it has a body that an erasure can remove.
fn list_erasure_keys(entry: &Entry) -> Option<[ErasureKey; 2]> {
    let event = entry.get_event().filter(|it| !it.get_body().is_empty())?;
    Some([ErasureTarget::from_entry(entry)?.id.0, compute_body_key(event)])
}

/// Copies the stored chain if it has a change that `transitions` lack. It verifies the void certificates.
pub(super) fn keep_void_chain(
    store: &Arc<dyn ObjectStore>,
    transitions: &[Transition],
) -> io::Result<()> {
    let bytes = store.read_object(CHAIN_NAME, 0..MAX_METADATA_BYTES)?.unwrap_or_default();
    let is_void = serde_json::from_slice(&bytes).is_ok_and(|chain: ConfigurationsReply| {
        let changes = transitions.iter().take(chain.configurations.len()).map(|it| &it.change);
        changes.ne(chain.configurations.iter().map(|it| &it.change))
    });
    if is_void {
        let name =
            format!("{VOID_PREFIX}configurations-{}.json", format_digest(blake3::hash(&bytes)));
        copy_object(&bytes[..], store, &name)?;
    }
    Ok(())
}

impl CopySummary {
    fn format_name(&self) -> Option<String> {
        let (Position(first), Position(last)) = self.positions?;
        let digest = format_digest(self.page_hasher.finalize());
        Some(format!("{VOID_PREFIX}{first:020}-{last:020}-{digest}.gz"))
    }
}

impl VoidObjects {
    pub fn new(handle: &ServerHandle) -> Self {
        let (key_hashes, key_hasher, targets, body_keys) = Default::default();
        Self { handle: handle.clone(), key_hashes, key_hasher, targets, body_keys }
    }

    pub fn refresh_names(&mut self, store: &dyn ObjectStore) -> io::Result<()> {
        let names = store.list_objects(VOID_PREFIX)?.into_iter().filter(|it| it.ends_with(".gz"));
        let mut old_hashes = std::mem::take(&mut self.key_hashes);
        self.key_hashes.extend(names.map(|it| old_hashes.remove_entry(&it).unwrap_or((it, None))));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.key_hashes.is_empty()
    }

    pub fn set_targets(&mut self, targets: Vec<ErasureTarget>) {
        self.targets = targets;
    }

    /// Returns the targets that need [`Self::look_up_target`]. One before all void entries repeats none.
    pub fn list_unknown_targets(&self) -> Vec<ErasureTarget> {
        let parse_position = |name: &String| name.split('-').nth(1)?.parse().ok().map(Position);
        let Some(first_position) = self.key_hashes.keys().find_map(parse_position) else {
            return Vec::new();
        };
        let positions = first_position..=self.handle.get_log_reader().get_log_size();
        let targets = self.targets.iter().filter(|it| positions.contains(&it.position));
        targets.filter(|it| !self.body_keys.contains_key(it)).copied().collect()
    }

    pub fn look_up_target(&mut self, source: &LogSource, target: ErasureTarget) -> io::Result<()> {
        let entry = source.read_entry(target.position)?;
        let event = entry.get_event().filter(|it| it.get_id() == target.id);
        self.body_keys.insert(target, event.map(compute_body_key));
        Ok(())
    }

    fn iter_withheld_keys(&self) -> impl Iterator<Item = ErasureKey> {
        let body_keys = self.targets.iter().filter_map(|it| *self.body_keys.get(it)?);
        self.targets.iter().map(|it| it.id.0).chain(body_keys)
    }

    /// Returns the objects that may have a withheld body.
    pub fn list_affected_names(&self) -> Vec<String> {
        let withheld_hashes =
            Vec::from_iter(self.iter_withheld_keys().map(|key| self.key_hasher.hash_one(key)));
        let is_affected = |hashes: &Option<Vec<u64>>| {
            let has_hash = |hash| hashes.as_ref().is_none_or(|it| it.binary_search(hash).is_ok());
            withheld_hashes.iter().any(has_hash)
        };
        self.key_hashes.iter().filter(|it| is_affected(it.1)).map(|it| it.0.clone()).collect()
    }

    /// Copies the segment `source`, unless the log has all of its intact entries.
    pub fn keep_segment(&mut self, source: &SourceObject) -> io::Result<()> {
        let (_, summary) = self.copy_pages(source, io::sink())?;
        if summary.is_in_log == Some(true) {
            return if summary.is_damaged {
                self.confirm_copy(source, &summary, io::sink()).map(drop)
            } else {
                Ok(())
            };
        }
        if let Some(void_name) = self.store_copy(source, summary)? {
            tracing::warn!(name = source.name, void_name, "kept the void entries of a segment");
        }
        Ok(())
    }

    /// Replaces the void object `source` if it has a withheld body, or damage that may hide one.
    pub fn remove_bodies(&mut self, source: &SourceObject) -> io::Result<()> {
        let (_, summary) = self.copy_pages(source, io::sink())?;
        if !summary.has_removed_body && !summary.is_damaged {
            self.key_hashes.insert(source.name.to_owned(), Some(summary.key_hashes));
        } else if self.store_copy(source, summary)?.as_deref() != Some(source.name) {
            source.store.remove_object(source.name)?;
            self.key_hashes.remove(source.name);
        }
        Ok(())
    }

    /// Returns the name of the new object, or `None` if `source` has no intact page.
    fn store_copy(
        &mut self,
        source: &SourceObject,
        summary: CopySummary,
    ) -> io::Result<Option<String>> {
        let Some(name) = summary.format_name() else {
            return self.confirm_copy(source, &summary, io::sink()).map(|_| None);
        };
        let sink = self.confirm_copy(source, &summary, ObjectSink::create(source.store, &name)?)?;
        // A commit that fails may still have stored the object.
        self.key_hashes.insert(name.clone(), None);
        sink.commit_object()?;
        self.key_hashes.insert(name.clone(), Some(summary.key_hashes));
        Ok(Some(name))
    }

    /// Copies `source` again, and fails unless that yields the pages of `summary`. One faulty read
    /// therefore loses no page.
    fn confirm_copy<W: Write>(
        &self,
        source: &SourceObject,
        summary: &CopySummary,
        sink: W,
    ) -> io::Result<W> {
        let (sink, second_summary) = self.copy_pages(source, sink)?;
        match second_summary.format_name() == summary.format_name() {
            true => Ok(sink),
            false => Err(io::Error::other(format!("two reads of {} differ", source.name))),
        }
    }

    /// Writes the intact pages of `source` to `sink`, without the withheld bodies.
    fn copy_pages<W: Write>(&self, source: &SourceObject, sink: W) -> io::Result<(W, CopySummary)> {
        let (mut summary, mut writer) = (CopySummary::default(), SegmentWriter::new(sink)?);
        let withheld_keys = self.iter_withheld_keys().collect();
        let mut reader = SegmentReader::new(ObjectReader::new(source.store.clone(), source.name));
        let read_error = loop {
            let page = match reader.as_mut().map(SegmentReader::read_page) {
                Ok(Ok(Some(page))) => page,
                Ok(result) => break result.err(),
                Err(_) => break reader.err(),
            };
            match self.filter_page(page, &withheld_keys, &mut summary).map_err(io::Error::other)? {
                Some(page) => writer.append_page(&page)?,
                None => summary.is_damaged = true,
            }
        };
        match read_error.map(ObjectError::from) {
            Some(ObjectError::Unavailable(error)) if !source.ignores_read_error => {
                return Err(error);
            }
            error => summary.is_damaged |= error.is_some(),
        }
        summary.key_hashes.sort_unstable();
        Ok((writer.finish_segment()?, summary))
    }

    /// Records `page` in `summary`, and returns it without the withheld bodies, or `None` if it is damaged.
    fn filter_page(
        &self,
        mut page: EntryPage,
        withheld_keys: &BTreeSet<ErasureKey>,
        summary: &mut CopySummary,
    ) -> Result<Option<EntryPage>, StoreError> {
        let result = page.verify_inclusion(&self.handle.get_federation().id);
        let Ok((mut entries, Some(tree))) = result else { return Ok(None) };
        let last_position = page.first_position + (entries.len() as u64 - 1);
        let first_position = summary.positions.map_or(page.first_position, |it| it.0);
        summary.positions = Some((first_position, last_position));
        // The root after a page covers all earlier pages.
        let is_in_log = self.compare_root(last_position, tree.compute_root(last_position))?;
        summary.is_in_log = is_in_log.or(summary.is_in_log);
        let mut bytes = Vec::new();
        for entry in &mut entries {
            match list_erasure_keys(entry) {
                Some(keys) if keys.iter().any(|it| withheld_keys.contains(it)) => {
                    entry.remove_body();
                    summary.has_removed_body = true;
                }
                Some(keys) => {
                    summary.key_hashes.extend(keys.map(|it| self.key_hasher.hash_one(it)))
                }
                None => {}
            }
            entry.encode_into(&mut bytes);
        }
        page.encoded_entries = bytes.into();
        summary.page_hasher.update(&encode(&page));
        Ok(Some(page))
    }

    /// Returns whether the log has `root` after `position`, or `None` if it has pruned that root.
    fn compare_root(
        &self,
        position: Position,
        root: Option<Digest>,
    ) -> Result<Option<bool>, StoreError> {
        let log = self.handle.get_log_reader();
        if position > log.get_log_size() {
            return Ok(Some(false));
        }
        match log.read_root(position) {
            Err(StoreError::Pruned(_)) => Ok(None),
            own_root => Ok(Some(Some(own_root?) == root)),
        }
    }
}
