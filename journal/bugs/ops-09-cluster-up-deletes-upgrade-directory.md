# ops-09: `cluster up` deleted a user's `upgrade/` directory

- **Found by:** a reading of the code, by a model.
- **How it showed:** the upgrade of a 0.1.0 cluster overwrote files in an existing `upgrade/`, and then removed it.
- **Cause:** the name of the temporary directory was one that users choose too.
- **Fix:** the files go to `.rampart-upgrade/`. A valid plan in `upgrade/`, which an interrupted upgrade by 0.2.0 leaves, is completed and not deleted.
- **Tests:** `upgrade::cluster_up_keeps_a_directory_named_upgrade` and `cluster_up_completes_an_attempt_in_upgrade_and_keeps_its_files`. Both failed before.
- **Cost:** none.
