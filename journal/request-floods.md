# What floods cost at 400 servers

## Problem

Beside 133 `flood-within-rules` liars, 400 real servers had a p99 of 6.4 s and refused 8%. Traces of every server show where the time went.

| Phase | Observation |
|---|---|
| The first 3 s | Each liar spends its burst: two batches of 32 KB in 200 ms. Their own links then stall them for a second. The quorum needs the slowest honest host, which fetches 90 vertices a round. Rounds take 700 ms |
| Then | A leader slot of a partly avoided liar waits 1.8 s for an indirect decision. Windows close, and refusals follow |
| Afterwards | An honest server sends 18 MB/s, of which 4 MB/s are entries for flooders, and retransmits 1 MB/s. Rounds take 340 ms instead of a crash's 255 |

No honest server throttled a read at the onset, the consensus thread was 19% busy, and the relays refused nearly all of the liars' forwards.
In a second run, a host that had lost 55% of its CPU time fell behind for the whole flood, because the liars' valid batches double the events that it verifies and executes.

## Decision

A peer whose requests keep overflowing its queue gets an eighth of its share of the replies (U7). That applies only beside own batches, so no stall waits for an honest peer's smaller share.
One of 300 simulated seeds marked an honest server, for 2.5 s, in a run with held links.

**This is no bound on a careful flooder.** One that paces its requests and withholds its acknowledgements looks like an honest server that lacks `f` authors' batches, and a holder
must grant that server about the author rate. A version of `request-large-batches` with such pacing (`754615b1`) showed that. It was undone because it changed the workload of two existing tests, so no test has that case.

Modelled with three seeds: `--servers 70 --uplink-mbit 35 --rate 5250 --burst-factor 2 --round-interval-ms 200 --max-round-interval-ms 400 --poll-delay-ms 12 --seconds 12 --cpu-percent 33 --machine-packet-rate 4550 --loss-percent 0.3 --behaviour flood-within-rules --onset-round 34`,
with the writes of 35 KB that 200 Mbit/s have.

| Rules | Median, s | p99, s | Worst origin's p99, s |
|---|---|---|---|
| Before | 2.62, 2.57, 2.58 | 3.9, 3.6, 4.1 | 5.0, 3.9, 4.5 |
| **U7 (kept)** | 2.38, 2.44, 2.41 | 3.9, 3.6, 3.6 | 4.2, 3.8, 4.4 |
| And the first two rejected options | 2.29, 2.37, 2.26 | 3.8, 3.6, 3.7 | 4.1, 4.0, 4.1 |

The p99 belongs to the onset, which U7 does not shorten: a queue overflows only after about five rounds.

## Rejected

| Option | Result |
|---|---|
| Batches go to the peers in rotation, and not to the farthest first, so that no site's downlinks get all of them at once | About 0.1 s. The model drops no packets, so real links may gain more |
| Own batches precede the replies to a requester with a backlog for 300 ms | Under 0.1 s. Both together lowered the p99 of a paced flood among 130 servers from 3.8 and 4.0 to 3.6 s. They change every broadcast, and have not run on real links |
| Peers whose requests overflow are avoided, like those that exceed the limits on reads | 0.1 to 0.2 s at the median. Beside a very slow server the p99 rose from 6.1 to 7.6 s to 7.0 to 8.8 s, because every quorum then waits for it |

## Wrong guesses

- A scaled model with a packet limit had a p99 of 7 s, which fell to 5.5 s without the liars' forwards. Its writes of 6 KB caused that delay, and 400 real servers refuse those forwards anyway.
- The model of 400 servers under this flood had not finished 9 s after 25 minutes and 13 GB.

## Beside a very slow server

Rounds lengthen while most honest batches are late. Under a flood, closed windows then left few honest batches, and the interval alternated between 200 and 400 ms although the slow server lagged by seconds.
It now stays long until at most `f` batches of a round are late. Eight modelled seeds of the test for K24 refuse 7.9% instead of 10.3%, and their mean p99 is 6.8 s instead of 7.3.
The p99 beside `batch-for-quorum,delay-acks` with a flood rose by 0 to 0.26 s in four seeds. Using each peer's last batch as the signal gained nothing.

That test had bounded the refusals of one seed at 10%, while seeds range from 2 to 23%. It now bounds the total of eight seeds at 10%, and the p99 of each.
