# store-18: a bad sector in a directory store is never repaired

- **Found by:** an independent test of stored data, by a model.
- **How it showed:** one page of a shard gave EIO. The shard was never rebuilt or counted as missing, and pruning and the pass stopped at it.
- **Cause:** with `shard_store_url`, shards were read without `ZeroFillDisk`, so damage looked like an outage.
- **Fix:** readers get zeros for such a page, in the store and in `data/`, and that stripe then fails its verification. The mover still gets the error, because it would otherwise replace a shard
  by zeros after a transient one. An unreadable `data/stores`, which stopped the start, now counts as a damaged one, and both are logged.
- **Tests:** `faults::a_bad_sector_reads_as_damage_of_one_page_and_is_not_copied`, `faults::an_unreadable_list_of_stores_does_not_stop_the_start`. The first has the sector in `data/`; only the reproduction has it in the store.
- **Cost:** none.
