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

## Open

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
