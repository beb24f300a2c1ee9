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

A catalogue of names in the `Disk` would also remove the periodic measurement and the listings of snapshots. It was not built: several handles and `storage import` write to the directory.
Between measurements, `used_bytes` lacks the growth of shards and snapshots.
