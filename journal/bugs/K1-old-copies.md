# K1: more than `f` servers on old copies forked the log (partly open)

- **Found by:** the project's own journal ([old-disks.md](../old-disks.md)).
- **How it showed:** a quorum on old copies that reached no newer server for 2 s continued the old log; one run lost 427 receipts.
- **Cause:** an old copy looked like an intact disk, and intact disks confirm each other after a timeout.
- **Fix:** `data/stamp.json` holds the creation time of its own file, which `cp`, `tar` and `rsync` cannot reproduce, and a generation that the home repeats, which exposes a snapshot of `data/` alone. A detected copy has no timeout: it signs after replies of all peers, or of `q - 1` signing ones, and [`f + 1` of them must be no copies](ops3-01-copies-of-a-quorum-continue.md). **Open:** a snapshot of the whole home restores every input of the process. That run is identical to a restart beside `f` crashed servers, in which G6 requires signing.
- **Also open:** a read-only home cannot record a generation, so a snapshot of `data/` beside it passes. So does the original of a moved home, which the manual says to delete. Neither has any input that differs from a restart.
- **Also open:** a quorum of snapshots of `data/` in rebuilt homes confirms itself ([ops4-03](ops4-03-suspected-copies-confirm-each-other.md)).
- **Rejected or failed:** treating a copy as stale would have forced a resume on a federation that moves all its homes. The change time instead of the creation time would have taken `chown -R` for a copy.
- **Test:** `data_stamp::tests`, `disk_copies::` and `restored_files_sign_nothing_until_the_newer_server_answers`; expected to fail: `a_server_on_a_snapshot_of_its_machine_waits_for_the_newer_peer`. The tests that need a fork now delete the stamps after a restore.
- **The first case, rerun:** three of four servers on restored copies no longer fork. Once the fourth is reachable, all hold its log and report `too_many_lost_disks`, which the checker counts as lost liveness.
- **Cost:** two small synced files at each start and every minute. Two or more moved servers can wait for an absent one until an operator deletes their stamps.
- **Narrowed in 0.4.0** by [one rule for stamps](../old-disks.md#one-rule-for-stamps) and a wait of 10 s. Rollbacks that keep both stamps remain.
- **Clients' evidence:** a presented receipt now stops such a federation, before or after it has forked ([clients-evidence.md](../clients-evidence.md)).
