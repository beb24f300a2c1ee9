# store-01: old reads failed on a member whose shard store was unavailable (fixed)

- **Effect:** after an order had changed a pruned segment, a member that had started during an outage of its store answered 503 for that segment. No wrong entry was served.
- **Cause:** not the table, as first assumed. Only the sealer's replay records certified seals, and it stopped at the first shard that it could not start. The member kept asking for the replaced generation, which its peers had deleted. A `data/` that refused new shards had the same effect.
- **Fix:** the sealer continues without that shard, as it does on a full disk. If the segment's check fails on the store, it keeps its progress and reads on. It encodes the segment again only once a shard can be started.
- **Rejected:** recording seals from the control state, which holds only the latest one.
- **Tests:** `simulation::orders::a_member_without_its_shard_store_serves_a_new_generation_of_a_pruned_segment`, and `a_member_that_starts_without_its_shard_store_serves_a_new_generation` on real processes.
  Beside archives, the latter once passed without the fix, so all its servers prune.

## The same lag in the handover

A member whose encoding lagged checked its shards against the seals that it had recorded, and stated `holding` for a generation that the earlier members had already replaced.
Had a quorum done so, the earlier members could have left with the only fragments of the new generation, and the others would then have deleted the old one.
`holding` now waits until the latest seal before the change is recorded. The test is `a_member_whose_encoding_lags_states_holding_only_for_the_newest_generation`.
