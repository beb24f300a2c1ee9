# ops5-01, ops5-03: whoever relayed a resume's files could switch off the refusal

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** two of four servers had lost their disks, and the only intact signer of 20 receipts was absent. A relay without a key cleared one byte in each of their files. All steps succeeded, and the receipts were void.
- **Causes:** no signature covered a signer's disk state, and a file without it counted as intact. And (ops5-03) only the first `q` shares were verified, so a forged or stale file made an absent server count as a signer.
- **Fix:** an intact signer also signs that statement for the plan, and every other signer counts as lost. Every share is verified. Exports stay unsigned: an altered one can let `plan` and `sign` pass, but not `finish`.
- **Tests:** `a_relay_cannot_make_a_lost_disk_count_as_intact` and `an_invalid_signature_beyond_the_quorum_does_not_count_for_an_absent_server`. `files_of_version_1_complete_a_resume` now expects a refusal until `f + 1` signers have signed again, because such a file is also what a relay can forge.
- **Cost:** the files of a resume are version 4. `finish` makes two signature checks for each signer. With signatures of earlier versions, signers sign again, and a server that missed the resume needs `--discard-after`.
- **Rerun:** the case holds on real processes, in an independent test by a model.
