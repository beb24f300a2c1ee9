# ops-08: `cluster up` could not upgrade a cluster with one lagging server and one lost disk

**Found by** an independent test of the operator's tools, by a model.

**Cause.** It omitted the first step of the procedure, the download. It also converted the stopped servers' directories before it failed on a running one.

**Fix.** It takes every directory's lock first, and copies the longest log's blocks to the other homes.

**Tests.** `upgrade::cluster_up_upgrades_with_more_than_f_short_logs`, `cluster_up_converts_no_directory_while_a_server_runs`. The script holds.

**Cost.** One copy of the missing blocks for each short log.
