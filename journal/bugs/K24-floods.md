# K24: floods delay commits beyond 5 s

Open. Seen in the benchmarks of 400 servers, with a p99 of 8 to 14 s.

**Cause.** Not isolated on real servers. In the model, liars with faster links fill the honest downlinks.

**Test.** `latency_limits::commits_take_under_5_seconds_while_liars_with_faster_links_flood` is expected to fail: a p99 of 11 s on 13 modelled servers. The model has no limit on reads, which a server has, so it shows one mechanism and not the measured run. Figures of the wide-area model are predictions, from one seed unless stated.
