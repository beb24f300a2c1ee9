# client3-08: the TypeScript feed delivered nothing on a slow link (partly open)

**Found by** an independent test of the clients, by a model. With 2 listed servers behind 256 kbit/s, no entry arrived in 70 s.

**Cause.** The first request asks for 1,000 entries, up to 4 MiB, and no open request was cancelled for its size. Each change of server added another to the same link. All timeouts were fixed, so `f` probes and hedged requests also filled the link and timed out.

**Fix.** A page of several entries is cancelled when its body outlasts the lag timeout, and pages grow again from one entry. A request for one entry stays open. The lag timeout doubles from 1.5 s to at most 60 s while transfers are too slow, and each page lowers it to three times its duration. The probe interval and the idle timeout follow it. A hedged request reaches a correct server, so liars cannot keep it high on a fast link. Slow probes back off, and a server that has offered a backlog gets none.

**Test.** In `faults.test.ts`: "a feed of the largest entries fits its pages to a link that all servers share". It fails without the fix. The mock of "a page arrives over a link that needs longer than the request timeout" ignored `limit`. It now sends the requested page, which still takes 8 s.

**Failed attempt.** With only the cancellation, liars that stall a body reduced each hedged request to one entry, and the test of `f` withholding servers failed. Fast hedged requests now repeat at twice the size, up to 250 entries in all.

**Rerun.** Entries of 16 KiB in 70 s, before and after the fix, from 25 real servers through `tc tbf` with a queue of 500 ms. One run each; the log had 700 such entries and 1,500 small ones.

| Link | 1 listed server | 2 | 9 |
|---|---|---|---|
| 32 kbit/s | 0, 14 | 0, 13 | 0, 5 |
| 256 kbit/s | 128 (the first after 70 s), 117 | 0, 115 | 19, 81 |
| 2 Mbit/s, small entries included | 2,200, 2,200 | 2,200, 2,200 | 684, 2,200 |

At 8 kbit/s, the first such entry took 25 s with 2 listed servers, and 117 and 154 s with 9.

**Cost.** From one server at 32 kbit/s, 1,151 small entries arrived in 70 s, the first after 4 s; before, all 1,481 did, the first after 43 s. A cancelled page is wasted, and the page size needs 10 round trips to return to 1,000. After the link has been slow or silent, a server that withholds entries is left later: after the current lag timeout or probe backoff.

**Open.** A request whose headers cannot arrive within 7 s never raises the timeouts, which by calculation takes a link below about 2 kbit/s. Expected to fail: "a feed raises its timeout for a link on which the headers need 8 s". Hedged copies of one entry share the link, so many listed servers lower the throughput.
