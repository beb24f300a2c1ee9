# fixtest23-04: signers of 0.2.0 without `signed-plan.bin` joined a refused epoch

- **Found by:** an independent test of the fixes to resumes and `cluster`, by a model.
- **How it showed:** as fixtest16-02 (b), with two homes rebuilt from the documented backup. Their `finish` refused, but they started: 19 and 42 void receipts.
- **Cause:** the refusal to start required `signed-plan.bin`, which the backup lacks.
- **Fix:** that condition is removed.
- **Test:** `signers_of_the_previous_release_join_no_refused_epoch_after_losing_their_signed_plans`. In `servers_that_have_finished_with_the_previous_release_start_without_the_first_block`, the absent server now repeats `finish`.
- **Cost:** the `finish` of 0.2.0 leaves the same files on a lagging server. If that server is upgraded before it has the epoch's first block, it needs another `finish`, or `follow`, with `--discard-after`.
- **Limit:** a signer of 0.2.0 that has lost its write-ahead log still starts in the signed epoch, as in fixtest16-02.
