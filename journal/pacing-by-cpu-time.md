# Pacing by CPU time

## Problem

`cluster up` computed the round interval from a model of the slowest machine, `n * (0.17 n + 2) / cores / 0.4` ms. That gave 400 servers
rounds of 2.2 s and a p99 of 23 s on any 32 cores. Shorter fixed intervals collapsed instead: with 550 and 250 ms, rounds took 1 s,
every timeout was too short for them, and p50 was 37 and 46 s. Those two runs also had the author rate of a 200 Mbit/s link, because
`config.toml` omitted `federation_link_bytes_per_second`.

An event takes six to seven and a half rounds on an unsaturated machine, and ten or more on a saturated one. So the best interval is
the shortest one that leaves a little idle time.

## Options

| Signal | Result |
|---|---|
| None: let the quorum clock the rounds | The collapse above. The fastest third sets the pace, and verification and the slowest servers fall behind |
| The machine's idle time | Not built. Unrelated programs would drive the interval to its limit, and it misses a cgroup's quota |
| The observed round duration | Not built. Faulty peers control it |
| The consensus thread's running and waiting time | Built first. By its unit costs it would triple the rounds of a small cluster with free cores, whose consensus threads are busy but never wait |
| **The consensus thread's wait for a core** | Chosen. It is the wall time from the first input or the deadline to the end of a poll, less the thread's CPU time |

All servers propose at about the same time, so the wait in a round is about the length of the machine's burst of work, whatever the interval.
The interval can therefore be a multiple of it, with no feedback loop to tune. Peers can cause work, so `max_round_interval_ms` bounds the result.

## Runs

A quiet 32-core Zen 3 machine, which has no AVX-512. Each row is one run of `benchmarks/load.py`, with the running and waiting time as
the signal; at 400 servers the waiting is over 90% of it. The first 400-server run on a fresh machine (†) has 9 cores of kernel time instead of 6,
from first use of memory, so it does not compare with the others. The generator resends an event after 5 s, which adds to the load of every 400-server row.

400 servers, 2,000 events/s for 12 s. Rows of one group ran on one commit and machine.

| Group | Factor | Other settings | p50, s | p99, s | Refused of 24,000 |
|---|---|---|---|---|---|
| 1 | 2 † | 24 reads a round | 24.2 | Never | 885 |
| 1 | 4 | 24 reads a round | 9.9 | 14.8 | 1,764 |
| 1 | 2 | 8 reads, verifiers at normal priority, no purging in mimalloc | 11.9 | 15.4 | 710 |
| 1 | 2 | The same with `SCHED_BATCH` | 13.0 | Never | 887 |
| 2 | 2 † | Wait for stragglers | 12.8 | Never | 1,606 |
| 2 | 3 | Wait for stragglers | 8.2 | 11.5 | 656 |
| 2 | 3 | No wait for stragglers | 11.3 | Never | 947 |
| 2 | 1.4 | A wait for stragglers four times as long | 9.1 | Never | 3,044 |

"Never" means that over 1% had no receipt within 12 or 15 s. With 100 servers at 10,000/s, which also saturates that machine, p99 was 3.1 s with
a factor of 2 (the first run on its machine), 2.3 s with 3, and 2.7 s with 3 and no wait for stragglers.

The final signal, on 270 servers at 1,000 events/s for 14 s, which that machine can carry. One run each; none refused an event:

| Setting | p50, s | p99, s | Rounds a second | Cores of the machine |
|---|---|---|---|---|
| Defaults (factor 4): first †, second run | 2.8, 2.4 | 3.6, 3.1 | 2.2, 2.6 | 27, 26 |
| Factor 2.5; 6; 9 | 2.3; 2.5; 2.7 | 2.9; 3.2; 3.5 | 2.7; 2.6; 2.4 | 28; 25; 24 |
| 16 reads in the extension instead of 6 | 2.4 | 3.0 | 2.2 | 23 |
| No wait for stragglers | 2.3 | 3.0 | 3.0 | 27 |

So the result hardly depends on the constants, because the wait grows steeply as the machine saturates. The wait for stragglers
helps only when it is saturated.

## Against the previous release

`920c0be` and `2c9a759` alternated on the Zen 3 machine, with the defaults of `cluster up`. The redesign lies between them too.

