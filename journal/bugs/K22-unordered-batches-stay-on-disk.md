# K22: the payload store keeps batches that are never ordered

**Known from** the design of `write_payload_once`, and shown on processes by an independent test of storage, by a model: one `batch-for-one` liar left 44 and 68 MB more on one honest server within 20 s.

**Cause.** A batch must be durable before it is acknowledged, so it enters the append-only store before anybody knows whether a commit will order it.

**Fix.** A frame gets an offset only from a batch that the store still has in memory. A batch that is released without a reference therefore never gets one, and that needs no durable record.
Its whole pages are deallocated once the group that prunes its segment of the write-ahead log is durable. The one other source of offsets, a detached frame, pins its bytes first.
What cannot be freed is counted, and above 8 MiB and a sixteenth of the log's growth, batches stay in the write-ahead log.

**Fix for restarts.** A start forgot which batches of the retained rounds had references. It now looks up each of their events in the ID index and reads the frames that this finds.
A batch is freed only if every lookup and read succeeds, and no frame overlaps it. A mistake would destroy saved events, so a start frees nothing if a frame may be outside the index.
A second reading, by a model, found two such cases that the first version missed: an incomplete last block, and the files that a resume archives.

**Still open.** A start with a torn or damaged log, a damaged index, or detached or archived files keeps the unordered batches of its retained rounds. So does a crash between a batch and its group,
or between a pruning and its `fallocate`. The loss grows with those faults, and no longer with time or restarts.

| Option, on paper | Why not |
|---|---|
| Collect the references during the start's replay | It covers only batches that follow the snapshot. Frames before it can refer to the others |
| Scan the log backwards | No frame says how long the store was when it was written, so the scan has no end before the first segment |
| Store the log's offset in each group, and scan from there | Changes the format of the write-ahead log. A repair moves frames, and a corrupt or truncated one hides its references |
| Free them at a shutdown | The write-ahead log still needs them, and a crash skips it |

**Tests.** `batches_that_are_never_ordered_leave_the_disk_after_their_rounds` now counts allocated pages, not file lengths. The three tests behind it in `shared_payloads.rs` cover the bound and the pin.
`unordered_batches_of_the_last_rounds_before_a_restart_leave_the_disk` covers restarts, and the tests `a_restart_*` cover what must stay.
`unordered_batches_leave_the_disk_after_a_restart_with_a_torn_log` is expected to fail.

**Second reading, by a model.** The changed test keeps its bound, and the fixtures' unlimited `max_unreferenced_payload_bytes` keeps earlier tests on the paths that they had. No test had called `fallocate`;
`deallocation_clears_only_its_range_and_keeps_the_length` does. The pin had a race: it was clamped to the store's length, so a batch that was appended between the pin and the read
could get a reference without one. Such a frame now supplies no offsets. The window has no disk operation at which a test could stop, so that change has no test.

**Rerun.** With allocated blocks counted, after further rounds, one run each: the liar left 69.6 MB more on one server on `d7558e2`, and 0.2 MB now. All audits pass. A later run, with the fix for restarts, left 0.1 MB.

**Cost.** One `fallocate` for each range of unordered batches, on the write-ahead log's thread; not timed. Many duplicates make a server write events twice, as without the setting. A start makes one lookup for each event of an unordered batch, and reads one frame for each ordered one; not timed. No format change.
