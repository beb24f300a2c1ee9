# store-19: a replay loaded all decoded history into memory

Fixed. An independent test by a model found it: without `index-manifest`, an archive's start needed 440 MiB for a log of 169 MiB.

**Cause.** A replayed block ends at a certificate. Segments that were decoded from shards have none, so all of them formed one block.

**Fix.** If consecutive segments without a certificate exceed `flush_bytes`, the replay starts at the oldest [sealed](seed-12-replay-from-an-unsealed-snapshot.md) snapshot, as on a pruning server. The backfill then verifies and attaches them one at a time.
The start reads this from the segments, so it also covers directories that 0.4.0 wrote.

With sealed snapshots alone the script failed again. The first guess, that no sealed snapshot followed the last segment without a certificate, was wrong: the cause was [segment-01](segment-01-restart-joins-two-segments.md).

**Test.** `derived_files::an_archive_with_decoded_segments_replays_from_a_snapshot_and_attaches_them_again`.

**Cost.** After such a start, lookups of old events get `history_pruned` until the backfill ends. **Left:** if all snapshots are lost too, the replay still reads one block.
