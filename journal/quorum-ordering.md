# Order a batch on a quorum, and endorse it when the quorum is slow

This replaces the majority of [acknowledgement-threshold.md](acknowledgement-threshold.md) and the complaints of [partial-batches.md](partial-batches.md).

## Problem

At `920c0be` a batch needed a majority, or `f + 1` once it was old. On 400 real servers, 133 faulty ones that sent their batches to one honest server stopped the log:
no event was saved in two runs, where the model had predicted 4.5 s. Complaints limited such authors only after the damage.

Unless stated, figures are modelled p99 values in seconds for seeds 1 to 3, at `8909142` with one rule switched off by a patch:

    rampart-testbed simulate-wide-area --servers 31 --uplink-mbit 15.5 --round-interval-ms 200 --rate 2325 --burst-factor 2 --seconds 16 --behaviour X

## The threshold

| Setting | Majority | Quorum. Chosen |
|---|---|---|
| No faults | 1.63, 1.60, 1.63 | 1.64, 1.63, 1.64 |
| A third crashed | 1.87, 1.94, 1.95 | 2.06, 2.01, 2.06 |
| `no-acks` | 1.69, 1.73, 1.70 | 1.87, 1.86, 1.88 |
| `batch-for-majority` | 13.6, 7.4, 7.7; up to 14% refused | 1.89, 1.88, 1.95 |
| `batch-for-majority,delay-acks` | 16.5, 16.5, 18.4; 14% refused | 1.84, 1.84, 1.86 |

The quorum costs 0.1 to 0.2 s when every honest server is needed. Both columns have the [author rate](author-rate.md), so that alone is not enough.

## Liveness

With `f` servers that acknowledge nothing and `f` honest ones that are `gc_depth` rounds behind, no batch gets a quorum.

| Option | Verdict |
|---|---|
| `f + 1` for old batches, as before | Rejected on paper: it is the attack above, 20 rounds later |
| Signed availability certificates, with a sequence number for each author | Not built. It needs a new signature, a table in the resume state, cancellations, and a rule for wiped signers |
| Unsigned pins, and `f + 1` endorsements in the DAG. Chosen | Safety rests on one honest endorser, so pins need no signature, fsync or agreed state |

With pins off, both tests of slow servers stall permanently. Without faults the runs with and without them are identical, because no report is sent.
Under `batch-for-two,false-pins` they cost nothing measurable: 1.84, 1.86, 1.88 against 1.85, 1.84, 1.88. While ordering needs them, throughput is very low.

## What a second reading found

Writing the arguments down showed three holes. Each now has a test.

- The liveness argument assumed that a receiver admits a pinned batch in time, but bunched proposals can keep it behind the author rate until it expires. It is now exempt once in `gc_depth` rounds.
- Proposing a stored batch again made every server write it again, without any bandwidth cost to the author and outside its rate. With 4 servers that is 1.6 MB in each 5 ms round.
- The verification queue kept pruned batches, so it grew without bound on a server that verified too slowly.

## At 400 servers

The model at `8909142`, with `--servers 400 --rate 30000 --burst-factor 2 --seconds 10`, one run each. None refused an event.

| 133 faulty servers | p99 | p99.9 | Worst origin's p99 |
|---|---|---|---|
| `batch-for-one,rotate-targets,exceed-limits,false-pins,no-shares` | 3.3 | 3.7 | 4.3 |
| `batch-for-quorum,delay-acks,answer-most-requests,no-shares,false-pins` | 2.6 | 2.9 | 3.1 |
| `batch-for-quorum,delay-acks,delay-batches,exceed-limits,false-history` | 3.3 | 3.8 | 4.3 |
| `batch-for-half,rotate-targets,exceed-limits,bad-shares,stall-history` | 2.6 | 2.8 | 3.0 |
