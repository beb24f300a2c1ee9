# years-01: resident memory has not levelled off after six compressed years

- **Effect:** in [the scenario](../years.md), the anonymous resident memory of members that keep running was 61 to 66 MiB in year 4, and 77 to 88 MiB in year 6. The limit is a rise of 15%.
- **Test:** `benchmarks/years.py`, whose last assertion fails with `known issue years-01`. A rise above 50% is a new failure.
- **Cause:** not proven. The live heap is level, so it is probably memory that the allocator keeps for about 35 threads. No run was long enough to show a bound.

## Evidence

One of 16 members ran with jemalloc's heap profiler, sampling every 8 KiB. It also served the old reads.

| Entries | Replaced servers | Live heap, MB | The same without the cache of old stripes | Resident, MiB; the same on three members with mimalloc |
|---|---|---|---|---|
| 156,000 | 10 | 20.4 | 19.6 | 59; 46 to 52 |
| 179,000 | 15 | 23.7 | 19.6 | 68; 60 to 63 |
| 331,000 | 30 | 33.6 | 19.6 | 80; 68 to 73 |

That cache is limited to about 16 MiB. The recent nodes of the Merkle tree take 8.6 MB, and reach that only after about 100,000 entries.
The index of seals and the snapshot's lists grew with the segments, by under 0.2 MB in all.

Options of mimalloc, each on one of 16 members in one run. None ends the rise.

| Option | MiB at 154,000 entries | 284,000 | 410,000 |
|---|---|---|---|
| None | 38.9 | 51.0 | 56.1 |
| `purge_delay=0` | 33.0 | 42.7 | 47.6 |
| `purge_delay=100` | 34.1 | 42.9 | 48.5 |
| `generic_collect=200`, `page_full_retain=0` | 38.4 | 51.1 | 57.3 |

Next: run 20 years on an idle machine, and if the rise continues, print mimalloc's pages by size class.
