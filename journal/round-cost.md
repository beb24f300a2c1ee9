# What a round costs the consensus machine

## Problem

At `920c0be` a round cost the consensus and network threads 43 ms at 400 servers and 255 ms at 1,000, against rooflines of 13 and 36 ms.
On 400 wide-area servers at peak (`0ac8b44`) a server took 0.53 core: 0.20 for event signatures and 0.15 for consensus. The target is 0.4.

## Method

    cargo run --release -p rampart-testbed --example round_cost -- --servers 1000

The example generates what the peers of one server send it, with real signatures, the five sites' delays, 0.3% late messages and a batch from
every author. It replays that through one consensus machine, polls at most once a millisecond, and writes 2 MiB between polls to evict the caches.
The server is never an aggregator, always gets the coin in time, and proposes no batch. Jobs complete at once, so it never defers for lack of time.

The machine was a 32-vCPU Zen 5 VM with a load average of 30 to 90. Equal runs differed by up to 40%. So the variants ran **at the same time on
one core**, where their ratio repeats within 4%. That inflates the absolute figures. A first attempt on separate cores showed a gain of 5% as a loss of 11%.

## Where the time went

The guess was the quadratic work: edge hashes and acknowledgement counts. It was signatures. A server with spare CPU time polls after almost
every arrival, and verified one to five vertices at a time. Earlier profiles came from saturated machines, where arrivals pool by themselves.

| Replay at 1,000 servers and 2,000 events/s, ms a round | Before | After |
|---|---|---|
| Vertex signatures, without the jobs' share (estimated) | 17 | 7 |
| BLAKE3, mostly of edges, and gathering the digests | 9 | 8 |
| BLS | 3.4 | 3.0 |
| History, misses and acknowledgement matrices | 4.2 | 2.8 |

The rest is spread over cache misses in about 40 functions. One run each, of different commits at different loads.

## Changes, each with its own gain

Milliseconds a round at 30,000 events/s, three runs, with `--rounds 60` at 400 servers and `--rounds 45` at 1,000:

| Commit | Machine, 400 | Jobs, 400 | Machine, 1,000 | Jobs, 1,000 |
|---|---|---|---|---|
| `99121f5`, before | 27.5, 21.7, 29.9 | 30.7, 23.6, 34.0 | 52.6, 56.6, 51.6 | 62.0, 66.1, 61.5 |
| `81d2ed0`, pooled vertices | 22.5, 17.5, 24.3 | 30.4, 23.3, 34.7 | 40.7, 44.9, 41.9 | 62.1, 65.3, 61.5 |
| `ff90087`, `q` verifiers | 22.1, 17.5, 24.4 | 21.6, 17.5, 24.8 | 42.6, 43.5, 42.1 | 46.3, 47.4, 45.3 |
| `d6a4623`, fewer cold reads | 21.0, 16.7, 23.8 | 21.3, 17.3, 25.0 | 40.0, 41.5, 40.3 | 46.3, 46.6, 46.0 |
| `fc9b2fc`, larger early jobs | 21.1, 17.2, 23.8 | 20.9, 16.8, 24.3 | 40.5, 41.6, 40.8 | 45.3, 46.1, 44.8 |

Unrelated commits lie between the rows. One later change was not timed: sparse groups touch only their words of a matrix.

### Pooled vertices

