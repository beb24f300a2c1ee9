//! Looks up many events at once, of which most are usually new.

use super::LogReader;
use rampart_core::ledger::{PREFETCHED_EVENT_COUNT, StoreError};
use rampart_types::{Entry, EventId, Position};

impl LogReader {
    /// Returns [`Self::find_event`] for each of `keys`, which are events' IDs and expiry positions.
    pub fn find_events(
        &self,
        keys: &[(EventId, Position)],
    ) -> impl Iterator<Item = Result<Option<Entry>, StoreError>> {
        let first_position = self.get_first_position();
        let probe_chunk = |keys: &[(EventId, Position)]| {
            let build_query =
                |&(id, expiry): &(_, Position)| (id, expiry - self.log.replay_window..=expiry);
            let queries: Vec<_> = keys.iter().map(build_query).collect();
            self.log.ids.probe_filters(&queries).into_iter().zip(queries)
        };
        let probes = keys.chunks(PREFETCHED_EVENT_COUNT).flat_map(probe_chunk);
        probes.map(move |(may_exist, (id, positions))| match may_exist {
            true => self.find_entry_among(&id, positions),
            false => self.check_indexed(*positions.start(), first_position).map(|()| None),
        })
    }
}
