# history-21: a server without a control state and a snapshot did not start (fixed)

- **Found by:** an independent checker by a model, after a partial restore. Deleting `control-state-*` and `snapshot-*` shows it too.
- **How it showed:** the server halted, and asked for an empty `data/`, which costs its shards.
- **Cause:** `ControlTracker::open` failed before the joiner could fetch a snapshot. A stale copy without a snapshot even stored a `checkpoint_mismatch`.
- **Fix:** the tracker waits for a snapshot, which the joiner fetches as for [store-20](store-20-lost-manifest-is-never-fetched.md). A wrong digest halts only after a start at the genesis or at a verified snapshot.
- **Cost:** none. A resume step on such a directory still fails, because it has no peers, and says what helps.

**Test:** `derived_files::a_server_without_a_control_state_fetches_a_snapshot`.
