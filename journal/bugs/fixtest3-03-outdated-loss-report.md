# fixtest3-03: an outdated report of a lost disk let a resume void receipts

- **Found by:** an independent test of this round's fixes, by a model.
- **How it showed:** a server exported as lost, recovered, certified more and lost its disk again. `finish` of the old plan gave no refusal, and 100 positions got a second receipt.
- **Cause:** the first fix of [fix-resume-03](fix-resume-03-lost-disks-pass-for-intact.md) assumed that a server which exports as lost signs nothing afterwards.
- **Fix:** that exception is deleted. In `finish`, only signers and the own server count as present.
- **Test:** `an_export_that_reports_a_loss_does_not_rule_out_later_certificates`.
- **Cost:** if at most `f` signers are intact, `finish` needs further signatures or `--discard-after`, even if all servers have exported.
