# check-01: no server could join while sealing had a backlog (fixed)

- **Found by:** the [promise check](../promise-check-0.4.0.md), seed 20. A new mirror and a new member stayed at position 0 for three minutes, until the load ended.
- **Cause:** a joiner asks for the manifest of the seal that the newest checkpoint covers. Peers looked for it among the seals that their encoder had passed, and that stops 16 segments after the sealed ones.
  With a longer backlog, the records of the newest seal lie beyond it. Peers that prune lack the first entries too, so the joiner had no source.
- **Wrong guess:** the run had two liars, one of which altered certificates. Four honest servers show it too.
- **Fix:** the sealer also passes each newest seal of the control state to the seal index, which keeps the last 16 for these requests.
- **What remains:** the joiner's stripe tables, old reads and shards wait until its own encoder has passed the records of their seals.

**Test:** `snapshots::a_server_joins_from_a_snapshot_while_sealing_has_a_backlog`.
