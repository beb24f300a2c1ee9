# fixtest6-01: the TypeScript feed cancelled honest pages on a slow link (partly open)

**Found by** an independent test of the fixes, by a model. On links of 2 to 8 Mbit/s, beside listed servers that withheld pages or were frozen, the feed was several times slower than the link.

**Cause.** The fix of [client3-08](client3-08-typescript-feed-slow-link.md) cancelled every page whose body took 1.5 to 3 s, even if it was the only transfer. The feed then changed to the next listed server, even if that had answered no probe.

**Fix.** A body continues while no other page request has received a byte, and its rate and `Content-Length` predict at most 20 s. A verified page restores the page size that a change of server has reduced. Without another server's offer, the smaller page is requested from the same server. A forged log size no longer hides the end of the log. The 20 s do not delay the change to a server that proves the entries.

**Tests.** In `faults.test.ts`, these fail without the fix:

- "a server that withholds its page neither cancels the only transfer nor shrinks the next page"
- "a feed shrinks an oversized page without changing to a server that has no offer"
- "a forged log size does not let a stalled body shrink pages at the end of the log"
- "a page arrives over a link that needs longer than the request timeout"

The fix of client3-08 had weakened the last one to a single entry. It again reads 1,000 entries at the original constant rate without an error, and with `Content-Length` in one request. Unlike the original, its mock obeys `limit`, so without that header smaller pages pass.
"a server that stalls an almost complete page is left before its transfer is overdue" bounds a liar's delay.

**Failed attempt.** In a draft, any offer hid the end of the log. The preferred server's own offer is never verified, so it could shrink the pages repeatedly. The test is "the preferred server's own forged offer does not let it shrink pages at the end of the log".

**Rerun.** The finder's script was lost and was not rerun. These are entries of 1 KiB in 40 s, before and after the fix, from mock servers of a federation of 7 on a simulated shared link. One run each.

| Listed servers | 2 Mbit/s | 6 Mbit/s |
|---|---|---|
| 1 honest | 10,000, 11,000 | 27,000, 27,000 |
| 3 honest | 9,532, 9,532 | 24,125, 24,125 |
| 1 honest, 2 frozen | 9,000, 11,000 | 27,000, 27,000 |
| 1 honest, 2 that withhold pages | 3,756, 8,000 | 13,750, 13,750 |
| 5 honest, 2 that withhold pages | 7,192, 7,192 | 18,125, 18,125 |
| 1 honest, 2 that send one byte | 4,568, 4,568 | 15,965, 15,965 |

**Cost.** On a slow link, the first entry of a backlog can take 20 s, because its page is not replaced by a smaller one. While no other server answers a probe, one that stalls its bodies can shrink the page size to 1.

**Open.** One byte of another server's page still cancels an honest transfer. Expected to fail: "a server that sends one byte of its page does not cancel an honest transfer". A slow honest server also still loses its turn to withholding servers, as in [clients/07](clients-07-feed-held-back-typescript.md). In the table, the feed gets 40 to 75% of the link beside liars.
