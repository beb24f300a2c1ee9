# ops5-02: one faulty member's file made `plan` fail on every server

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** an empty `signature-3.bin` made `plan` ask for a new directory, in every directory. And a member that had privately completed an abandoned attempt made `plan` ask for a `finish` that lacked its signature.
- **Causes:** `plan` tested only whether such a file exists. `finish` did not use the certificate in that member's export.
- **Fix:** `plan` refuses only for a valid signature of the plan in its directory. `finish` also takes the quorum signature from an export. The refusals still count only the signature files.
- **Tests:** `a_file_that_is_no_signature_blocks_no_plan` and `an_export_completes_a_quorum_whose_last_signature_is_withheld`.
- **Cost:** none.
- **Rerun:** the case holds on real processes, in an independent test by a model.
