# K22: the payload store keeps batches that are never ordered

**Open.** Known from the design of `write_payload_once`, and shown on processes by an independent test of storage, by a model: one `batch-for-one` liar left 44 and 68 MB more on one honest server within 20 s.

**Cause.** A batch must be durable before it is acknowledged, so it enters the append-only store before anybody knows whether a commit will order it.

**Why it is not fixed.** No fix was attempted. Freeing a batch needs durable knowledge that no entry refers to it, also across restarts and repairs, and a mistake there destroys saved events.
The setting is off by default, except in development clusters of 16 servers or more. The author rate bounds the growth to `f a`, which is 5.3 MB/s at 400 servers.

**Test.** `batches_that_are_never_ordered_leave_the_disk_after_their_rounds` is expected to fail.
