# release-02: admitted events exceed 5 s when the disk or CPU time is the limit (open)

`benchmarks/overload.py` gave a p99 of 6.7 to 8.7 s for the disk and 4.4 to 6.1 s for CPU time, in three runs each on Zen 3. `7e359d8` had 4.8 and 5.2 s on Zen 5.
It is not traced. Format 5 writes each event twice, which is the first suspect for the disk.

`slow_disks::servers_admit_only_what_their_disks_store_in_5_seconds` is expected to fail. It gives each thread of four simulated servers 333 KB/s of writes, and steps up from a tenth of the load.

| Events a second, for 8 s | Refused | p99 |
|---|---|---|
| 500 | None | 1.1 s |
| 2,000 | 32% | 13 s |
| 5,000 | 6% | Over half are not served 20 s after the end |

So the higher overload is refused less. A guess, from reading: admission counts an event as drained once a batch holds it, and a slow group commit lengthens the rounds, which enlarges the next batch and the queue's period.
K29 has the tests for CPU time.
