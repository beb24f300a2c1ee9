# doc-14: the resolution of a fork discarded shards of the common history

- **Found by:** reading, during the fix of [core-25](core-25-fork-after-pruning.md).
- **How it showed:** after three of four members have moved `data/` away, one shard of each pruned segment is left, and those entries get 503. No command could return the others.
- **Cause:** shards are in `data/` by default, and the guide moves all of it.
- **Fix:** `storage import` also takes an earlier `data/` or shard store, and copies each stripe that the sealed table confirms. It is the guide's last step.
- **Rejected:** a command that moves all files but the shards. It cannot be atomic if `data/` is a mount point, a half-moved directory could start, and it would not help operators who have already moved theirs.
- **Test:** `imports::an_import_returns_the_shards_of_a_data_directory_that_was_moved_away` in `sealing`.
- **Cost:** those entries are unreadable between the resume and the import.
- **Later:** [ops-51](ops-51-import-skips-a-changed-stripe.md) covers a stripe that an order has changed on only one branch.
