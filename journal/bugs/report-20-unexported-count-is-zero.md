# report-20: `unexported_segment_count` was 0 while segments were missing (fixed)

- **Found by:** an independent test by a model.
- **Effect:** 0 for a store that could not be opened, and during a backlog of seals.
- **Cause:** the count was that of the last pass's tasks. It was 0 before the first listing, and covered only the seals that the server had recorded.
- **Fix:** the export thread reports the segments that it has verified, and the status subtracts them from the certified `sealed_segment_count`. A segment about which nothing is known therefore counts as unexported.
- **Tests:** `exports::segments_count_as_unexported_while_the_store_cannot_be_opened`, and the test of ops-13.
- **Cost:** during an outage of the store, the count is that of all sealed segments.
