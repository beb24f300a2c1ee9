# K25: `wide-vertices,no-acks` delays commits beyond 5 s

Open. Found by the project's own benchmarks of 400 servers, which a model ran, with a p99 of 8.3 s. It did not show on up to 40 processes.

**Cause.** Not isolated on real servers. The model shows it once machines are short of packets.

**Test.** `latency_limits::commits_take_under_5_seconds_with_wide_vertices_that_acknowledge_nothing` is expected to fail. On 31 modelled servers, three seeds have a p99 of 7.2 to 8.3 s, against 2.5 to 3.4 s with as many crashes. The packet rate of 1,400 was chosen to show it, and is 70% of the scaled rate of the benchmarks; at 2,000, `3138a72` passes. Figures of the wide-area model are predictions, from one seed unless stated.

At 1,400 packets a second the model is at its limit without any liar: three seeds have a p99 of 3.3 to 6.7 s. The control passes because crashed servers send nothing.
Without the wide vertices the attack takes 5.7 to 9.1 s, and with unlimited packets 2.0 s.

**Failed attempts.** Each saves packets. The table has the p99 of three seeds, also for the test of [K26](K26-equivocation-in-turn.md).

| Change | K25 | K26 |
|---|---|---|
| None | 5.3 to 6.7 s | 6.2 to 10 s |
| Three aggregators for each checkpoint | 4.5 to 8.2 s | 5.3 to 10.5 s |
| Small broadcasts wait 0.4 rounds for another write | 4.3 to 7.0 s | 6.0 to 8.0 s |
| A vertex waits for its batch also for distant peers | 4.9 to 9.1 s | 6.8 to 15.2 s |
| Writes of 35 KB in place of 4 KiB | 3.1 to 3.9 s | 4.0 to 4.5 s |
| The last two together | 2.1 to 2.8 s | 2.6 to 4.1 s |

Larger writes alone would only pass the tests: at 200 Mbit/s, where the bug was measured, a write already has 35 KB. The last row is the best lead. With 130 servers, 65 Mbit/s and 6,500 packets a second it lowered
the p99 from 5.7 to 3.8 s, and it passed the test of K30. It is not kept, because it delays the vertices for distant peers and failed five tests, among them
`slow_rounds_and_a_third_of_faulty_relays_…` with 5.3 s and `servers_that_are_short_of_cpu_time_…` with 5.5 s.

**Later.** 400 real servers at `b594571` had a p99.9 of 4.1 s under this attack, and refused 0.01%. Only the model that is short of packets still shows it.

**Duplicates.** About 3,000 of 14,000 admitted events were ordered twice. Honest relays are avoided for a few rounds in this overload, and their origins took back even the forwards that a quorum had acknowledged. Means of the model's seeds:

| Change | Seeds | Refused | p99 | Ordered twice |
|---|---|---|---|---|
| Release 0.4.0 | 12 | 27.0% | 7.0 s | Not counted |
| Before | 12 | 28.7% | 7.1 s | 3,000 |
| An avoided relay keeps acknowledged forwards | 12 | 27.7% | 6.5 s | 2,500 |
| It keeps proposed forwards (chosen) | 12; 24 | 24.6; 26.8% | 5.9; 6.2 s | 1,800 |
| It keeps all forwards | 24 | 27.7% | 6.3 s | 1,600 |
| Proposed forwards, and [held-01's rule](held-01-futile-wait.md) only in timely rounds (chosen) | 24 | 24.6% | 6.2 s | 1,800 |

The first chosen change also lowers K30's p99 from 7.6 to 6.9 s. It adds 0.1 to 0.2 s to the p99.9 under `withhold-in-turn` and `reveal-to-one`, and nothing under `future-vertices` (six seeds of 31 servers).
Its first version also left the forwards at crashed relays, which refused events in two tests of `retries`.
