# clients/07: one server held the TypeScript feed back by 30 s (partly open)

**Found by** an independent test of the clients, by a model. The server trickled true entries.

**Cause.** Any entry counted as progress.

**Fix.** Every 1.5 s the feed asks `f` other servers for their checkpoints. It leaves its server when that is 1.5 s behind a verified one, for the least recently used server that has proved the next entry.

**Open.** Liars that answer the probes truthfully and then withhold pages add about 1.5 to 3 s each, once in a pass through the list. Asking `f + 1` servers for each page would avoid that, at `f + 1` times the bandwidth. A liar that sends full pages just in time is left only after 30 s.

**Tests.** In `faults.test.ts`: "a feed leaves a server that trickles true entries or claims to have none". Expected to fail: "servers that prove entries and withhold them delay a feed once in all".

**Rerun.** The longest delay was 6.7 s on an overloaded machine, within the case's 10 s.

**Cost.** Each feed sends up to `f` checkpoint requests every 1.5 s, if it lists that many servers.
