# journal-14: a server that had pruned all that it may filled its reserve and halted

- **Found by:** a run of [six compressed years](../years.md).
- **How it showed:** other data had left a member half of its reserve. It reported `disk_full` and `pruning_delayed`, stored the others' events for 74 s, and halted with `storage_error`.
- **Cause:** it kept 16 sealed segments and two replay windows at any price. Those only spare joiners and retries a download, and a server that has just joined has none of them.
- **Fix:** below half a reserve it prunes all but the newest sealed segment. It stays `disk_full` meanwhile.
- **Rejected:** giving up the retention below two reserves. The server would accept events and store shards until nothing was left to give up, with less warning.
- **Test:** `pruning::a_disk_that_is_too_small_for_the_retained_segments_halts_no_server` in `ledger`.
- **Cost:** such a server answers 503 `history_pruned` to retries of recent events. An archive, or a server beside stalled sealing, still halts after `low_disk_space` and `disk_full`: it has nothing that it may delete.
