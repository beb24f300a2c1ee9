# repair-02: liars outvote the honest copies of an entry without a fingerprint

- **Cause:** without the row in `offsets-FIRST`, only the root of a whole block or stripe confirms a copy. The repair tries each peer's own copies, the most frequent ones, and the latter without each single peer. Two liars that agree survive all of these.
- **Why it stays:** trying every subset of `f` peers is exponential. It needs the loss of the entries and their fingerprints, and no honest peer with all of them.
- **Effect:** the server reports `conflicting_copies`, and stores no wrong entry. `colluding_liars_delay_only_a_repair_without_fingerprints_and_are_reported` checks that, and the recovery once the liars are gone.
- **Expected failure:** `colluding_liars_do_not_outvote_the_only_honest_copy`. Its bound is that four honest copies outvote three liars.
