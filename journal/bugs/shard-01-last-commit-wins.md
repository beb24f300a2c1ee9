# shard-01: a slow writer replaces a shard that has more indexes

**Open.** Found by reading, and not reproduced.

`ShardStore::extend_shard` reads the stored indexes when a writer starts, and the last commit wins.

1. A member's `GenerationBuilder` starts with its present indexes.
2. A quorum seals that generation without it, and a change of members assigns it more indexes.
3. `ShardRebuild` writes those, and the member submits `holding`.
4. The builder commits the old indexes over that shard.

The member then counts toward the margin of H8 without some of its fragments, until a scrub notices. The sealer and `storage import` start their writers in the same way.
A fix of the whole kind compares the indexes at the commit, under a lock that all writers of the store share.
