# check-05: damaged entries were never repaired once all peers had pruned them (fixed)

- **Found by:** the [promise check](../promise-check-0.4.0.md), seed 90, after a partial restore. 2,000 zeroed bytes in the oldest segment of the only archive show it too.
- **Cause:** the repair asked only for the peers' stored entries. It never used the shards, from which the same server could decode them.
- **Effect:** the server answered 503 for those positions and reported `missing_entries`, permanently. Its erasures in that segment waited too. Other servers served the entries.
- **Fix:** after a failed attempt, the repair takes the stripe from the fetcher of old reads.
- **A second cause:** that needs the segment's seal, which the encoder records. A server that had also lost its snapshots encoded from position 1, and stopped at the damage before any seal.
  A corrupt entry now blocks the encoder as a missing body does, so it continues from a peer's snapshot after 8 s.

**Tests:** `pruning::an_archive_decodes_damaged_entries_that_all_peers_have_pruned` and `pruning::an_archive_without_snapshots_*`.
