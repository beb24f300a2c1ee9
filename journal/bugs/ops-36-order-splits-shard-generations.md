# ops-36: an order and `f + 1` lost disks lose a whole segment (partly fixed)

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** one of four members missed an order for a pruned entry, and two others lost their disks. After the resume no stripe of that segment was readable.
- **Cause:** the returning member could not decode the changed stripe. It gave up the new generation, and then deleted the old one with its unchanged stripes.
- **Fix:** it stores the new generation with zeros for that stripe, and the row of the certified table. It copies from a complete shard before an incomplete newer one.
- **Still lost:** the other entries of the changed stripe. One shard of each generation is left, and neither decodes. A seal promises only `q` shards, of which `f + 1` were lost.
  Keeping the earlier generation until all members have the new one would keep an erased body for as long as one member is absent.
- **Test:** `pruning::a_returning_member_keeps_the_unchanged_stripes_if_the_changed_one_is_lost` in the simulator.
- **Cost:** none.
