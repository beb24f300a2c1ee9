# The last server on a slow host

## Problem

In [the sixth run](floods-at-400-servers.md#sixth-result), 400 servers had a p99 of 2.3 s to the receipt and 8.1 s to the last server. 1,000 servers refused 45%.
Every server's metrics, sampled every 2 s, show these causes.

| Observation | Evidence |
|---|---|
| One host set the latency at 400 servers | It lost 60 to 73% of its CPU time. Its two servers lagged by up to 6.7 and 4.5 s. Four other followers, on hosts that lost up to 60%, lagged by at most 0.8 s |
| A follower's backlog ended slowly | For 6 s after its entry, one of 1,000 servers received 39 MB and stored 7 MB. A third of its download was duplicates |
| A voluntary return stopped the download | Two of 1,000 servers stored nothing for 8 s while they fetched the DAG. One lagged by 10.8 s |
| The hosts of 1,000 servers had the links of two servers | A host sent at most 50 to 53 MB/s while its servers offered up to 74, and 15% of all bytes were retransmitted, against 0.2% at 400 |
| Those hosts were also short of CPU time | 4 to 5% was idle while the day's chains ran, and 14 to 22% otherwise. Of 6 vCPUs, the tunnel took over 0.8, event signatures 0.78, consensus 0.75, the links 0.45 and encoding 0.28 |

The first guess was that a round had become more expensive since 0.3.0. It has not. `round_cost`, with both builds at once on two cores, gave these milliseconds a round in one run:

| Servers | Machine: 0.3.0; now | Jobs: 0.3.0; now |
|---|---|---|
| 400 | 17.3; 19.6 | 10.4; 11.0 |
| 1,000 | 43.4; 41.7 | 32.4; 26.4 |

## No early repetition during a backlog

The model reproduces the slow download with a follower whose downlink carries 1.75 times the load, and drops above a queue of 200 ms. The slow downlink was moved to the slow server for these runs.

    simulate-wide-area --servers 100 --round-interval-ms 200 --max-round-interval-ms 400 --uplink-mbit 50 --rate 7500 --loss-percent 0.3 --cpu-percent 40 --poll-delay-ms 12
        --slow-server-count 1 --slow-server-cpu-percent 20 --warm-up-seconds 3 --slow-server-shortage-start-seconds 4 --seconds 10
        --slow-downlink-percent 45 --slow-downlink-seconds 20 --downlink-buffer-ms 200

Replies waited in that queue for longer than Y3's 0.3 s, so up to 40% of the received bytes were duplicates. Each figure is one seed. The variants below the second row also include that row's estimate.

| Variant | p50, s | p99 of the tenth second, s |
|---|---|---|
| Before | 4.5, 4.5 | 4.4, 3.8 |
| The size of entries is estimated from the stored log, in place of first requests for single entries. Not adopted: at most 0.13 s on a fast link | 4.9, 4.5 | 4.4, 3.7 |
| **No early repetition while ranges wait for the window, or over four targets are unreached. Chosen** | 3.0, 2.9, 3.2 | 2.1, 2.1, 2.2 |
| Only the first condition | 3.3, 3.0, 3.4 | 2.5, 2.0, 2.6 |
| A window of at least 2 MiB | 6.0, 6.2 | 6.0, 6.6 |
| Repeated requests for the four lowest missing ranges | 4.7, 4.8 | 4.9, 5.8 |
| A window of 250 ms of replies. Not adopted: by calculation it collapses whenever replies take longer | 2.8 | 2.1 |

The peak stays at 5.6 to 5.9 s. The lag is about 2 s before Y1 detects the shortage. Beside `stall-history,ignore-requests`, 40 modelled servers had a p99 of 4.5 and 4.8 s before, and 4.4 and 4.6 s after.

## A return keeps its download

Following ended once the DAG was within 16 rounds, which are 8 s at 1,000 servers. A voluntary return now follows until the DAG has reached the stored log. No recall reaches a server without a lease, so that lasts at most 30 s.

- In a simulation whose vertices arrive 2 s late, the returning server now stays within 1 s, and did not before.
- The wide-area model shows no gain, because its one core runs both the fetch and the download. At three speeds, the worst second of a return had 2.2, 3.0 and 4.0 s before, and 2.2, 3.2 and 4.2 s after.
- The first version counted following as a lag, so the busy server at once became a follower again. During a return only the log's lag counts now.

## Light rounds of 300 ms

At 330 ms, 400 real servers had a p99 of 2.55 s at 5,000 events/s, and sent 1.22 of the allowed 1.7 MB/s. Among 130 modelled servers, 300 ms lowered the p99 from 2.24 to 2.07 s, for 3% more bytes and 9% more writes (one seed).

## Failed: spreading the day's chain

The idle-class chain took up to two thirds of the slowest followers' CPU time while their lag grew. So each early job was followed by a pause of four times its CPU time.
Ten processes ran at 20,000 events/s, with chains of 45 million steps in days of 20 s, and `limit_cpu` held one at 0.3 core. The p99 was 1.0 to 1.5 s in five runs without the pause, and 3.6 and 2.8 s with it. It was removed.

## Open

- Neither change to followers has run on separate hosts.
- A follower that keeps up adds 0.3 to 0.7 s, of which up to 0.25 s is the wait for its next certificate request. With one follower, a receipt's p99 of 1.8 s therefore misses the 2 s of T1.
- A lagging server requests vertices that are only queued on its own downlink, and then receives two to three times as many.
- No function of a server takes over 6% of a host of 1,000 servers, except event signatures. T7 still needs fewer rounds or fewer verifiers.
