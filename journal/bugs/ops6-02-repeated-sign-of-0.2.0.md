# ops6-02: the advice to repeat `sign` could not help a signer of 0.2.0

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** such a signer always signed as lost. After an interrupted `cluster up` of 0.2.0 with one short log, the new `cluster up` failed at every call.
- **Cause:** the fix of ops5-01. Its test shortened only the files, and left homes that the new `sign` had written. The `sign` of 0.2.0 discards the write-ahead log, so nothing shows afterwards whether the disk was intact.
- **Fix:** `cluster up` first copies the longest log, so that every server signs. The false advice is gone, and the changelog has the real upgrade step.
- **Tests:** `cluster_up_completes_an_attempt_of_the_previous_release_with_a_short_log`. `files_of_version_1_complete_a_resume` again uses only files of version 1, now with homes as 0.2.0 leaves them, and with all four signers.
- **Cost:** an attempt that 0.2.0 has signed without an absent server needs that server, or `--discard-after`.
- **Rerun:** the original script holds for `cluster up`.
