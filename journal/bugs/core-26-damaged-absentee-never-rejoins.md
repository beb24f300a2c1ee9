# core-26: a member with one corrupt entry misses a resume, and never catches up

- **Found by:** an independent test of the core, by a model.
- **How it showed:** after `resume finish` the member stayed at position 1 with `missing_entries`, because its peers had pruned the entry. It never asked for a snapshot.
- **Cause:** catch-up downloaded only up to the state behind the damaged block, and hid its target from the joiner meanwhile.
- **Fix:** the joiner always sees the target. A snapshot that a quorum of the server's epoch has certified replaces that download.
- **Test:** `epochs::a_server_with_a_damaged_block_that_all_peers_have_pruned_joins_a_later_epoch` in `ledger`.
- **Cost:** none. The rules for choosing a snapshot are those of any other gap.
