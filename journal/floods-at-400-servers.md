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

- The median of the flood fell from 7.5 to 3.0 s, and the refusals from 43 to 0.2%. The prediction of a p99 near 3 s was wrong.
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

## Second result

Commit `7b6f0887` with the changes of `14c1a52b` and `4204fc40`, on other hosts of the same size, some with older processors. The median host lost 6 to 10% of its CPU time, and the worst 58 to 67%. One run each, of 25 s unless stated.
The liars started in round 45, a few seconds into the load.

| Run | p50, s | p99 | Receipt's p99 | Refused | Unknown after 15 s | Cores a server |
|---|---|---|---|---|---|---|
| 5,000 events/s, days of an hour | 2.03 | 2.55 | 2.36 | 0 | 0 | 0.19 |
| The same load beside `equivocate-in-turn,no-acks,drop-retries` | 2.31 | 2.98 | 2.81 | 0 | 0 | 0.31 |
| Peak, 60 s | 2.52 | 3.89 | 2.18 | 0.013% | 0 | 0.70 |
| Peak, `twin-each-round,hide-each-round` | 2.88 | 4.16 | 3.95 | 0 | 0 | 0.63 |
| Peak, `equivocate-in-turn,no-acks,drop-retries` | 15.9 | Infinite | 8.0 | 60% | 20% | 0.44 |
| Peak, `flood-within-rules` | 8.1 | Infinite | 13.8 | 9% | 0.5% | 0.84 |
| Peak, `flood,flood-forwards,bad-shares` | 15.1 | Infinite | 15.0 | 57% | 17% | 0.65 |
| Peak, 1,000 servers, 30 s | 25.8 | 34.3 | 10.7 | 29% | 0.3% | 0.57 |

- The median host's interface sent 0.084 MB/s for each idle server, and 1.22 MB/s at 5,000 events/s. Its MTU is 60,000 bytes, and the median server sends less than the mean.
- The flood within the rules ended with 96 failed checks. The 30 listed ones are servers that were still below a receipted position. Among 1,000 servers, 16 saved no event without failover. The other runs passed every check.
- **Two attacks, the peak and 1,000 servers are all much worse than before,** although each change gained in the model or on 31 processes.
  The equivocators flood nothing, yet honest servers throttled 3.9 million reads, against none in the first run. They also sent 55 GB of control messages instead of 7, and retransmitted 37 GB instead of 0.1.

## Third question

Is that regression caused by the lower limits on reads and the small TCP windows (U5), by the other changes, or by the hosts? On 31 processes those limits only gained, so one machine does not show it.
The same hosts run `b594571` and the newest code without those limits, alternately: both attacks of the first result, and the peak without liars.

## Third result

Other hosts again, as in the second result. The median host lost 9 to 15% of its CPU time, and the worst 57 to 62%. *New* is `e3aa51fc` without those limits. One run each; the attacks began 3 to 5 s into a load of 25 s.

| Run at peak | Code | p50, s | p99 | Receipt's p99 | Refused | Unknown | Cores a server |
|---|---|---|---|---|---|---|---|
| No liars, 20 s | `b594571` | 1.83 | 2.81 | 2.48 | 0 | 0 | 0.56 |
| | New | 2.07 | 2.64 | 1.98 | 0.013% | 0 | 0.67 |
| `flood-within-rules` | `b594571` | 5.3 | 10.9 | 6.3 | 3.0% | 0.07% | 0.73 |
| | New | 8.4 | 14.5 | 6.9 | 6.7% | 0.01% | 0.88 |
| `equivocate-in-turn,no-acks,drop-retries` | `b594571` | 8.9 | Infinite | 14.9 | 62% | 5% | 0.47 |
| | New | The run started a minute late, and sent nothing | | | | | |

Both floods ended with over 200 reports of failed checks. The 30 that each report lists are all servers that were still below a receipted position when the observation ended.

- **The guess was wrong: the old code fails on these hosts too.** The first result came from faster hosts and from only 13 s of each attack, so it was too optimistic. So was its conclusion that only the onset misses.
- The limits on reads and U5 stay. Without them the flood is no better, and they gain on 31 processes. They remain a suspect in the stall: the old code throttled 2,590 reads and recovered after 17 s, and theirs did not recover.
- The new code takes 0.11 core more at peak, and 0.15 more in the flood. Shard encoding, the filter indexes and compressed coin shares are the candidates; they were not separated.
- The remaining hypothesis: beside `f` liars every quorum needs the slowest honest server, which here has lost 60% of its CPU time. Its delay becomes a stall, whose control messages then fill the uplinks:
  23 and 55 GB instead of 7, with 15 and 37 GB retransmitted. Their types were not recorded. The reports of V9 have that size (calculated).
  One machine can test this: those attacks on emulated links, beside one server under `limit_cpu`.

## Fourth question

The stall's cause was V9: one lagging honest server blocked every proposer, and the votes filled the uplinks. Its fix and the new bounds on floods pass in the model and on up to 61 processes.
The earlier failures appeared only at 400 real servers, where 133 liars and 267 voters set the sizes, so one machine cannot confirm the fixes. The same 200 hosts answer:

