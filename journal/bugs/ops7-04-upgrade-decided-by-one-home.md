# ops7-04: `cluster up` decided from server 0 alone whether an upgrade is due

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `up` did not complete after another home was restored from before the upgrade, or after a `finish` on server 0 only.
- **Cause:** it read only the epoch of the first home.
- **Fix:** an upgrade is also due if any home has entered an epoch, and another is in epoch 0 with a log of 0.1.0.
- **Test:** `cluster_up_completes_an_upgrade_that_only_the_first_server_has_finished` fails without the fix.
- **Rerun:** both cases hold. **Cost:** such a cluster continues in one more epoch.
