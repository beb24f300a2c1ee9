# ops-34: `signed-plan.bin` kept erased bodies

- **Found by:** an independent test by a model.
- **Symptom:** after a resume whose plan had commits beyond the stored logs, every signer's home kept those bodies, although an order was enacted and `erase` reported success.
- **Cause:** the file stores the batches that reproduce the planned log, and nothing rewrote it.
- **Fix:** once any body is erased and a commit after the plan is certified, the server rewrites the file without its batches. `erase` does so on a stopped server, and warns if the plan is still needed. The checkpoint stays, because later steps compare it. Without an erasure the batches stay too, since they can still help after more than `f` lost disks.
- **Test:** `an_erasure_removes_the_body_from_the_signed_plan_which_a_later_resume_still_reads`.
- **Cost:** one read of the file in each run with an erasure. The format is unchanged.
