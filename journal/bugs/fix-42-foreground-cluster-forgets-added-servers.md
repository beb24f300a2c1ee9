# fix-42: Ctrl-C of `cluster up` dropped the added servers from the manifest

Fixed. An independent test by a model found it, also in 0.4.0. The servers of `cluster add` kept running, no command knew them, and each further `add` failed.

**Cause.** The foreground command wrote back the manifest that it had read at its start.

**Fix.** It reads the added servers before it writes, and stops them with the others. No cost.

**Test.** `the_end_of_a_foreground_cluster_keeps_and_stops_an_added_server`.
