# fixtest5-01: a downgrade took the write-ahead log for corrupt

Found by an independent test of the fixes, by a model. After twins, a return to `3138a72` left all honest servers with `too_many_lost_disks`, also on the new program.

**Cause.** The fix of K15 added a record to the write-ahead log, and `data/` kept version 3.

**Fix.** `data/` is version 4, so the old program refuses it and changes nothing.

**Test.** `version_3_directory_opens_with_every_entry_and_without_a_rebuild` checks the version before and after a start.

**Cost.** The upgrade cannot be undone.
