# core5-01: the rebuild of the ID index waited 2 s for each corrupt frame

- **Found by:** an independent test of the core, by a model.
- **How it showed:** with a damaged ID index and a damaged region of the log, a `current` server answered lookups with 503 for minutes.
- **Cause:** the rebuild stopped at the first corrupt frame, so the ledger learned of one frame at a time. The next try followed the idle timeout of 2 s.
- **Fix:** the rebuild's scan continues, up to the limit on remembered corrupt frames. A repair wakes the maintenance thread.
- **Test:** `index_rebuild_lists_all_corrupt_frames_of_a_step_at_once`.
- **Rerun:** the original script was lost, so the case was written again: four processes, 256,000 entries, and a zeroed ID index and 4 MiB of log on a running server. Before the fix, a lookup still failed after 43 s, with 22 frames repaired. With it, the lookup succeeded after 1.3 s and 369 frames.
- **Cost:** none without damage.
