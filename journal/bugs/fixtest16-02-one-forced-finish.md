# fixtest16-02: one forced `finish` drew the refusing servers into its epoch

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** 20 void receipts. (a) An export from before the loss let `plan` and `sign` pass, and the servers whose `finish` refused ran `follow`. (b) Signers of 0.2.0 joined by their next start.
- **Cause:** neither way into an epoch checks its plan.
- **Fix of (a):** a signer of that epoch's plan follows it only with `--discard-after`.
- **Test:** `a_signer_follows_the_epoch_whose_finish_has_refused_only_on_demand`. The tests' `follow_epoch` now gives that confirmation. Their checks of receipts are unchanged.
- **Fix of (b):** the `sign` of 0.2.0 leaves a state that can be recognized: an `epoch.json` of version 1, an intact write-ahead log of the new epoch without vertices, and a log of an earlier epoch. A server refuses to start in it. The steps treat it as following the log's epoch, so a repeated `sign` keeps the server out, and `follow` needs `--discard-after`.
- **Tests of (b):** `signers_of_the_previous_release_join_no_epoch_whose_finish_has_refused` fails without the fix. `servers_that_have_finished_with_the_previous_release_start_without_the_first_block` has the similar states that must start. The tests' `convert_signer` now writes version 1, as 0.2.0 does.
- **Limit:** a signer that loses its write-ahead log afterwards looks like a server that has run in the epoch, and starts in it. It counts as a lost disk, so it cannot complete a quorum.
- **Cost:** one more confirmation where the files of an attempt are lost. A signer whose `finish` of 0.2.0 stored no first block, and that has not run in the epoch, must repeat `finish`.
- **Rerun:** the scripts of (a) and (b) end at the refusal of `follow`. After (b), a new attempt with the absent server kept every receipt, also if signers had run with 0.2.0, signed again, or lost `data/` again.
