# stores-02: a return to the original of a copied store dropped the newer shards

- **Found by:** reading, by a model. The test below then showed it.
- **How it showed:** an operator copied the store, ran on the copy, and later set `shard_store_url` back. `unmoved_shard_count` was 0 at once, which permits deleting the copy, although only that had the newer shards.
- **Cause:** two URLs with one marker were taken for one store.
- **Fix:** before the earlier URL is forgotten, the shards that only it has are copied. Nothing is deleted there, because it may be the same store.
- **Test:** `a_return_to_an_older_copy_of_the_store_keeps_the_newer_shards` in `rampart-server`.
- **Cost:** one listing of the earlier URL. If that does not answer, it is forgotten as before, and peers repair the shards.
