# What a server spends: disk, memory and CPU time, item by item

## Problem

At 400 servers and peak load, a server of 0.4.0 took 0.54 core and 626 MB, from 0.46 core and 216 MB in 0.3.0. It missed T8 and T10 on one machine.
[Earlier passes](server-cost.md) had left flat profiles, so this one first accounted for each part.

"Zen 3" below is a VM with 32 vCPUs and no other work. "Zen 5" is three vCPUs of a VM at a load average of 50 to 80.

## The fixes of 0.5.0

`benchmarks/interfaces.py` in a shortened form, on four servers on Zen 3, in three alternating runs. `1b57bd4d` has the changes below. A comparison without them on Zen 5 was too noisy for small differences.

| | 0.4.0 | `1b57bd4d` |
|---|---|---|
| Cores of an idle server | 0.169, 0.164, 0.153 | 0.144, 0.149, 0.139 |
| One JSON submission, median ms | 54, 45, 45 | 48, 42, 44 |
| 4,096 events in bulk, median ms | 126, 112, 113 | 113, 107, 114 |
| Cores of a server at 100,000 events/s | 3.18, 3.14, 3.18 | 3.26, 3.34, 3.20 |
| A JSON page of 10,000, median ms | 16.8, 17.5, 18.4 | 18.5, 18.6, 20.9 |
| `/v1/status`, median ms | 0.7, 1.0, 1.1 | 1.4, 1.7, 1.2 |
| Seconds from a restart until `current` | 0.52, 0.52, 0.55 | 0.47, 0.42, 0.41 |

The status [derived keys](bugs/cost-01-status-derives-keys.md), which a later commit fixes. The two rows above it are 1 to 14% worse in every pair, and were not traced.

## The disk

System calls of one of four servers over 36 s, at 30,000 events/s of about 210 B and 5 rounds a second:

| File | Bytes for each event | Syncs a round |
|---|---|---|
| Write-ahead log, with padding, parity and markers | 216 | 2.8 |
| Segment | 230 | 1 |
| Offsets | 16 | 0.03 |
| ID index | 16 | 0.03 |
| Filter columns and postings | 18 | 0 |
| Snapshot chunks | 20 | 0.23 |
| Shard. It is under 4 among 400 servers, by calculation | 118 | 0.16 |
| Head, Merkle nodes, control state, day records and the directory | 2 | 0.7 |

