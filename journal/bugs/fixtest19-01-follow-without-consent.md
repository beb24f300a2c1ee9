# fixtest19-01: a server still followed an epoch whose `finish` had refused

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** 20 void receipts, if the server had since signed a later plan, or had signed with 0.2.0.
- **Cause:** the fix of fixtest16-02 looked only at the last signed plan.
- **Fix:** every change to an epoch beyond the stored log needs `--discard-after`, whatever the server has signed.
- **Tests:** `a_signer_follows_the_epoch_whose_finish_has_refused_only_on_demand` and `finish_checks_the_plan_on_a_signer_of_the_previous_release`.
- **Cost:** servers that have not signed confirm too.
- **Rerun:** the script of the find holds.
