# ops6-04: `finish` failed in a directory that it could not write

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** exit code 1 at every repetition under `sudo -u`, although the epoch was installed.
- **Cause:** the fix of fixtest10-02 made `finish` write `finished-INDEX.bin`.
- **Fix:** the step succeeds without that file, and names the failure. The file only ends a refusal on other servers, and one from any server suffices.
- **Test:** `a_server_that_has_missed_the_resume_needs_no_writable_directory`.
- **Cost:** none.
- **Rerun:** the original script holds.
