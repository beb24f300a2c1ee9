# store-22, journal-13: an outage of a shard store stops sealing

- **Found by:** an independent test of stored data, by a model (store-22), and the design of the stores (journal-13).
- **How it showed:** with one member down, nothing was sealed while another's store was unreachable, if it had an unsealed shard or the member had restarted.
- **Cause:** a seal reads the shard back, and a writer reads the stored shard's indexes. Both failed with the store.
- **Fix:** the shard of an unsealed segment counts as missing while its store is unreachable, so the member computes it again from the log, in `data/`. No record counts for the indexes of an
  earlier assignment of such a segment, so nothing attested is dropped. Keeping shards in `data/` until their seal was the alternative; it does not help after a restart.
- **Tests:** `faults::an_outage_hides_only_the_shards_of_unsealed_segments_also_after_a_restart`, `shards::a_member_that_restarts_without_its_store_keeps_sealing`.
- **Cost:** up to 16 segments are encoded again at the start of an outage.
