# check-04: a restored file of the write-ahead log mixed two DAGs (fixed)

- **Found by:** the [promise check](../promise-check-0.4.0.md), seed 76. A server lost `data/`, rejoined, and three changes later got some files of an older backup copied over its own.
- **Cause:** sequence numbers start again in an empty `data/`, and the salt stays. The backup's groups fell into the retained range, and the start took their vertices for those of the present DAG.
- **Effect:** the server named all four members as equivocators, and excluded them and itself. No peer adopted that. If the numbers match exactly, the start does not even notice a loss.
- **Fix:** every group names its epoch and configuration. A start keeps only those of the last group's, so the others count as lost.

**Test:** `storage_faults::wal::groups_of_an_earlier_dag_in_a_restored_file_are_dropped`.
