# ops-42: a shard with a body that the members had left out counted as intact

- **Found by:** an independent test of the operator's tools, by a model. 0.4.0 seals no such segment.
- **How it showed:** one member had encoded a body, and lost `data/` before the others [sealed its stub](../omitted-bodies.md). Its shard store kept that shard. It was `current` with no missing shard, but it and one other member could not decode the stripe.
- **Cause:** a member compares its table with the seal when its encoder reads the records, and a snapshot skips those. The later check reads only a shard's last stripe. A long absence has the same effect, without a store or a lost disk.
- **Fix:** a restoration reads every stripe of the shards that can precede their seals: new generations, and the 16 before the snapshot or before a missing shard. A member encodes at most 16 unsealed segments.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | Read all shards after a snapshot | Half an hour of absence would cost a download of all shards before `current` |
  | The table's digest at the shard's end | 0.4.0 takes a longer shard for a damaged one, and a shard of version 8 can be sealed in version 9 |
  | A marker beside each unsealed shard | More writes and requests for every segment, for a rare case |

- **Test:** `omitted_bodies::a_member_that_skips_the_seal_by_a_snapshot_*` in `ledger`.
- **Cost:** those reads, and one more request for each shard in a restoration.

## After a restart

- **Cause:** a start took the log's first position for that of the snapshot. Pruning moves it up. The backfill moves it down, which the first fix had overlooked, and which needs no long restoration.
  A start also forgot a shard that had failed a full read, including the scrub's, because its check reads only the last stripe.
- **Fix:** `restoring-shards` records the position of each installed snapshot, and the shards that have failed a full read until they are rebuilt. A start reads those in full.
- **Rejected:** reading all shards after a restart in a restoration, which frequent restarts would never finish. Marking the recorded shards as missing without a read, because a resume may have voided their seals.
- **Tests:** `omitted_bodies::a_restart_after_the_backfill_*` and `shard_restoration::a_restart_does_not_hide_the_damage_*` in `ledger`.
- **Cost:** one small write for each such shard. Release 0.4.0 ignores the file.
