# fixtest27-02: `cluster up` refused a safe upgrade if a quorum of logs had one corrupt entry each

- **Found by:** an independent test of the fix of fixtest23-01, by a model.
- **Cause:** the guard took a log with repairable damage for a missing one.
- **Fix:** it counts directories with files, and then [intact disks](fixtest27-01-upgrade-over-lost-disks.md).
- **Test:** `cluster_up_upgrades_if_a_quorum_has_a_corrupt_first_block`.
- **Cost:** none.
- **Rerun:** it upgrades, and all 117 receipts verify.
