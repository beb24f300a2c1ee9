# ops2-05: a repeated `finish` took a disk without its write-ahead log for intact

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** after a resume, `f + 1` servers lost `epoch.json` and both logs, and kept the rest of `data/`. They repeated `finish`, signed at once, and forked the log.
- **Cause:** the evidence that `data/` is older than the plan ([fix-resume-01](fix-resume-01-empty-disk-passes-for-intact.md)) stayed valid after its use. Only the lost files showed that the server had entered the epoch.
- **Fix:** `data/id.json` records the entered epoch before `epoch.json` does. `finish` clears the mark of a lost disk only for a later epoch. A loss of that file also loses the ID that the plan lists.
- **Rejected on paper:** deleting `signed-epoch`, which a repeated `sign` writes again.
- **Test:** `restored_homes::a_disk_that_has_lost_its_write_ahead_log_does_not_enter_its_epoch_again_as_intact`, which failed before.
- **Cost:** one more synced file in `finish`.
