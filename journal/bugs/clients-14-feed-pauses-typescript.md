# clients/14: the TypeScript feed paused for 7 s at each frozen server

**Found by** an independent test of the clients, by a model. It left a healthy server every 30 s, and after each empty page.

**Cause.** The rotation was unconditional.

**Fix.** Every 1.5 s the feed asks `f` other servers for their checkpoints. It leaves its server when that is 1.5 s behind a verified one, for the least recently used server that has proved the next entry. A frozen server proves nothing, so it is skipped.

**Tests.** In `faults.test.ts`: "a feed skips frozen servers after the first, without asking them for a page".

**Rerun.** The longest delay was 4.4 s on an overloaded machine, instead of 13.7 s.

**Cost.** Each feed sends up to `f` checkpoint requests every 1.5 s, if it lists that many servers.
