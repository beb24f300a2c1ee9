# fix-51: replacing the disks of shard stores in turn loses pruned entries

- **Found by:** an independent test by a model, of the fixes for 0.5.0.
- **How it showed:** three of four members got an empty disk for `shard_store_url`. Each was `current` at once, and repaired nothing.
- **Cause:** the fix of [journal-01](journal-01-wipes-in-turn-lose-pruned-entries.md) took every store that it could not list for an outage.
- **Fix:** a recorded store is *confirmed* from when this process finds its `owner.*` object until the store answers that the object, the directory or the bucket is missing. With an unconfirmed store, a member that has pruned
  is `current` only while the others leave [slack](../current-and-shards.md#slack). The confirmation precedes the listing, which takes minutes at a million shards.
- **Rejected:** waiting during every outage takes all members at one provider out of their load balancers at once. Waiting only for a missing object misses a new URL whose predecessor no longer answers.
  A repair without the operator cannot tell an empty disk from a volume that is not mounted.
- **Tests:** `shards::a_member_with_a_replaced_store_is_ready_only_while_its_peers_leave_slack` on real processes, and `a_store_is_confirmed_from_its_first_answer_until_its_marker_is_missing`.
- **Cost:** without slack, a member that restarts during an outage of its store, or whose volume is unmounted, is not `current` until the store returns.

## A store that is emptied while its member runs

The member stayed `current`, and `fault_margin` one too high, for up to a minute: the interval of the mover's passes. An idle mover now reads the marker every second, or every 5 s in a bucket, which is the freshness that `current` promises for the log.
No store notifies its readers, so the delay cannot be 0. The cost is 17,000 `GET`s a day. The test is `an_idle_mover_notices_a_replaced_disk_before_its_next_pass`.
