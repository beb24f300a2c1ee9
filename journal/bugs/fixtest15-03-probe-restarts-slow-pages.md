# fixtest15-03: probes restarted every slow page of the TypeScript feed

**Found by** an independent test of the clients, by a model. With pages that took 12 s and fast checkpoints, no entry arrived in 70 s.

**Cause.** A checkpoint reply counted as the end of an outage, so it cancelled the page request and reset the raised timeout.

**Fix.** The restart doubles the timeout. A server gets no further restart until a probe fails or a page arrives within 5 s.

**Test.** In `faults.test.ts`: "a probe restarts only one slow page request of a server whose checkpoints are fast".

**Rerun.** All 3,000 entries in 43 s.

**Cost.** If the restarted request is lost too while all probes succeed, and no other server has the entry, it waits for its timeout of up to 42 s ([lead-06](lead-06-typescript-feed-lost-page-requests.md)).
