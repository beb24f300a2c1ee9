# One failover policy for both clients

**Problem.** The clients had different algorithms, and 11 known issues. Most had one cause: a timeout or page size that adapted to failures,
which a liar could keep short or make long. Each fix added a rule, and three of them caused the next bug (lead-06, client7-01, fixtest20-03).

| Option | Decision |
|---|---|
| A growing timeout for each server | Rejected. A liar still grows its own, and holds one of the `f + 1` requests for that long |
| A fixed timeout for the whole request | Rejected. It fits either a slow link or a frozen server |
| A timeout on silence alone | Rejected earlier: a trickling liar holds a request for ever (fixtest15-01) |
| A timeout on silence, a stated minimum rate, and hedging | Chosen. No timeout has to be short, because a hedged request hides a silent server |
| Pages limited in entries | Rejected. 1,000 entries are 160 kB or 16 MB, so only failures could find the size. `max_bytes` needed a change of the server |
| Probes of checkpoints beside one page request (TypeScript) | Deleted. A hedged request for one entry carries the same certificate |

[The policy](../docs/clients.md#failover-policy) closes clients/06, clients/07, client-04, client7-01, fixtest20-03 and lead-06. client3-08 remains below the minimum link.
A client's first receipt now waits for a poll of all servers, so a liar cannot give a new client a [void receipt](feed-cursor.md).

**What it gives up.** Links below 8 kbit/s: a command once completed at 100 B/s. A frozen server that is the only one listed fails after 15 s instead of 5.
On a shared slow link, hedged requests can take all but `1 / (f + 1)` of it. The three issues of `submit_bulk` and the two of Node.js's resolver remain, because they are not about failover.

## Size

| Source without its tests' files | Before | After |
|---|---|---|
| Numeric constants, Rust and TypeScript, sizes of formats included | 35 and 44 | 27 and 34 |
| TypeScript `feed.ts`, lines | 429 | 223 |
| All lines, Rust and TypeScript | 2,757 and 2,520 | 3,064 and 2,924 |

The totals grew, because both clients gained lookups and the chain of configurations, and the TypeScript client bulk submission.

## Submission in TypeScript

One process saved about 180 events a second, because it checked each signature twice in portable code, once before the request and once in the receipt.
It now checks once, with the Ed25519 of Node.js, and concurrent calls share a bulk request with one certificate.

`benchmark/submit.ts`, against one of four servers on loopback. Three alternating runs on a shared machine of 32 cores with a load of about 75:

| Events a second | Signed | Saved | CPU time for both, ms an event |
|---|---|---|---|
| Before, 1,000 calls of `submitEvent` | 407 to 634 | 89 to 99 | 10.9 to 11.3 |
| After, 5,000 calls of `submitEvent` | 3,145 to 4,049 | 1,286 to 1,468 | 0.91 to 0.99 |
| After, one `submitEvents` of 5,000 | 3,869 to 4,228 | 2,046 to 2,526 | 0.73 to 0.80 |

The two changes were not measured separately.
