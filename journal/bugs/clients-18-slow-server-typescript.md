# clients/18: a slow server delayed every TypeScript submission

**Found by** an independent test of the clients, by a model. It held each one for 9 s, and stayed preferred.

**Cause.** The client used one server at a time, and took any receipt for a success.

**Fix.** After 5 s, or a quarter of the timeout, `f` further servers get the event while the earlier requests stay open. The server of the first receipt becomes the preferred one.

**Failed attempt.** Adding 8, then 64, then `f` servers every 4 s let 133 frozen ones add three delays. A client cannot tell `f` liars that hold an event from a slow federation, so one delay needs `f + 1` copies.

**Tests.** In `faults.test.ts`: "a submission passes frozen servers, and the next one starts at the server that saved it", and, on the mechanism, "a submission asks f further servers after one delay".

**Rerun.** With the delay of 4 s, the four TypeScript submissions took 5.3, 1.2, 0.8 and 0.8 s.

**Cost.** A submission that takes over 5 s may be proposed by `f + 1` listed servers, as in Rust, and by up to 8 more for each further delay. Not measured.
