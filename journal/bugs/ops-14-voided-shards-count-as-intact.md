# ops-14: shards of a voided branch count as intact

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** after a resume, a member with a new `data/` and its old shard store reported no missing shard. It and one other member could not decode the log.
- **Cause:** the pass at a start read only a shard's fragment indexes, and a shard's name has no epoch.
- **Fix:** the pass verifies each shard's last stripe against the sealed table, and its length. The last stripe differs wherever in the segment the branches part. A shard without its table is unchecked or missing.
- **Test:** `shard_restoration::a_shard_with_the_right_name_and_indexes_but_other_contents_is_rebuilt_at_a_start`.
- **Cost:** the background pass after a start reads a table and one stripe's fragments for each segment, which is a second request to a store. Nothing waits for it after an ordinary restart.
