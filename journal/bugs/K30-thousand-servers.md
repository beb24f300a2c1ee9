# K30: 1,000 servers do not commit the peak load in 5 s

Open. Found by the project's own benchmarks, which a model ran, with a median of 25 s. The memory of `cluster up` is [the other half of this ID](K30-cluster-memory.md).

**Cause.** Each server's packets grow with the committee. [The last real run](../slow-hosts.md) had saturated processors, and links of 80 Mbit/s a server instead of 200.

**Test.** `latency_limits::…with_the_resources_for_each_peer_of_1000_servers` is expected to fail. It tests that mechanism on 31 modelled servers with the uplink, load and packet rate for each peer of 1,000: a p99 of 7.4 s. With those of 400 it passes. No test runs 1,000 servers or compares their feeds. Figures of the wide-area model are predictions, from one seed unless stated.
