# check-06: `missing_shard_count` is 0 after a restart until the check has run

- **Found by:** the [promise check](../promise-check-0.4.0.md), seed 98. A wiped member restarted during its shard repair. Half a second later it was `current` with a count of 0, and lacked two shards.
- **Cause:** the count has only the defects that this process has found. The check needs the seals that the encoder records, and `encoded_position` was still 0.
- **Effect:** the guide's condition for wiping the next server held too early. No entry was lost in that run.
- **Fix:** `unchecked_shard_count` has the sealed segments that the pass has not reached, and the guide requires 0 for both counts. One sum would raise the cause `repairing_shards` at every start.
- **Test:** `pruning::a_restarted_server_counts_each_absent_shard_as_missing_or_unchecked`.
