# limit-12: the ID index took descriptors without a bound

Fixed. An independent test by a model found it: with the documented limit on open files, a server halted after about 27,000 segments.

**Cause.** Each run keeps its file open. No merged run could overlap more than 64 segments, and runs of different levels were never merged, which a backfill leaves many of.

**Fix.** Above 96 runs, the eight adjacent ones with the fewest records are merged, whatever their levels and segments. That also bounds the reads of a lookup by ID.
Opening runs on demand would have bounded only the descriptors, and races with the removal of merged runs.

The first version spared all runs in the replay window. It passed its test, and the script still failed, because its whole log is in that window.
The script waits for 760 open runs, so a copy of it ends at position 28,000 instead.

**Test.** `index_runs::the_number_of_runs_does_not_grow_with_the_number_of_segments`.

**Cost.** Only a log of over 6,000 segments, or a backfilled one, has such merges. Each rewrites about a twelfth of the index at most, and pruning frees such a run later. The format is unchanged.
