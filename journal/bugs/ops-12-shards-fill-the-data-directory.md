# ops-12: deleting `shard_store_url` fills `data/`

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** the mover downloaded shards until no byte was free. The server halted, and at times did not start again.
- **Cause:** the mover, and likewise `rampart storage import`, ignored the reserve.
- **Fix:** both write through a store that refuses any write below one and a half reserves. That is above the level of `disk_full`, and below that at which pruning starts, so a server that can prune makes room.
  The remaining shards stay readable in the earlier store, with the cause `shard_store_failed`.
  Shard repair relied on a measurement that is at least a second old, and now checks the reserve before each stripe.
- **Tests:** `faults::neither_the_mover_nor_an_import_uses_the_reserve`, `shard_restoration::a_fast_repair_stops_at_the_reserve`.
- **Cost:** one `statvfs` for each write of those three.
