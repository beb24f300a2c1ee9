# A slow server does the quorum's work first

## Problem

Among 200 virtual hosts, a few lose 50 to 80% of their CPU time. Without faults, 0.4.0 had a p99 of 4.1 s to the last server, and 0.3.0 had 2.1 s.
Beside 133 crashed servers every round needs those hosts, and 0.4.0 made 1.0 to 2.5 rounds a second.

## Reproduction

13 processes ran on emulated wide-area links, with rounds of 200 ms, 10,000 events/s, and a chain of 0.5 s in each day of 10 s. A server used 0.15 to 0.30 cores, depending on the machine's other work.
One had a core of its own with a cgroup quota, and `benchmarks/slow_wakeups.c` delayed each of its wake-ups by 15 ms on average. Those delays alone gave it the pacing interval of 310 to 400 ms that real slow hosts have.
A quota in percent follows the CPU time of the other servers. That gave the later builds up to a fifth more, so the fixed quotas are listed too.
Each figure is the p99 to the last server of one run, in seconds. Every answer was checked. `benchmarks/followers.py` has the same set-up with `limit_cpu` in place of the quota.

## The suspects, switched off one at a time

| Switched off | No fault, 0.16 cores | 4 crashed, 0.16 cores | Rounds a second there |
|---|---|---|---|
| Nothing | 9.1; 6.6 | 5.0; 5.0 | 2.5; 2.3 |
| Follower mode | 3.6; 3.5 | 4.9; 4.5 | 2.5; 2.7 |
| Z2's longer rounds | | 4.4 | 2.5 |
| V4's extension | | 4.9 | 2.4 |
| The wait for verification | | 4.5 | 2.8 |
| The last three | | 4.1 | 3.8 |

No single wait was the cause, because each of them replaces the others. The samples of each second showed these causes:

| Cause | Evidence |
|---|---|
| The day's chain takes the quota | The lag began with each day. The idle class protects a guest's threads from each other, but not its share of the host |
| Entry came too early | A voter that keeps up skips rounds, and lags by up to 1.2 s at times. One of 400 real servers became a follower just after it had caught up |
| A new follower's download started from nothing | It requested single entries, and then doubled its window once in each round trip of a slow server. It stored nothing for 2 to 8 s |
| Late vertices were requested | A real slow server fetched 130 to 217 vertices a round that were in its own queues. A simulated one at half speed fell to a seventh of the rounds |
| Signatures were checked last | On real slow hosts the verifier waited for a core seven times as long as it ran |

## Changes

| Build | No fault, 45% | No fault, 0.11 cores | 4 crashed, 50% | Refused there | Rounds a second there |
|---|---|---|---|---|---|
| Before | 11.5; 8.4; 11.7 | 2.8; 12.3 | 6.7; 6.6; 6.4 | 9 to 14% | 1.9 to 2.1 |
| Later entry, first window, fewer requests, no own waits | 2.9; 3.6; 3.6 | | 6.8; 7.2; 7.6 | 10 to 13% | 2.0 to 2.6 |
| And deferred day proofs and encoding | 2.1; 2.1; 2.1 | 1.8; 2.4 | 3.5; 2.7; 3.9, and later 3.0; 2.6; 2.8 | 0 | 4.0 to 4.7 |
| And signatures left to others | | | 2.1; 2.2; 2.4 | 0 | 4.6 to 4.7 |

The runs at 0.11 and 0.12 cores precede the rule on late vertices. With 4 crashed and a fixed 0.12 cores, one run each had 4.5 s before, 4.0 s without the deferral, and 3.7 s with it.

