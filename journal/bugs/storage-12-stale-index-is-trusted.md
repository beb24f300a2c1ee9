# storage/12: a stale `index-N` was trusted

**Found by** an independent test of storage, by a model. After a replay had numbered the runs from 0 again, earlier copies gave 404 for saved events, and a wrong verdict.

**Cause.** The start checked only a run's length.

**Fix.** It compares the file's descriptor with the snapshot's, and recomputes one late record from its entry, which exposes another index key or
another branch. A run that fails answers nothing until it is rebuilt. The same mistake was in `tree`, which is now compared with the snapshot's frontier, and in `frames` (U2).
Binding the bucket checksums to the key was rejected on paper: it would not cover the runs of released versions, or would rebuild them all.

**Limit.** One sample does not expose a run of another branch that has the same key, range and record count, and differs only after the sampled entry.

**Tests.** `stale_files.rs` puts each derived file of a peer, a voided branch, an earlier layout and a backup into a directory. The case holds: no 404 among 806 accounts.

**Cost.** About ten reads for each run at a start; not measured. One corrupt bucket now fails all lookups in its run until the rebuild starts. No format change.
