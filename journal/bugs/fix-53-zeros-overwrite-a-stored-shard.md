# fix-53: a shard with zeros overwrites the intact one in a store

- **Found by:** an independent test by a model, of the fixes for 0.5.0.
- **How it showed:** three of four members gave up their unreachable stores, and configured them again when they returned. The pruned entries were lost for good. 0.4.0 recovers them.
- **Cause:** the repair had meanwhile written shards with zeros for the [lost stripes](../current-and-shards.md#lost-stripes). The mover compared only fragment indexes before it replaced an object.
- **Fix:** before the mover replaces or deletes a stored shard, it checks whether its own copy is incomplete. If a store has a verified stripe that this copy lacks, it deletes the copy, and the repair continues from the stored shard.
- **Test:** `the_zeros_of_a_lost_stripe_do_not_replace_fragments_in_a_store_that_returns`, for the same store, another one and none.
- **Cost:** one local stripe is verified when a store already has the shard's name. Stripes that only the deleted copy had are fetched again.

## A peer that runs 0.4.0

The tester suspected a second way to zeros, and `a_stripe_is_not_lost_while_a_holder_of_version_8_cannot_read_its_shard` confirmed it. 0.4.0 sends the same empty reply for an absent and an unreadable shard,
so a restoring member took the stripe for lost and became `current`. Until all members have announced version 9, an empty reply now counts only from a peer that has sent a `ShardReport` on its link.
A stripe that is really lost may therefore keep a wiped member `catching_up` until the upgrade is complete.