Nothing is preallocated. Among 100 servers the device received 50 to 54 kB for each event, of which the two copies of the event are 42. So only [a single copy](payload-written-once.md#removal) would lower the writes much, and it needs another format.

**The reads were avoidable.** Entries left the page cache 8 MiB behind the log's end. A server without idle CPU time encodes later than that, and read its whole log back: 4 GB beside 13 GB of writes in T8.
They now stay until they are encoded, up to 128 MiB. A fixed larger tail was rejected, because a server that keeps up would pay for new pages that nobody reads.

Saved events a second and p99 in s, with `benchmarks/load.py 100 30000:20` on Zen 3. The variants alternated, and all but the first were temporary switches.

| Variant | Read, GB | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Before | 3.9 to 4.4 | 9,120; 11.3 | 11,105; 10.7 | 11,992; 9.8 |
| A tail of 256 MiB | 0 | 14,636; 5.5 | 11,814; 8.7 | 12,046; 9.2 |
| No sealing at all | 0 | 15,009; 5.8 | 12,299; 8.5 | 12,996; 7.7 |
| That tail, and `gc_depth` 12 | 0 | 15,070; 6.1 | 13,238; 8.5 | 12,970; 7.6 |

The real change read at most 0.1 GB instead of 2.2 to 3.9. With the two changes of CPU time below, on a VM that lost CPU time to other tenants, it saved 10,296, 9,220 and 11,561 a second against 7,530, 8,959 and 8,927.
That disk takes 0.4 GB/s once a run has written about 9 GB, which is 7,500 events/s. On a tmpfs one run saved 18,134, and a third of its CPU time was event signatures.

## Memory

The heap of one of four servers held 107 to 126 MB in two sampled profiles, while such a process had 190 to 280 MB of anonymous memory. The rows for 400 servers are calculated.

| Part | MB at 400 servers, after a million entries |
|---|---|
| The table of 12 million imported accounts, which 0.3.0 read from its file | 204 |
| The DAG: 90 rounds at 2.2 kB a vertex | 79 |
| Retained batches and their decoded events | 25 to 95 |
| The replay set, which grows to 92 | 35 |
| Recent Merkle nodes, the ID index and the encoder | 30 |
| Mapped files | 25 |
| Free memory in the allocator | 90 to 150 |

That is 490 to 620 MB. The accounts explain half of the rise since 0.3.0. That release was not profiled, so the other half is not attributed.
A server allocates 280 MB a second. Page faults take 4% of its samples and the allocator 5%, which includes the first cache miss of each block.

## CPU time

| Change | Own gain | Method |
|---|---|---|
| Vertex signatures use a table of each member's key `A` and of `2^126 A`, both decoded. That halves the doublings and the square roots | Among 8, 16 and 32 vertices: 34, 32 and 25% with IFMA; 40, 34 and 27% with AVX2 | Medians of 300 alternating calls, three times, on Zen 5 |
| The same, for the whole consensus machine | 2 to 6% at 400 and at 1,000 servers | `round_cost`, both builds at once on one core, three times |
| A word-wise reader of a vertex's server sets. The library's took 1.1% of all samples in T10 | 1.70, 1.53 and 1.51 ms of decoding a round, against 1.69, 1.59 and 1.72 | `round_cost` at 400 servers on the disturbed Zen 3. That is close to its noise |

The table takes 0.4 kB and about 25 µs for each member. The best of 15 calls on that disturbed Zen 3 showed no gain for it, but equal runs there differed by 55%.

## Not adopted

| Idea | Result |
|---|---|
| Starting the writeback of the write-ahead log's marker at once, because the next direct write waits for it | **A wrong guess.** The bare system calls fell from 1.2 to 0.9 ms. Three groups of the real log took 8.7, 8.7, 8.8 and 8.7 ms with it, and 10.6, 8.5, 8.7 and 8.4 without; four clusters showed nothing either. `4d7db507` has it |
| Preallocating that log | 0.2 ms for each bare append, only until files are reused |
| Fat LTO with one codegen unit | 1 to 11% of the consensus machine, nothing for a whole server, and twice the build time |
| mimalloc without its 4 MiB pages (`CFLAGS=-DMI_ENABLE_LARGE_PAGES=0`) | 165 and 138 MiB instead of 221 and 189, for 0 to 6% more CPU time. Memory is not the limit |
| mimalloc 2; jemalloc | 220 and 152 MiB, for 4 and 10% more CPU time, in one run |
| A purge delay of 0, of 100 ms, or none | 159, 168 and 294 MiB instead of 201, for 12% more, 8% more and 1% less CPU time, in one run |

## Result

Zen 3, alternating, with one load generator and `--hedge-server-count 1`. `1b57bd4d` also has other work, such as deferred day proofs. No run had a violation, and both targets are still missed.

| | 0.4.0 | `1b57bd4d` |
|---|---|---|
| T8: saved a second | 12,190; 10,590; 11,369 | 11,626; 14,300; 11,142 |
| T8: p99, s | 7.0; 10.9; 10.4 | 6.8; 6.3; 10.5 |
| T10: p99, s | 10.9; 7.5; 6.9 | 6.9; 6.4; 6.7 |
| T10: refused of 40,000 | 20,494; 7,759; 6,299 | 6,001; 1,941; 5,227 |

T10 is limited by rounds. Before these changes, consensus took 32% of its samples, a third of that in BLS, and the links 25%, two thirds of that in the kernel.
