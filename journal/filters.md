# Filters use columns for each stripe and postings for each segment

## Problem

One account's entries took a scan through the API: 14 s for each million. The target is the latest 50 among 30 million in a p99 of 50 ms, with a goal of 5 ms.

## Options

Only the chosen one was built. The other figures are calculated for 30 million entries in 25 segments.

| Option | Assessment |
|---|---|
| Columns alone | An account takes a scan of 120 MB |
| Sorted runs with merges, like the ID index | It runs on the write path, spans segments, and does nothing for prefixes |
| Exact postings for each prefix length | About 4 B an entry for each length, and a prefix between two lengths is not selective |
| A permutation sorted by body | 3 B an entry and logarithmic, but an erased body breaks the order of its binary search |
| Columns, and postings that name stripes (chosen) | All filters share one path, the open segment needs no memory, and a damaged part is recomputed alone |

A body's column holds two bits of a rolling hash for each of its first 32 prefixes. The first 8 bytes would be as large, but equal in most JSON bodies.

Maintenance builds the indexes from stored entries. So the ledger's thread does nothing for them, and one path serves new, migrated and damaged logs.
Their checksums are seeded with Merkle roots, so they need neither an fsync nor a row in the manifest.

## Measurements

`benchmarks/filters.py` over HTTP, with a Python client, against one release server with 30.3 million entries of the default workload and a million accounts.
Other work held the machine's 32 cores at a load of 60 to 220. Each figure is a p50 and a p99.

| Read | Run 1 | Run 2 | Run 3, after a restart and a rebuild | Empty page cache |
|---|---|---|---|---|
| An account's latest 50 (41 on average), 1,000 reads | 5.3; 24.6 ms | 7.5; 39.6 ms | 1.5; 7.5 ms | 29; 229 ms |
| An absent account | 0.5; 3.4 ms | 0.5; 2.3 ms | 0.4; 5.0 ms | 7.4; 50 ms |
| The latest 50 of a kind with 0.5% of the entries | 0.8; 9.4 ms | 0.8; 7.9 ms | 0.7; 5.9 ms | |
| A unique prefix in the whole log: 10 pages, 20 reads | 235; 674 ms | 184; 677 ms | 160; 596 ms | |

The target is met from the page cache, and missed without it: each match takes three dependent reads, one after another. The goal is missed.
I did not establish why run 3 is faster; the rebuild had just read the whole log into the page cache.

| Cost | Figure |
|---|---|
| Disk | 13.0 B an entry for columns and 4.05 B for postings, or 6% of `data/` |
| A rebuild of all indexes | 16 s. The maintenance thread took 0.15 µs an entry of user time, and 0.43 µs in the kernel, which includes reading the log from the disk |
| The whole server, for comparison | 19 µs an entry without the day's chain |
| gzip of a JSON page of 10,000 entries | 7.1 MB become 3.1 MB, and the request takes 110 to 145 ms instead of 23 to 41 ms |

## Open

- [Concurrent reads of the candidates](server-cost.md#cold-reads-of-an-account) have since shortened a cold read. Those of a proof are still sequential.
- A rare prefix costs a scan of 8 B an entry, and each filtered stream runs its own search for each commit. Many filtered subscribers are unmeasured.
