# journal-23: shard repair transfers the whole history (open)

- **Found by:** [six compressed years](../years.md), in which a wiped member's repair grew from 20 s to 229 s.
- **Cause:** one fragment of a Reed-Solomon code can only be computed from 256 others. Some server therefore downloads each stripe once, whatever the shard's size.
  From seven members on, helpers share that download, and the member itself receives only its shard. Any repair still grows with the history, because the shards do.

| Option | Why not |
|---|---|
| A regenerating or locally repairable code | It changes every sealed fragment root, so all history would have to be encoded and sealed again. Local groups also no longer decode from any `f + 1` members |
| A second holder for each index | It doubles the shards of every member |
| A higher default rate | It takes the link from commits. `history_bytes_per_second` sets it |

- **Test:** `pruning::the_repair_of_a_shard_transfers_less_than_its_whole_segment` in `ledger` is expected to fail.