| Run | Figure | `920c0be` | `2c9a759` |
|---|---|---|---|
| `load.py 400 2000:20 --accounts 100000` | p50, s | 22.4 †, 18.4, 17.8 | 10.0, 9.9, 9.3 |
| | p99, s | Never †, 26.6, 26.1 | 14.7, 14.1, 14.9 |
| | Refused | 0 | 5.0, 6.6, 5.3% |
| `load.py 100 8000:10 --accounts 100000` | p99, s | 3.2 †, 1.7, 1.5 | 1.9, 1.8, 1.6 |
| | Refused of 80,000 | 0 | 232, 5, 23 |
| | Cores of all servers | 28, 26, 25 | 28, 28, 28 |

The old interval happened to suit 100 servers on that machine. The new rounds are 30% shorter, but take the idle time, and latency is no better.

`920c0be` and `a41ffb8` also alternated on an idle 32-core Zen 5 machine. A compiler ran beside the figures in parentheses.

| Run | Figure | `920c0be` | `a41ffb8` |
|---|---|---|---|
| `load.py 100 30000:20` | p99, s | 4.3, 4.4, 3.0 | (4.5), 2.7, 2.3 |
| | Refused | 0.5, 1.3, 0.5% | (1.7), 0.4, 0.5% |
| `load.py 400 2000:20 --accounts 100000` | p50, s | Not run | (10.0), 4.9, 4.0 |
| | p99, s | Not run; 23 earlier | (14.6), 6.8, 5.4 |
| | Refused | | (2.8), 0.3, 0.2% |
| `opaque.py 100 65000` | p99, s | 2.1 | 2.1 |

So 400 servers still miss 5 s, and both sizes refuse more than 0.1%. The cause of those refusals was not traced. In the best 400-server run a
round took 0.68 s and cost a server about 19 ms in consensus and 14 ms in the links, and the kernel had 9 of the 28 busy cores.

## The parts

| Part | Reason | Own gain |
|---|---|---|
| Four times the wait | More slack was better in both groups. Four times the wait is close to three times the sum at 100 servers | Above |
| Wait for stragglers, up to twice the extension | A saturated scheduler is unfair for seconds. Servers that miss rounds are reported, avoided and fetched, which costs more CPU time | Rows 6 and 7 |
| A verification backlog holds the proposal until a quorum is ahead, not `f + 1` | A batch needs a quorum of acknowledgements | Not isolated |
| One read of the links for each sixth of the extension | Each wake-up refills the caches | With 8 reads instead of 24, polls fell from 27 to 16 a round at 400 servers. The CPU gain was within the noise |
| The time for which a vertex may wait for its batch follows the interval | 1,000 servers with rounds of over 1 s made about 2,000 writes a round for 999 peers | Not isolated |
| `send` in place of `writev` for one record | `vfs_writev` was 2 to 3% of the network thread | Not isolated |
| Timeouts, pooling and the admission windows follow the interval | They were the cause of the collapse | Not isolated |

## Not adopted

| Idea | Result |
|---|---|
| `SCHED_BATCH`, so that a woken thread preempts no other | 10 to 25% fewer context switches, and no better latency |
| Verifiers at normal priority | 100 servers at 12,000/s refused 6% instead of 25%, but p99 rose from 3.5 to 4.8 s |
| No purging in mimalloc | Kernel time fell by about 1% of a profile, for 30 MiB more a server |
| A purge delay of 10 s | 12 servers at 15,000/s, both variants at once: 2,250 to 1,560 faults a second with 200 ms rounds, and 3,640 to 2,840 with 800 ms. The same CPU time, and 20% more memory. Of the faults, 40% are the scratch memory of signature checks, and the rest is growth |
| Fewer writes | On 400 wide-area servers at peak, a server already makes 480 writes and 500 reads a round for 399 peers, and two group commits |
| An own TLS record layer | Not built. About 2.5% of a profile of 130 servers |
| Unix sockets between servers on one machine | Not built. It would speed up only benchmarks, and make the comparison with the peers unfair |

## The limit without AVX-512

Signatures take 21 µs there, and a third of the machine at 400 servers. A round then costs a server about 25 ms in consensus and 15 ms in the links,
so rounds cannot be shorter than about 1 s, and p99 cannot be below about 7.5 s. At 100 servers and 30,000 events/s, `f + 1` verifications of each event
alone take 21 cores.
