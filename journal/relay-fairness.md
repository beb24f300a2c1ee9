# Relays and links under valid floods

## Problem

With 133 `flood-within-rules` liars among 400 real servers, 48% of the honest events took over 10 s (`flooding.md`). The model
had no downlinks, and had only been run with smaller batches. With downlinks, and with `--servers 61 --round-interval-ms 200
--uplink-mbit 30 --rate 4500`, a batch has the size and broadcast time that it has at 400 servers, and the failure appears.

All figures are modelled single runs with seed 0, unless stated. *Fresh* is `--behaviour drop-forwards --liar-load-factor 5`:
liars that propose and forward new valid events exactly as a hot honest server does.

## What is possible

A fresh liar and a hot server are indistinguishable, so no relay policy gives the hot server more than a 134th of the spare
capacity against 133 of them. It must refuse most of its load. What can hold is the latency of admitted events, and every
server's capacity for its own clients. Priority for incumbent origins was first rejected, because liars can start first; the last section adds it.

## Changes

| Change | Module |
|---|---|
| A relay reserves its own clients' usual bytes, and evicts the forward of a heavier origin for that of a lighter one | `relay_queue`, `mempool` |
| Origin and relay both count refusals. An honest origin backs off, and the forwards of one that does not are discarded | `relay_queue` |
| No relaying while received batches exceed 80% of the link | `link_budget` |
| Batches get 80% of the uplink less vertices, replies and forwards, instead of 70% | `link_budget` |
| An origin probes a relay with a copy of one event before it depends on it. After one failure an event goes in an own batch | `forwarder`, `relay_table` |
| A fetch waits for the broadcast's duration, and no batch is requested from an author whose earlier ones still arrive | `batch_fetcher` |
| An author of many duplicate or expired events gets a quarter of the budget | `waste_budget` |
| The size of a forward follows refusals, not the origin's own congestion limit | `forwarder` |

## Results

The last column also has the short waves, which take about 0.6 s off every figure, and a model in which history no longer
blocks batches, as on the servers. The middle column has neither, and only the first four changes, with an earlier form of the fifth.

| p99, worst server's p99, refused | Before (36209f4) | First four changes | 48e7f8a |
|---|---|---|---|
| No faults | 2.2, 2.3 s, 0 | 2.2, 2.3 s, 0 | 1.6, 1.7 s, 0 |
| A third crashed | 2.8, 3.0 s, 0 | 2.8, 3.4 s, 0 | 1.8, 2.4 s, 0 |
| `flood-within-rules` | 14.7, 15.3 s, 19% | 3.1, 3.4 s, 2.7% | 2.6, 2.8 s, 1.2% |
| Fresh | 9.7, 10.4 s, 23% | 5.1, 5.7 s, 14% | 3.2, 3.4 s, 17% |
| `drop-forwards` | 2.3, 5.9 s, 0 | 2.3, 3.2 s, 0 | 1.5, 2.3 s, 0 |
| `batch-for-accomplices` | 2.3, 4.9 s, 0 | | 1.6, 2.1 s, 0 |
| `censor`; `no-acks`; `withhold-batches` | | | Worst server 1.9; 1.9; 1.7 s |
| Twice the rate, with `--burst-factor 2` | | 2.5, 2.6 s, 0.07% | 1.7, 1.8 s, 0 |
| 13 servers, 3 Mbit/s, 150 ms rounds, 5,000/s | 10.9 s; 430/s admitted | 7.5 s; 765/s | 3.5 s; 1,345/s |
| 16 servers, the same links, 1,000/s | 8.4 s, 30% | 3.9 s, 12% | 1.9 s, 0.2% |

Without faults the hot server's median equals the overall one, before and after, so forwarding had no delay to remove. Twice the
rate corresponds to 60,000 events/s at 400 servers: no payload default limits that load.

One change disabled at a time, at 48e7f8a, with 31 servers at 15 Mbit/s and 2,250/s. The flood has `--verification-byte-ns 1400`
and is measured from second 10.

| Disabled | Case | With all | Without it |
|---|---|---|---|
| Waste budget | Flood, p99 | 2.24 s | 2.83 s |
| Discarding | Flood, p99 | 2.24 s | 2.35 s |
| Eviction | Fresh: p99, refused | 2.73 s, 7.1% | 2.68 s, 7.7%. No clear gain; it bounds what more frequent offers can win |
| Downlink check | Flood and fresh | | No change: the model's liars have no faster links than the others |
| Probes | `drop-forwards` from second 1; fresh, p99 | 1.61; 2.73 s | 2.34; 3.15 s |
| Waiting for an author's earlier batches | 3 Mbit/s: admitted, requests | 1,345/s, 196 | 886/s, 5,113 |
| Charging other messages to the uplink | 3 Mbit/s: admitted | 1,345/s | 1,027/s |

## The waste budget

The first six changes, without the wait for earlier batches, were not enough on 400 real servers (b28b73c): p99 22 s. Those
machines are short of CPU, which the model had not limited, and the liars' own batches held 37,000 duplicates a second.

| Option | Result |
|---|---|
| Ban a batch that repeats an event | Rejected. It stops this liar only until it copies distinct events |
| Ban for a high share of duplicates | Rejected. Origins, clients and liars that copy a batch can all put duplicates on an honest author's account |
| Each overloaded receiver ignores the heaviest authors | Rejected. One honest acknowledgement and `f` liars order a batch, which all must then fetch |
| A lower `round_payload_bytes` | Rejected. Two thirds of the servers need it for the peak in rounds of 390 ms |
| A score from the log, with a smaller budget as the sanction | Chosen. All servers agree on it, and an honest author stops relaying at a third of the limit |

