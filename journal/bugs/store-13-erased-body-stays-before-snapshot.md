# store-13: `erase` left a body in a segment before an installed snapshot

- **Found by:** an independent test by a model.
- **Symptom:** after a return by snapshot, `rampart erase` reported success, and `entries-1` kept the body until the backfill reached it.
- **Cause:** the command and the log took every position before the first stored one as pruned.
- **Fix:** a local erasure rewrites those files as an order does, and the command waits for that at every position. Its separate wait for the stubs of pruned positions is gone.
- **Test:** `a_local_erasure_removes_a_body_from_a_segment_before_the_installed_snapshot`.
- **Cost:** one rewrite of such a file. No format changes.
