# fixtest16-06: a refusal of `sign` did not say to collect the exports

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** it told a lost disk to wait for servers that had already exported.
- **Cause and fix:** the message assumed one shared directory. It and the manual now name that step.
- **Test:** `a_signer_follows_the_epoch_whose_finish_has_refused_only_on_demand`.
