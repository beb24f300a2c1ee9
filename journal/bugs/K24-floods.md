# K24: floods delay commits beyond 5 s

Open. Found by the project's own benchmarks of 400 servers, which a model ran, with a p99 of 8 to 14 s. An independent test of stalls, by a model, showed it on 16 processes.

**Cause.** Replies and retransmissions filled the honest uplinks, which is fixed. Liars with faster links still fill the honest downlinks.

**Test.** `latency_limits::commits_take_under_5_seconds_while_liars_with_faster_links_flood` had a p99 of 11 s on 13 modelled servers. With [the bounds on floods](../flood-bounds.md), and a server's limit on reads in the model, three seeds have 4.9 to 5.0 s and refuse 4 to 7%. Real TCP still takes 11 to 14 s beside such liars. Figures of the wide-area model are predictions, from one seed unless stated.

**Failed attempts.** Three seeds have a p99 of 10.7 to 12.7 s. A tenth of the uplink for replies, in place of a third, gave 11.1 to 11.6 s. Suppressing downloads and requests for overdue batches gave 10.7 to 12.7 s.
So the honest servers' own traffic is not the cause in this test. The p99 is 2.1 to 2.4 s if the liars have ordinary links, or flood within the rules: unrequested bytes fill the downlinks, which only a limit on reads can prevent.

A second mechanism may be closer to the measured runs. With the options of [K25](K25-wide-vertices-without-acknowledgements.md) and 2,000 packets a second, `flood-within-rules` has a p99 of 10.5 s, and 4.1 s with writes of 35 KB in place of 4 KiB.
At 200 Mbit/s a write already has that size, so that is no fix for 400 servers.

**Later.** [The bounds on a downlink](../downlink-floods.md) lowered the modelled test to 3.5 to 4.3 s with at most 1.6% refused. Before them, 400 real servers had a p99.9 of 5.4 s under `flood-within-rules`, all in the first 2 s.

[The search for invalid shares](../invalid-shares.md) caused the failure of `bad-shares`, and [contended uplinks](../full-uplinks.md) a part of that with delayed acknowledgements.
`latency_limits::commits_take_under_5_seconds_while_liars_flood_beside_a_very_slow_server` is expected to fail, with a p99 of about 8 s.

[Traces of 400 servers](../request-floods.md) attribute the remaining miss to the onset and to slow hosts. The bug stays open.
