# The redesign on 400 real servers

## Problem

The model had passed every attack at 31 to 160 servers. 0.1.0 had taught us that this predicts little, so we ran four series on 100 machines while the code
changed. The method is in [the benchmarks](../docs/benchmarks.md#wide-area). Each figure is one run of 24 s, and each series had other machines.

## Runs

Figures are p99 / p99.9 in seconds, and the refused share if it exceeds 0.1%.

| 133 liars | `0ac8b44` | `4ed72f2` | `3fef7c9` | `88ed827` | `38c76c6` |
|---|---|---|---|---|---|
| None | 1.79 / 1.9 | 1.99 / 2.2 | 2.25 / 2.5 | 2.53 / 2.8 in 3 minutes | |
| Crashed | 2.6 / 3.4 | | | 2.9 / 3.5 | |
| None, 60,000 events/s | 2.4 / 3.6 | | | | 34 / 35 in 3 minutes |
| `equivocate` | 2.9 / 3.2 | | | | |
| `reveal-selectively` | 2.9 / 4.2 | | | | |
| `withhold-in-turn`, seed 21 | 2.8 / 3.8 | | | | |
| False history, clocks and `drop-retries` | 2.3 / 2.6 | | | | |
| `fork-bomb,future-vertices,censor` | | 3.2 / 3.6 | | | |
| `reveal-to-one` | | 5.7 / 6.4, 6% | 4.0 / 6.3 | 5.1 / 5.8 | |
| `equivocate-per-server,wide-vertices` | | Stopped | 6.7 / 8.3, 12% | 3.5 / 3.8 | |
| `flood,flood-forwards,bad-shares` | | 16 / 23, 55% | 17 / over 17, 37% | 6.4 / 9.9, 2% | |
| `batch-for-quorum` with a flood, stronger in each of the first three | 15 / 20, 40% | 7.5 / 12, 8% | 13 / over 13, 26% | 8.7 / 11, 5% | |
| `batch-for-quorum,no-shares` | | | 4.5 / 5.2 | 3.7 / 4.1 | |
| `batch-for-one`, with rotation, pins and no shares | | 17 / over 17, 22% | 8.7 / 12, 15% | 3.5 / 4.0 | 2.5 / 2.9 |
| `batch-for-one,drop-forwards` | | | | 20 / over 20, 13% | 2.2 / 2.8 |
| 100 return beside 33 liars: all `current` | Not after 58 s | 58 s | | 46 s | |

Runs that ended with a backlog could not finish their comparison of the feeds. No completed comparison found a difference.

## What real servers showed

| Finding | Cause | Change |
|---|---|---|
| Returning servers stayed 10 to 50 rounds behind, and received 30 MB/s | They requested the batches of commits that they were also downloading, and timeouts multiplied the requests | `8909142` |
| Under `flood`, honest batches held 47,000 duplicates a second | Relays gave their capacity to overdue forwards of logged events | `8809461`: 7,000 to 15,000, the liars' own batches |
| Under floods, honest links were half idle while servers refused | Rounds took 430 ms, so acknowledgements missed the fixed target of 1.2 s, and every window shrank to its minimum. The model has no such rounds | `387a4d5`: refusals fell from 37 to 2% |
| Plain `batch-for-one` took 20 s, where the prototype took 1.9 s | The early fetch from `f + 1` acknowledgements on retried until it found the one honest holder. Honest servers then acknowledged the batch, so they got it ordered, late and in bursts | `38c76c6` |
| Deferred signature checks saved no CPU time | See [the cost of a round](round-cost.md) | `d3e35c5` |

The early fetch exists for `delay-acks`, in which all `f + 1` acknowledgers are honest. Three ways to keep it:

| Option | Verdict |
|---|---|
| Fetch only from a majority on | Not built. `delay-acks` could then get `gc_depth` rounds of batches ordered at once |
| Acknowledge only the author's own copy | Not built. An honest batch that a reconnection has dropped would wait for its expiry, and one holder would supply everyone |
| Ask one random acknowledger, once | Chosen. It succeeds as often as acknowledgers are honest, and needs no score |

We ran the combinations before the plain attack, and assumed that they were worse. The plain one was the worst, and was found only in the last series.

## The model against real servers

| Attack | Model | Real |
|---|---|---|
| `batch-for-one` with rotation, pins and no shares, before the fix | p99.9 3.7 s at 400 servers | 4.0, 12 and over 17 s |
| `reveal-to-one` | p99.9 3.3 to 4.8 s at 400 | 5.8 to 6.4 s |
| `relay-vertices,false-reports,slow-vertices,ignore-requests` | p99 2.2 s at 61 | 9.4 s; not traced |
| `flood-within-rules` | p99 2.3 s at 31 | 5.1 s |

It reproduced the stop under per-server twins and the livelock of returning servers. It lacks congestion loss, the limit on reads and machines that lose CPU time,
and is too optimistic wherever a quorum needs every honest server.

## Open at `ff90539`

- **Without faults the p99 rose.** 0.1.0 had 1.58 s on other machines, and we did not alternate the two. The consensus thread went from 0.15 to 0.17 core between
  the first and last series. Untested suspects: pooled vertex signatures, version checks, the limit of one round's uplink on a batch, and pacing by CPU time.
- **One slow machine sets the p99.** A server still executes only what its own DAG has ordered.
- **1,000 servers** (`4ed72f2`, ten on a machine): idle rounds took 770 ms, and loaded ones 1.1 s. A round cost consensus 130 ms and the network thread 68 ms, with the machines 85% busy.
  Forwards circulated at ten times the load, which `9c31416` addresses. We did not run it again, and did not separate the tunnel's limit from the servers'.
- **Simulation:** 100,000 runs from seed 27,000,000 at `88ed827`, and as many from 28,000,000 at `38c76c6`, had no violation. In three and four of them one server never
  caught up, while the others kept committing: seeds 27026500, 27077685, 27081536, 28056735, 28059436, 28080306 and 28088974. Its download was slower than the log grew. Six have
  chunks of 256 B, each of which the uplink charges as 16 KiB. The first three pass with 2 KiB chunks, but 28080306 has those.
- **Catch-up on a full link was weaker than in 0.1.0;** [the causes](lagging-servers.md) were found later. Beside those seeds, `saturated-uplinks.toml` fails, and at 60,000 events/s two machines' servers fell behind after two minutes
  and stayed there. Neither machine lost much CPU time. The common cause is not traced; the limit on replies is the first suspect.
  One cause is fixed. On a 100 KB/s uplink a history reply of one entry cost half a second of the requester's share, so requests timed out and piled up. With one server
  paused briefly, 13 of 60 runs of an API test had not ended after 20 s. With a minimum charge that scales with the uplink, one had not, and its download was almost complete.
  Five of the seven seeds still fail with that change; the other two did not finish in 25 s.

## The second series

Three trials led to `636d899`. Runs last 16 to 24 s, and each trial had other machines. Figures are the p99 in seconds, and the refused share if it exceeds 0.1%.

| 133 liars | `ff90539` | `0505d92` and two patches | `55b998c`, a trial build | `636d899` |
|---|---|---|---|---|
| None | 1.82, 1.94 | 1.86 | | 2.02 in 3 minutes |
| `relay-vertices,false-reports,slow-vertices,ignore-requests` | 10.1, 11% | 5.1, 0.6% | 4.0 | 3.8 |
| `flood-within-rules` | 12.2, 25% | 9.8, 3% | 8.4, 14% | 13.8, 1% |
| `flood,flood-forwards,bad-shares` | 7.9, 12% | 9.9, 10% | 8.7, 7% | 12.4, 4% |
| `equivocate-per-server,wide-vertices` | | | 6.6, 7% | 3.1 |
| `reveal-to-one`, seed 60 | 4.0 | | | 14.7, 27% |

- **0.1.0 on the first trial's machines** had a median of 1.33 s against our 1.40 and 1.42, and a p99 of 1.96 s. Its other run began late. So most of the rise from 1.58 s was the machines.
- **The first run after a set-up or an update often starts late,** by 5 to 20 s, and so measures a cold start. That spoiled the trial at 1,000 servers and both later runs of `wide-vertices`. Start with a run that does not count.
- **`reveal-to-one` became worse, and we ran it only at the end.** At `636d899` one honest vertex was late, and the victim then referenced about 20 hidden rounds, which only it could supply.
  `56c5e08` waits before such a chain. Its run failed in another way: from the onset, the victim completed every quorum with one hidden round, and sent 10 to 20 MB/s for 25 s.
  It has a quorum once half of its peers have fetched the previous hidden round, and would have to wait for the other half to end the cycle. That fetch took 1 to 4 s. Since `e9cf312` the wait's budget
  is 0.9 s and no longer grows with slow rounds, which is what fixed `relay-vertices`; since `89223d2` the wait also ends when arrivals stop. Other suspects are the 2 KiB charge for each vertex of a reply,
  and a machine that lost 55% of its CPU time. None was tested. A fix must pass both attacks on real servers.
- **Wide vertices still start the reports of V9,** about 10 s after the onset: rounds of 1.5 s, and 18 to 23 MB/s. Before V9 this attack alone was never run on real servers.
- **`batch-for-quorum,delay-acks` and `equivocate-in-turn` were faster at `88ed827`** (p99.9 3.8 and 3.9 s, now 5.4 and 6.1). These are single runs on other machines, and not traced.
- **Simulation:** 100,000 runs at `636d899` had seven stalls of one lagging server, and one error of the checker. Six of those stalls are fixed; seed 50719667 remains ([twins](twins.md)).
  Another 100,000 at `56c5e08` had no stall or violation.

## Figures at `88ed827`

| | Setting | Figure | Required | Met |
|---|---|---|---|---|
| T1 | 400 servers, wide area, peak, 3 minutes | p50 1.51 s, p99 2.53 s. One machine lost 32% of its CPU time to other tenants; without its four servers the p99 is 1.99 s | p99 ≤ 2 s | No |
| | The same with 10% offline, 24 s | p99 2.16 s | p99 ≤ 2 s | No |
| T2 | 133 crash at peak, 24 s | p99 2.87 s, p99.9 3.52 s | p99 ≤ 3 s | Yes |
| T3 | 133 lie | See [Attacks](#attacks) | p99.9 and worst origin's p99 ≤ 5 s | No |
| T4 | 60,000 events/s, 3 minutes (`38c76c6`) | p99 2.6 s to the receipt, none refused. But eight servers fell behind after two minutes and did not catch up, so the p99 is 34 s, and their feeds were not compared | p99 ≤ 5 s | No |
| T5 | 1,000 servers, ten on each machine, peak, 24 s (`4ed72f2`) | Rounds of 1.1 s, p50 33 s, 59% refused. The final comparison of the feeds did not finish | p99 ≤ 5 s | No |
| T6 | Mean vertex in T1; bytes received for each event byte | 466 B; 1.17 | 600 B; 1.35 | Yes |
| T7 | One server in T1, without the day prover | 0.51 core; at most 788 MiB | 0.4 core; 1 GiB | No |
| T8 | One machine, 100 servers, peak, 20 s (`a41ffb8`) | p99 2.7, 2.3 s; 0.4, 0.5% refused | p99 ≤ 3 s | Refuses too much |
| T9 | One machine, 100 servers, opaque 256 B events (`a41ffb8`) | 65,000/s with a p99 of 2.1 s; the limit was not searched. The best [peer](../journal/benchmarks-0.1.0.md#peers) carried 48,000/s | Ahead of every peer | Yes |
| T10 | One machine, 400 servers, 2,000/s (`a41ffb8`) | p99 6.8, 5.4 s; 0.3, 0.2% refused | p99 ≤ 5 s | No |
| T11 | Catch-up of 2 million events and 20 day proofs (`ba446de`) | 1.03 to 1.09 million/s, against 1.08 to 1.16 million for 0.1.0 | No slower, at 30 million | No |
| T12 | Restart of that server | First read in 0.05 to 0.15 s; `current` in 1.1 to 1.3 s | 2 s; 10 s, at 30 million | Not run at that size |
| T13 | Five times the capacity | The model predicts a p99 of 4.5 to 5.7 s if links set it, and 5.1 to 6.8 s if CPU time does | p99 ≤ 5 s | No |
| T14 | 33 lie; 100 others return together after 60 s | All are `current` within 46 s. The p99 of a second reached 8 s while they joined, and 15 s before the return, when four servers lagged. The comparison of four feeds did not finish | 90 s | Yes |
| T15 | Time until the p99 is under 5 s (`38c76c6`) | 3 s after a partition of 12 s has healed; 3 s after a restart of all servers. After the restart, the comparison of 24 feeds did not finish | 30 s | Yes |
| T16 | The busiest server on 2 cores, through nginx, with all readers (`c0cc29c`) | 0, 0 and 0.4% refused. Readers slow the median write by 12 to 24%, and point reads wait 4 to 7 s. 78 µs a request | None refused; under 20% | No |

Every target also allows at most 0.1% refused events. T1 and T2 refused none. The TypeScript client verifies 55,700 entries/s on one core.

### Attacks

Each row is one run at peak, of 24 s unless stated. The 133 [liars](../docs/simulator.md#liars) start about 5 s into the load. Latency is in seconds, and bold figures miss T3.

| Behaviours | p99 | p99.9 | Worst origin's p99 | Refused |
|---|---|---|---|---|
| `batch-for-one,drop-forwards` (`38c76c6`) | 2.2 | 2.8 | 3.0 | 0 |
| `batch-for-one,rotate-targets,false-pins,no-shares,refuse-forwards-late` (`38c76c6`) | 2.5 | 2.9 | 2.9 | 0 |
| `equivocate-per-server,wide-vertices` | 3.5 | 3.8 | 4.4 | 0 |
| `batch-for-quorum,delay-acks` (`38c76c6`) | 3.5 | 3.8 | 3.9 | 0 |
| `batch-for-quorum,no-shares` | 3.7 | 4.1 | 4.0 | 0 |
| `mix` for 48 s, while three honest servers are killed and restarted (`38c76c6`) | 3.7 | 4.2 | 4.6 | 0 |
| `withhold-from-some,withhold-in-turn,false-recovery,false-history,stall-history,fast-hash,race-clock`, seed 770 | 3.5 | 4.8 | 4.5 | 0 |
| `equivocate-in-turn,no-acks,drop-retries` | 3.6 | 3.9 | **5.2** | **0.3%** |
| `reveal-to-one`, seed 60 | 5.1 | **5.8** | **6.3** | 0.01% |
| `flood-within-rules` | 5.1 | **7.5** | **7.5** | **2.2%** |
| `flood,flood-forwards,bad-shares` † | 6.4 | **9.9** | **9.1** | **2.1%** |
| `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` | 8.7 | **11.0** | **10.3** | **5.1%** |
| `relay-vertices,false-reports,slow-vertices,ignore-requests` | 9.4 | **9.6** | **10.0** | **20%** |

† Observation ended before the last receipts, so four log sizes were not compared with a feed.

The `mix` run ended with a power loss on every machine, and the liars stayed down. The other 267 servers were `current` within 11 s of their start. Each recomputed its
whole feed, and every receipt held.