With liars that flood from the start, the restrictions began in rounds 16 to 24, and earlier batches were ordered for about 25 more. The
ignored bytes still arrive.

Real processes, on 6 cores of a machine with a load average of 100 to 600, so these show a direction only. *Before* has the
changes of b28b73c.

| Run | Before | After |
|---|---|---|
| 22 servers, 7 flooding, 2,000/s, 100 ms rounds, `round_payload_bytes` 1,100,000. Two pairs | p99 13.9 s, 18,741 refused; no result in 100 s | 3.6, 3.4 s; 0, 0 |
| 22 servers, 1,600/s, 1 MB/s uplinks; the hot one is stopped for 450 of every 600 ms. Two pairs | 4.9, 23.8 s; 658, 1,813 refused | 1.8, 5.8 s; 0, 156 |

## Mistakes

- A first remedy for lying relays sent each forward to two unproven ones. Both lied in a ninth of the cases, and the worst
  server's p99 stayed 0.9 s above the overall one. That form remains only for a server without any proven relay.
- The duplicate requests on slow links were first blamed on fetches from acknowledgers. 99% went to authors.
- A flood of 13 servers had a p99 of 6.2 s in the model because megabyte chunks of history blocked batches. The servers
  interleave them, so the model was corrected. That run's 14 s tail was a wait in the origin's queue, probably the
  one that `overload.md` describes.

## Open

- **Liars that send each batch to few honest servers** make the others fetch it, and commits wait for that. No behaviour of the
  testbed does this. A temporary patch of `flood-within-rules`, with the waste budget disabled to stand for fresh events, gave
  these p99 at 31 servers from second 16 to 22. With the waste budget they were 4.5 s and 1.7 s, before the second row's change.

  | Honest recipients of 21 | 2 | 8 |
  |---|---|---|
  | Ordered batches are requested from the committed acknowledgers | 15.4 s | 12.9 s |
  | Also from later ones (kept) | 12.3 s | 4.7 s |
  | And twice the reply budget for batches (not kept: flooders get it too) | 11.4 s | 3.9 s |
  | And four times | 12.4 s | 9.6 s |

- Liars with fresh events keep their whole budgets, 10.6 MB/s at 400 servers. P4 then needs the CPU for that load.
- A restart forgets the waste scores. The server then acknowledges restricted authors until their waste restricts them again,
  and if it is restricted itself, its large batches wait for B4.

## Priority for established origins

**The bound.** Let each of `f` liars behave exactly like an honest hot server with its own clients. Relays then see `f + 1` origins that they
cannot tell apart, so one gets at most an `f + 1`-th of the spare capacity, and the adversary arranges for that to be the honest one. Spreading over
more relays cannot help, because the liars spread too. At 61 servers and the peak load, max-min fairness gives the hot server 466 of its 1,125 events/s,
its own batches included. It got 429 before and gets 450 now, with liars from the start.

The argument needs equal histories. Rejecting incumbency because liars can start first was a mistake: they then gain a constant factor, whereas
a server that was hot first keeps its load. So origins within twice their long-term usage go first in three quarters of each batch, and the
rest is max-min fair. A new origin keeps at least a quarter of the bound against established liars.

Single modelled runs of *Fresh* with bursts, with the patch that `hot-servers.md` marks †:

| Servers; start and length of the attack | Variant | Refused by the hot server | p99 |
|---|---|---|---|
| 61; 20 s, 10 s | Max-min fairness (before) | 72% | 2.7 s |
| | Weights: long-term usage plus an `n`-th of a batch | 59% | 2.6 s |
| | Two parts, and a forward size for each relay | 11% | 2.5 s |
| | And shorter pauses between forwards (kept) | 0 in two seeds | 2.1, 2.3 s |
| 400; 10 s, 6 s | The same | 0, with a queue of 0.9 s at the end, and refusals from second 7 | 2.4 s |
| 61; 50 s, 70 s; corrected pacing | The same | 2.6%, and none in the last 19 s | 2.1 s |
| | Long-term usage frozen in a saturated relay (078e98c, removed by 40522b9) | 14% | 2.3 s |
| 61; 120 s, 60 s; the model's own pacing | As kept | 20% | 2.7 s |

The weights failed because every idle liar starts with credit, which together is many rounds of a relay. The freeze was meant to keep liars from
becoming established. It probably lost because the hot server could no longer establish itself at further relays.

**Corrected pacing.** The model applies the bulk rate to wire bytes, and a server to payload bytes. Full batches therefore exceed the modelled rate by 2%. After about
20 s of saturation honest relays time out, and duplicates rise from 3,000 to 40,000. That was first mistaken for liars becoming established. The
correction is not in the model yet, because one seeded test of withheld vertices then had 41 indirect decisions in place of 0, which was not traced. The model and the server
have since got one scheduler, which charges wire bytes in both, so the error is gone. `admission.md` has the rules that replaced those above.

**Limits.** Long-term usage averages the relay's uptime, up to an hour at 200 ms a round. Liars always get the last quarter, and so become established
too. By calculation a hot server's share then falls toward the bound with a time constant of about four hours; no run was that long. A restart of a relay forgets its usage.

A review found that tiny forwards made the selection cubic in their number, and that each repaid two refusals of full size. Entries are now limited for each origin,
and repayment follows the size.
