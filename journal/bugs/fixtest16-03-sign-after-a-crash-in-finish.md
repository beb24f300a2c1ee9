# fixtest16-03: `sign` after a crash in `finish` replaced an intact signature

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** the other servers' `finish` then refused falsely.
- **Cause:** since the fix of ops6-06, a server between the epoch and its first block counts as lost.
- **Fix:** in the epoch, `sign` only repeats the state in its earlier file.
- **Test:** `a_signer_stays_intact_after_a_crash_in_finish`.
- **Cost:** none.
- **Rerun:** the script of the find holds.
