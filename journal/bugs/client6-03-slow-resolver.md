# client6-03: a silent first name server failed `submit` and `signEvent`

**Found by** an independent test of the clients, by a model. Each lookup succeeded after 5 s, and every server was reachable.

**Cause.** Fixed timeouts of 2 s and 5 s included the lookup.

**Fix.** The commands [extend their timeouts](client-04-slow-handshake.md). On Node.js, the reply timeout starts after the lookup.

**Test.** In `lookup.test.ts`: "a lookup does not count toward the reply timeout".

**Rerun.** `submit` saved its event, and `signEvent` signed.

**Cost.** A TypeScript request to a name that times out fails only at the timeout of the resolver or of the call.
