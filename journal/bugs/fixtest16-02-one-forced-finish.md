# fixtest16-02: one forced `finish` drew the refusing servers into its epoch

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** 20 void receipts. (a) An export from before the loss let `plan` and `sign` pass, and the servers whose `finish` refused ran `follow`. (b) Signers of 0.2.0 joined by their next start.
- **Cause:** neither way into an epoch checks its plan.
- **Fix of (a):** a signer of that epoch's plan follows it only with `--discard-after`.
- **Test:** `a_signer_follows_the_epoch_whose_finish_has_refused_only_on_demand`. The tests' `follow_epoch` now gives that confirmation. Their checks of receipts are unchanged.
- **Open, (b):** the `sign` of 0.2.0 has written the new epoch to `epoch.json`. A server that has run in the epoch and lost its log has the same file, and must start. No rule that separates them by their write-ahead logs was built. Receipts are promised only if every intact server takes part, and the case needs more than `f` lost disks, an absent server, an upgrade in the middle of the resume, and one operator's consent.
- **Expected failure:** `signers_of_the_previous_release_join_no_epoch_whose_finish_has_refused`.
- **Cost:** one more confirmation where the files of an attempt are lost.
- **Rerun:** the script of (a) ends at the refusal of `follow`.
