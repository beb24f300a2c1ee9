# fix-103: the upgrade from 0.4.0 discarded the log of a recent joiner

- **Found by:** an independent test by a model, of the fix of [segment-01](segment-01-restart-joins-two-segments.md).
- **How it showed:** a server that had joined from a snapshot and restarted once under 0.4.0 started at position 0 after its upgrade.
- **Cause:** that restart had moved the entries after the snapshot into the previous segment's file. The new start always added the boundary, found no record behind it, and abandoned the snapshot.
- **Fix:** it adds the boundary only if that file has records. Otherwise the segments stay joined, as under 0.4.0.
- **Test:** `a_joiner_whose_segments_release_0_4_0_has_joined_keeps_its_log`, on a directory that release 0.4.0 has written. That joiner has all older segments, so without the fix it only abandons its snapshot, which the test asserts.
- **Cost:** none.
