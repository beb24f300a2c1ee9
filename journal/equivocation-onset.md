# The onset of equivocation

## Problem

When 133 of 400 real servers began to equivocate at once, p99 was 9.2 s in one run, and a second run lost only 1.5 s
(`wide-area.md`). The liars started in round 23, before the load, and no trace of the long run exists. So the cause below is that of
the model's failure, which has the same size. The fix has not run on 400 real servers.

Unless stated otherwise, figures are p99 in modelled seconds, with the onset inside the measurement (`--first-twin-round`). At 30
events a second that is the maximum of 50 to 100 events. "Before" is the build without the changes of this entry. The two builds
also differ in half an hour of other work.

## Cause

The model had looked harmless because its servers polled within 4 ms and started together. With `--poll-delay-ms 20` one of three
seeds at 400 servers took 7.7 s, and with late starts the first seed took 13.6 s. Traces of the proposals at 100 and 400 servers
showed these steps:

1. Once `f` authors are excluded, a quorum needs every honest vertex.
2. Gossip to four peers misses 2% of the servers, for each of 133 proofs. In one trace 63 of 267 servers still referenced up to
   four liars two rounds after the twins.
3. The others have dropped those vertices. Each link of the chain cost a vertex, a digest list and a twin from its only holder, up to
   290 ms away. One such vertex and two weak edges made two rounds last 0.9 s each.
4. A reply budget covers one or two lists of 13 KB at 400 servers, and a refusal is silent. A server that was catching up asked its
   nearest peer for a whole round's lists.
5. A slow round passed the stall timeout, after which servers built on equivocators although all their proofs were complete.
   That caused the next slow round. At 100 servers this lasted for up to eight rounds, until the round estimate had grown.

Our first suspect, the twin allowance, appeared in none of the traces that we read. Processor time was not the cause either: in the
model a server spent under 0.2 s on the whole onset.

## Changes

| Change | Purpose |
|---|---|
| Proofs: 16 recipients for the first four of a burst, then 3, and a request to a nearby peer for the rest | Step 2 |
| Ancestry requests: all dropped ancestors in one reply, with hints of 4 bytes a parent instead of 32 | Steps 3 and 4 |
| The timeout for building on equivocators is zero, one or four stall timeouts, by whether waiting can succeed | Step 5 |
| Requests for hints and lists spread over peers and authors | Step 4. One seed at 100 servers went from 5.2 to 3.5 s, and another from 3.3 to 4.1 s |
| About 16 peers, not all, send a proof to a server that references an equivocator | By arithmetic, 266 peers sent 28 MB to a server without proofs |
| An exhausted allowance rises after 1.5 rounds | No path waits for the stall timeout while the honest servers run. Only a unit test shows it |
| Parents among twins are counted without building a set | The commit rule's share of the profile fell from 27% to 13% |

The first three were measured alone, by turning off the others in the final build:

| Enabled | 400 servers, seed 1 | 100 servers, late starts, `--poll-delay-ms 60`, mean of four seeds |
|---|---|---|
| Before | 7.7 | |
| None of the three | 3.1 | 4.5 |
| Proofs | 2.0 | 4.2 |
| Ancestry | 2.7 | 3.9 |
| Timeout | 3.1; it never expired | 4.2 |
| All | 2.1 | 4.1 |

So most of that seed's gain appears with none of the three. It comes from the smaller changes, from the other work between the builds,
or from a different course of the run; we did not separate these. At 100 servers the late starts themselves dominate, and the rows differ
less than the seeds do.

## Results

`--servers 400 --rate 30 --warm-up-seconds 1 --seconds 2 --poll-delay-ms 20 --first-twin-round 7`, by seed:

| Case | Before | After (7e5ec8c) |
|---|---|---|
| `equivocate` | 7.7, 4.3, 2.9 | 2.1, 2.1, 2.2 |
| With `--late-start-ms 2000` | 13.6; two more runs were stopped after 8 minutes | 3.0, 2.7, 2.9 |
| `equivocate-randomly`, without and with late starts | | 2.2 and 3.0 |
| `equivocate-in-turn`, 5 s | 1.5 | 1.6 |

Ten seeds of each at 160 servers and 32 Mbit/s gave 1.8 to 2.1 s, 2.5 to 2.8 s with late starts, and 2.6 to 3.1 s for
`equivocate-randomly` with late starts. Servers that are down refuse their clients' events in those runs.

With 61 servers, 3,000 events/s and 20 Mbit/s, which gives the batch sizes of the peak load:

| Behaviour | Before | After |
|---|---|---|
| `equivocate` | 2.7, 2.5, 2.7 | 2.2, 2.2, 2.1 |
| `equivocate-in-turn` | 2.0, 2.0, 1.9 | 1.9, 2.0, 1.9 |
| `equivocate-randomly` | 2.5, 2.4, 2.5 | 2.5, 2.7, 2.5 |

At 100 servers and 13 Mbit/s, five seeds of `equivocate-in-turn` went from 2.0 to 2.7 s to 1.7 to 2.0 s, with a fifth of the repair
requests. The model never showed the 4.5 s that this behaviour had on real servers.

Real processes, `benchmarks/equivocation.py 160 --round-interval-ms 400`, on a shared 32-core machine, built without link-time optimization,
in alternating runs:

| Case | Before | After |
|---|---|---|
| `--late-count 8` | 4.8, 4.1, 4.0 s | 3.4 (76b5012), 2.5, 2.5 s |
| The longest round of those runs | 2.1, 1.9, 2.1 s | 1.2, 0.9, 1.0 s |
| `--behaviour equivocate-randomly`, one run | 2.6 s | 2.8 s |

## What failed or remains

- The first version sent an ancestry request for every blocked vertex. A server that was catching up sent 1,000 and exhausted its
  peers' budgets. Limiting them to the next two rounds and to slots that are not pending took four seeds from a mean of 4.5 to 3.5 s.
- `equivocate-randomly` gains nothing, and may lose 0.1 s. Its twins are unknown when the hint arrives, so the digest list is still needed.
- Pushing the twins with every hint would save that round trip, but 267 replies of 133 twins are 14 MB for each server. Not built.
- Liars that give every honest server its own version make each server fetch `f` twins from each peer. No behaviour does that.
- While an honest server is down and `f` are excluded, each round still takes a stall timeout. That is more than `f` faults.