| Change | Own gain | Cost |
|---|---|---|
| No extension and no wait for verification without spare voters | With wake-ups of 35 ms and no quota: 2.6 and 2.7 s against 3.2 and 2.9, and 4.0 to 4.3 rounds a second against 3.3 | Under a quota none: 3.1, 2.9 and 2.5 s against 3.0, 2.6 and 3.1. One pair at a tight quota lost, with 5.3 against 4.2 s |
| Deferred day proofs | Above | A day that needs the deferred chain lasts twice as long, at most once in 17 days |
| Signatures left to others | Above. Without faults at 38%: 2.1 and 2.2 s against 2.3 and 2.2 | With wake-ups of 35 ms and no quota, 2.8 and 3.0 s against 2.6 and 2.7, because the acknowledgements wait for a round |
| A new follower's first window | The first data arrives in one round trip, from three or more | At 23% of a voter's CPU time the download itself is too slow, and both had 9.3 to 9.6 s |
| No requests for late vertices | Real slow servers send 0 to 9 requests a second, from 400. See also the next section | A vertex that is really missing waits two rounds, on a spare voter |
| A follower returns when the connected voters are no quorum | The 0.75 s of the recall, and its round trip | None found |

## When all servers are short

25 servers saturated five cores for 13 or 14 s. The reliance on other verifiers must fail there, once in five minutes, and that costs about 0.4 s.

| Build | p99, s | Refused |
|---|---|---|
| Before | 4.3; 5.7 | 0.3; 2.4% |
| Before, with link-time optimization, which the other rows lack | 2.9; 3.7 | 0; 0.1% |
| Without that reliance | 4.0; 4.6; 4.2; 4.6 | 0 to 0.6% |
| The same, but late vertices are requested | 5.8; 6.3 | 0.7; 0.1% |
| The same, but day proofs and encoding are not deferred | 4.6; 6.9 | 2.0; 0.3% |
| All changes | 4.8; 4.3; 5.0; 4.6; 5.0; 5.0 | 0 to 6.3% |

## Not adopted

| Idea | Result |
|---|---|
| Delete follower mode | At 23% a voter and a follower both fall behind (10.0 and 9.6 s). But of 400 real servers, a slow follower used 0.02 cores for consensus and 0.04 for its links, against 0.13 and 0.10 as a voter. It stays as the last resort |
| Delete Z2's longer rounds | They no longer start beside a slow server, so switching them off changes nothing (2.5 and 2.7 s). They remain for liars that acknowledge nothing |
| A checkpoint share waits for the next vertex's write | 2.9 and 3.6 s against 3.1, 2.9 and 2.5. From the quorum's last vertex to the next own one there remain three hand-overs (network, consensus, write-ahead log, network) and one fsync, and the share's write can precede them |
| Skip only the unassigned batches | 3.1, 2.9 and 2.5 s against 2.8 and 2.6. The time budget already does it |
| Defer the indexes | `maintenance` takes under 2% of a server's CPU time |
| One limit of 1.5 s for both lags | A backlog in the sockets also delays the commit that shows the own vertex's lag, so a server at half speed stayed a voter for over 7 s |
| Limits in measured rounds | A slow server of four lengthened the rounds by its reports of slow writes, and then stayed a voter for up to 20 s |
| Fewer leases and probes | By calculation, 44 followers of 1,000 cause 3% of a voter's messages. A probe every 2 s would use most of a follower's `freshness_bound_ms` |

## Open

A recalled follower still fetches up to `gc_depth` rounds. One of 400 real servers fetched 10,191 vertices, and the rounds paused for 2.1 s. Only a follower that keeps the DAG could avoid that, and it would save little.

## A regression: rounds without any wait

Without spare voters, the first version dropped V4's extension altogether. With rounds of 1 ms on four servers of a busy machine, rounds then took the events' CPU time, and batches were requested while they were only queued.
`paused-relays` refused events in 6 of 7 runs, and the start build in none of 7. Switching off one change at a time found this one. The extension and the wait for verification now apply up to 200 ms without spare voters,
which changes nothing at 400 servers. Eight concurrent runs then refused nothing. Test: `without_spare_voters_the_interval_follows_the_cpu_wait_only_up_to_200_ms`.
