# Benchmarks of 0.1.0

These runs are of builds up to `920c0be`, against the targets of that time. [The benchmarks](../docs/benchmarks.md) have the current figures.

## Targets

Latency runs from an event's scheduled send time until its receipt is verified and every live server serves it.
Every run has fsync, TLS, the coin and certificates on, and [checks every answer](../docs/testbed.md#checks). *Peak* is
30,000 events/s in the [testbed's default shape](../docs/testbed.md#workload). *Baseline* is commit `b2ed9ed`; see
[its record](baseline.md). A list of figures shows every run. Figures are of commit `0cf8a8a` unless stated.

| | Setting | Figure | Baseline | Must | Goal | Roofline |
|---|---|---|---|---|---|---|
| T1 | 400 servers, wide area, peak | p99 3.1 s, p99.9 3.7 s, worst server 4.1 s over 3 minutes. p99 2.4 and 1.95 s over 20 s; 2.3 s with 10% offline. Goal missed | p99 4.0, 4.0, 4.3 s over 20 s | p99.9 and worst server's p99 ≤ 5 s | p99 ≤ 2 s, also with 10% offline | 6 rounds: 1.2 s at 200 ms |
| T2 | T1 with 133 crashed at peak | p99 2.7 s. Goal met | Not run | p99 ≤ 5 s | p99 ≤ 3 s | 1.5 s, modelled |
| T3 | T1 with 133 lying | **Missed** in three of 15 runs: p99 7.5, 9.2 and 15.6 s. The others have 1.9 to 4.5 s, and the mix 3.5 s | Not run | p99 ≤ 5 s | p99 ≤ 3.5 s | |
| T4 | 400 servers, wide area, highest load with p99 ≤ 5 s | 60,000/s offered: p99 3.4 s, but 1.0% refused. 80,000/s: 4.1 s, 10% refused. Goal missed | Not run | 60,000/s | 100,000/s | 150,000/s a core |
| T5 | 1,000 servers, wide area, peak | Runs and agrees; p99 19 s, 2.3% refused. Goal missed | Not run | Runs and agrees | p99 ≤ 5 s, then 3 s | 1.8 s at 300 ms a round |
| T6 | Ordering metadata at 400 servers | 457 B; 1.17 ×. Goal met | 610 B; 1.28 × | Mean vertex ≤ 1 KB | ≤ 600 B; bytes received ≤ 1.35 × event bytes | |
| T7 | One server's cost in T1, without the prover | 0.60 core, at most 0.75; 780 MiB. Goal missed for the CPU | 0.82 core with the prover, against 0.71; 900 to 950 MiB | 1 core, 3 GiB | 0.4 core, 1 GiB, flat | 0.25 core |
| T8 | One machine, 100 servers, peak | p99 4.2, 3.4, 3.6, 3.4 s. Goal missed | Not run at peak; p99 14.6 s at 5,000/s on a slower machine | p99 ≤ 5 s | p99 ≤ 1.5 s | About 21 cores |
| T9 | One machine, 100 servers, opaque 256 B events, highest load with p99 ≤ 5 s | 60,000/s, 1.25 times the best [peer](#peers). Goal missed | Not run | Ahead of every peer | Twice the best peer | About 85,000/s for 10 s (disk) |
| T10 | One machine, 400 servers at 2,000/s | Agrees; p99 9.3, 10.3, 9.3 s. Goal missed | Agrees; p99 59.5 s, 20% refused | Runs and agrees | p99 ≤ 5 s | 13 to 20 ms of CPU a server and round |
| | One machine, 1,000 servers | Agrees at 100/s; p99 51 s (`7ca8ef2`) | Not run | Runs and agrees | | About 1.3 s a round |
| T11 | Catch-up of 30 million events and 300 day proofs, under load, on 8 cores | 1,079,000, 978,000, 987,000/s; proofs in 42 s (`942ff45`). The median misses the goal by 1% | 570,000/s, for 2.1 million | Finishes in bounded memory | 1 million/s; proofs in 60 s | |
| T12 | Restart with 30 million entries and 12 million accounts | Reads in 0.3 to 0.5 s; `current` in 2.9 to 3.2 s (`4be2225`) | 0.2 s and 2.0 to 2.2 s, with 2.5 million entries | | 2 s and 10 s | |
| T13 | Five times peak, then peak | Nothing lost; normal after 1 s. A refusal takes 58 to 545 ms, and up to 1.4 s at the p99 (`d8a1da1`) | Not normal after 20 s in 3 runs | Quick refusals, nothing lost | Normal in 10 s | |

The journal derives the rooflines of [an event's rounds](short-waves.md), [a round's CPU](cpu-roofline.md)
and [an event's CPU and disk](event-cost.md).

## One machine

The servers and the load generator share one virtual machine with 32 vCPUs and 125 GiB, and talk over loopback.
Run the commands after `cargo build --release`; `RAMPART_BINARY_DIRECTORY` selects another build.

| Machine | CPU | Note |
|---|---|---|
| A | AMD EPYC, Zen 3, no AVX-512 | A batched signature costs about 22 µs. Other tenants of its host took CPU time; such runs are marked |
| B | AMD EPYC, Zen 5, AVX-512 | A batched signature costs about 4 µs |

The runs are shorter than the 3 minutes of the peak workload, and have 1 million accounts unless stated.

### 100 servers (T8)

    benchmarks/load.py 100 30000:20

The settings are those of `cluster up`, and the load generator runs at nice -10. Other work took 3 to 6 cores of machine B.

| Machine | Commit | Offered | Saved | p50 | p99 | Refused |
|---|---|---|---|---|---|---|
| B | `0cf8a8a`, before its last rebase | 30,000/s | 28,600 to 29,500/s | 3.0, 2.4, 2.3, 2.3 s | 4.2, 3.4, 3.6, 3.4 s | 0, 2.3%, 0, 0 |
| A | Baseline | 5,000/s | 2,830/s; two more runs on a busy host did not end in 45 s | 8.5 s | 14.6 s | |

The servers use 26 to 29 cores, so the CPU allows no shorter round. They also write 0.75 GB/s. This disk takes 3.5 GB/s for
about 22 GB and 0.5 GB/s after that, so it cannot carry the same load for minutes.

### 400 and 1,000 servers (T10)

    benchmarks/load.py 400 2000:20 --accounts 100000 --cluster-options "--round-interval-ms 1000" \
        --bench-options "--retry-timeout-ms 30000 --event-timeout-ms 30000"
    benchmarks/load.py 1000 100:10 --accounts 10000 --cluster-options "--round-interval-ms 5000" \
        --bench-options "--retry-timeout-ms 60000 --event-timeout-ms 150000"

Machine A. No run had a violation.

| Servers | Commit | Round interval | p50 | p99 | Refused |
|---|---|---|---|---|---|
| 400 | Baseline, for 30 s with 1 million accounts | 1.5 s | 47.6 s | 59.5 s | 12,298 |
| 400 | `0cf8a8a` | 1 s | 6.5, 7.3, 6.7 s | 9.3, 10.3, 9.3 s | 0 |
| 400 | `0cf8a8a` | 1.25 s | 11.4, 7.8, 7.7 s | 16.2, 9.5, 9.6 s | 0 |
| 1,000 | `7ca8ef2`, with six-round waves | 5 s | 45.4 s | 51.2 s | 0 |

The goal is missed for lack of CPU. It needs rounds of about 0.55 s, and a round costs each of 400 servers about 47 ms on this
machine, which would take 34 cores.

### Catch-up and restart (T11, T12)

    benchmarks/catch_up.py --live-seconds 100

Machine A. Seven servers hold 12 million accounts. One returns with an empty log on 8 cores, while the others carry the peak
rate. One peer serves false history and one stalls. It never claimed `current` early. The download shares its cores with the proofs.

| Commit | Entries missed | Entries a second | 300 proofs verified | Anonymous memory |
|---|---|---|---|---|
| `942ff45`, with `--restarts 0 --live-seconds 58` | 30 to 39 million | 1,079,000, 978,000, 987,000 | 42, 41, 42 s | 449, 419, 425 MiB |
| `a5b8f48`, the baseline's parent, with 1 million accounts | 2.1 million | 570,000 | | |

At `4be2225` the same server was then killed and restarted three times, 5 s later each. It answered its first read after 0.34,
0.50 and 0.47 s, and was `current` after 3.2, 2.9 and 2.9 s.

    benchmarks/saturated_catch_up.py --servers 7

With uplinks of 600 KB/s that the load saturates, a returning server is `current` after 5.9, 4.1 and 6.1 s among seven servers, and
after 10.6, 21.3 and 12.2 s among four (`dd137d1` without LTO, on a busy machine B, with the data in memory).

### Overload (T13)

    benchmarks/overload.py --servers 7

Machine A. The load is 30,000 events/s, and a second generator adds 120,000/s for 15 s. A second is normal without refusals and
with a p99 within 1.5 times that before the overload. No run lost an event or had a violation.

| Commit | Normal after | p99 of the added load | Refused | Time of a refusal, p50 / p99 |
|---|---|---|---|---|
| Baseline | Over 20 s in each run | 28.0 (busy host), 21.4, 21.2 s | 26,832; 2,869; 2,230 | Not measured |
| `d8a1da1`, busy host | 1, 1, 1 s | 3.0, 4.5, 3.2 s | 865,040; 935,341; 692,533 | 58 / 852, 545 / 1,445, 327 / 930 ms |

The p99 includes the lag of the second generator, which is short of CPU too. Refusals are timed at the busiest server, on a new
connection. They probably wait for its single API thread.

### Memory under faults

    target/release/rampart-testbed scenario benchmarks/memory-frozen.toml
    target/release/rampart-testbed scenario benchmarks/memory-flood.toml

Each run had its own 8-core virtual machine, at commit `e3c302d`. Seven servers carry 1,000 events/s for 15 minutes. A run passes
if no server's median memory rises by more than 32 MiB from the middle third to the last. The third run replaces the
behaviour in `memory-flood.toml`.

| Two servers | Peak | p99 | Result |
|---|---|---|---|
| Frozen | 160 MiB | 0.5 s | Passes |
| `flood`, which gets them banned | 91 MiB | 0.5 s | Passes |
| `flood-within-rules` | 582 MiB | 1.4 s | Passes |

### Interfaces

    benchmarks/interfaces.py --history-rate 100000

Machine A, four servers, 100,000 accounts. Times are medians in ms unless stated. Reads use a new connection and a cold page
cache. The two commits did not alternate, and the host was busy in the first run of the baseline.

| Interface | Baseline | `d8a1da1` |
|---|---|---|
| One event on an idle cluster | 134, 65, 68 | 49, 48, 46 |
| One event of 16 KiB | 148, 65, 64 | 48, 44, 44 |
| Bulk request of 4,096 events, with the client's signing | 658, 639, 636 | 228, 185, 204 |
| 2,000 events/s of 16 KiB, p99 | 624, 224, 119 | 81, 69, 66 |
| 100,000 events/s, p99 | 9,586, 711, 849 | 391, 582, 283 |
| Old page of 100 entries, JSON | 6.4, 2.8, 2.7 | 2.4, 2.4, 2.0 |
| Old page of 10,000 entries, JSON | 49, 31, 36 | 26, 29, 22 |
| Old page of 10,000 entries, binary | 13, 6.7, 9.3 | 8.4, 7.8, 7.5 |
| Lookup of an old ID | 4.4, 2.2, 3.1 | 4.0, 2.9, 2.5 |
| Status | 0.7, 0.7, 0.7 | 1.7, 1.0, 1.2 |
| 1,000 subscribers at 1,000 events/s: p99 delay after the first, which itself waits up to 40 ms | Timed out, 23, 34 | 25, 21, 23 |
| The same: cores of their server, which sends 650 MB/s | Timed out, 1.8, 1.8 | 1.9, 1.8, 1.6 |
| `audit` of 1.07 million entries, s | Timed out, 2.6, 3.0 | 3.1, 2.2, 2.1 |
| `cluster up`, s | 0.96, 0.69, 0.75 | 0.48, 0.47, 0.51 |
| Restart until `current`, s | Timed out, 0.95, 0.97 | 0.76, 0.92, 0.78 |
| Idle server at 20 rounds/s, which sends 27 KB/s: cores | 0.16, 0.10, 0.13 | 0.14, 0.11, 0.13 |

## Wide area

400 servers on five sites carry the peak workload of 30,000 events a second with a median of 1.4 s and a p99 of 3.1 s. The p99 is
2.7 s with a third crashed, and 3.5 s with a third of mixed liars. Three attacks push it above 5 s. No run lost or reordered an event.

Each row is one run, and latency is in seconds. Refused events have no latency.

| 400 servers | Seconds | p50 | p99 | p99.9 | Worst server's p99 | p99 to the receipt | Refused | Round |
|---|---|---|---|---|---|---|---|---|
| No faults | 180 | 1.4 | 3.1 | 3.7 | 4.1 | 1.6 | 0 | 200 ms |
| No faults, alternating with the baseline | 20 | 1.5 | 2.4 | 2.7 | 3.4 | 1.6 | 0 | 200 ms |
| | 20 | 1.4 | 1.95 | 2.1 | 2.7 | 1.6 | 0 | 200 ms |
| Baseline | 20 | 3.2 | 4.0 | 4.3 | 4.5 | 3.7 | 0 | 251 ms |
| † | 20 | 3.3 | 4.0 | 4.3 | 4.3 | 3.6 | 0 | 255 ms |
| | 20 | 3.1 | 4.3 | 4.8 | 5.0 | 3.6 | 0 | 251 ms |
| 40 offline | 20 | 1.6 | 2.3 | 2.6 | 2.8 | 1.7 | 0 | 200 ms |
| 133 killed after 15 s | 50 | 2.0 | 2.7 | 3.0 | 3.5 | 2.5 | 0 | 226 ms |
| 60,000 events/s | 30 | 2.1 | 3.4 | 3.7 | 3.7 | 2.8 | 1.0% | 201 ms |
| 80,000 events/s | 20 | 2.3 | 4.1 | 4.5 | 4.5 | 3.2 | 10% | 201 ms |
| No faults, 4-core machines, `b28b73c` | 20 | 3.1 | 5.5 | 6.4 | 6.0 | 5.0 | 3.0% | 205 ms |

| 133 liars | Seconds | p50 | p99 | p99.9 | Worst server's p99 | Refused | Round |
|---|---|---|---|---|---|---|---|
| `withhold-batches`, `drop-forwards` | 20 | 1.4 | 1.9 | 2.4 | 2.1 | 0 | 200 ms |
| `batch-for-accomplices` | 20 | 1.5 | 2.0 | 2.5 | 2.7 | 0 | 200 ms |
| `censor`, `replay` | 20 | 1.5 | 2.4 | 2.7 | 2.6 | 0 | 200 ms |
| `no-shares`, `no-acks`, `ignore-requests` | 20 | 1.8 | 2.6 | 2.9 | 2.8 | 0 | 199 ms |
| `future-vertices` | 20 | 1.9 | 2.7 | 3.0 | 2.9 | 0 | 262 ms |
| `fork-bomb` | 20 | 2.0 | 2.8 | 3.1 | 3.0 | 0 | 265 ms |
| `flood` | 20 | 1.8 | 3.2 | 3.7 | 3.5 | 1.3% | 245 ms |
| `reveal-selectively` | 20 | 2.3 | 3.2 | 3.5 | 3.5 | 0.03% | 309 ms |
| `forge-batches` | 20 | 2.0 | 3.3 | 3.7 | 3.5 | 0.5% | 266 ms |
| `reveal-late` | 20 | 2.6 | 3.7 | 4.0 | 3.9 | 0.6% | 359 ms |
| `bad-shares` | 20 | 1.9 | 3.7 | 3.9 | 3.9 | 0 | 201 ms |
| `equivocate-in-turn` † | 24 | 2.6 | 4.5 | 5.0 | 5.7 | 2.7% | 229 ms |
| `flood-within-rules` † | 36 | 2.6 | **7.5** | 11.0 | 10.3 | 0 | 215 ms |
| `equivocate` | 20 | 2.8 | **9.2** | 10.3 | 10.1 | 18% | 426 ms |
| `false-recovery`, `false-history`, `stall-history`, `fast-hash`, `race-clock` | 20 | 5.7 | **15.6** | 15.9 | 15.9 | 0 | 287 ms |
| `mix`, while five honest servers are killed and restarted | 150 | 2.4 | 3.5 | 7.5 | 12.4 | 0 | 208 ms |

† One or two generators were stopped before their final comparison, so the checker reports the last state of 2 or 4 servers as unchecked.

The load starts 12 s after the servers. Equivocation and forks begin before it, so those rows show only what is left of their onset.

![Latency over time without faults, through a crash and under liars](images/wide-area-latency.png)

| Fault at peak | Commit | Result |
|---|---|---|
| Power loss on every machine, at the end of the `mix` run; the 133 liars stay down | `0cf8a8a` | The other 267 were `current` 10 s after their start. Each recomputed its whole feed, and all 4.5 million receipts held |
| A partition into halves for 12 s | Before `951351f` | Commits paused, and every admitted event was saved afterwards. p99 was below 5 s about 23 s after the healing. The busiest server refused its submissions for about 35 s |
| A server killed for 48 s | Before `951351f` | It downloaded 1.4 million entries under load, and was `current` after 13 s |

| One server's cost at peak | 400 servers | 1,000 servers |
|---|---|---|
| Cores with the day prover, which takes 0.13 at 400: mean; busiest | 0.73; 0.88 | 0.48; 0.59 |
| Resident memory of the largest, with up to 450 MiB of mapped accounts | 780 MiB | 945 MiB |
| Sent by the busiest | 121 Mbit/s | 150 Mbit/s |
| Mean vertex | 457 B | 961 B |
| Bytes received for each event byte | 1.17 | 1.23 |

**1,000 servers** ran for 40 s at peak, five on each of the same machines, with rounds of 828 ms. All 200 histories agree. The p50
was 11.7 s and the p99 19.3 s, and 2.3% of the events were refused. The machines were saturated, and the p99 of each second fell from 21 to 7 s
during the run. It set `round_interval_ms = 800` and `round_payload_bytes = 16000000`, and clients retried after 15 s.

![CPU a round and vertex size against the number of servers](images/cost-by-server-count.png)

That plot shows one-machine runs of the builds with six-round waves, whose consensus thread cost about a fifth more. At 100 servers it
counts only the consensus and network threads.

**What limits these figures.**

- Without faults, a receipt takes 6 to 8 rounds. The rest of the p99 is the slowest machine, which lost up to 30% of its CPU time to other tenants.
- Above 60,000 events/s the busiest servers send 160 Mbit/s and use over a core. The cause of the refusals was not isolated.
- When 133 liars equivocate at once, rounds stopped for about 9 s in the run above, and for 1.5 s in a second one without load.
- The liars that serve false certificates were banned by only some honest servers. Those then fetched 133 vertices a round through other peers.
- Under `flood-within-rules`, the p99 of each second stayed below 4 s for 26 s and then rose to 11 s, for a cause that was not traced.

**Method.** 200 AMD EPYC virtual machines with 5 vCPUs, each with two servers and a load generator. The machines share physical hosts and differ in speed
by a factor of 2. None was replaced or chosen. A user-space tunnel carries each machine's traffic at a cost of about 1.5 vCPUs, which leaves about 1.5 for
each server. With 4 vCPUs the machines saturate; see the last row of the first table. The tunnel's MTU is 60,000 bytes, so it models delay, loss and
bandwidth but not small congestion windows. Links have 0.1% loss and 200 Mbit/s a server, shared within a machine, and use CUBIC.
Faulty servers fill whole machines. Servers have the default settings, with 12 million accounts and days of 20 s. Generators run with
`--group-interval-ms 20 --max-host-rate 1000`, except on the 4-core machines. [The testbed](../docs/testbed.md#several-hosts) has the commands, and
`benchmarks/plot_latency.py` draws the plot.

| Round trip in ms (share of the servers) | A | B | C | D | E |
|---|---|---|---|---|---|
| A (40%) | 20 | 90 | 150 | 230 | 290 |
| B (25%) | | 20 | 70 | 170 | 210 |
| C (10%) | | | 20 | 110 | 150 |
| D (15%) | | | | 20 | 120 |
| E (10%) | | | | | 20 |

## Peers

At 100 servers Rampart's opaque mode carries 60,000 transactions a second in every run, and Bluestreak, the best peer, 48,000.
That is a lead of 1.25 times: T9's requirement is met, and its goal of twice the best peer is not. At 50 servers Rampart is ahead
in one run. At 10 it loses to Mahi-Mahi and is about level with Bluestreak. At low load Bluestreak has the lowest median latency
at every size. Rampart has the lowest p99 only at 100 servers.

Highest committed rate with p99 ≤ 5 s, in transactions of 256 B a second. In parentheses: the lowest offered rate above it that failed.
Figures marked † come from a separate series with the same peer commits and Rampart at 669e5eb.

| System | 10 servers | 50 servers | 100 servers |
|---|---|---|---|
| Rampart, [opaque](../docs/testbed.md#opaque-payloads) | 526,000, but 1.7% refused (700,000: 19% refused) | **137,000** (limit not searched) | **65,000** in 2 of 3 runs (75,000) |
| Rampart, with client signatures | 195,000† (260,000) | 48,900† (58,000: 29% refused) | 29,000 (36,000) |
| Bluestreak | 500,000 (limit not searched) | 94,900 (115,000) | 45,600 (53,000) |
| Mahi-Mahi | **633,000**; 784,000† (limit not reached) | 97,700† (98,000 failed when rerun) | 23,500 (28,000); 27,500† |
| Tusk | 255,000† (500,000) | None† (16,000) | None† (1,000) |

Each cell is the best run. Only Rampart's opaque mode and Bluestreak at 100 servers were searched and repeated. The other unmarked cells rest on one or two runs.

| 100 servers | Offered | Runs with p99 ≤ 5 s | Committed | p99 | Cores | Memory |
|---|---|---|---|---|---|---|
| Rampart, opaque | 60,000 | 3 of 3 | 59,000 to 60,000 | 3.0 to 4.0 s | 18 to 19 | 17 to 20 GB |
| Rampart, opaque | 65,000 | 2 of 3 | 63,500 to 65,000 | 2.7 to 6.6 s | 16 to 20 | 18 to 26 GB |
| Rampart, opaque | 75,000 to 90,000 | 0 of 5 | 70,300 to 82,800 | 5.9 to 8.7 s | 18 to 21 | 28 to 33 GB |
| Bluestreak | 48,000 | 5 of 5 | 41,700 to 45,600 | 3.2 to 4.1 s | 25 to 26 | 55 to 58 GB |
| Bluestreak | 53,000 | 0 of 1 | 41,200 | 6.7 s | 26 | 62 GB |

Bluestreak committed every transaction at 48,000, over more than 10 s. The lead above therefore compares offered rates.

Latency at 5,000 a second in ms, as p50 / p99, over three runs of 3 s (one with signatures at 100, two for Tusk at 10):

| System | 10 servers | 50 servers | 100 servers |
|---|---|---|---|
| Rampart, opaque | 58–65 / 68–75 | 227–228 / 265–268 | 599–635 / 683–775 |
| Rampart, with client signatures | 86–90 / 99–131† | 511–630 / 723–849† | 812 / 1,048 |
| Bluestreak | 8 / 12–13 | 122–142 / 186–232 | 516–577 / 776–938 |
| Mahi-Mahi | 10–15 / 70–98 | 568–587 / 713–738† | 1,739–1,815 / 2,173–2,190† |
| Tusk | 586–592 / 1,038–1,162† | 2,966–3,550 / 4,225–6,407† | No commits† |

Three reruns of Mahi-Mahi's latency at 100 servers stalled or lost a validator, for unknown reasons, so the table keeps its better figures.

| System (repository, commit) | Asynchronous commit rule | Durability | Latency ends at |
|---|---|---|---|
| Rampart (0cf8a8a) | Yes, with a threshold coin | fsync before sending and before serving | The verified receipt, and the last server's announcement |
| Bluestreak (iotaledger/starfish, 69cd889) | No: known leaders and timeouts | RocksDB without sync | The local commit |
| Mahi-Mahi (PasinduTennage/mahi-mahi-consensus, defdcf5) | Yes, but no coin is computed | fsync in the background | The local commit |
| Tusk (asonnino/narwhal, f5145b7) | Yes, but no coin is computed | RocksDB without sync | The local commit of the batch's digest |

No peer has TLS, client signatures, commit certificates or receipts. Tusk never committed 9 to 25% of its transactions,
even at low load, and its latency omits them. Rampart's omits refused events.

**Method.** 26 cores of a 32-core AMD EPYC VM with AVX-512, 125 GB and one ext4 disk, over loopback. Other work ran on the
remaining 6 cores and shared the disk. The systems alternate, each run on a new cluster with 10 s of uniform open-loop load. The rate is the
committed count over the duration or the span of the commits, whichever is longer. Runs this short let the page cache absorb
the peers' writes and the VM host's cache absorb Rampart's, and overstate what any system sustains. The peers were patched to bind to loopback, send random
payloads on a common schedule, and log commit times in place of their own metrics. Their figure is the median of five
validators. Rampart's clients use HTTP, every answer is checked, and no day ends during a run. Its runs with signatures at 100 servers
use the default event mix from 100,000 accounts.

| Setting | 10 servers | 50 servers | 100 servers |
|---|---|---|---|
| Rampart `round_interval_ms`: rate; latency | 50; 5 | 150; 40 | 300; 110, or 140 with signatures |
| Interval between a client's groups in ms, all systems: rate; latency | 50; 5 | 100; 20 | 100; 50 |
| Mahi-Mahi leader timeout in ms (wave length 5, 2 leaders) | 20 | 100 | 250 |
| Tusk header and batch delay in ms | 100 | 200 | 500 |
| Runtime threads of a peer; Rampart `worker_thread_count` | 4; 4 | 2; 1 | 2; 1 |

`benchmarks/opaque.py` holds Rampart's other settings, such as `write_payload_once`. These commands repeat the rate run and the latency run at 100 servers:

    taskset -c 0-25 benchmarks/opaque.py 100 60000 --round-interval-ms 300 --group-interval-ms 100
    taskset -c 0-25 benchmarks/opaque.py 100 5000 --seconds 3 --round-interval-ms 110 --group-interval-ms 50

[The journal](peer-comparison.md) lists every run, and the settings of the series marked †.
