# fixtest14-03: heavily damaged blocks of 0.2.0 assembled slowly

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** each of four servers lost up to 25 ranges of 64 KiB in one block of 0.2.0. The assembly took 5.4 to 23.6 s, and 3.7 to 8.8 s before old frame headers counted as unproven.
- **Cause:** one of three attempts fetched the kept frames again even while the others made progress. If such an attempt completed the set of kept frames, the set was discarded as wrong, although no attempt had used it.
- **Fix:** kept frames are ignored only after an attempt without a new one, and discarded only after an attempt that used them.
- **Test:** `complete_kept_frames_are_discarded_only_after_an_attempt_has_used_them` fails without the fix.
- **Rerun:** three cases took 5.8, 10.1 and 9.7 s instead of 5.8, 23.8 and 13.1 s.
- **Cost:** none. Frames with unproven headers are still sent as damaged copies, so such blocks remain slower than those of format version 4; see [fixtest14-02](fixtest14-02-isolated-entries.md).
