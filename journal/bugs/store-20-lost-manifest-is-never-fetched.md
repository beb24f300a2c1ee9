# store-20: a damaged snapshot manifest was never replaced (fixed)

- **Found by:** an independent test by a model. It flipped one bit of a joiner's only `snapshot-N`.
- **How it showed:** the server was `current`, but never encoded, sealed or pruned again, and old reads gave 503.
- **Cause:** the joiner repaired only the chunks of a manifest that it had.
- **Fix:** an encoder or a replay set without a snapshot reports the last pruned position as blocked. The joiner then fetches the newest sealed snapshot without installing it, as it does for an erased body.
  The periodic check no longer cancels that download, and its end wakes the encoder.
- **Cost:** none.

**Test:** `derived_files::a_server_fetches_a_snapshot_if_it_has_lost_all_manifests`.
