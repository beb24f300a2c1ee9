# client6-01: one DNS name that timed out blocked the TypeScript client (partly open)

**Found by** an independent test of the clients, by a model. With four healthy servers, of which one had a name that timed out, 84 of 200 calls were saved.

**Cause.** Node.js runs two lookups at a time and cancels none. Each new connection queued another lookup of 10 s, and those of the other names waited behind them.

**Fix.** A name has at most one open lookup. After 250 ms, its callers get the name's last addresses.

**Tests.** In `lookup.test.ts`: "names whose lookups fill the resolver's threads do not block names that have resolved before", and "a name that no longer exists loses its last addresses".

**Rerun.** 200 of 200 were saved.

**Cost.** While a lookup is slow, connections go to the name's former address.

**Open.** The first lookup of a name has no last address, and waits about 5 s for each earlier name that times out, if there are at least two. By calculation, the first calls of a process fail from six such names on.
`dns.resolve` needs no thread, but ignores the hosts file. Expected to fail: "names whose lookups fill the resolver's threads do not block the first lookup of others".
