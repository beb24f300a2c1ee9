# journal-01: disks that are replaced in turn lose pruned entries

- **Found by:** the [promise check](../promise-check-0.4.0.md) of 0.4.0, an independent test by a model. That release changed only the manual.
- **How it showed:** three of four pruning members got new disks, each `current` before the next. They lacked 32, 35 and 35 shards, and no server could serve a pruned position.
  `fault_margin` was 1 throughout, and no shipped alert fired.
- **Cause:** the state described only the log. Nobody but a member itself knew that it lacked shards.
- **Fix:** a member that has lost shards is `catching_up`, with the cause `awaiting_shards`, until it has them or the others leave slack. Members send each other `ShardReport`, which
  `fault_margin` and the alert `RampartMembersLackShards` count. The repair alternates with its pass, and the backfill waits for it. The simulator wipes the next disk as soon as the product's own rule allows it.
  [The design](../current-and-shards.md) has the rule and the options.
- **Tests:** `shard_restoration::` in the ledger's tests, and `shards::a_wiped_member_votes_but_is_not_ready_until_it_has_its_shards` on real processes.
- **Cost:** in a small federation that prunes, a wiped, new or long-absent member is `current` only after its repair. One message of 4 B to each peer a minute, in protocol 9. One listing of the shards at a start.
