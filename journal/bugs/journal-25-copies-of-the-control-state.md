# journal-25: every copy of the control state repeated its dealings and erased positions

- **Found by:** a reading of the journal, by a model.
- **How it showed:** after a change of keys, 400 members write about 12 MB for every 225,000 entries (calculated), and encode it on the ledger's thread. The state changes only about once in five such intervals, with a segment's seal.
- **Fix:** a slot that has the state already is not written again. `control-position` then records the later position with the state's digest, and a start continues from there.
- **Rejected on paper:** skipping the write without that record. After the next change, a start with a damaged newest copy would read a whole segment, and depend on all of its entries.
- **Test:** `an_unchanged_state_is_copied_twice_and_a_restart_still_reads_only_recent_entries`.
- **Cost:** one small file, which 0.4.0 ignores. It then starts at the older copy.
- **Limit:** each change is still written twice in full, so the saving is at most three fifths at the default parameters (calculated), and none while a member changes the state in every interval. An enactment still copies the index of the erased positions.
- **Why the limit stays:** the targets of sealed orders are part of the certified state, because every receiver of a stub needs them. Storing only changes would need a new format for the copies, with a chain that one damaged record breaks.
  `the_control_state_does_not_grow_with_the_sealed_orders` is the expected failure.
