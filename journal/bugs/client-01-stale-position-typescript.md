# client-01: TypeScript signed expired events while its server caught up

**Found by** an independent test of the clients, by a model. The one listed server was truthfully not `current`.

**Cause.** The query returned a position without any `current` reply.

**Fix.** `signEvent` repeats the query for 5 s, and then throws.

**Tests.** In `faults.test.ts`: "signing needs a current server, and does not take any 404 for an empty log".

**Rerun.** `signEvent` gave no expiry position.

**Cost.** `signEvent` fails while no listed server is `current`.

**Open.** That includes a network so slow that no server is ever `current`. The Rust client has the fix.
