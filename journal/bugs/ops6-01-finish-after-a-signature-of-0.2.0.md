# ops6-01: `finish` checked nothing on a server that had signed with 0.2.0

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** 20 receipts became void without a refusal, although the intact server's longer export was in the directory.
- **Cause:** `finish` skips its checks once the server has entered the epoch, so that it can be repeated. The `sign` of 0.2.0 already enters the epoch.
- **Fix:** the checks also run if the stored signed plan is of 0.2.0, which shows in its lack of a source.
- **Rejected:** to check at every repetition. The first run discards the records by which a server counts itself as intact, so a repetition after a crash could refuse. fixtest16-01 then needed it.
- **Test:** `finish_checks_the_plan_on_a_signer_of_the_previous_release`.
- **Cost:** none.
- **Rerun:** the original script holds.
