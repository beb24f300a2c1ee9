# clients/07: one server held the TypeScript feed back by 30 s (partly open)

**Closed** by the [failover policy](../client-failover.md), which replaced the mechanisms and tests described below.

**Found by** an independent test of the clients, by a model. The server trickled true entries.

**Cause.** Any entry counted as progress.

**Fix.** Every 1.5 s the feed asks `f` other servers for their checkpoints. It leaves its server when that is 1.5 s behind a verified one, for the least recently used server that has proved the next entry. At that change, `f` further servers get hedged requests for `1 / 4f` of a page each, rounded up. These stay open across pages, so a liar's short page cancels none. They make no server preferred, or two near liars could take turns for ever.
A server whose full page had the link to itself (the others received at most a sixteenth as much) is asked again at once, for twice as many entries.

**Open.** Liars that send more than that sixteenth look like honest servers on a shared link. Each then adds 1.5 to 3 s to a backlog, once in a pass through the list. Whole pages would cost `f + 1` times the bandwidth on an honest slow link. A liar that sends full pages just in time is left only after 30 s.

**Tests.** In `faults.test.ts`: "a feed leaves a server that trickles true entries or claims to have none", "f servers that prove an entry and withhold it delay it once in all", "a feed downloads each entry once from honest servers", "servers that withhold a backlog delay it once in all" and "servers that trickle single bytes of a backlog delay it once in all". Expected to fail: "servers that send parts of their pages delay a backlog once in all".
The test of a withheld backlog once required a whole page in the first hedged request. It now stops the clock at that request, so any further change of server fails it.

**Rerun.** The longest delay was 6.7 s on an overloaded machine, within the case's 10 s.

**Cost.** Each feed sends up to `f` checkpoint requests every 1.5 s, if it lists that many servers. A change of server downloads about a quarter of a page more, and up to `f` certificates. With 7 honest servers behind 400 kB/s, an entry took 247 bytes instead of 220; behind 60 kB/s, 250 instead of 232 (one run each).

**Second reading, by a model.** The former expected failure's assertion holds on the fix. Its replacement, with 20 liars, counts 2 or 3 probe intervals, and 14 without the fix, but permits 5.
"the successor of a withholding server gets no probe interval of its own" therefore restores the tighter bound, by the order of requests. Without the fix it did not end in 40 s.
