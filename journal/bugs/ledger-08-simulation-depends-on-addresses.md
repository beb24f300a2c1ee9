# ledger/08: a simulation's result depended on the allocator's addresses

**Found by** a model, while fixing fix-consensus-03. Its test passed alone, and failed whenever a wide-area test ran in the same process.

**Cause.** `PayloadStore::find_offsets` remembered the batch at the next lower address even if that batch did not contain the slice. A later slice of that batch then did not count it as logged,
so it stayed in memory until its round was pruned. Offsets were right, but the cache, and with it the simulated disk operations, followed the heap's layout.

**Fix.** Only a batch that contains the slice is remembered.

**Test.** `a_batch_counts_as_logged_after_a_slice_whose_address_follows_it`. The simulation that showed it now passes both ways.

**Cost.** None.
