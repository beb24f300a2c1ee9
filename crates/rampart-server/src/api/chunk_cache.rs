//! Runs of entries encoded as server-sent events, which all subscribers share.

use super::Api;
use super::shares::{Lease, RequestClass};
use bytes::Bytes;
use parking_lot::Mutex;
use rampart_types::api::{ErrorReply, JsonEntry};
use rampart_types::{Entry, Position};
use std::{collections::VecDeque, io::Write, sync::Arc};
use tokio::sync::OnceCell;

/// The size of a chunk's entries in binary. Their JSON is two to five times as long.
const HISTORY_CHUNK_BYTES: usize = 32 << 10;
/// Each chunk takes two thread switches, so a live stream needs larger ones to keep up.
const LIVE_CHUNK_BYTES: usize = 256 << 10;
/// The size in binary of the chunks of one list, if all are full.
const LIST_BYTES: usize = 8 << 20;
const TYPICAL_ENTRY_BYTES: usize = 220;
/// A stream copies whole events up to this size at a time, or one longer event. So a slow reader
/// keeps no chunk in memory.
pub(super) const PIECE_BYTES: usize = 32 << 10;

struct Chunk {
    text: Vec<u8>,
    /// The offset in `text` of each entry's event, and then the length of `text`.
    offsets: Vec<usize>,
    /// Whether it has a pruned stub that is not final. Its body can return without a new body revision.
    has_provisional_stub: bool,
}

/// The most recently started chunks, by first position, oldest first.
#[derive(Default)]
struct ChunkList(Mutex<VecDeque<(Position, Arc<OnceCell<Chunk>>)>>);

/// Live chunks have their own list, so that readers of history cannot evict them.
#[derive(Default)]
pub(super) struct ChunkCache {
    live: ChunkList,
    history: ChunkList,
    /// The [`rampart_storage::LogReader::get_body_revision`] that no cached chunk precedes.
    body_revision: Mutex<u64>,
}

impl ChunkCache {
    /// Returns the cache that the open streams use, or else a new one.
    pub fn acquire(api: &Api) -> Arc<Self> {
        let mut shared_cache = api.chunk_cache.lock();
        let cache = shared_cache.upgrade().unwrap_or_default();
        *shared_cache = Arc::downgrade(&cache);
        cache
    }

    /// Drops all chunks after an erasure or a repair, because they may have other bodies.
    fn drop_outdated_chunks(&self, revision: u64) {
        let mut known_revision = self.body_revision.lock();
        if *known_revision < revision {
            *known_revision = revision;
            [&self.live, &self.history].iter().for_each(|chunks| chunks.0.lock().clear());
        }
    }

    /// Returns the events of at least one entry from the served `position`, and the next position.
    pub async fn read_events(
        &self,
        api: &Api,
        lease: &Arc<Lease>,
        position: Position,
    ) -> Result<(Bytes, Position), ErrorReply> {
        self.drop_outdated_chunks(api.handle.get_log_reader().get_body_revision());
        let (chunks, class, chunk_bytes) = match api.live_window.lock().is_live(position) {
            true => (&self.live, RequestClass::Stream, LIVE_CHUNK_BYTES),
            false => (&self.history, RequestClass::History, HISTORY_CHUNK_BYTES),
        };
        let (first_position, cell) = chunks.find_or_insert(position, LIST_BYTES / chunk_bytes);
        let load_chunk = || {
            let positions = first_position..=api.handle.get_label().committed_position;
            api.read_history(class, lease, chunk_bytes / TYPICAL_ENTRY_BYTES, move |log| {
                let (entries, policy) =
                    (log.read_entries(positions, chunk_bytes)?, log.get_body_policy());
                let has_provisional_stub = first_position < log.get_first_position()
                    && entries.iter().any(|it| policy.is_withheld(it));
                Ok(Chunk { has_provisional_stub, ..encode_chunk(&entries) })
            })
        };
        let chunk = cell.get_or_try_init(load_chunk).await?;
        let offsets = &chunk.offsets[(position.0 - first_position.0) as usize..];
        let entry_count = offsets[2..].partition_point(|end| end - offsets[0] <= PIECE_BYTES) + 1;
        let piece = Bytes::copy_from_slice(&chunk.text[offsets[0]..offsets[entry_count]]);
        Ok((piece, position + entry_count as u64))
    }
}

impl ChunkList {
    fn find_or_insert(
        &self,
        position: Position,
        max_chunk_count: usize,
    ) -> (Position, Arc<OnceCell<Chunk>>) {
        let mut chunks = self.0.lock();
        chunks.retain(|(_, cell)| !cell.get().is_some_and(|chunk| chunk.has_provisional_stub));
        let found_chunk = chunks.iter().rev().find(|(first_position, cell)| {
            let entry_count = cell.get().map_or(1, |chunk| chunk.offsets.len() as u64 - 1);
            (*first_position..*first_position + entry_count).contains(&position)
        });
        found_chunk.cloned().unwrap_or_else(|| {
            if chunks.len() == max_chunk_count {
                chunks.pop_front();
            }
            let chunk = (position, Arc::default());
            chunks.push_back(chunk.clone());
            chunk
        })
    }
}

/// Returns the server-sent events of `entries`, for one subscriber.
pub(super) fn encode_events(entries: &[Entry]) -> Bytes {
    encode_chunk(entries).text.into()
}

fn encode_chunk(entries: &[Entry]) -> Chunk {
    let (mut text, mut offsets) = (Vec::new(), Vec::with_capacity(entries.len() + 1));
    for entry in entries {
        offsets.push(text.len());
        write!(text, "id: {}\ndata: ", entry.position).expect("writing to memory cannot fail");
        super::reply::append_value(&mut text, &JsonEntry::from(entry));
        text.extend(b"\n\n");
    }
    offsets.push(text.len());
    Chunk { text, offsets, has_provisional_stub: false }
}
