# check-02: a copy of another server's `data/` kept that server's shard store (fixed)

- **Found by:** the [promise check](../promise-check-0.4.0.md), seeds 12 and 14.
- **Cause:** `data/stores` lists the stores in use, and the manual deletes only `owner` from a copy. The other server's store counted as an earlier one that could not be listed.
- **Effect:** the server was `current`, but never sealed, pruned, repaired shards, erased bodies from them or served old entries. It reported `shard_store_failed`. The other store was not modified.
- **Fix:** each row has the store's marker, which names its owner. The mover drops the rows of other owners.

**Test:** `stores::shards::tests::a_copy_of_the_data_directory_of_another_server_does_not_use_its_store`.
