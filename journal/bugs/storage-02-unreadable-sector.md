# storage/02: an unreadable sector failed every start

**Found by** an independent test of storage, by a model. On btrfs, one flipped bit in any of five files halted the server or failed its start.

**Cause.** Only a checksum mismatch counted as corruption. A read error was a storage failure, and only a rewrite clears it.

**Fix.** Unreadable pages read as zeros, which fail their checksums, so the existing repairs run. A write that fails on a partly covered unreadable page clears that page first.
A failed read is repeated once without readahead, so that one sector does not cost a whole folio. In the write-ahead log, zeros could hide the last group and its marker,
so two unreadable pages where a later group could be make the server stale.

**Tests.** `read_errors.rs` and `unreadable_last_group_and_marker_are_reported_once`. The memory disk has unreadable pages, which the simulator draws. All five cases hold at the first start.

**Cost.** Certificates in a cleared page are lost, and the audit reports them.
