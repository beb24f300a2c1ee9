# journal-26: each pruning listed all files of `data/`

- **Found by:** a model that read the code. See [growth-listings-and-old-reads.md](growth-listings-and-old-reads.md).
- **Cause:** each step measured all files, and the deletion listed their names again. Each segment leaves two permanent files.
- **Fix:** the pruner keeps its last measurement. A step adds the segments that have started or grown since, and subtracts the one that it deletes. A full measurement still follows after twenty times its duration, at most 30 s, and at once if the backfill has attached a segment.
- **Test:** `pruning::pruning_many_segments_lists_the_directory_only_for_its_periodic_measurements` in `ledger`.

One of four members pruned ten small segments on tmpfs. The versions alternated on two cores of a busy machine.

| Further files | Before, ms a segment | Now |
|---|---|---|
| None, one run | 18 | 10 |
| 500,000 empty shards and tables | 2,251, 2,273, 2,571 | 2.1, 2.2, 1.8 |

Between measurements, `used_bytes` lacks the growth of shards and snapshots.

## The periodic measurement

It still read the length of every file, and kept all names in memory: 2 s in every 30 s at 500,000 files.

- **Fix:** all handles of a directory in one process share a catalog, with the names of the other files and the total size of the shards and tables. Creations, renames and removals update it.
  A measurement reads only the other files' lengths. A scan follows after one measurement for each 256 shards and tables, so its mean cost is constant.
  With 500,000 of them and 100 other files on tmpfs, a measurement takes 0.4 ms instead of 1.9 s, and the scan 1.7 s.
- **Test:** `file_catalog::tests::measurements_follow_all_handles_and_scan_once_for_each_256_history_files` in `rampart-storage`.
- **Cost:** the files of another process count late, by up to 33 minutes at 500,000 files. The free space of the file system is always current. That scan still delays one pruning step by its duration.
- **Rejected:** a listing of names with cached lengths, which still grows with the files; and the catalog for other listings, where a missed file would be a wrong answer. The listings of snapshots at each seal still read all names.
  With the catalog, a missed manifest would get its chunks deleted. After any order, the planning of new generations also lists the tables, and a missed one could keep an erased body's shard.
  Both run in background jobs. `a_seal_lists_no_directory` in `ledger` is the expected failure.

## Filtered streams

Each searches each commit, which had not been measured. One server of the release build took 3,000 events in five commits a second, on a busy machine, one run of 8 s each.

| Streams | Cores of the threads for streams and their reads | For one stream and commit |
|---|---|---|
| 500 with different accounts | 0.05 | 20 µs |
| 500 with body prefixes that match nothing | 0.07 | 30 µs |

A search reads only the commit's rows of a column, so it does not grow with the history. Nothing was changed. The peak load was not measured.
