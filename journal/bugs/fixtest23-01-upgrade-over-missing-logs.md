# fixtest23-01: `cluster up` upgraded a cluster in which a quorum had an empty `data/`

- **Found by:** an independent test of the fix of ops7-04, by a model.
- **How it showed:** one home had missed the upgrade from 0.1.0, and the other three had their volumes unmounted. `up` continued the old log, and voided every later receipt.
- **Cause:** the automatic upgrade copied the longest readable log to the other homes, however many logs were missing. `d70bf80` made that reachable after an upgrade.
- **Fix:** it refuses, before any write, unless `f + 1` homes have files in `data/`.
- **Failed attempts:** requiring a quorum of logs refused safe upgrades, such as that of ops-08. Counting readable logs left fixtest27-01 and caused fixtest27-02.
- **Test:** `cluster_up_refuses_an_upgrade_without_the_logs_of_a_quorum`.
- **Rerun:** it refuses, and keeps every receipt once the volumes are back.
- **Cost:** a development cluster of 0.1.0 that has really lost a quorum's disks needs the manual resume.
