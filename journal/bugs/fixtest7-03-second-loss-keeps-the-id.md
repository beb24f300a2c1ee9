# fixtest7-03: a second loss that kept `id.json` let a resume void receipts

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** as [fixtest3-03](fixtest3-03-outdated-loss-report.md), but the server lost only its two logs. `finish` gave no refusal, and 100 positions got a second receipt.
- **Cause:** `finish` accepted the export of an intact server in place of its signature, if the lost disks had exported as lost and kept their IDs. But only a signature ends signing. The same receipts were void if the intact server alone exported early and ran on.
- **Fix:** that exception is deleted. `finish` counts only signers and its own server.
- **Failed attempt:** counting server starts in `id.json`, which cannot show that the absent server has run.
- **Tests:** `an_export_that_reports_a_loss_is_outdated_by_a_start_on_the_same_data`, `an_export_of_an_absent_server_that_has_run_since_does_not_replace_its_signature`. `a_server_that_lacks_only_empty_commits_plans_no_log_without_the_later_ones` relied on the exception; it now expects the refusal, and the resume after that server has signed.
- **The first case, rerun:** holds.
- **Cost:** with at most `f` intact signers, `finish` needs the signatures of all servers, or `--discard-after`.
