# fixtest7-04: two kinds of move stopped commits

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a sole server that followed the remedy for `low_disk_space` reported `too_many_lost_disks`. So did a copied development cluster in which one `data/` was empty.
- **Cause:** the remedy omitted the deletion of the stamps. `cluster up` took an empty `data/` for an original, and so accepted no copy.
- **Fix:** the remedy links to the steps of a move. `cluster up` ignores a `data/` that is empty or has lost its stamp, as it does a missing one.
- **Test:** `a_copy_of_a_cluster_with_an_empty_data_directory_starts`. The steps of a move have `servers_that_are_moved_as_documented_commit_beside_an_absent_one`.
- **The first case, rerun:** the cluster starts. A move that keeps the stamps still waits ([core2-03](core2-03-moved-servers-wait.md)).
- **Cost:** none.
