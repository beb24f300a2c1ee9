# fixtest20-03: a trickling liar holds a feed request for 65 s (partly open)

**Closed** by the [failover policy](../client-failover.md), which replaced the mechanisms and tests described below.

**Found by** an independent test of the clients, by a model. `tail` had run for 2 minutes with a trickling liar, a server with a round trip of 4.4 s and two near servers.
After a near server restarted, entries were up to 9 s late for about 60 s, in 3 of 14 clients. It is the remainder of [fixtest15-01](fixtest15-01-trickle-holds-feed-slots.md).

**Cause.** Each timeout of a probe doubles the liar's `wait`, up to 60 s. The distant server keeps the other of the `f + 1` requests.

**Fix.** A request is overtaken when it is over 1 s old and another delivers new entries in less than half of that time. While no proven entry is overdue, up to `f` overtaken requests each allow a further probe.
No timeout changes, and no request is cancelled.

**Rerun.** One of 60 clients was late: by up to 7.2 s, for 9 s. Before the fix, 6 of 10 were late for 52 to 58 s. Six clients each at 1, 2.5 and 3.5 kB/s showed no difference beyond their wide scatter.

**Open.** The liar still extends its `wait`, which [slow links](clients-06-feed-on-slow-link.md) need. If its request starts at about the restart, it counts until the distant server overtakes it (by reading).

**Tests.** `client_faults::an_overtaken_request_does_not_keep_a_feed_from_probing_other_servers`. `a_liar_cannot_extend_its_feed_timeout_beside_a_responsive_server` shows the longer `wait`, and is expected to fail.

**Cost.** Up to `2f + 1` open requests instead of `f + 1`.
