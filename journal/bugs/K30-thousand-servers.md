# K30: 1,000 servers do not commit the peak load in 5 s

Open. Found by the project's own benchmarks, which a model ran, with a median of 25 s. The memory of `cluster up` is [the other half of this ID](K30-cluster-memory.md).

**Cause.** Each server's packets grow with the committee. [The last real run](../slow-hosts.md) had saturated processors, and links of 80 Mbit/s a server instead of 200.

**Test.** `latency_limits::…with_the_resources_for_each_peer_of_1000_servers` is expected to fail. It tests that mechanism on 31 modelled servers with the uplink, load and packet rate for each peer of 1,000: a p99 of 7.4 s. With those of 400 it passes. No test runs 1,000 servers or compares their feeds. Figures of the wide-area model are predictions, from one seed unless stated.

**Refusals.** The test's bound of 6% failed when compact vertices became the default, but nothing had got worse. Of the seeds 0 to 5, canonical vertices refuse 1 to 26% (mean 13%), and compact ones 0 to 27% (mean 10%).
Seed 0 has 1% and 14%. `at_most_6_percent_are_refused_with_the_resources_for_each_peer_of_1000_servers` keeps the original bound as an expected failure, and 22% as its bound against a regression.
