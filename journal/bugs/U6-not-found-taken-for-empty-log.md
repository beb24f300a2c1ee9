# U6: TypeScript took any labelled 404 for an empty log

**Found by** an independent test of the clients, by a model. With a wrong path prefix, `signEvent` signed for position 0.

**Cause.** `/v1/checkpoint` answers 404 before the first commit, as every unknown path does.

**Fix.** After a 404, the client requires a status of this federation with state `current` and position 0.

**Tests.** In `faults.test.ts`: "signing needs a current server, and does not take any 404 for an empty log".

**Rerun.** Part a of the case of client-03 holds.

**Cost.** Not measured. No format or protocol change.