1. Do the equivocation attack and the two floods now stay under 5 s? If not, which stage of which server is late? Every server's metrics are sampled every 2 s, and seven hosts are profiled.
2. Does the cheaper shard encoder restore T1 and T7?
3. With five servers on a host, where do 1,000 servers spend their time?

## Fourth result

Commit `4d900e0e`, on hosts that all lack AVX-512 IFMA, unlike most earlier ones. The median host lost 5% of its CPU time, and the worst 52 to 59%. One run each, of 25 to 30 s. The liars started in round 45.

| Run at peak | p50, s | p99 | Receipt's p99 | Refused | Unknown | Cores a server |
|---|---|---|---|---|---|---|
| No liars | 2.77 | 4.17 | 2.51 | 0.13% | 0 | 0.94 |
| `equivocate-in-turn,no-acks,drop-retries` | 9.1 | Infinite | 14.9 | 58% | 4.3% | 0.56 |
| `flood-within-rules` | 19.3 | Infinite | 13.5 | 35% | 1.4% | 1.06 |
| `flood,flood-forwards,bad-shares` | 8.2 | 14.8 | 13.5 | 51% | 0.08% | 0.83 |
| `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` | 4.6 | 8.4 | 6.9 | 16% | 0 | 0.96 |
| 1,000 servers | 28.4 | Infinite | 13.4 | 57% | 0.6% | 0.57 |

Among 1,000 servers, 20 saved no event without failover. The other runs passed every check.

- The prediction that the fixes suffice was wrong. The votes of V9 and the throttled reads are gone, and control messages are back at 5.5 GB.
- One host decided the first three attacks. Its two servers needed 260 to 410 ms of consensus-thread time for each round, where the median server needed 39 ms. They lagged before the onset, and every batch then needed them.
- U5's receive buffer of 12 KB was below one segment of these hosts. It silenced 12 to 24% of the flooders' links for 2 to 10 s, which turned the floods into delay attacks.
- Without liars, the prover took 0.14 core, sealing 0.10, and the events' signatures 0.27. A longer purge delay of the allocator, on every second host, gained nothing.

## Fifth question

Rounds now slow down for a lagging server that batches need, the buffer holds a segment, and flooders are avoided at once. Only these hosts have shown the failures, with their MTU and their uneven speed.

1. Do the three attacks pass now? Hosts differ between clusters, so `4d900e0e` repeats one flood on the same hosts.
2. Does `verification_load_percent = 15` lower the CPU time at peak without raising the latency?

## Fifth result

Commit `cfe03440`, on hosts that all have IFMA. The median host lost 3% of its CPU time, and the worst 44 to 52%. One run each, of 25 to 28 s. Every run passed every check.

| Run at peak | p50, s | p99 | p99.9 | Worst origin's p99 | Refused | Cores a server |
|---|---|---|---|---|---|---|
| No liars | 1.89 | 2.67 | 2.86 | 2.99 | 0.14% | 0.62 |
| No liars, `verification_load_percent = 15` | 1.83 | 2.46 | 2.71 | 2.80 | 0 | 0.58 |
| `equivocate-in-turn,no-acks,drop-retries` | 2.17 | 2.84 | 3.07 | 3.21 | 0 | 0.58 |
| `flood-within-rules` | 2.61 | 3.72 | 4.18 | 4.59 | 0.01% | 0.75 |
| The same with `4d900e0e` | 2.93 | 5.39 | 6.58 | 8.78 | 0.09% | 0.70 |
| `flood,flood-forwards,bad-shares` | 6.27 | 14.3 | Infinite | 16.1 | 41% | 0.54 |

- Two of the three attacks pass. **The hosts explain most of the difference from the fourth result:** the same flood and code refused 35% there and 0.09% here.
  The later changes together lowered that flood's p99.9 from 6.6 to 4.2 s. Nothing here shows that they suffice beside a very slow host.
- The third attack slows the rounds to 1.9 a second while the servers take only 0.54 core, so CPU time is not its cause. In 12 s one server sent 175,000 vertices in 77 MB, and the median server 3,400: [K23](bugs/K23-reveal-to-one.md)'s fetch from one holder. It passes on 31 processes. Its three behaviours have not run separately at this size.
- Less verification saved 0.04 core and cost no latency, against a prediction of 0.1 to 0.2 s. That run was the fifth on its hosts and the other the first, and neither had liars, so the default stays.
- After this run, the rule for longer rounds stopped counting the `f` batches that liars can delay themselves. On a saturated machine, `partial-batches.toml` had refused events in 6 of 20 runs with the first rule,
  in 1 of 20 with the second, and in 2 of 28 without either. The second rule has not run at 400 servers.

## Sixth question

Two questions remain that one machine has not answered, because `flood,flood-forwards,bad-shares` passes on 31 processes and 1,000 servers do not fit on it.

1. Which of those three behaviours slows the rounds at 400 servers, and in which stage? Does `batch-for-quorum` with floods still miss on other hosts?
2. Are T1 and T5 worse than in release 0.3.0, or were its hosts faster? Both builds run on the same 200 hosts, with profiles.

