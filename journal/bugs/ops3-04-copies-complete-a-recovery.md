# ops3-04: unconfirmed copies completed the recovery of a lost disk

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** of seven servers, three were on copies, one was wiped, two lagged and the intact one was absent. The wiped one recovered from the other five, and exported as intact. A resume voided 100 receipts without a refusal.
- **Cause:** a stale disk counted the replies of copies, and a resume ignored the signing floor.
- **Fix:** those of [ops3-01](ops3-01-copies-of-a-quorum-continue.md) and [fix-resume-03](fix-resume-03-lost-disks-pass-for-intact.md).
- **Tests:** `disk_copies::a_stale_disk_counts_a_copy_only_once_that_is_confirmed`, `restored_homes::a_server_counts_as_lost_in_a_resume_until_commits_have_passed_its_signing_floor`.
- **Cost:** a lost disk waits until the copies among its peers are confirmed.
- **The first case, rerun:** `plan` refuses, and all six servers report `too_many_lost_disks`.
