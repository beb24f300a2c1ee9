# fixtest27-01: `cluster up` upgraded over a quorum of lost disks that held a stale log

- **Found by:** an independent test of the fix of fixtest23-01, by a model.
- **How it showed:** three of four servers had downloaded a stale log to empty disks, or one had an old backup. `up` only warned, and voided 8 to 60 receipts.
- **Cause:** the guard counted readable logs, not intact disks.
- **Fix:** before the plan, `f + 1` homes must have a complete write-ahead log that is no detected copy.
- **Failed attempt:** counting the exports' lost disks refused an upgrade that 0.2.0 had begun, because its signers count as lost.
- **Test:** `cluster_up_refuses_an_upgrade_if_a_quorum_has_logs_but_lost_disks`.
- **Cost:** intact volumes that count as copies (ops7-01) are refused too, until their stamps are deleted.
- **Rerun:** both cases are refused, and void nothing. With the volumes back, the backup case upgrades with every receipt. The other is still refused, because its empty start is the trigger of ops7-01.
