# fixtest1-01: a write of several day records counted as one stalled fsync

**Found by** an independent test of the fix of core2-01, by a model. With fsyncs of 1 s, a `current` server reported `disk_stalled` and held submissions while it stored missed proofs.

**Cause.** The stall detector timed the whole job, which makes six or more fsyncs.

**Fix.** The store returns the write as steps of one fsync each, and the detector counts from the end of the last one.

**Tests.** `write_of_day_records_has_one_fsync_in_each_step_and_is_durable_after_the_last` and the detector's unit test cover the two parts. Only the case on processes covers their connection.

**Rerun.** One run each: 16 of 99 samples of the `current` server had that cause before, and 0 of 103 now.

**Cost.** None.
