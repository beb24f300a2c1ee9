//! Spreads the vertices that one peer alone has referenced (V6).
//!
//! If `f` authors send their vertices to one honest server, all `2f` others need them from it. So each
//! requests another slice from that server first, and the other slices from its nearby peers.

use crate::Timestamp;
use crate::consensus::common::View;
use rampart_types::{Committee, ServerIndex, ServerSet};

/// The limit on the slices of a round. Each doubling costs another exchange between nearby peers.
const MAX_SLICE_COUNT: usize = 8;
/// The fewest of `f` authors in one slice. With fewer, the source needs less time for all requests than
/// an exchange takes (`journal/sole-holder.md`).
const MIN_SLICE_SIZE: usize = 16;
/// The repair intervals between the requests for two slices from their source.
const SLICE_INTERVAL_COUNT: u32 = 2;

/// The slots of one round whose request to their source is deferred.
#[derive(Default)]
pub(super) struct DeferredSlices {
    authors: ServerSet,
    /// When the first slices reach the nearby peers, and when the last one has been overdue for as long.
    period: std::ops::Range<Timestamp>,
    /// The number of references to many missing slots. Each requests the next slice at once.
    reference_count: usize,
}

impl DeferredSlices {
    /// Returns when each of the `missing` parents of a vertex of `source` is requested, from `due_at` on.
    pub fn schedule_requests(
        &mut self,
        view: &View,
        source: ServerIndex,
        missing: ServerSet,
        due_at: Timestamp,
    ) -> impl Fn(ServerIndex) -> Timestamp + use<> {
        let committee = view.get_committee();
        let mut slice_count = count_slices(committee);
        let round_trip = view.peers.get_bounded_round_trip(source);
        let step = view.timing.get_repair_interval() * SLICE_INTERVAL_COUNT;
        let first_index = view.context.own_index.as_usize() + self.reference_count;
        // A distant server would pay a long round trip for each exchange, and a quorum may need it.
        let count_nearby_peers = || {
            let peers = view.peers.get_reachable().iter();
            peers.filter(|it| view.peers.get_round_trip(*it) <= step).count()
        };
        if missing.len() <= committee.get_max_faulty() / 4 {
            slice_count = 1;
        } else if self.reference_count + 1 >= slice_count || count_nearby_peers() < slice_count {
            (slice_count, self.authors) = (1, ServerSet::EMPTY);
        } else {
            if self.reference_count == 0 {
                let start = due_at + round_trip;
                self.period = start..start + step * 2 * slice_count as u32;
            }
            self.reference_count += 1;
            self.authors |= missing;
        }
        move |author| match (author.as_usize() + first_index) % slice_count {
            0 => due_at,
            index => due_at + round_trip + step * index as u32,
        }
    }

    /// Returns the authors with a deferred request at `now`.
    pub fn get_authors(&self, now: Timestamp) -> ServerSet {
        if now < self.period.end { self.authors } else { ServerSet::EMPTY }
    }

    /// Returns the time from which nearby peers can have other slices.
    pub fn get_exchange_start(&self) -> Timestamp {
        self.period.start
    }
}

/// Returns the number of slices into which the missing vertices of a round are divided.
pub fn count_slices(committee: Committee) -> usize {
    (committee.get_max_faulty() / MIN_SLICE_SIZE).clamp(1, MAX_SLICE_COUNT)
}
