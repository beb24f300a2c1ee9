# erase-02: a joiner stores no shard of a segment with a locally erased body (fixed)

- **Found by:** an independent test of erasure and joining, by a model.
- **How it shows:** a wiped server that has erased one body computes no shard of that segment during its backfill, and still submits `holding`.
- **Cause:** the backfill encodes only its own copy, and does not fetch the body into memory as the sealer does.
- **Why it matters:** pruning relies on `holding`.
- **Fix:** the backfill computes no shard. Shard repair does, from any source, and `holding` waits until a pass has read back every shard and table, the unsealed entries and the newest snapshot. The old check also passed a shard whose header was intact and whose fragments were not.
- **Tests:** `a_joiner_stores_the_shard_of_a_body_that_it_has_erased_and_serves_no_such_body`, `a_member_states_holding_only_after_it_has_replaced_a_damaged_shard_or_table`.
