# fixtest3-03: an outdated report of a lost disk let a resume void receipts

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a server exported as lost, recovered, certified more and lost its disk again. `finish` of the old plan gave no refusal, and 100 positions got a second receipt.
- **Cause:** the first fix of [fix-resume-03](fix-resume-03-lost-disks-pass-for-intact.md) assumed that a server which exports as lost signs nothing afterwards.
- **Fix:** `finish` counts only signers. A first fix, which trusted the export of an unchanged `data/`, [was incomplete](fixtest7-03-second-loss-keeps-the-id.md).
- **Test:** `an_export_that_reports_a_loss_does_not_rule_out_later_certificates`.
- **The first case, rerun:** holds.
- **Cost:** none beyond the refusal.
