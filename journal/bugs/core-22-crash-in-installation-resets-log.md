# core-22, core-27: a crash during a snapshot's installation reset a pruned log to position 0

- **Found by:** an independent test of the core, by a model.
- **How it showed:** the server restarted at position 0 and day 0, and `audit` called its intact log damaged. After any resume it never caught up (core-27).
- **Cause:** the installation replaces `log-base` before its first block is durable. Without that block, the start replayed from position 1, which a pruned log lacks.
- **Fix:** `previous-log-base` records where the log started, and the start returns to it. That second replay now also repeats failed reads.
- **Test:** `pruning::power_loss_during_an_installation_keeps_the_position_of_a_pruned_log` in `simulation`.
- **Cost:** one more small file is synced for each installation.
