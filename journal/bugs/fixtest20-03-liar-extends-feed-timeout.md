# fixtest20-03: a trickling liar holds a feed request for 65 s (open)

**Found by** an independent test of the clients, by a model. `tail` had run for 2 minutes with a trickling liar, a server with a round trip of 4.4 s and two near servers.
After a near server restarted, entries were up to 9 s late for about 60 s, in 3 of 14 clients. It is the remainder of [fixtest15-01](fixtest15-01-trickle-holds-feed-slots.md).

**Cause.** Each timeout of a probe doubles the liar's `wait`, up to 60 s. The distant server keeps the other of the `f + 1` requests.

**Open.** No fix was tried. [Slow links](clients-06-feed-on-slow-link.md) need the longer `wait`. If another server's replies prevented it, a liar's empty pages could stop the feed on such a link.

**Test.** `client_faults::a_liar_cannot_extend_its_feed_timeout_beside_a_responsive_server` shows the mechanism, and is expected to fail.
