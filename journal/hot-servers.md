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
