# Write-ahead log: recycled files

## Problem

Every round waits for one `fdatasync`, and dense runs put 100 or more servers on one disk. Recovery
must also tell a torn tail, which is harmless, from lost durable records, after which a server must
not sign.

## Cost of a group commit

A C program ran 100 threads, each writing and syncing its own file every 100 ms and then evicting the
pages. The ranges cover three alternating runs on a busy 32-core VM. Its ext4 has no journal, so the
cost of a journal commit on append is not measured.

| File | 64 KiB p50 | 512 KiB p50 | 512 KiB p99 | 512 KiB CPU |
|---|---|---|---|---|
| Appended | 0.48 to 0.59 ms | 0.84 to 0.95 ms | 1.7 to 4.5 ms | 460 to 648 µs |
| Preallocated with `fallocate` | 0.34 to 0.51 ms | 0.57 to 0.79 ms | 1.4 to 1.8 ms | 338 to 410 µs |
| Overwritten | 0.28 to 0.43 ms | 0.43 to 0.65 ms | 0.9 to 1.7 ms | 303 to 443 µs |
| Overwritten with `O_DIRECT` | 0.35 to 0.43 ms | 0.50 to 0.77 ms | 1.1 to 2.7 ms | 197 to 303 µs |

Overwriting won, though by less than expected: all four are far below a round. `O_DIRECT` saves about
0.1 ms of CPU on a large group, but not every file system supports it. Writing zeros in advance was
rejected without a test, because 100 servers at peak already write about 1.3 GB/s, the disk's limit.

## Writing ahead

On contended virtual machines a vertex waited 28 ms for its group commit, which held a whole round of batches.
Consensus now hands batches to the log's thread as they accumulate, and that thread makes them durable as groups of
their own. It pauses for twice the duration of each, so that a disk with a slow fsync delays few vertices.

Streaming pages into the open group without an fsync was rejected on paper. The virtual disk has a write-back
cache, so the final flush would still carry all the bytes.

The gain did not show on a disk that writes 1.3 GB/s. 13 servers carried 30,000 events/s with 200 ms rounds, two of them with
steps of 192 KiB and two without, in three runs. Direct I/O and the shares' own group commit were in place by then.

| A round, with two group commits | Steps of 192 KiB | Not written ahead |
|---|---|---|
| Time until both are durable, ms | 5.1, 8.8, 5.3 | 5.8, 7.5, 6.6 |
| CPU of the log's thread, ms | 2.7, 2.5, 2.4 | 1.5, 1.3, 1.4 |
| Wake-ups of the server | 108, 109, 98 | 89, 93, 85 |

So the steps are 512 KiB, which was not timed. That bounds what a vertex waits for on a slower disk or at a higher load,
with one or two more fsyncs a round at peak.

## Recovery

Recycling by rename costs a directory sync a segment, and a list of live files would be a second
thing to sync. So names carry no order, and each group's header describes the whole log: the first
retained group, the group count and the file count. Pruning is then part of the group commit itself.

Three first drafts were wrong on paper:

- Detecting loss by a gap in sequence numbers reports the same old gap at every start. A count of
  intact groups does not.
- Continuing in place after a loss can overwrite the only evidence of it, and then tear. The loss is
  therefore first recorded by an empty group in a new file.
- Searching for groups behind damage would accept a header inside an event body, so headers carry a
  secret salt.

Corruption of the last group still looks like a torn tail. Detecting it needs a second sync a round,
and the question to peers at each start (R2) covers the case.

## The pool after a burst

Recycled files kept their greatest length, and a start read and decoded all of them. Now each rotation truncates every file to twice the longest retained segment,
and the scan skips groups that an intact group has pruned. Truncating to the exact length was rejected, because every `fdatasync` would then write metadata.

Four servers took 650 MB of 16 KiB bodies in 22 s and idled for 40 s. One was then restarted twice, at a load average of about 90. The second row also has format 5; the changes were not measured singly.

| | Pool | Peak memory | Bytes read by the start | First reply | Thread `wal`, per event |
|---|---|---|---|---|---|
| Release 0.3.0 | 596 MB | 741, 746 MiB | 843 MB | 1.28, 0.97 s | 11.5 µs |
| Bounded pool | 4 MB | 68, 64 MiB | 308 MB | 0.13, 0.21 s | 11.4 µs |
