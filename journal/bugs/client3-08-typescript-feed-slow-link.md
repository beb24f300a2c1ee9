# client3-08: the TypeScript feed delivered nothing on a slow link

**Fixed for feeds.** They [measure the link](../client-speed.md#feeds-on-a-slow-link), and stop their hedging. "a feed of the largest entries from 9 servers makes progress at 32 kbit/s" is a normal test now,
and `feed_stops_hedging_on_a_link_that_all_servers_share` covers Rust. The [failover policy](../client-failover.md) has replaced the mechanisms of the first fix, which are described below.

**Fixed for `rampart submit`.** At 100 B/s a reply is silent for longer than the inactivity timeout of 15 s, so every retry failed too. That timeout is now an eighth of `--timeout-seconds`, from 15 to 120 s.
`client_faults::a_command_waits_for_a_slow_link_as_long_as_its_timeout_allows` was an ignored expected failure, and passes in 41 s as it was in `9514d56`. The cost: with a timeout above 120 s, a lost connection to the only listed server is replaced later.

**Found by** an independent test of the clients, by a model. With 2 listed servers behind 256 kbit/s, no entry arrived in 70 s.

**Cause.** The first request asks for 1,000 entries, up to 4 MiB, and no open request was cancelled for its size. Each change of server added another to the same link.

**Fix.** A page of several entries is cancelled when its body has taken 1.5 s and its server is not the preferred one. The preferred server is left after a body of 3 s even if no other server proves the entries, except at the end of the log. As before, a change during a transfer divides the page size by 4. A request for one entry stays open. Hedged requests pause for 30 s after `f + 1` servers, or all listed ones, have each needed 1.5 s for the body of one entry. The timeouts for a change of server are constant. A server's reply timeout doubles, up to 40 s, when its page times out. An outage raises it too, so after 7 s without headers that server is probed, and a reply restarts the request.

**Test.** In `slow-link.test.ts`: "a feed of the largest entries fits its pages to a link that all servers share", "a feed raises its timeout for a link on which the headers need 8 s" and "a raised timeout does not delay a feed after an outage". The mock of "a page arrives over a link that needs longer than the request timeout" ignored `limit`. [fixtest6-01](fixtest6-01-typescript-feed-cancels-honest-pages.md) describes its replacement, and an exception to the cancellation. The pause has no test of its own; without it, 9 servers at 256 kbit/s gave 14 entries in the run below, not 46.

**Failed attempt.** Timeouts that grew with slow transfers reached lower rates, but liars could raise them: [fixtest2-01](fixtest2-01-typescript-feed-timeout-raised.md), [fixtest2-02](fixtest2-02-typescript-feed-page-size-reset.md).

**Rerun.** Entries of 16 KiB in 70 s, with the time of the first, from mock servers of a federation of 25 through `tc tbf` with a queue of 500 ms. One run each.

| Link | 1 listed server | 2 | 9 |
|---|---|---|---|
| 32 kbit/s | 9 (30 s) | 5 (30 s) | 0 |
| 64 kbit/s | 21 (23 s) | 15 (21 s) | 3 (41 s) |
| 128 kbit/s | 43 (21 s) | 44 (17 s) | 15 (16 s) |
| 256 kbit/s | 96 (17 s) | 95 (14 s) | 46 (13 s) |

**Cost.** Up to five cancelled pages are wasted before the size fits. During a pause of the hedged requests, each withholding server adds its own delay.
