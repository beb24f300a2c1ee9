# years-01: resident memory rose through six compressed years (fixed in a smaller run)

- **Effect:** in [the scenario](../years.md), the anonymous resident memory of members that keep running was 61 to 66 MiB in year 4, and 77 to 88 MiB in year 6. The limit is a rise of 15%.
- **Cause:** no leak, but three things that fill slowly.
  1. The ring buffers of recent Merkle nodes doubled their capacity, to 13.8 MiB for about 7 MB of nodes. A ring makes all of it resident, which takes about 200,000 entries.
  2. The cache of old stripes never expired. Each erasure and old read added to it, up to 16 MiB of encoded entries and about twice that with their decoded form.
  3. The allocator keeps about 50 MiB beyond the live heap, and reaches that after about 400,000 entries.
- **Fix:** the rings have their exact capacity, and a stripe leaves the cache 30 to 60 s after its last read. The allocator is unchanged, because its share levels off. `purge_delay=0` saved 10 to 25 MiB, but more page faults cost CPU time.
- **Tests:** `a_level_keeps_its_last_nodes_without_spare_capacity` in `rampart-storage`, and `a_stripe_leaves_memory_within_a_minute_of_its_last_read` in `rampart-server`.
- **Not rerun:** `benchmarks/years.py` itself. Its fourth year ends at about 215,000 entries, before the allocator has levelled off, so its last assertion may still fail with `known issue years-01`.

## Thirteen years on ten members

The steps of that scenario without liars, full disks and the upgrade, at 1,000 events a second. Three members were replaced each year. Six stayed: four with the fix, in a development build, and two with the earlier release build.
Each figure is their mean anonymous resident size at the ends of two years, in one run.

| Years | Entries at the end | With the fix, MiB | Without |
|---|---|---|---|
| 2 and 3 | 176,000 | 59 | 61 |
| 4 and 5 | 341,000 | 63 | 68 |
| 6 and 7 | 507,000 | 69 | 74 |
| 8 and 9 | 648,000 | 71 | 80 |
| 10 and 11 | 870,000 | 70 | 86 |
| 12 and 13 | 1,111,000 | 70 | 85 |

An earlier run shared its three cores with simulations. It stopped in year 6, where the replacement took 350 s and 105 outcomes stayed unknown, without a violation. That was not traced.

## The first search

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
