# An independent test of the failover policy

**Problem.** The authors of [the policy](client-failover.md) had replaced tests of the old algorithms, and had not run the clients on their own minimum link.
A model that had written neither client tested both against seven real servers, on a shared machine with a load of 20 to 100. Each figure is one run.

## Faults

Two proxies stood before three honest servers. Each had one of 14 faults: silence, headers without a body, a trickle, flipped bits, resets, false 400, 404, 410, 429, 503 and "pending", or short pages.
The clients signed, submitted, looked up, filtered and followed. Another run added three members, removed two and froze one: all 257 receipts matched both feeds.

| Finding | Fix |
|---|---|
| A server that sent one entry a page, just before the hedge delay, held a filtered read of either client for as long as it liked | The servers take turns of 3 s |
| By reading: in Rust, the body of a bulk reply had no timeout | It has the policy's two |
| TypeScript waits for the hedge after a false "pending", where Rust moves on | None: silence costs the same delay |

## The minimum link

A `tbf` queue of 64 kbit/s on each end of a veth pair, a proxy with a round trip of 1 s, five listed servers, and the default timeout of 30 s.

| Call | Rust before | After | TypeScript before | After |
|---|---|---|---|---|
| One event of 16,000 B | 4.1 s | 4.2 s | 10.5 s | 5.1 s |
| 1,000 events of 156 B: saved | 1,000 | 1,000 | 840 | 1,000 |
| 10 events of 16,000 B: saved | 10 | 10 | 8 | 10 |
| 16,000 events of 116 B: saved | 297 | 1,750 | 1,128 | 1,269 |
| 150 expired and 150 others: time to all outcomes | 26 s | 17 s | | 22 s |
| 300 expired and 300 others: proven expired | 0 to 12 | 236 | 0 | 0 |
| 400 expired and 2,800 others, 192 kbit/s, three servers: proven expired | 153 | 400 | | 400 |
| 1,800 expired and 2,200 others, no limit on the rate, round trip 2.5 s: final outcomes | 621 | 4,000 | | 4,000 |

- 64 KiB left no time for the round trips before the first hedge, whose copies then filled the link. Requests have 48 KiB, and the end of the upload postpones the hedge.
- Rust sent four first requests at once. They now divide the size, as do TypeScript's hedged requests.
- TypeScript sent a single event as hex, and its receipt repeated the body. Above 1 KiB it uses the bulk form.
- Each witness of an expiry got an upload. Further witnesses now get only the IDs, and in Rust beside the uploads. 300 expired events still need 150 kB in all, and do not fit one call.

The changes were measured together, but each row depends mostly on one.

## The replaced tests

| Change | Verdict |
|---|---|
| A command at 1,000 B/s instead of 100 | 100 B/s is below the stated minimum. The replacement was weak, because every reply ends within one inactivity timeout. Both clients now read a reply of five or more timeouts at exactly 1,000 B/s, and must fail at 500 |
| Nine servers at 72 kbit/s instead of 32 | The old test was an expected failure, and at 32 kbit/s still no entry arrives. The replacement ran at 74.5 kbit/s, and now runs at the stated 72 |
| A stalled body fails after 15 s instead of 5 | That is the stated timeout, and the test asserts it exactly. It had made the test of a DNS lookup of 6 s vacuous, which has its timeout of 5 s again |
| The tests of shrinking pages were deleted | Their mechanism is gone, but nothing tested its replacement. Both clients now must halve after a slow page, and keep their size beside a stalling server |

## Submission in TypeScript

`benchmark/submit.ts` against one of four servers of the same version, in three alternating runs at a load of 87 on 32 cores. Saved events a second:

| Release 0.3.0, 500 calls of `submitEvent` | 5,000 calls of `submitEvent` | One `submitEvents` of 5,000 |
|---|---|---|
| 64, 54, 65 | 1,199, 762, 858 | 1,585, 759, 1,774 |
