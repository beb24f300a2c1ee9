# fixtest15-03: probes restarted every slow page of the TypeScript feed

**Found by** an independent test of the clients, by a model. With pages that took 12 s and fast checkpoints, no entry arrived in 70 s.

**Cause.** A checkpoint reply counted as the end of an outage, so it cancelled the page request and reset the raised timeout.

**Fix.** The restart doubles the timeout. A server gets no further restart until a probe fails or a page arrives within 5 s.

**Test.** In `faults.test.ts`: "a probe restarts only one slow page request of a server whose checkpoints are fast".

**Rerun.** All 3,000 entries in 43 s.

**Cost.** A lost request waited up to 42 s for its timeout, until it got [copies](lead-06-typescript-feed-lost-page-requests.md).
