# Overload

## Problem

Ten servers on one 32-core machine (Zen 3) got 150,000 events/s for 10 s. They saved 33,000 a second with a
p99 of 32 s, and a following load of 30,000 a second had a p99 of 6.5 s where it had been 0.45 s.

Rounds never wait for payloads. A server put every admitted event into its next batch, so its own queue
stayed short, and admission, which watched only that queue, stayed open. The backlog was in the receivers'
verification queues. Batches passed the GC round there and were proposed again, and clients sent their
events to a second server after 5 s.

## Options

| Option | Result |
|---|---|
| Refuse when the oldest pending event is too old | Not built. The pause after a crash at peak looks the same, and would cause refusals |
| Refuse while the local verification queue is long | Not built. It misses a full link, and flooders could make every server refuse everything |
| Hold proposals until earlier payloads are verified | Not built. It would also stop empty rounds from starving verification on a dense machine, but a round can carry 6.4 MB, so latency stays unbounded without a second limit |
| Shrink own batches while acknowledgements are late | Used. The backlog moves to the author's queue, where admission already sees it |

A batch is late if it lacks `f + 1` acknowledgements after 8 rounds; the usual age is 2 or 3. Each proposal
then lowers the limit by 1/8, and otherwise raises it by 1/16. These three constants were not varied.

## Result

`benchmarks/overload.py --servers 7`: 30,000 events/s, with 120,000 more for 15 s. One run each. The second
commit also has cheaper signature verification, so the gain of this change alone is not isolated.

| Commit | p99 of the excess load | Refused | Batches proposed again | Back to normal after |
|---|---|---|---|---|
| b2ed9ed | 12.6 s | 3,889 | 91 | More than 20 s |
| 7ca8ef2 | 5.0 s | 561,185 | 0 | 4 s |

## What it did not solve

With 100 servers at 15,000 events/s, twice what that machine can verify, p99 still reached 19 s within 15 s,
with 50 refusals. The cause is not traced. Rounds take 148 ms there, so the signal comes after 1.2 s, and
the clients' retries after 5 s add to the load.

## The backlog limit

Late acknowledgements are a slow signal: at `k` times the capacity, every second of delay admits `k` seconds of work. The limit
then fell to 64 bytes, and events that were already admitted waited behind it for seconds. Three changes address that.

1. While the local queue of verification holds three rounds of work, or that of execution six, a server's batches are limited to
   70% of its share of the measured rate. This is the second option above with a share in place of a refusal, so flooders cannot
   close admission. A commit that waits for a fetch does not count.
2. An event that has waited four rounds bypasses both limits. Those bytes do not count toward the drain rate that admission follows.
3. The queue limit follows the drain rate every round, not every four.

Modelled with `simulate-wide-area --servers 13 --round-interval-ms 150 --verification-byte-ns 1000 --warm-up-seconds 1 --seconds 15`,
which carries 6,000 events/s without a refusal. One run each; both columns have change 3.

| Offered | Without 1 and 2: p99, admitted | With them (48e7f8a) |
|---|---|---|
| 8,000/s | 3.9 s, 5,900/s | 3.8 s, 6,300/s |
| 15,000/s | 8.1 s, 5,300/s | 4.3 s, 5,200/s |
| 30,000/s | 16.2 s, 4,500/s | 4.5 s, 5,000/s |
| 100,000/s | Over 60 s | 10.8 s, 3,200/s |

At 30,000/s the p99 is 9.2 s without change 1 alone, and 19.4 s without change 2 alone. What the first rounds admit still sets the
latency at 15 times the capacity.

Change 1 by itself gained nothing on 16 real processes at 40,000/s (p99 9.0 and 15.2 s before, 21.0 and 15.2 s after); their
logs showed the wait behind the collapsed limit, which led to change 2. With both, at 30,000/s, p99 was 5.3 and 10.9 s against
9.1 s. Other work starved those runs, and the generator lagged by up to 3.5 s, so the gain on real processes is not shown.
