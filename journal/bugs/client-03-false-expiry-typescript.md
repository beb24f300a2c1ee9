# client-03: one liar with two URLs proved an expiry to TypeScript (partly open)

**Found by** an independent test of the clients, by a model. A frozen status request also outlasted `timeoutMs`.

**Cause.** The client trusted `server_index`, and asked for it without the call's deadline.

**Fix.** A witness needs an index below `n`, and a certificate must prove that the log has reached the expiry position. Every listed server then gets 5 s to show a receipt. The deadline ends every request.

**Open.** `server_index` has no proof. A liar that is listed under `f + 1` URLs can report a saved event as expired, after its expiry position, if no honest server replies.

**Tests.** In `faults.test.ts`: "one liar with two URLs cannot prove an expiry"; "the timeout of a submission also ends the check of an expiry". Expected to fail: "one liar with two URLs cannot report an expiry while no honest server replies".

**Rerun.** The TypeScript outcome is `saved`, and a call with `timeoutMs: 1000` returned after 1,002 ms.

**Cost.** `expired` takes up to 5 s longer if a listed server is frozen.
