# stores-01: one object that always gives 403 stopped shard repair and moves

- **Found by:** reading, by a model. The test below then showed it.
- **How it showed:** a bucket's rule has archived one shard, or a file has the wrong mode. Each read of it counted as an outage of the whole store, so the check of the shards never got past it, and never repaired it. A move to another store stopped at it, with all later shards.
- **Cause:** only a bad sector was known to concern one object.
- **Fix:** if the store's marker is readable, the object reads as missing, and repair replaces it. The mover continues with the next shard.
  Meanwhile the member tells its peers that it cannot say which fragments it lacks, so no stripe counts as lost and no order deletes an archived copy.
- **Test:** `a_refused_object_blocks_no_other_shard_and_can_be_repaired_but_is_not_lost` in `rampart-server`.
- **Cost:** a rule that archives all old objects makes the member repair them again and again.
