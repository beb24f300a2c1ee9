# clients/18: a slow server delayed every TypeScript submission (partly open)

**Found by** an independent test of the clients, by a model. It held each one for 9 s, and stayed preferred.

**Cause.** The client used one server at a time, and took any receipt for a success.

**Fix.** After 4 s, or a quarter of the timeout, further servers get the event while the earlier requests stay open. The server of the first receipt becomes the preferred one.

**Open.** The further servers are 8, then 64, then `f`, so more than 8 frozen servers at the head of the list add two or three delays to one submission. Asking `f` at once would let a slow federation of 400 servers receive each event 134 times.

**Tests.** In `faults.test.ts`: "a submission passes frozen servers, and the next one starts at the server that saved it". Expected to fail, on the mechanism: the last assertion of "a submission asks f further servers after one delay".

**Rerun.** The four TypeScript submissions took 5.3, 1.2, 0.8 and 0.8 s.

**Cost.** A submission that takes over 4 s may be proposed by several servers.
