# lead-06: the TypeScript feed was late after its only server lost page requests

**Found by** an independent test of the clients, by a model. A proxy lost page requests for 18 or 42 s, and passed checkpoints. The feed resumed 20 or 38 s after that.

**Cause.** After the one restart that [fixtest15-03](fixtest15-03-probe-restarts-slow-pages.md) allows, a lost request waited for its raised timeout.

**Fix.** From that restart on, a request without headers gets a copy every 7 s. Each copy cancels the previous one. The original stays open until a copy has status 200, so slow pages still arrive.

**Test.** In `faults.test.ts`: "a copy replaces a restarted page request that is lost too, and a refused copy does not". The test of fixtest15-03 now fails on a cancellation of the third request, instead of on any fourth one.

**Rerun.** 5.2 and 2.8 s late. The nine cases of fixtest15-03 deliver all 3,000 entries; with pages of 12 s, in 43 s against 42 s.

**Cost.** A server with fast checkpoints, whose pages need over 7 s for their headers, has two open page requests instead of one.
