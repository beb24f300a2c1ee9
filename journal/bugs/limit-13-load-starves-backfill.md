# limit-13: peak load starves an archive's backfill

- **Found by:** an independent test of the limits, by a model.
- **How it showed:** a new archive mirror was `current`, but fetched almost no pruned history while the federation carried 30,000 events a second.
- **Cause:** any burst of two minimal segments counted as far behind. That closed the open segment, and restarted the 6 s before decoding. It paused shard repair too.
- **Fix:** both pause only for a snapshot, or once the log has not reached a target within five request timeouts.
- **Test:** `pruning::slow_transfers::an_archive_backfills_while_each_commit_puts_it_two_segments_behind` in `ledger`.
- **Cost:** they keep their share of the link for the first five request timeouts of a catch-up.
