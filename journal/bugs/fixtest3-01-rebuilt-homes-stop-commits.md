# fixtest3-01: homes that are rebuilt for each start stopped commits

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** only `data/` persisted, as in a container with a volume. A restart of all servers gave `too_many_lost_disks`.
- **Cause:** a regression of [ops2-02](ops2-02-data-snapshot-undetected.md) and [ops3-01](ops3-01-copies-of-a-quorum-continue.md): a missing stamp in the home made `data/` a copy, and copies do not confirm each other.
- **Fix:** the loss does not count if the previous start found the home rebuilt too ([fixtest7-01](fixtest7-01-first-run-snapshot.md)). Even then the copy is only suspected, and the replies of all servers confirm it.
- **Tests:** `data_beside_a_home_that_is_rebuilt_for_each_start_is_suspected_only_once`, `data_beside_a_home_that_has_lost_its_stamp_is_a_copy`.
- **The first case, rerun:** holds.
- **Cost:** snapshots of `data/` pass if the home keeps no stamp, or if all servers also lose theirs ([K1](K1-old-copies.md)). More than `f` homes that are rebuilt after having been kept wait for an absent server ([core2-03](core2-03-moved-servers-wait.md)).
