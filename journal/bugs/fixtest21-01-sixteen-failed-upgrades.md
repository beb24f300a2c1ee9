# fixtest21-01: `cluster up` failed for good after 16 failed upgrades

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** `sign` had failed on two of four homes each time. The repair of that fault did not help.
- **Cause:** since fixtest19-02, each attempt uses an epoch, and a signer skips only 16 without a confirmation.
- **Fix:** `cluster up` confirms the epoch above all that its homes have used.
- **Test:** `cluster_up_upgrades_after_more_than_16_failed_attempts`.
- **Cost:** none.
- **Rerun:** the script of the find holds.
