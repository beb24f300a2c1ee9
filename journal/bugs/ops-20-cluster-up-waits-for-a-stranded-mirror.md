# ops-20: `cluster up` failed once a mirror's upstreams were removed

Fixed. An independent test by a model found it: after two of four upstreams were removed, each `up` waited 310 s and stopped the servers.

**Cause.** `cluster add --mirror` fixed the upstreams for good, and a mirror is `current` only by a majority of them.

**Fix.** `cluster remove` gives each mirror that lists the server the present members, and restarts it. `cluster up` starts the members first, and does the same for any listed server that has left.

**Test.** `a_mirror_of_a_cluster_outlasts_the_removal_of_its_upstreams`.

**Cost.** `up` starts mirrors only once the members are `current`.
