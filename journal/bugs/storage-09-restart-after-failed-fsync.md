# storage/09: after a failed fsync on ext4, every start failed

**Found by** an independent test of storage, by a model. Pages whose writeback had failed gave EIO until a remount.

**Cause.** The start assumed that such pages read as old bytes or zeros.

**Fix.** They read as zeros now (storage/02), so they are a torn tail. The write-ahead log truncates a failed group at once, because its unreadable pages would make the server stale,
and servers that share a full pool would become so together.

**Tests.** `unreadable_tail_of_a_failed_fsync_is_a_torn_tail` and `failed_write_leaves_no_pages_that_could_be_unreadable`. The case holds after each of five faults.

**Cost.** None.
