# store-14: `erase --undo` never restored a body that the peers had pruned

- **Found by:** an independent test by a model.
- **Symptom:** an archive served the stub for good, while all peers served the body.
- **Cause:** it asked only for stored entries, and a peer that has pruned one sends nothing.
- **Fix:** if fewer than `f + 1` peers have sent the stub of a sealed position, the server decodes the stripe. With `f + 1` such stubs it does not, so shards do not undo those peers' erasures.
- **Test:** `an_archive_decodes_a_body_that_all_peers_have_pruned_after_an_undo`.
- **Cost:** one stripe for each such body in each pass.