## Sixth result

Commit `f63be6a0` and release 0.3.0 (`9514d56`), on Zen 3 hosts without IFMA. The median host lost 1 to 5% of its CPU time, and the worst 32 to 63%. One run each, of 25 s without liars and 20 s with them.

| Run at peak | Code | p50, s | p99 | Receipt's p99 | Refused | Cores a server |
|---|---|---|---|---|---|---|
| No liars | New | 4.69 | 8.05 | 2.34 | 0.18% | 0.91 |
| | 0.3.0 | 8.99 | 12.2 | 2.03 | 0.06% | 1.13 |
| 1,000 servers | New | 12.3 | 19.0 | 11.3 | 45% | 0.60 |
| | 0.3.0 | 32.9 | 39.9 | 12.5 | 54% | 0.64 |
| `flood-forwards` | New | 2.06 | 2.90 | 1.83 | 0.001% | 0.86 |
| `bad-shares` | New | 4.62 | 13.4 | 11.8 | 43% | 0.78 |
| `flood,flood-forwards,bad-shares` | New | 3.97 | 6.78 | 6.64 | 9% | 0.98 |
| `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` | New | 4.35 | 7.22 | 6.94 | 12% | 0.92 |

Both runs of 1,000 servers failed checks: 8 with the new code and 11 with 0.3.0, for servers that saved no event without failover or were unreachable at the end. The other runs passed every check.

- **The suspected regression is none.** On the same hosts, 0.3.0 is slower at both sizes. Its published figures came from faster hosts.
- **`bad-shares` alone causes the miss.** The guess that the floods do was wrong.
- Without liars, one host that lost 56 to 63% of its CPU time probably sets the latency to the last server.
- **The runs of 1,000 servers had a wrong set-up.** A host's cap stayed at 400 Mbit/s, which is 80 for each server instead of 200, and 15% of all bytes were retransmitted. The second and fourth results probably had the same cap.

## Seventh question

Release 0.4.0 needs its figures at full size, which one machine cannot give: T1 for three minutes, T2, T5 with the right link rate, T18, T24 and a power loss of all hosts.
The same 200 hosts show whether the bounded search for invalid shares and the changes for floods and followers work at 400 servers, and remeasure `reveal-to-one` and a flood under CUBIC.

## Seventh result

Commit `40ecc347`, on Zen 5 hosts. A third of them were sampled, or seven in the long runs: the median lost 5 to 16% of its CPU time, and the worst 36 to 62%. One run each; attacks lasted 20 s.

| Run | p50, s | p99 | Receipt's p99 | Refused | Rounds a second | Cores a server |
|---|---|---|---|---|---|---|
| Peak, 180 s | 2.17 | 12.4 | 2.01 | 0.01% | 4.9 | 0.53 |
| 5,000 events/s | 1.92 | 6.10 | 2.08 | 0 | 3.3 | 0.15 |
| 133 crash | 3.50 | 7.37 | 7.23 | 7.1% | 3.3 | 0.63 |
| 40 are replaced and 93 down, 80 s | 2.09 | 3.93 | 3.12 | 0.6% | | 0.66 |
| `bad-shares` | 2.13 | 8.81 | 8.56 | 34% | 4.7 | 0.57 |
| `flood,flood-forwards,bad-shares` | 6.17 | 11.6 | 11.2 | 28% | 2.2 | 0.55 |
| `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` | 5.68 | 12.8 | 11.6 | 9.4% | 3.2 | 0.56 |
| `flood-within-rules`, CUBIC | 4.30 | 9.08 | 6.50 | 6.3% | 3.5 | 0.64 |
| `reveal-to-one` | 9.48 | Infinite | 28.5 | 37% | 1.6 | 0.35 |
| 1,000 servers | 32.7 | 44.7 | 6.00 | 1.9% | 1.6 | 0.52 |
| 1,000 servers, 333 crash | Infinite | Infinite | 29.2 | 57% | 1.0 | 0.49 |

The last three runs failed 245, 5 and 30 checks. All listed ones are servers that were unreachable or behind at the end, or saved no event. The script stopped the generators 22 s after the load,
which cut off `reveal-to-one`. After the power loss the only report was server 399, which the script started and did not verify. Every host's receipts held.

- **The predictions for both fixes were wrong.** `bad-shares` now ends after 12 s with normal latency, but refuses most events for 8 s of those.
  The flood with partial batches is no better than in the sixth result. The hosts differ, so neither change's own gain at this size is known.
- `reveal-to-one` and the crash are much worse than the figures of earlier releases, which came from other hosts. **A regression is not excluded.** Both should run beside 0.3.0 on the same hosts.
  Servers are mostly idle under `reveal-to-one`, so CPU time is not its cause. In 12 s one server sent 175,000 vertices in 77 MB, and the median server 3,400: [K23](bugs/K23-reveal-to-one.md)'s fetch from one holder.
- With 200 Mbit/s for each of 1,000 servers, refusals are 1.9% instead of 45%. The hosts were also faster.
- The first replacement of members at this size worked: 33 s from the proposal to the switch, and no failed check.
