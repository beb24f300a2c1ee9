# fixtest3-04: `cluster up` did not start a copy in which one home differed

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a copied cluster waited with `too_many_lost_disks` if one server had no `data/`, or after a failed or interrupted `cluster up`.
- **Cause:** `up` accepted copies only if every home was one, and could not repeat a partial acceptance.
- **Fix:** it skips homes without `data/`, and a marker file lets the next call complete the acceptance.
- **Test:** `a_copy_of_a_cluster_with_a_wiped_server_starts_after_a_failed_call`.
- **The first case, rerun:** holds.
- **Cost:** none.
