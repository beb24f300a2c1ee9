# Spreading a hot server's payload

## Problem

The busiest of 400 servers takes 7,500 events a second, or 1.6 MB/s. Sending that to 399 peers needs 5 Gbit/s, and it has 0.2.

## Options

**Forwarding.** The origin sends parcels of a third of a batch to nearby relays, which propose them as their own. It takes
the events back if a relay refuses or is late. Every byte crosses each link once, plus one hop to the relay.

**Erasure-coded broadcast** (commit 78df686, removed by the next commit). The origin proposes its own large batch and sends
shard `i` to server `i`, which echoes it with its next vertex. Any `q` shards rebuild the batch. Each shard has a Merkle proof,
because one corrupt shard would otherwise spoil the decoding.

## Measurement

`simulate-wide-area --servers 61 --round-interval-ms 200 --rate 3000 --uplink-mbit 20 --seconds 8`, one run each, with the
real consensus code. The rival was not run on real machines.

| Faults | Forwarding: p50, p99, worst server's p99 | Erasure coding |
|---|---|---|
| None | 1.9, 2.2, 2.4 s | 2.0, 5.1, 5.6 s |
| A third crashed | 2.3, 2.8, 3.3 s | 2.7, 4.8, 5.1 s |
| `drop-forwards` | 1.9, 2.2, 6.2 s | 2.1, 5.6, 6.3 s |
| `no-acks` | 1.9, 2.3, 2.5 s | 2.6, 6.4, 7.1 s |
| `reveal-selectively` | 2.1, 2.5, 2.7 s | 3.0, 7.0, 7.4 s |
| Sent by a server without faults | 0.77 MB/s | 1.08 MB/s |

The rival's tail was not profiled, and it got far less tuning than forwarding, so the p99 gap overstates the difference of
the designs. Three costs are structural:

- The code has rate 2/3, so every server sends and receives 1.5 times the hot payload. The target is 1.35 in total.
- At 400 servers a shard's proof is 288 B, for a shard of about 1,200 B from the busiest server and far less from the next.
- An author may then propose an eighth of a round's payload, so the budget no longer bounds what `f` flooders order.

## Choice

Forwarding. Its weak point is the first contact with a lying relay: the few events concerned wait five rounds for each such
relay, which is the worst server's 6.2 s above. Probes have since removed most of that (`relay-fairness.md`).

## Tuning

| Change | Why | Effect |
|---|---|---|
| Budget 70% of the uplink, divided by the live peers | With 133 of 400 killed, 55% over all peers carried less than the load | Before: p99 15 s and 262,000 refusals |
| Relay timeouts from 3 to 5 rounds | At 400 servers 6% of the hot server's parcels timed out falsely, and each doubled a relay's avoidance | Before: refusals began after a minute and reached 4% of a 3-minute run |
| A relay's cost linear in its fullness, not quadratic | Pacing delays a batch in proportion to its size | p99 2.75 against 2.78 s with a third crashed. Not adopted |
| The queue is limited to its recent drain rate | A limit on age alone admits four rounds of submissions before the first refusal | p99 42.8 to 38.2 s in a model with 3 Mbit/s uplinks at five times their capacity. That run collapses from duplicate batch requests, which this does not cure |
| 3 or 4 leader slots | A third crashed leaves 11% of the rounds without a leader | p99 2.74, 2.72 and 2.67 s for 2, 3 and 4. The default stays 2 |

## Refusals at 60,000 events/s

400 real servers refused 1.0% of 60,000 events/s and 10% of 80,000/s. At 60,000/s every refusal fell in the second of a burst or the
next one. A burst doubles the rate for 0.5 s, to 109,000/s.

### Roofline

An event has 215 B. A link of 200 Mbit/s carries 23.5 MB/s after packet headers, of which vertices take 1.1.

| Resource | Limit |
|---|---|
| Every downlink, and the mean uplink | 104,000 events/s |
| The same with the budget of 80% | 88,000/s |
| The hot server's downlink, if its clients are remote | 83,000/s. In the runs they were on its machine |
| The hot server's uplink: a quarter of the load once, and vertices | 417,000/s, without receipts to clients |

So the hot uplink is not the limit. Its forwards are 3.2 MB/s at 60,000/s, and its own batches, which take the rest of the budget, carry
about 180 events/s. The 160 Mbit/s of the busiest server are just that budget. A burst exceeds the budget by 10,000 events at 60,000/s
and by 29,000 at 80,000/s, which an ideal allocation drains in 0.3 and 1.9 s.

### Cause

The full model holds every server's log, and cannot run 400 servers at these rates. The figures marked † come from a temporary patch
that executes empty commits, writes no WAL and decodes each batch once. Consensus and links are unchanged, and at 61 servers its p99 was
within 5% of the full model's. A run of 400 servers then takes 10 to 20 minutes. All figures are single modelled runs with `--burst-factor 2`.

