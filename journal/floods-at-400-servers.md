# The flood bounds at 400 servers

## Question

With the new bounds, 31 and 61 processes on emulated links keep a p99 near 3 s beside `f` `flood-within-rules` liars. Does that hold at 400 servers, where release 0.3.0 had
a median of 7.5 s and refused 43%? One machine cannot answer that. Its 32 cores already distort runs of 61 flooded processes, and only at 400 servers
do 266 holders answer each liar, and do three quarters of the events pass through relays.

The smallest valid set-up is 200 hosts with two servers each, because four on a host distort attacks. Attacks that still fail on one machine are not run.

A second question shares those hosts. Three attacks on acknowledgements missed 5 s at 400 servers with four on a host (K25, K26, and `batch-for-quorum,delay-acks`), and pass on one machine.
Is their cause in the servers, or in that density? A run without liars is the control, and shows whether the new storage format and the bounds have changed T1.

## Result

Commit `b594571`, 200 hosts of 6 vCPUs, one run of 30 s each, at peak. The hosts default to BBR. The median host lost 5 to 10% of its CPU time, and the worst 49 to 65%. No check failed.
The liars started in round 130, which was 17 to 20 s into the load instead of the intended 6 s. The probable cause is the wait of 10 s at a start beside servers that sign nothing yet. So the figures of attacks cover only the last 13 s.

| Liars | p50, s | p99 | p99.9 | Worst origin's p99 | Refused |
|---|---|---|---|---|---|
| None, all 30 s | 1.55 | 2.83 | 2.94 | 3.25 | 0.002% |
| `flood-within-rules` | 3.05 | 5.14 | 5.37 | 5.47 | 0.19% |
| `equivocate-in-turn,no-acks,drop-retries` | 3.13 | 6.00 | 6.42 | 6.33 | 13% |
| `wide-vertices,no-acks,drop-retries` | 2.81 | 3.91 | 4.14 | 4.21 | 0.01% |
| `batch-for-quorum,delay-acks` | 2.24 | 3.85 | 4.17 | 4.98 | 0.08% |

- The bounds hold the flood: the median fell from 7.5 to 3.0 s, and the refusals from 43 to 0.2%. The prediction of a p99 near 3 s was wrong.
- Both remaining misses are in the first five seconds of the attack, when commits pause for 2 to 3 s. The flood's median was 4.5 s then, and 2.5 s ten seconds later.
- K25 and `batch-for-quorum,delay-acks` pass with two servers a host. These runs do not separate the density from the changes since 0.2.0.
- Without liars, the p99 to the receipt was 1.70 s. The p99 to the last server was 2.8 to 3.0 s in the first three seconds, and 1.8 to 2.1 s from the sixth on, when one slow server had become a follower.
  A server took 0.52 core, and at most 590 MiB.

## Second question

Since that run, rounds have three intervals, vertices are compact, segments are sealed, and the rules for twins and acknowledgements have changed. Their figures for 400 servers are modelled,
and one machine cannot run 400 servers at peak or under attack. The same 200 hosts answer:

1. Do the two misses remain, over a whole run of the attack? Do liars that sign one twin and hide one parent in each round stay under 5 s?
2. What does an interface send when idle and at 5,000 events/s (T17, T18), and does the worst attack stay under 5 s when it starts in light rounds?
3. Does T1 hold while a segment is sealed?
4. With five servers on a host: do followers remove the lag of the last of 1,000 servers (T5)?
