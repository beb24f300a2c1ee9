# client-01: TypeScript signed expired events while its server caught up

**Found by** an independent test of the clients, by a model. The one listed server was truthfully not `current`.

**Cause.** The query returned a position without any `current` reply.

**Fix.** `signEvent` repeats the query for 5 s after a server's first reply. It then accepts a `catching_up` server that admits events and has no `catch_up_target`, and reads its checkpoint again. Otherwise it throws.

**Regression.** The first fix always threw, and so signed nothing on a network so slow that no server is ever `current`.

**Tests.** In `faults.test.ts`: "signing needs a current server, and does not take any 404 for an empty log", and "signing accepts a server in the live rounds only after 5 s without a current one". The slow network ran only as a mock.

**Rerun.** `signEvent` gave no expiry position.

**Cost.** `signEvent` fails while all listed servers are behind, and takes 5 s longer where none is ever `current`.
