# fixtest6-01: the TypeScript feed cancelled honest pages on a slow link

**Found by** an independent test of the fixes, by a model. On links of 2 to 8 Mbit/s, beside listed servers that withheld pages or were frozen, the feed was several times slower than the link.

**Cause.** The fix of [client3-08](client3-08-typescript-feed-slow-link.md) cancelled every page whose body took 1.5 to 3 s, even if it was the only transfer. The feed then changed to the next listed server, even if that had answered no probe.

**Fix.** A body continues while no other page request has received more bytes, and its rate predicts at most 20 s. Its size is `Content-Length`, or else that in the page's header. A verified page restores the page size that a change of server has reduced. Without another server's offer, the smaller page is requested from the same server. A forged log size no longer hides the end of the log. The 20 s do not delay the change to a server that proves the entries.

**Tests.** In `faults.test.ts`, these fail without the fix:

- "a server that withholds its page neither cancels the only transfer nor shrinks the next page"
- "a server that sends one byte of its page does not cancel an honest transfer"
- "a feed shrinks an oversized page without changing to a server that has no offer"
- "a forged log size does not let a stalled body shrink pages at the end of the log"
- "a page arrives over a link that needs longer than the request timeout" (in `slow-link.test.ts`)

The fix of client3-08 had weakened the last one to a single entry. It again reads 1,000 entries at the original constant rate without an error, and with `Content-Length` in one request. Unlike the original, its mock obeys `limit`, so without that header smaller pages pass.
"a server that stalls an almost complete page is left before its transfer is overdue" bounds a liar's delay.

**Failed attempt.** In a draft, any offer hid the end of the log. The preferred server's own offer is never verified, so it could shrink the pages repeatedly. The test is "the preferred server's own forged offer does not let it shrink pages at the end of the log".

**Rerun.** The original script was lost and was not rerun. These are entries of 1 KiB in 40 s, from mock servers of a federation of 7 on a simulated shared link, with a log of 30,000 entries.
The first figure is of an earlier attempt, in which one byte of another page cancelled a transfer. The second includes the growing hedged requests of [clients/07](clients-07-feed-held-back-typescript.md). One run each, on a busy machine.

| Listed servers | About 3 Mbit/s | About 6.5 Mbit/s |
|---|---|---|
| 1 honest | 14,000, 14,000 | 30,000, 30,000 |
| 3 honest | 13,000, 12,563 | 29,125, 29,000 |
| 7 honest | 10,815, 11,250 | 24,000, 25,125 |
| 1 honest, 2 frozen | 14,000, 14,000 | 30,000, 30,000 |
| 1 honest, 2 that withhold pages | 7,875, 14,750 | 13,875, 21,250 |
| 5 honest, 2 that withhold pages | 9,316, 11,078 | 19,375, 24,625 |
| 1 honest, 2 that send one byte | 7,624, 13,302 | 16,438, 24,294 |

**Cost.** On a slow link, the first entry of a backlog can take 20 s, because its page is not replaced by a smaller one. While no other server answers a probe, one that stalls its bodies can shrink the page size to 1.

Liars that send larger parts of their pages remain open as [clients/07](clients-07-feed-held-back-typescript.md).
