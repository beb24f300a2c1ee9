# operator/08: one corrupt entry kept an absent server from joining

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `finish` asked for a repair, and the repair needed links that only `finish` gives.

**Cause.** `finish` failed if it could not compute the epoch's first block, although the server can download that block.

**Fix.** It warns and enters the epoch. The same fault on the last needed signer is repaired by the other signers, which keep their links (operator/01).

**Test.** `split_attempts::an_absent_server_with_a_corrupt_entry_before_its_snapshot_joins`. The case holds.

**Cost.** None.

**Rerun after the fixes of ops3-01.** The server joins. The unchanged case then fails its audit: a start no longer reads the replay window's bodies ([ledger/04](ledger-04-restart-reads-all-bodies.md)), so nothing meets the corrupt entry. In a copy that requests it, the first read gets 503, the second 200, and the audit passes.
