# resume-01: a resume beside a quorum of empty directories voided receipts

- **Found by:** an independent test, by a model.
- **How it showed:** three of four data volumes were unmounted, and every step exited with 0.
- **Cause:** with at most `f` intact disks the steps refused only if a server was absent. Otherwise they printed a warning, on the guess that nothing could be recovered.
- **Fix:** that case needs `--discard-after` too. So does the other branch of a fork, whose certificate the steps now read from `data/halt`.
- **Exception:** the upgrade in `cluster up` has all homes and counts the intact ones itself, including signers of its own interrupted attempt.
- **Tests:** `a_quorum_of_lost_disks_resumes_only_on_demand_although_no_server_is_absent`. Ten tests that resume in these states now pass the option, and keep their checks of the entries.
- **Cost:** copies and damaged logs count as lost, so some resumes that void nothing need the option.
