# repair-02: liars outvote the honest copies of an entry without a fingerprint (partly open)

- **Cause:** without the row in `offsets-FIRST`, only the root of a whole block or stripe confirms a copy. The repair tried each peer's own copies, the most frequent ones, and the latter without each single peer. Two liars that agreed survived all of these.
- **Fix:** honest peers never contradict each other. So the repair also searches for sets of peers that agree: at each conflict it branches on the copy, and drops the senders of the others. Any number of liars that agree leave in one step, and six that act singly are within its 64 results.
- **Rejected, on paper:** a depth-first search that follows the majority. It drops one honest peer at each step, and reaches the honest set last.
- **Tests:** `colluding_liars_do_not_outvote_the_only_honest_copy`, which was expected to fail, and `colluding_liars_are_reported_and_delay_no_repair_once_each_entry_has_an_honest_copy`. The latter had required the stall until the liars stop. It now requires it while an honest holder is down, and the repair beside all liars afterwards.
- **Cost:** up to 192 more checks of the root in a repair with conflicting copies.
- **Why the rest stays:** if `k` liars each contradict another sole holder, only the root tells the `2^k` selections apart. The server reports `conflicting_copies`, and stores no wrong entry.
- **Expected failure:** `the_honest_peers_are_found_beside_ten_liars_that_each_contradict_another_one`.
