# Where the time goes at full size

All runs have 30,000 events/s, 12 million accounts, a quarter of the load on one server, the five sites of [the benchmarks](../docs/benchmarks.md#wide-area) and 200 Mbit/s a server.
Each row is **one run**. Latencies are in seconds from an event's scheduled send time, as median / p99. No run had a wrong answer.

**The limit** (calculated): six message delays take 0.59 s, or 0.87 s with `f` silent. With rounds of 200 ms the median is at least 1.2 s. The payload is 6 MB/s of a link's 25.

A temporary patch recorded every change of each server's rounds, wait and commit indexes. Samples of the metrics every 2 s had misled seven earlier runs; these traces found two causes within minutes.

## Before

Release 0.4.0 on 200 hosts of 6 vCPUs, of which the worst lost 50 to 70% of its CPU time to other tenants. Its generator retried at one server after 5 s.

| Run | Receipt | And half of the servers | 90% | The last | Refused | Rounds/s |
|---|---|---|---|---|---|---|
| No fault | 1.29 / 2.08 | 1.30 / 2.09 | 1.34 / 2.11 | 1.97 / 4.09 | 0.01% | 4.9 |
| 133 crash | 5.3 / infinite | | | 5.7 / infinite | 35% | 1.6 |
| `reveal-to-one`, two placements | 5.9, 5.2 / infinite | | | 6.4, 5.5 / infinite | 40, 32% | 1.4, 1.2 |
| `bad-shares`, two placements | 6.3, 2.3 / infinite | | | 6.5, 4.1 / infinite | 43, 50% | 4.9, 3.9 |
| 1,000 servers | 3.49 / 5.28 | 3.49 / 5.28 | 3.57 / 5.34 | 6.85 / 8.99 | 0.3% | 1.8 |

The median consensus thread computed for 4 to 26% of the time, the write-ahead log wrote for 1 to 3%, and the uplink sent for 16 to 45%. Servers mostly waited: for the timer, and under faults for one slow server.

## First question

The crash of 133 stopped the rounds for about 2 s, and neither 31 processes nor the model showed that. What does each server wait for in each round?
The smallest cluster with 400 servers on hosts that other tenants share has 100 hosts of 8 vCPUs. The code is `993d8498`, and no host lost over 15% of its CPU time.

| Run | Receipt | The last | Refused | Rounds/s | Waits for the timer; the quorum; held vertices; the write |
|---|---|---|---|---|---|
| 133 crash | 1.98 / 2.74 | 2.04 / 2.79 | 0.05% | 3.9 | 76; 18; 1; 5% |
| `reveal-to-one` | 1.93 / 2.81 | 2.02 / 2.91 | 0.05% | 3.7 | 62; 35; 0; 3% around the onset |
| `flood-within-rules` | 3.24 / 6.03 | 3.54 / 6.41 | 8% | 2.6 | 56; 18; 21; 5% |

**Without a very slow host there is no pause and no collapse.** But the crash took 0.7 core from each survivor for 2 s ([crash-01](bugs/crash-01-redial-storm.md)).

## Second question

Do the first fixes hold beside very slow hosts, and what does follower mode gain there? The same size answers that. Busy loops of real-time priority took 55% and 40% of each vCPU of two
honest hosts, in slices of about 20 ms. Other tenants took up to 45% of further hosts, differently in each run. The code is `7afcfae6` with an early form of [the holder's wait](sole-holder.md).

| Run | The last, before the fault | With the fault | Refused |
|---|---|---|---|
| 133 crash; the first run on these hosts | 3.84 / 5.90 | 2.92 / 8.07 | 4.5% |
| The same again | 2.08 / 2.77 | 2.38 / 3.94 | 0.3% |
| Without follower mode | 2.61 / 3.99 | 2.46 / 4.68 | 8.3% |
| Without it, and with deferred signatures | 2.29 / 3.23 | 2.78 / 3.66 | 0.5% |
| `reveal-to-one` | 1.91 / 2.68 | 3.00 / 5.33 | 0.2% |
| `bad-shares` | 1.94 / 2.66 | 2.96 / 4.60 | 0.5% |
| `flood-within-rules` | 2.37 / 4.57 | 8.85 / infinite | 11% |

- The two runs with equal settings differ more than the switches do, so these runs do not rank the switches. Z2 and Reno were switched off only on one machine.
- In the first run the rounds paused for 2.1 s, while one recalled follower fetched 10,191 vertices. That is the second cause of the pause at a crash.
- Without faults, most servers waited 100 ms for held vertices in 40% of the rounds ([held-01](bugs/held-01-futile-wait.md)).
- Under the flood, the slowest servers fell behind and stayed so. 252 checks failed; the listed ones are servers that were behind at the end.

## After

The third question: how does `22f58f03` compare with 0.4.0 on the same 200 hosts of 6 vCPUs, and where do 1,000 servers spend their time? The builds alternated, with the new generator for both.
It hedges to `f` servers as real clients do, which is harsher on 0.4.0 than that of the first table. The median host lost 0 to 4% of its CPU time and the worst 16 to 49%.
*Slow* means that busy loops also took 66% and 45% of two honest hosts. The load lasted 31 s, and the fault began after 13 or 14 s. Rows without a fault are the first 10 s of those runs, and the others the rest.

| Run | Code | Receipt | And half of the servers | 90% | The last | Refused | Rounds/s |
|---|---|---|---|---|---|---|---|
| No fault, two runs | New | 1.31 / 1.96; 1.36 / 1.83 | 1.32 / 1.97; 1.37 / 1.83 | 1.35 / 1.99; 1.40 / 1.85 | 1.44 / 2.04; 1.57 / 2.03 | 0 | 4.8 |
| | 0.4.0 | 1.31 / 1.79; 1.37 / 1.82 | 1.32 / 1.80; 1.37 / 1.82 | 1.35 / 1.81; 1.39 / 1.83 | 1.44 / 1.87; 1.46 / 1.94 | 0 | 4.9 |
| No fault, slow | New | 1.40 / 1.85 | 1.40 / 1.85 | 1.42 / 1.86 | 1.65 / 2.29 | 0 | 4.8 |
| | 0.4.0, two runs | 1.52 / 2.12; 1.51 / 2.58 | 1.53 / 2.13; 1.52 / 2.58 | 1.56 / 2.14; 1.56 / 2.58 | 2.18 / 2.83; 2.98 / 4.41 | 0; 0.02% | 4.5 |
| 133 crash | New | 1.94 / 2.73 | 1.95 / 2.73 | 1.97 / 2.74 | 2.01 / 2.77 | 0 | 4.1 |
| | 0.4.0 | 2.04 / 2.98 | 2.04 / 2.98 | 2.06 / 3.00 | 2.12 / 3.06 | 0.2% | 4.0 |
| 133 crash, slow, from the crash on † | New | 2.54 / 4.22 | 2.55 / 4.22 | 2.57 / 4.23 | 2.67 / 4.25 | 0.003% | 3.4 |
| | 0.4.0 | 5.3 / 13.6 | 5.3 / 13.6 | 5.3 / 13.6 | Infinite | 73%, and 22% unknown | 0.9 |
| `reveal-to-one`, slow | New | 2.19 / 3.30 | 2.19 / 3.31 | 2.23 / 3.32 | 2.34 / 3.44 | 0 | 3.6 |
| | 0.4.0 | 1.60 / 12.4 | 1.60 / 12.4 | 1.64 / 12.4 | 17.2 / infinite | 38%, and 30% unknown | 1.8 |
| `bad-shares` | New | 1.60 / 2.12 | 1.61 / 2.13 | 1.63 / 2.14 | 1.71 / 2.26 | 0 | 5.0 |
| | 0.4.0 | 1.58 / 3.13 | 1.59 / 3.14 | 1.62 / 3.15 | 1.68 / 3.24 | 0 | 5.0 |
| `flood-within-rules` † | New | No valid run | | | | | |
| | 0.4.0 | 2.79 / 5.17 | 2.80 / 5.17 | 2.83 / 5.18 | 3.60 / 5.93 | 2.2% | 3.8 |
| 1,000 servers, 22 s † | New | 6.8 / 13.9 | 6.8 / 14.0 | 7.6 / 14.0 | 27 / infinite | 26%, and 13% unknown | 1.4 |
| | 0.4.0 | 5.9 / 10.5 | 5.9 / 10.5 | 6.2 / 11.4 | 28 / infinite | 56%, and 6% unknown | 1.2 |

The columns up to 90% cover only the saved events. About 1,000 checks failed in each run of 1,000 servers, and 42 in the slow crash of 0.4.0. The listed ones are servers that were behind or unreachable at the end.

† **An error in the script started the first run of each batch 13 to 25 s late,** and those were runs of the new code. In the slow crash, the first round came 7 s into the load, and 36% of the first 10 s were refused.
The backlog was gone only at the crash, so that row starts there for both builds. In the flood, the load began before the servers had started. They made no round in its first 10 s, 60% were refused, and 267 checks failed;
the start beside 133 liars was not traced. In the model of 64 servers, rounds start beside flooders once the late servers have started. The 1,000 servers had 24 s of warm-up instead of 42, and `bad-shares` had 7 s. The budget allowed no repetition.

| The median honest server of the new code, as a share of the time | No fault | 133 crashed | The same, slow | `reveal-to-one`, slow | `bad-shares` | 1,000 |
|---|---|---|---|---|---|---|
| Cores of the whole process, with 0 to 0.25 for the day's chain | 0.80 | 0.57 | 0.45 | 0.65 | 0.79 | 0.52 |
| Consensus thread computes | 14% | 10% | 9% | 10% | 17% | 14% |
| It waits for a core | 4% | 2% | 2% | 3% | 5% | 26% |
| The write-ahead log writes | 5% | 3% | 2% | 3% | 5% | 3% |
| The uplink sends | 27% | 26% | 26% | 38% | 29% | 25% |
| The next proposal waits for the pacing timer | 95% | 77% | 64% | 61% | 94% | 79% |
| It waits for the quorum | 0 | 20% | 33% | 36% | 0 | 9% |
| It waits for held vertices | 0 | 0 | 0 | 0 | 0 | 2% |

The median receipt is at 2.2 times the limit without faults, and at 2.2 with `f` crashed. The p99 to the last server is at 3.5 and 3.2 times, or 3.9 and 4.9 beside the slow hosts.
**On fast hosts without faults nothing has changed,** and the p99 is 0.1 to 0.2 s higher in both pairs. The gains are beside slow hosts and under faults.

Each change's own gain was measured on one machine or in the model: [dials](bugs/crash-01-redial-storm.md), [retries](retried-events.md), [invalid shares](invalid-shares.md), [slow servers](quorum-work-first.md),
[hidden vertices](sole-holder.md), [floods](request-floods.md), [Reno](congestion-control.md) and [CPU time](cost-accounts.md). Two show in these runs. In the 2 s around the crash, name lookups take 0.005 core instead of 0.36.
Beside the slow hosts without faults, no time goes to held vertices, and rounds take 200 ms.

## Why the last ones are last, and what stands in the way

| Run | Measurement |
|---|---|
| No fault | Servers wait for the timer. The aim of 1.2 s needs rounds of about 170 ms, while the quorum of a round takes 165 ms at the 90th percentile. Shorter rounds would also cost the slowest hosts more CPU time. The tail of 0.05 to 0.4 s is the slowest host's, whose servers are last for half of the events |
| `f` silent | Every round needs the most distant and the slowest server: 245 ms, or 290 ms beside the slow hosts. About half of the batches miss one server's next vertex, which costs them a round |
| A follower at a crash | It needs the last `gc_depth` rounds before it can vote (V3). That took 2.1 s in the second question, and is unchanged |
| Floods | Hosts are 70% busy, a split vote on a flooder's slot costs four rounds, and flooders' forwards fill the relays. A flooder that paces its requests looks like an honest server that lacks batches |
| 1,000 servers | **The hosts lack CPU time:** 1.05 of 6 vCPUs are idle, the consensus thread waits for a core for 26% of the time, and the longest pacing interval is 830 ms. 40 servers are followers, and the slowest fall 30 s behind. `held` is still 1,310 of 3,250 messages a second, although it shares the vertex's write. Nothing here shows what one core for each server would give |

## Fourth question

Since `22f58f03`, a server that is short of CPU time computes the day's chain, a backlog only doubles the round interval, and slow relays keep their forwards. On one machine those changes only gained.
Do 400 servers still meet 5 s when a third crash beside very slow hosts? And which flood is now the worst attack, given that none has a valid run? The same 200 hosts of 6 vCPUs are the smallest cluster that does not distort attacks.

The hosts were slower than in the third question: the slow host also lost up to 15% to other tenants. Each row is one run of 30 or 31 s, in this order, and covers the time from 3 s before the fault.

| Run | Code | Receipt | The last | Refused | Rounds/s |
|---|---|---|---|---|---|
| 133 crash, slow | `d5009046` | 8.7 / 17.5 | 13.2 / 20.2 | 30% | 2.2 |
| | `a85bc54b` | 3.4 / 5.4 | 3.7 / 6.0 | 0.07% | 2.9 |
| `flood-within-rules` | `d5009046` | 3.4 / 5.3 | 3.8 / 5.9 | 0.5% | 3.3 |
| `flood,flood-forwards,bad-shares` | `d5009046` | 5.6 / 11.3 | 5.8 / infinite | 8% | 1.6 |
| `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` | `d5009046` | 3.7 / 6.9 | 4.0 / 7.5 | 8% | 2.5 |
| 133 crash, slow | `d5009046` | 1.7 / 22.8 | Infinite | 50%, and 35% unknown | 1.0 |
| | `a85bc54b` | 4.4 / 9.8 | 6.5 / 11.6 | 2.2% | 2.5 |

In both slow runs of `d5009046` and in the second flood, the log still grew when the observation ended, so about 267 checks of the final position failed.
**The chain was a regression** ([day-02](bugs/day-02-chain-delays-events.md)), and the older code also misses 5 s beside a host this slow.

## Fifth question

Does a throttled chain remove that regression, at which staleness, and is the chain its only cause? On one machine, runs of equal builds differed more than the builds did. 100 hosts of 8 vCPUs suffice, with one seed for all runs.

Four servers shared a host, and the busy loops took 55% and 40%. Other tenants took up to 32 to 40% of further hosts. The four variants ran in turn, twice. Each cell is one run's p99 to the last server, and its refusals.

| Chain of a server that is short of CPU time | No fault | 133 crash |
|---|---|---|
| On schedule (`d5009046`) | 4.7; 4.9 | 5.1, 0.1%; infinite, 30% |
| Throttled once own vertices need 1.5 s | 4.1; 6.1 | 4.7, 0.01%; 5.0, 2.5% |
| **Throttled under any high load** | 3.2; 3.5 | 4.7, 0.01%; 6.0, 0.02% |
| Deferred until the day is overdue (`a85bc54b`) | 6.2; 8.7 | Infinite, 25%; infinite, 35% |

The kept limit of 0.5 s equals the third row at this size, and spares the days of federations with short rounds. `a85bc54b` collapsed here and not in the fourth question, so the chain is not the only cause, and two runs rank little.
**The collapse is a cliff:** once the median passes 5 s, each event is retried at up to `f` servers, and the slow server's API takes the time that its rounds lack. None of the four throttled runs reached it.
The p99 of those belongs to the 3 s after the crash (release-01).

## Sixth question

What does the release's code do at 400 servers: for three minutes without faults, with 133 crashed, under the worst attack, and through a power loss of all hosts? It alternates with 0.4.0 on 200 hosts of 6 vCPUs.

The code is `a4d7923e`, and all runs have one seed. The median host lost under 1% of its CPU time, and the worst 38 to 40%. Each row is one run, in this order. Crashes count from 3 s before the fault, and floods over all 30 s.

| Run | Code | Receipt | And 90% of the servers | The last | Refused | Rounds/s |
|---|---|---|---|---|---|---|
| 133 crash | 0.5.0 | 2.08 / 2.98 | 2.12 / 2.99 | 2.18 / 3.02 | 0 | 4.1 |
| | 0.4.0 | 1.93 / 2.92 | 1.97 / 2.94 | 2.02 / 2.99 | 0.12% | 4.1 |
| 133 crash, slow | 0.5.0 | 12.3 / 17.0 | 12.4 / 18.0 | 20.1 / infinite | 30%, and 22% unknown | 1.9 |
| | 0.4.0 | 1.3 / 22.7 | 1.3 / infinite | Infinite | 59%, and 28% unknown | 1.2 |
| `flood,flood-forwards,bad-shares` | 0.5.0 | | | 4.01 / 6.17 | 0 | 2.2 |
| | 0.4.0 | | | 4.13 / 5.49 | 0.7% | 2.1 |
| `reveal-to-one`, slow, the last 21 s | 0.5.0 | 2.54 / 3.29 | 2.58 / 3.32 | 2.83 / 3.61 | 0 | 3.0 |
| No fault, 180 s | 0.5.0 | 1.26 / 1.66 | 1.32 / 1.71 | 1.50 / 2.06 | 1 event | 5.0 |

In the first 10 s of the crash runs, the p99 to the last server was 2.01 s against 1.88 s for 0.4.0, and 3.83 against 4.34 beside the slow hosts.
After a power loss of all hosts, 267 servers were `current` within 18 s, and all 649,061 receipts held. Only the two slow crashes failed checks: 266 and 268, of servers that were behind or unreachable when the script ended the run.

**The throttled chain does not make a crash safe beside a host with a third of its CPU time.** The chain took 0.03 to 0.06 core there. The rounds paused for 2 to 3 s at the crash, the median passed 5 s, and retries then took 0.1 to 0.4 core of the slow server.
The third question's 4.25 s beside such a host was one run, and five later ones of three builds all missed 5 s. What stands in the way is that pause, and that a server which every quorum needs still verifies each retry. Neither was changed.

On 16 processes, `batch-for-quorum,delay-acks` had a p99 of 4.3 and 4.9 s at `d5009046`, and 4.7 and 5.3 s at `a85bc54b`, alternately. So a regression that was suspected between them did not show.
