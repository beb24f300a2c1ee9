# shard-01: a slow writer replaced a shard that had more indexes (fixed)

- **Found by:** reading. Each of the four writers (sealer, `GenerationBuilder`, `ShardRebuild`, `storage import`) read the stored indexes when it started, and the last commit won.
- **Effect:** a member that had submitted `holding` lacked fragments until its next scrub. A running repair could also replace the 256 fragments of `import --all-fragments`, which no scrub restores.
- **Fix:** `ShardWriter` remembers the indexes that it has read, and reads them again at its commit, under an `flock` of `shards.lock`. It fails if it would drop an index that it has never seen, and its caller starts again.
  A rebuild still drops the indexes that it has read and that no assignment retains.
- **Rejected:** a mutex, because the import is another process; "a commit must be a superset", because shards shrink after a handover.

The same review found three more ways to replace a shard by a worse one:

| Sequence | Fix |
|---|---|
| The import lists the stores once, and takes a shard that the server has moved since for missing | Beside a server, every store is asked |
| A server's start removes the import's `NAME.0.tmp`, and its repair creates that name again. The import renames the incomplete file | Temporary names start at a random index |
| The mover removes an outdated copy from an earlier `file://` store without a sync. After a power loss that copy is back, and is moved over the newer one | `DirectoryStore::remove_object` syncs the directory |

**Tests:** the four tests of writers in `stores::shards::tests`, and `storage_faults::stale_files::a_removed_object_stays_removed_after_a_power_loss`.
