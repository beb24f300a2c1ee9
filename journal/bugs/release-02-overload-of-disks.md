# release-02: admitted events exceed 5 s when the disk or CPU time is the limit (open)

`benchmarks/overload.py` gave a p99 of 6.7 to 8.7 s for the disk and 4.4 to 6.1 s for CPU time, in three runs each on Zen 3. `7e359d8` had 4.8 and 5.2 s on Zen 5.
Those runs are not traced. Format 5 writes each event twice, which is the first suspect for the disk.

`slow_disks::servers_admit_only_what_their_disks_store_in_5_seconds` is expected to fail. It gives each thread of four simulated servers 333 KB/s of writes, and steps up from a tenth of the load.

| Events a second, for 8 s | Refused | p99 |
|---|---|---|
| 500 | None | 1.1 s |
| 2,000 | 32% | 13 s |
| 5,000 | 6% | Over half are not served 20 s after the end |

## Cause in the simulator

The storage window starts at what the link rate of genesis carries in 90 short rounds, and shrinks only once a batch is late. That takes about 3 s, because its clock stops while commits pause.
By then a server has admitted more than this disk writes in 5 s. At 5,000 events a second, one round then lasts 11 s. Admission takes that for a pause, so its allowance grows at a drain rate that only filled the window: to 14 MB.

## Tried

The window also counted as congested while group commits were outstanding for a share of the time, and rounds were longer than a limit.

| Share; limit | p99 at 2,000 events/s | At 5,000 |
|---|---|---|
| Unchanged | 12.9 s | Infinite |
| 90%; 150 ms | 12.1 s | 24.9 s |
| 70%; 200 ms | 10.7 s | Infinite |
| 70%; 100 ms | 7.2 s | 6.7 s |

None meets 5 s, and none was kept. The last also describes every disk with an fsync of 100 ms and ample throughput, whose window it would shrink for good (by reading).
A fix needs the disk's throughput apart from its latency, which the machine does not measure. K29 has the tests for CPU time.
