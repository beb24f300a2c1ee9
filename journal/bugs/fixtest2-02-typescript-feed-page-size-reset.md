# fixtest2-02: one stalled body reset the TypeScript feed's page size to 1

**Found by** an independent test of the fixes, by a model. At a round trip of 300 ms and 300 events/s, the feed was 6.9 s late instead of about 3 s. No release had the bug.

**Cause.** The first fix of [client3-08](client3-08-typescript-feed-slow-link.md) set the page size to 1 after any overdue body, and each doubling needs a round trip.

**Fix.** A change of server during a transfer divides the page size by 4 again. A stalled hedged request does not change it.

**Test.** In `faults.test.ts`: "one stalled body leaves the feed a quarter of its page size".

**Rerun.** The original script on 7 real servers, one run. The longest delay fell from 9.2 to 3.2 s; it was 4.2 s before the first fix.