61 servers refused nothing at the scaled 60,000/s. 400 † showed the cause: after a burst the hot server held 1.2 MB, while the mean batch
was 6,500 of 9,400 B. It could use only 50 of its 399 relays at a time:

- a relay got two forwards a round, and none for 1.5 rounds after a refusal;
- a forward was a third of the origin's own batch, which its forwards had reduced by a quarter, and every refusal shrank all forwards;
- a pair could have one refusal in four rounds, however many forwards the relay took;
- max-min fairness put the whole shortage of a burst on the hot server, whose queue limit followed its drain rate down.

With `--poll-delay-ms 25 --verification-byte-ns 50`, which gives a p50 of 1.9 s against the real 2.1 s, that became refusals. The real
reports have no counter by reason, so the API's own limit on signature checks is not excluded as a second cause.

### Changes

At 61 servers and the scaled 80,000/s †, one after the other:

| Change | Refused of 120,000 |
|---|---|
| Before | 7,262 |
| Priority weighted by long-term usage (`relay-fairness.md`) | 6,046 |
| Proposals repay refusal debt | 5,924 |
| A size for each relay, up to a third of a relay's batch; priority in two parts | 2,409 |
| Three forwards a round, and half a round's pause after a refusal | 1,010 |
| A new delay may be twice as long | 109 |
| An event above a batch's size can evict the other forwards. Such events had taken 9 s, and their age closed admission | 0 |

| Case | Before: refused, p99 | After |
|---|---|---|
| 400 servers †, 60,000/s, contended as above, 3 s with one burst | 7.6%, 2.8 s | 0, 2.7 s |
| 400 servers †, 80,000/s, the same 3 s without contention | Not run | 0, 2.7 s |
| 61 servers, 30,000/s †, three seeds | 0; 1.52, 1.57, 1.54 s | 0; 1.55, 1.55, 1.55 s |
| 61 servers, 60,000/s | 0, 1.67 s | 0, 1.71 s |
| 61 servers, 80,000/s | 6.5%, 2.6 s | 0, 2.2 s |
| 61 servers, 85,000/s † | Not run | 1.4%, 2.4 s |
| 31 servers, 150,000/s †, p50 and p99 | 1.7, 3.7 s | 2.1, 3.7 s, with the doubled delay |

The † rows precede the last small changes. The allowance for a new delay costs latency when an overload starts. At 31 servers and
150,000/s † the p99 of the first 7 s was 3.2 s without it, 3.6 s at 1.5 times and 3.9 s at twice the delay; 1.5 was kept. A first form used a slow average of the drain
rate, and was dropped because a lasting fall of that rate would have admitted many seconds of events. The allowance ends under
congestion or a backlog.

### Without the link cap

61 servers with 150 Mbit/s and `--round-payload-bytes 976000` stand for 400 with 1 Gbit/s and the default. 100,000/s had no refusal and a
p99 of 1.9 s. 130,000/s † refused 6.7%, and 150,000/s † 15%. Two defaults limit this, and CPU time is not modelled:

| Default | Limit |
|---|---|
| `upload_bytes_per_second`, 25,000,000 | 88,000/s on any link, until it is raised |
| `round_payload_bytes`, 6,400,000 | 149,000/s at 200 ms a round, and so between 100,000/s and 130,000/s with bursts |

## Refusals at the onset of faults

| Real run | What its report shows |
|---|---|
| `flood`, 1.3%; `forge-batches`, 0.5% | Refusals only in seconds 1 and 2 of the load. The liars had started earlier, so this is the onset of the load, with no proven relay |
| `equivocate-in-turn`, 2.7% | Refusals in seconds 7, 8 and 23, after a burst. The first two follow seconds with a p99 of 5 s |
| `mix`, worst server 12.4 s | The origin was server 121. The restarted ones were 6, 86, 126, 206 and 246, from second 100 on, and the first 100 s already have 12.6 s |

The model † at 61 servers reproduces little of this. A load that starts under `flood` had 25 refusals before and none after, and a pause of all rounds
for 1.2 s had 81 and none. The other two behaviours had none before. Under `forge-batches` the p99 of the first 5 s was 2.5, 2.7 and 2.8 s
before and 3.0, 2.9 and 2.9 s after, with the doubled delay. The 12.4 s fit two client retries of 5 s, or a batch that passed the GC round, of which
that run had 7,148. `mix` in the model had none and a worst server of 2.1 s, so the cause is open.

## After a partition

With `--partition-seconds 12` at 61 servers and the peak load, the last refusal comes 1.2 s after the healing, and the p99 of the next 5 s is 1.9 s.
The test of that found a new cause at once: the batches lost on the closed links led to complaints (`partial-batches.md`), which limited
every author for 40 rounds. 13 servers at twice the peak then refused for 9 s. Batches up to two rounds after a stall now cause no complaint: 1.4 s.
