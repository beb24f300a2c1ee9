# K25: `wide-vertices,no-acks` delays commits beyond 5 s

Open. Seen in the benchmarks of 400 servers, with a p99 of 8.3 s. It did not show on up to 40 processes.

**Cause.** Not isolated on real servers. The model shows it once machines are short of packets.

**Test.** `latency_limits::commits_take_under_5_seconds_with_wide_vertices_that_acknowledge_nothing` is expected to fail. On 31 modelled servers, three seeds have a p99 of 7.2 to 8.3 s, against 2.5 to 3.4 s with as many crashes. The packet rate of 1,400 was chosen to show it, and is 70% of the scaled rate of the benchmarks; at 2,000, `3138a72` passes. Figures of the wide-area model are predictions, from one seed unless stated.
