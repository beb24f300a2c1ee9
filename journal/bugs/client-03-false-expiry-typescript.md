# client-03: one liar with two URLs proved an expiry to TypeScript

**Found by** an independent test of the clients, by a model. A frozen status request also outlasted `timeoutMs`.

**Cause.** The client trusted `server_index`, and asked for it without the call's deadline.

**Fix.** `expired` needs the signed statements of `f + 1` servers, [as in Rust](client-03-one-server-proves-expiry.md). The deadline ends every request.

**Tests.** In `faults.test.ts`: "one liar with two URLs cannot prove an expiry", "one liar with two URLs cannot report an expiry while no honest server replies", and "the timeout of a submission also ends the check of an expiry".

**Cost.** With servers of 0.2.0, an expired event gives `refused` at the end of the timeout.