[The second pass](#the-second-pass) removed this pool.

Vertices wait for a twelfth of the round interval. They are verified at once if one is a reply or may complete a quorum, if a sixth of the
committee waits, or if a proposal or a request is due. In the model of 200 servers p99 was 1,407 ms before and 1,393 ms after.

[An earlier attempt](cpu-roofline.md) found no gain, because it was measured under saturation. This one first flushed whenever a pending vertex
waited for the arrival, which was 15 of 29 calls a round at 1,000 servers. It now does so only if the pending vertices could complete the quorum.

### `q` verifiers

A batch's digest exempts `f` servers, which acknowledge it on storage alone. Two sets of `q` servers share `f + 1`, so every ordered batch has an
honest verifier, and the commit rule is unchanged. An author that grinds its digest only chooses another set of `q`.

Two rules had to follow. Skipping signatures needs `f + 1` acknowledgements *of verifiers*, because `f` exempt and `f` faulty servers can
acknowledge a forged batch. And `f + 1` endorsers may include no honest verifier, so a server verifies a pinned batch before it endorses it.

Only 45% of the servers are assigned to check a batch in any case. With the exempt third they make 78%, which is a quorum, so the other verifiers
can wait for their acknowledgements without delaying the batch. That fails when a third withholds them. Modelled p99 in ms, 100 servers and one seed:

| Unassigned verifiers check | No faults | 10% crashed | 33 `no-acks` |
|---|---|---|---|
| Always | 1,403 | 1,422 | 1,770 |
| Only if acknowledgements were missing four rounds ago (chosen) | 1,406 | 1,424 | 1,789 |
| Never, at a tenth of the verification cost; "always" gave 1,747 there | | | 2,221 |

The signal is read from the DAG for each job, so it has no timer or score. Faulty servers can raise the share to 67%, and no further.

### On 400 real servers

One run each, at peak. The second had machines that were about 12% slower, and other changes too.

| Commit | p50, p99 in s | Verifier cores | Consensus cores | All cores | Mean vertex |
|---|---|---|---|---|---|
| `0ac8b44` | 1.39, 1.79 | 0.20 | 0.15 | 0.53 | 441 B |
| `4ed72f2` | 1.47, 1.99 | 0.11 | 0.17 | 0.50 | 527 B |

**Consensus gained nothing there.** Signatures fell from 28% to 18% of its samples, but deferred acknowledgements add an edge group to most vertices,
which every peer hashes and counts. The p99 comes from three seconds at a day's start; most other seconds were 30 to 60 ms slower.

Deferring only above half of the time budget (`45ee261`) removes that edge group at peak. It was reverted: it gives up the verifiers' second gain, and
two partial-batch tests failed with it. Over six seeds its worst p99 under those attacks was lower in the mean, so those tests are near their limits.

A later pair of real runs on the same 400 servers (`3fef7c9`) settled it. With deferral at peak: p50 1.61 s, p99 2.25 s, vertices of 556 B. With a threshold
2.5 times higher: 1.52 s, 2.06 s and 489 B. Both used 0.61 core, because consensus pays for the edge groups what the verifiers save. So a server again defers only
above its time budget, and the rule about missing acknowledgements is deleted (`ff90087` has it).

## The roofline as built

| A round, ms | 400 servers | 1,000 servers | Basis |
|---|---|---|---|
| Vertex signatures | 2.6 | 6.5 | 6.5 µs in a batch of 128. A round has no time to collect 1,024, at 4.4 µs |
| Edge hashes, three groups for each vertex | 3.4 | 11.3 | 2.3 µs up to 128 parents, 3.2 up to 512, and 5.8 up to 1,024 |
| Two pairing checks, two shares, and a third of a coin's combination | 4.2 | 5.0 | `measure_costs`, and 0.14 ms a share |
| Ten cache misses for each vertex and its batch | 0.4 | 1.0 | Estimated |
| Total | 10.6 | 23.8 | |
| Replay | 17 to 24 | 40 to 42 | With five or six processes on one core |

The unit costs come from the same loaded machine. The replay is at 1.6 to 2.3 times the limit. A real consensus thread took 33 ms at 400 servers,
beside a prover and other servers. At 1,000 servers, ten on each 8-core VM, it took about 130 ms of a round of 1.1 s, with vertices of 0.9 to 1.5 KB.
Page faults were 14% of that, because memory grows for the first 80 rounds.

## Considered, and not built

| Idea | Why not |
|---|---|
| An additive hash of edges | 256 bits fall to Wagner's algorithm when `f` authors choose digests. A lattice hash needs 2 KB for each parent that differs, and a curve point about 150 ns, against 6 ns for BLAKE3 |
| Short salted fingerprints of parents | A faulty vertex chooses its salt after the twins, so two servers could resolve it to different parents |
| Cached hashes of blocks of authors | Sites are interleaved, so blocks rarely repeat. Stored vertices would need a second hash |
| Hashing several groups in one vector pass | About a third of the edge hashes by calculation, but it needs BLAKE3's hidden API |
| No late acknowledgement of a batch that has a quorum | A group costs the same while one parent remains, and retention uses the full count |
| Keeping a vertex's encoding | Saves 1 ms a round at 1,000 servers, and costs 40 to 80 MB |
| Entropy coding of the bitmaps | Perhaps a third of a vertex at 1,000 servers, which would still exceed 600 B when servers lag |
| A longer idle interval | A tenth of the idle traffic needs rounds of 2 s. A commit takes five of them, which exceeds the freshness bound of 5 s |

## The second pass

At `ff90539` a server of 400 still took 0.52 core at peak. Three machines' profiles gave Ed25519 33% of that, the links 19%, BLAKE3 4%, BLS 4%, and
the kernel's side of thread wake-ups 8%. A wake-up cost about 80 µs on those virtual machines, for the waker and the woken thread together. The replay
has no wake-ups, which is why it had shown almost no effect of the number of polls.

Real figures are the process's CPU time without the prover, as the mean of all servers during the load. Each row is one run of 15 to 24 s.

| Commit | Cores | Consensus | Links | Polls a round | p50, p99 in s |
|---|---|---|---|---|---|
| `920c0be`, two runs | 0.59, 0.54 | 0.16, 0.15 | 0.10, 0.09 | 50 | 1.33, 1.96 in one |
| `ff90539`, two runs on the same machines | 0.53, 0.51 | 0.16, 0.16 | 0.10, 0.10 | 52 | 1.40, 1.82; 1.42, 1.94 |
| After `0505d92`, on other machines: [the own batch equation](signature-verification.md#an-own-batch-equation-for-avx-512), no vertex pool, timer slack | 0.43 | 0.14 | 0.10 | 39 | 1.41, 1.86 |

### Reads and timers

In one run, the four servers of each machine had different settings, so each row is the mean of 100 servers under the same noise:

| Reads a round | Timer slack | Cores | Consensus | Links | Polls a round |
|---|---|---|---|---|---|
| 24 | None | 0.444 | 0.153 | 0.107 | 47 |
| 24 | One read | 0.438 | 0.150 | 0.107 | 39 |
| 12 | One read | 0.407 | 0.131 | 0.094 | 29 |
| 8 | One read | 0.407 | 0.123 | 0.089 | 25 |

The last row's servers also had 0.006 core more API work. We chose 12 reads, with the slack of 24. By calculation that adds 4 ms to each of
about four hops. That run had a p50 of 1.45 s, and its peers supplied 58% of the coins instead of 82%, because combiners read later. A slack of a
whole read made one simulation test refuse 0.16% of its events, and gains little: most timers fall due just before a read.

The reads pool vertices, so the second pool in consensus went. By itself that costs 8% in the replay at 25 polls (14.7, 18.2 and 18.9 ms became 15.8, 19.8 and 20.6),
which does not count the pool's own timer wake-ups. At 12 reads the batches are as large as the pool's were.

### Smaller changes, and failures

The replay ran both builds at the same time on one core, three times. Its figures are for the consensus machine. Those of one function come from single profiles.

| Change | Result |
|---|---|
| A batch's one slot inline, in place of a `BTreeSet` | Adopted. About 0.3 of 23 ms at 400 servers, by profile |
| `Closure::iter_additions` with an array for its frontier, and no expansion of an unread level | Adopted. A whole model run of 160 servers with `wide-vertices` took 58, 61 and 48 s instead of 66, 71 and 57, with the same output |
| With the inline slot, a prefetch pass over a leader's history, and selecting a random peer by bitmap words | 2 to 4% for all three. These two were 0.1 to 0.2 ms, and were dropped |
| `target-cpu=x86-64-v3` | 0 to 4%, which does not justify excluding older CPUs |
| Hashing the edges and batches of one poll in shared BLAKE3 lanes | The hash function's time fell from 4.4 to 2.6 ms at 400 servers, but cold scratch memory and gathering took most of that back: 21.1, 21.1 and 22.9 ms became 20.4, 20.4 and 22.2. At 1,000 servers it was 2% slower. It also needs an undocumented module |
| Edges of depth 2 to all known vertices, so that equal groups hit the cache | No gain in the model of 200 servers, and none visible on 400 real ones |
| Acknowledgement matrices by row | Insertion saved 0.1 ms at 1,000 servers, and reading columns lost 0.4 |
| No pooling delay for batches shortly before a proposal | More jobs, each of which counts its wait for a poll as job time. In the model that exhausted the time budget, so 44% more batches went unverified and vertices grew by a tenth |
| Holding a late batch until `f + 1` verifiers have acknowledged it | Not built. By the sites' delays, those acknowledgements arrive only in the last 30 ms before the proposal |
| Fewer version checks | They cost about 0.02 core by calculation, but bound the cost of one version for each server |

### What remains

On one Zen 5 machine, `benchmarks/load.py 400 2000:20 --accounts 100000` had a p99 of 4.3 s at `e39368a`, and refused 6 events, in one run. BLS was a quarter of
the consensus threads there, and page faults a ninth of the machine.

| Part of 0.43 core, at 24 reads | Cores | Limit |
|---|---|---|
| Links | 0.10 | 0.03 for plain TCP. A round has 576 writes for 399 peers, each with TLS on cold state |
| Event signatures and decoding | 0.09 | 0.05 at 2.3 µs and two thirds of the events |
| Consensus: edge and batch hashes, vertex signatures, BLS | 0.06 | 0.04 |
| Consensus: wake-ups, and cache misses in about 60 functions | 0.08 | None has over 0.004 |
| Ledger, write-ahead log, API and the rest | 0.09 | |

At 1,000 servers, eight on a machine, the consensus thread took 0.11 core while rounds took 0.85 s, so its CPU time did not set their length. The first use of
memory was 23% of the servers' samples there.
