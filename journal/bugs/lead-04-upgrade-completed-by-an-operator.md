# lead-04: `cluster up` repeated an upgrade that an operator had completed

- **Found by:** an independent test of the fixes, by a model, as a lead.
- **How it showed:** `cluster up` was killed during an upgrade from 0.1.0, and the operator ran the steps of a resume. The next `cluster up` ran another one.
- **Cause:** the upgrade's directory alone marked it as open.
- **Fix:** `cluster up` only removes that directory if every server has a log and has entered one epoch, and one log ends in that epoch.
- **Test:** `cluster_up_does_not_repeat_an_upgrade_that_an_operator_has_completed` fails without the fix.
- **Rerun:** the cluster starts without a second resume. **Cost:** none.
