# store-21: a damaged object of a pruned segment kept an erased body (fixed)

- **Found by:** an independent test by a model.
- **Effect:** after one flipped bit, the export kept the readable body, with a lasting `export_failed`.
- **Cause:** the rewrite read the old object, and any error of that read ended it.
- **Fix:** it takes each stripe from the old object while that verifies against the log, and the rest from the peers.
- **The same kind:** an old object that gives 403 no longer stops the rewrite or the other segments. On a full store the server deletes the old object first, once it has read all entries from the log or the peers.
- **Tests:** `exports::a_damaged_object_of_a_pruned_segment_follows_an_erasure_and_its_undo`, and `exports::a_segment_that_the_store_corrupts_or_refuses_holds_up_no_other`.
- **Limit:** if neither the object nor the peers have a stripe, the object stays, with `export_failed`. It may be the last copy of the other entries.
- **Cost:** none.
