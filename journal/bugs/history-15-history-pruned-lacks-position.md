# history-15: a retry's `history_pruned` lacked `first_indexed_position`

Fixed. The history checker, which a model wrote, found it.

**Cause.** A submission's refusal was built from its code alone. A read of a stripe without a table had the same gap.

**Fix.** `Api::add_first_position` completes that error wherever a JSON reply is built.

**Test.** The test of a wiped server in `crates/rampart/tests/sealing.rs` checks the field. No cost.
