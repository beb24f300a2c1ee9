# lead-06: the TypeScript feed is late after its only server loses page requests

**Closed** by the [failover policy](../client-failover.md), which replaced the mechanisms and tests described below.

**Found by** an independent test of the clients, by a model. A proxy lost page requests for 18 or 42 s, and passed checkpoints. The feed resumed 20 or 38 s after that.

**Cause.** After the one restart that [fixtest15-03](fixtest15-03-probe-restarts-slow-pages.md) allows, a lost request waited for its raised timeout.

**Open.** The delay is at most that timeout, 42 s.

**Failed attempt.** From that restart on, a request without headers got a copy every 7 s, while the original stayed open. The feed was then 5.2 and 2.8 s late. The copies caused [fixtest26-02](fixtest26-02-page-request-copies-stall-typescript-feed.md), whose delay has no bound, so they were reverted.

**Test.** In `faults.test.ts`, an expected failure: "a feed repeats a restarted page request that is lost too, before its raised timeout".
