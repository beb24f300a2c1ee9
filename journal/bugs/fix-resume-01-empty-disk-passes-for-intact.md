# fix-resume-01: `resume finish` took an empty `data/` for intact

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** two servers were restored without `data/` from backups taken between `sign` and `finish`. After `finish` they forked the log with a third.
- **Cause:** a regression of the new resume: `finish` trusted files outside `data/` to show that the server had not entered the epoch before.
- **Fix:** `sign` writes the plan's epoch to `data/signed-epoch`, and `export` publishes a random ID of `data/`, which the plan lists. `finish` clears the mark of a lost disk only with both: a `data/` that is older than the plan is older than its epoch.
- **Failed attempt:** `signed-epoch` alone. An empty disk without `epoch.json` that repeated `sign` and `finish` for a running epoch passed for intact. `an_empty_disk_that_repeats_the_steps_of_a_started_epoch_does_not_pass_for_intact` showed that.
- **Test:** `an_empty_disk_beside_files_from_before_finish_does_not_pass_for_intact`. `a_corrupt_signed_plan_blocks_no_step_and_still_binds_its_server` relied on the bug: with three signers wiped before `finish`, it now requires no commit, and then a second resume that keeps every receipt.
- **The first case, rerun:** holds: no commit with two empty disks.
- **Cost:** a lost disk whose export the plan lacks stays lost in the new epoch, until it has recovered from its peers. The resume's files have version 3; versions 1 and 2 are read, and list no ID.
