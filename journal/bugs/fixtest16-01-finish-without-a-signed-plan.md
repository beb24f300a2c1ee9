# fixtest16-01: `finish` checked nothing on a signer of 0.2.0 without a readable `signed-plan.bin`

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** 20 receipts became void after one flipped bit, or a restore of the home.
- **Cause:** the fix of ops6-01 recognized such a signer by that file.
- **Fix:** every `finish` checks while the log lacks the epoch's first block.
- **Test:** `finish_checks_the_plan_on_a_signer_of_the_previous_release`.
- **Cost:** such a repetition needs its `--discard-after` again, and no longer counts this server as intact.
- **Rerun:** the script of the find holds.
