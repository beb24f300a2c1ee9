# ops-37: a copy of a peer's `data/` overwrites the member's own shards

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three members with surviving stores started on a copy of the fourth's `data/`. All then had the same fragments, and the pruned entries were lost.
- **Cause:** the mover replaced a stored object by any local file of that name.
- **Fix:** it compares their fragment indexes, and deletes the local file if the stored one has more of the member's own. For the same reason, no stripe counts as lost while the configured store has never
  been listed, and the zeros of a lost stripe never replace fragments that another writer has added.
- **Tests:** `a_shard_replaces_the_stored_one_unless_it_has_fewer_of_the_own_indexes`, `the_zeros_of_a_lost_stripe_do_not_replace_fragments_that_an_import_has_added`.
- **Cost:** one more request when a shard replaces a stored one.
