# user-16: an outdated release installed a snapshot, and then could not serve its log (fixed)

- **Found by:** an independent test by a model, with a build that has the next protocol version.
- **How it showed:** the server halted with `upgrade_required`, and answered 503 `history_pruned` for the entries that it had.
- **Cause:** the version was checked only after the installation. That hides the stored log until the backfill has verified it, and a halted server runs no backfill.
- **Fix:** before a download starts, the joiner fetches the chain up to the offered state, and halts if its version is too high. The installation checks its own state too.
- **Why the chain:** the activation can follow the newest snapshot, and a later version's snapshot need not decode.
- **Cost:** a joiner fetches its missing transitions before the snapshot instead of after it, at one round trip each.

**Test:** `snapshots::an_outdated_release_halts_before_it_installs_a_snapshot_and_serves_its_log`.
