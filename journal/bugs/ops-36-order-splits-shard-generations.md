# ops-36: an order and `f + 1` lost disks lose a whole segment

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** one of four members missed an order for a pruned entry, and two others lost their disks. After the resume no stripe of that segment was readable.
- **Cause:** the returning member could not decode the changed stripe. It gave up the new generation, and then deleted the old one with its unchanged stripes.
- **Fix:** it stores the new generation with zeros for that stripe, and the row of the certified table. It copies from a complete shard before an incomplete newer one.
- **The changed stripe** was still lost after that: one shard of each generation was left, and neither decodes. A seal proves `q` shards, and the `q - f - 1` that remain decode at every size except 4 and 7.
  At those sizes each member now stores a spare of 85 or 28 unassigned fragments of each changed stripe of a sealed segment. It sends them with its own.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | Keep the earlier generation until all members have the new one | It keeps an erased body for as long as one member is absent |
  | Add the absent members' indexes to the shard | A shard has the same indexes for all stripes, so every order would decode its whole segment on every member |
  | Keep the stripe's entries | Plain bodies outside the log, which a later local erasure would have to find |
  | Decode from both generations | The stub shifts all later bytes, so the two encodings share no symbol |

- **Tests:** `pruning::a_stripe_survives_with_one_shard_of_each_generation` and `a_returning_member_keeps_the_unchanged_stripes_*` in the simulator. The second now also deletes the spares, so that its stripe is still lost.
  `omitted_bodies::a_later_order_for_a_stripe_removes_the_spare_*` checks that no spare keeps an erased body.
- **Cost:** a third or a ninth of each erased stripe on each member, for good. A member that has gone back to 0.4.0 writes no spare, and deletes a replaced one only after its upgrade.
