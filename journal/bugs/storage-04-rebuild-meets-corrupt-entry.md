# storage/04: a corrupt account index and one corrupt entry halted every start

**Found by** an independent test of storage, by a model.

**Cause.** A lookup in the middle of a commit started the rebuild, which met the corrupt entry. The error halted the ledger before it had requested the entry.

**Fix.** The ledger looks up all authors of a commit before it changes any state, and leaves the commit queued until the repair. The rebuild fails without a read while a frame of its range is known to be corrupt.

**Test.** `execution_waits_for_the_repair_that_a_rebuild_of_the_account_index_needs`. The case holds.

**Limit.** The ledger's thread still does that rebuild without a pause. An application that looks up other accounts than the author's can still halt in this way.

**Cost.** Duplicate and expired events take a lookup too, as do the events of an application that needs none; not measured.
