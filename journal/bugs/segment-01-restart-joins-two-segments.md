# segment-01: a restart after a snapshot joined two segments

Fixed. A model found it while tracing why the script of [store-19](store-19-replay-loads-decoded-history.md) failed again. The code is that of 0.4.0.

**How it showed.** A server installed a snapshot, attached older segments, and restarted before its first flush. The entries after the snapshot then moved into the previous segment's file.
Its segments differed from its peers', and no replay could start at that snapshot.

**Cause.** The manifest lists the segments that start up to its tip, or else the first one. Once the backfill had prepended a segment, that dropped the start after the snapshot.

**Fix.** A start adds that boundary whenever the tip is an installed snapshot, so it also reads manifests of 0.4.0. Files that are already joined stay so. No cost.

**Test.** `derived_files::a_joiner_that_restarts_between_its_backfill_and_its_first_flush_has_its_peers_segments`.
