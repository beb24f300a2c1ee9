# seed-77420034: a snapshot moved execution backwards

- **Found by:** seed 77420034 of `simulate --pruning --orders --servers 4`, with overflow checks.
- **How it showed:** a server had lost its log, and had executed 32 commits from its write-ahead log without a certificate. It then installed a snapshot at position 96, behind the executed 313, and the replay set's subtraction overflowed.
- **Cause:** the choice of a snapshot compares it only with the stored log. The installation discarded the executed commits. A release build continues, but its replay set can keep their events, which it would then skip as duplicates.
- **Fix:** if the executed commits reach the snapshot's first block, the server drops the snapshot and certifies them.
- **Rejected:** clearing the replay set. Consensus does not deliver those commits again.
- **Test:** `snapshots::a_snapshot_does_not_replace_executed_commits_that_have_overtaken_it` in `ledger`.
- **Cost:** that snapshot was downloaded in vain.
