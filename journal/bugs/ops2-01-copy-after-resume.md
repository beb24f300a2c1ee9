# ops2-01: a copy from before the first start of an epoch was not detected

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three of four homes were restored from `cp -a` copies of before or just after a resume. They issued second receipts for three positions.
- **Cause:** a stamp of an earlier epoch was ignored, and `finish` wrote none.
- **Fix:** stamps have no epoch, and every step of a resume renews those of an original. `finish` accepts a copy as the original only under the rule of [fix-resume-01](fix-resume-01-empty-disk-passes-for-intact.md), and only if it was not copied again since its export.
- **Tests:** `lost_disks::files_from_before_the_first_start_of_an_epoch_are_detected_as_copies`, which failed before, and `the_id_of_data_outlasts_a_restart_but_no_rollback`.
- **Cost:** a home that is moved between `export` and the first start waits like any other copy.
- **The first case, rerun:** holds in both variants.
