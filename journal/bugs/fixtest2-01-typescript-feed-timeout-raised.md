# fixtest2-01: liars raised the timeouts of the TypeScript feed

**Found by** an independent test of the fixes, by a model. On a 50 ms link, one liar kept the feed 22 s late, and 4 servers that stalled their bodies delayed it by 44 s. No release had the bug.

**Cause.** The first fix of [client3-08](client3-08-typescript-feed-slow-link.md) doubled the lag timeout and the probe interval for each stalled body, which a single server can cause.

**Fix.** The adaptive timeouts and the probe backoff are deleted.

**Test.** In `faults.test.ts`: "servers that stall their bodies at the end of the log do not raise the feed's timeouts".

**Rerun.** The original scripts on real servers, one run each. The longest delay fell from 30.4 to 0.7 s with one liar (1.6 s with a liar tuned to the constant timeout), and from 44.6 to 0.4 s with 4 of 13.

**Cost.** With 16 KiB entries and 9 listed servers, the feed needs about 100 kbit/s; the adaptive timeouts worked at 32 kbit/s.
