# fixtest3-03: an outdated report of a lost disk let a resume void receipts

- **Found by:** an independent test of this round's fixes, by a model.
- **How it showed:** a server exported as lost, recovered, certified more and lost its disk again. `finish` of the old plan gave no refusal, and 100 positions got a second receipt.
- **Cause:** the first fix of [fix-resume-03](fix-resume-03-lost-disks-pass-for-intact.md) assumed that a server which exports as lost signs nothing afterwards.
- **Fix:** a signature says whether the plan lists the signer's present `data/`. Only then does the loss in its export count.
- **Failed attempt:** counting signers only. It refused the resume of `a_server_that_lacks_only_empty_commits_plans_no_log_without_the_later_ones`, in which an intact server exports and does not sign.
- **Test:** `an_export_that_reports_a_loss_does_not_rule_out_later_certificates`.
- **The first case, rerun:** holds.
- **Cost:** none beyond the refusal.
