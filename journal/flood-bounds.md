# Bounds on what flooders put on a link

## Problem

133 `flood-within-rules` liars among 400 real servers caused a median of 7.5 s, and 43% of the events were refused. Neither the testbed's TCP proxy nor the model dropped
packets, so neither showed the cause. [Emulated links](../docs/testbed.md#emulated-links) replaced the proxy, and [the policy](../docs/policy.md#what-flooders-can-put-on-a-link) has the resulting rules.

*Measured* figures come from `benchmarks/liars.py`, with a development build on a shared 32-core machine. *Modelled* ones come from `simulate-wide-area` with the same scaling,
31 servers, `--byzantine-link-factor 3 --onset-round 20`, and three seeds. This work ran the new rules on at most 61 real servers.

## Results

`flood-within-rules` for 20 s on BBR hosts. The old and the new program ran side by side, at a load average of about 40.

| Measured | p99, s | p99.9, s | Worst origin's p99, s | Refused | Drops on honest uplinks | Retransmitted |
|---|---|---|---|---|---|---|
| 31 servers, before | 5.2, 5.1, 5.0 | 5.8, 5.5, 5.6 | 6.0, 5.5, 5.4 | 1.1, 0.2, 0.01% | 0.7 to 1.0% | 7.3 to 7.8% |
| 31 servers, after | 3.3, 3.3, 3.0 | 3.9, 3.6, 3.3 | 3.9, 3.5, 3.6 | 0.01, 0, 0.01% | 0.0% | 0.4 to 0.5% |
| 61 servers, after, 14 s | 3.0 | 3.3 | 3.5 | 0 | 0.0% | 0.7% |
| 61 servers, after, load average 70 | 9.2 | 10.3 | 11.2 | 22% | 0.0% | 0.7% |

The generator lagged by 0.3 s in the last run, so it was probably short of CPU time. Two simultaneous runs of 31 servers with nearly the final rules also took 7 s, and their repeats 2.9 and 3.1 s.

| Modelled: `flood-within-rules` and | p99 before, s | After | Refused before, % | After |
|---|---|---|---|---|
| Nothing else | 2.7, 2.6, 2.6 | 2.5, 2.2, 2.4 | 0.4, 0.2, 3.0 | 0.5, 0, 0 |
| `request-large-batches` | 2.5, 2.5, 2.5 | 2.2, 2.1, 2.2 | 0.1, 0.1, 0.2 | 0, 0, 0 |
| That and `batch-for-quorum`: the *combined attack* | 5.4, 5.3, 5.1 | 3.7, 4.3, 3.5 | 11, 6.9, 6.9 | 0.3, 0.4, 0.2 |
| Those and `delay-acks` | 7.3, 8.1, 5.6 | 2.7, 3.4, 2.6 | 2.2, 2.3, 2.3 | 0, 0.1, 0.3 |
| Those and `rotate-targets` instead | 5.6, 5.2, 5.5 | 2.9, 3.2, 3.0 | 12, 11, 10 | 1.0, 0.6, 0.7 |
| No liars, and twice the peak load | 1.8, 1.8, 1.8 | 1.8, 1.9, 1.8 | 0 | 0 |

## Each change's own gain

One change at a time was switched off in a prototype, under the modelled combined attack. The prototype still had the first three rejected options below.

| Switched off | p99, s | Refused, % |
|---|---|---|
| Nothing | 3.5, 3.7, 3.6 | 0.3, 0.1, 0 |
| An author that withholds its batch ranks lower as a source | 4.6, 4.6, 4.5 | 3.7, 1.6, 1.4 |
| U4: new origins get no burst | 4.2, 4.1, 4.1 | 3.7, 6.1, 1.0 |
| U3: the limit on replies falls as own batches rise | 4.6, 3.6, 3.7 | 1.3, 0.1, 0.7 |
| U3: replies are deducted from the uplink bucket | 3.7, 3.7, 3.6 | 1.6, 1.5, 0.2 |
| A reply restarts the timeouts of later requests | 3.9, 3.7, 4.1 | 0.5, 0.2, 0.5 |

U1 and U2 were switched off separately in a later build, which also had U5. Each row is one measured run of `flood-within-rules` for 15 s, on 31 servers with BBR hosts, at load averages of 80 to 130.

| Rules | p99, s | Refused | Drops on honest uplinks | On the liars' downlinks | Retransmitted | Generator's lag, p99 |
|---|---|---|---|---|---|---|
| Neither | 6.2 | 3.3% | 0.2% | 9.2% | 3.5% | 95 ms |
| U1 alone | 2.9 | 0 | 0.0% | 1.5% | 0.6% | 17 ms |
| U2 alone | 3.5 | 0.03% | 0.0% | 2.7% | 1.1% | 13 ms |
| Both | 3.6 | 0 | 0.0% | 1.0% | 0.4% | 48 ms |

Either rule gives most of the gain. The runs had unequal CPU time, so they do not rank the last three rows by latency.

**Costs.** In the scheduler's test, a peer with 3% loss keeps over 85% of its replies. A lossy peer and a catch-up were not timed on real servers. Reno reaches only about 190 KB/s at 0.1% loss and
290 ms (calculated), so small committees keep the host's congestion control.

## Rejected

| Option | Reason |
|---|---|
| Servers that lack batches fetch half of them from each other | At most 0.2 s at the median, and no clear gain at the p99 with 31 or 70 modelled servers |
| A timeout that grows with the batch size | It raised the worst origin's p99 under `batch-for-majority` from under 2.5 to 3.4 s, and a smaller one gained nothing |
| Spare requests do not wait for own batches | No gain once replies are deducted from the uplink bucket |
| Own batches go last to flooders; a random order of fetches | No gain |
| History gets `L / 16` | Flooders request batches instead. A returning server would get 3.1 MB/s beyond its paused batches while liars add 5.3 MB/s to the log, and never catch up (calculated) |
| No unreserved forward gets the author's burst | Up to 9% refused in an overload without liars |
| A guarantee of `0.9 L / n` for reads | No measured gain, and it would throttle the vertices of a busy honest origin |

## Wrong guesses

- The liars' forwards seemed to cost downlink bytes. Refusing them all gained nearly as much as not sending them, 0.7 of 0.8 s: an accepted byte is sent `n - 1` times.
- The combined attack seemed to need only more uplink. In a trace, requests timed out in the holders' queues, so honest holders ranked as low as silent liars, which got about a third of the requests.
- A lower limit on reads seemed to protect a downlink. It bounds only the mean rate.

## Open

**Incast.** [The bounds on a downlink](downlink-floods.md) have the later work on liars with faster links.

**The combined attack has no slack at the holders.** Their uplinks are full. One modelled seed has a worst origin's p99 of 5.3 s, and prototypes refused 1 to 4% with 70 to 100 servers.

**Liars that forward before the load starts** ([K28](bugs/K28-fresh-forwards-and-decoy.md)). With one forward in six rounds they stay below the limit on refusals, and no honest origin earns a reservation.
A prototype refused about 35% of all events with 85 modelled servers. Only the content can distinguish them from busy servers, so relays would have to apply the account quotas to forwards.

## Every behaviour

31 servers on BBR hosts, one measured run of 11 s each, with the onset after about 4 s. No run broke a promise other than P4. Other programs loaded the machine, so twelve slow runs were repeated.

| Behaviours | p99, s | p99.9, s | Worst origin's p99, s | Refused | Load average | Repeat at a load of 18 to 25: p99, refused |
|---|---|---|---|---|---|---|
| `crash` | 2.2 | 2.8 | 2.7 | 0.00% | 22 | |
| `none` | 1.7 | 1.8 | 1.8 | 0.00% | 22 | |
| `bad-shares` | 2.1 | 2.4 | 2.2 | 0.00% | 68 | |
| `batch-for-accomplices` | 2.4 | 2.7 | 2.6 | 0.00% | 58 | |
| `batch-for-all-but-one` | 2.6 | 2.8 | 2.8 | 0.05% | 119 | |
| `batch-for-half` | 11.0 | 15.0 | 11.8 | 44.44% | 151 | 2.4 s, 0.00% |
| `batch-for-majority` | 11.6 | 14.2 | 13.2 | 43.31% | 151 | 2.3 s, 0.00% |
| `batch-for-one` | 8.5 | 8.9 | 9.0 | 15.38% | 151 | 2.0 s, 0.00% |
| `batch-for-quorum` | 2.7 | 2.9 | 2.8 | 0.00% | 119 | |
| `batch-for-quorum,delay-acks,delay-batches,answer-most-requests,rotate-targets,exceed-limits` | 3.7 | 3.9 | 3.9 | 0.26% | 141 | |
| `batch-for-two` | 7.8 | 9.4 | 9.6 | 13.36% | 151 | 2.3 s, 0.00% |
| `censor` | 4.4 | 4.8 | 4.8 | 3.05% | 98 | 1.8 s, 0.00% |
| `drop-forwards` | 1.9 | 2.1 | 2.1 | 0.00% | 52 | |
| `drop-retries` | 4.2 | 4.6 | 4.5 | 0.00% | 145 | |
| `equivocate` | 2.5 | 2.7 | 3.0 | 0.00% | 21 | |
| `equivocate-in-turn` | 2.4 | 2.6 | 2.5 | 0.00% | 21 | |
| `equivocate-per-server` | 2.8 | 3.1 | 3.0 | 0.00% | 48 | |
| `equivocate-randomly` | 2.3 | 2.5 | 2.5 | 0.00% | 48 | |
| `false-history` | 2.5 | 2.7 | 2.6 | 0.00% | 111 | |
| `false-pins` | 2.1 | 2.3 | 2.3 | 0.00% | 123 | |
| `false-recovery` | 2.4 | 2.6 | 2.6 | 0.00% | 111 | |
| `false-reports` | 2.4 | 2.7 | 2.6 | 0.00% | 119 | |
| `false-round-trips` | 2.9 | 3.2 | 3.1 | 0.00% | 145 | |
| `fast-hash` | 2.9 | 3.3 | 3.4 | 0.00% | 117 | |
| `flood` | 8.8 | 9.3 | 9.4 | 17.63% | 138 | 3.0 s, 0.09% |
| `flood-forwards` | 7.1 | 7.9 | 7.8 | 2.20% | 168 | 1.7 s, 0.00% |
| `forge-batches` | 2.6 | 2.7 | 2.6 | 0.00% | 58 | |
| `fork-bomb` | 2.2 | 2.5 | 2.3 | 0.00% | 46 | |
| `future-vertices` | 2.2 | 2.6 | 2.4 | 0.00% | 47 | |
| `ignore-requests` | 3.1 | 3.2 | 3.1 | 0.00% | 100 | |
| `mix` | 3.6 | 3.9 | 3.8 | 0.00% | 141 | |
| `no-acks` | 3.6 | 3.8 | 3.7 | 0.02% | 98 | |
| `no-shares` | 1.8 | 1.9 | 1.8 | 0.00% | 62 | |
| `race-clock` | 3.0 | 3.1 | 3.1 | 0.00% | 117 | |
| `random-delays` | 3.7 | 4.1 | 4.1 | 0.00% | 145 | |
| `refuse-forwards-late` | 8.1 | 9.3 | 10.6 | 9.02% | 168 | 1.9 s, 0.00% |
| `relay-vertices` | 8.1 | 9.5 | 9.2 | 12.29% | 168 | 1.7 s, 0.00% |
| `replay` | 4.2 | 4.9 | 4.6 | 0.03% | 98 | 1.9 s, 0.00% |
| `reveal-late` | 2.6 | 2.9 | 2.9 | 0.00% | 68 | |
| `reveal-selectively` | 2.1 | 2.3 | 2.2 | 0.00% | 69 | |
| `reveal-selectively,intermittent` | 3.5 | 3.7 | 3.6 | 0.00% | 145 | |
| `reveal-selectively,staggered` | 1.7 | 1.9 | 1.9 | 0.00% | 115 | |
| `reveal-to-one` | 2.2 | 2.7 | 2.3 | 0.00% | 69 | |
| `slow-vertices` | 7.0 | 7.9 | 7.7 | 0.50% | 168 | 2.0 s, 0.00% |
| `stall-history` | 2.7 | 2.9 | 2.9 | 0.00% | 111 | |
| `wide-vertices` | 3.5 | 3.7 | 3.6 | 0.00% | 145 | |
| `withhold-batches` | 2.2 | 2.4 | 2.3 | 0.00% | 59 | |
| `withhold-from-some` | 3.4 | 3.7 | 3.7 | 0.00% | 117 | |
| `withhold-in-turn` | 4.7 | 4.8 | 4.8 | 0.00% | 117 | 2.7 s, 0.00% |
