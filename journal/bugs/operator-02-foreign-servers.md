# operator/02: `cluster up` reported another cluster's servers as its own

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** with another cluster on the same ports, `up` exited with 0 although all its servers had exited.
- **Cause:** any `current` status at the URL counted, and only the creation of a cluster tested the ports.
- **Fix:** `up` tests the API port of each stopped server first, and checks at the end that no started process has exited. Comparing federation IDs would have missed a copy of the directory.
- **Test:** `up_fails_while_another_cluster_answers_on_its_ports`. `failed_start_names_the_cause_and_leaves_no_process` now occupies a peer port, so that it still covers a server that exits.
- **The first case, rerun:** holds.
- **Cost:** none.
