# One server's CPU against its roofline

## Problem

The design allows 15 ms a round at 400 servers plus 6 µs an event: 0.28 core at peak. On slow virtual
machines a server took 0.78 core, and the slowest server sets the p99. A Zen 3 machine, which has no
AVX-512, could not carry 5,000 events/s on 100 servers.

All figures here come from a 32-core Zen 5 VM with a load average of 70 to 800 from other work. Equal
runs differed by 30%, so pairs ran at the same time on the same cores, or profile shares were compared
with a function that had not changed. None of the changes was timed with 400 real servers.

The sections up to "Tried or considered" describe that first pass. [The second pass](#the-second-pass-400-processes) was
measured with 400 servers.

## Where the time went

A profile of 400 idle servers on loopback, before the changes:

| Part | Share of a round |
|---|---|
| Link thread (kernel: 24%) | 39% |
| BLS: coin, certificate, two shares | 15% |
| Vertex signatures | 11% |
| Edge hashes | 7% |
| Consensus thread in the kernel: page faults, wake-ups | 7% |
| Votes | 2.5% |
| Acknowledgement counts and reputation | 2.6% |
| Rest of consensus | 11% |
| Write-ahead log, ledger, API | 5% |

## The roofline as built

Unit costs are the fastest of 15 runs of `measure_costs` on Zen 5, except where marked. The table is for the code after
both passes, at peak load.

| A round, ms | 400 servers | 1,000 servers | Why it is a limit |
|---|---|---|---|
| A write and a read for each peer, a fifth more for batches, and 30 for shares, aggregates and coins | 6.3 | 18 | 12 and 15 µs a pair: the design's figures, plain TCP |
| Vertex signatures in batches of 128 | 1.9; 9 without AVX-512 | 4.7 | Each must be valid before it is referenced |
| Edge hashes, a strong and a weak group for each vertex | 1.9 | 9.0 | `n²` digests; less if edges are equal |
| Vertex digests | 0.2 | 0.9 | Estimated from BLAKE3's serial rate |
| Coin: a pairing check, and the MSM for about a quarter of the servers | 1.5 | 2.3 | The MSM takes 2.4 and 5.3 ms |
| Certificate: a pairing check | 0.9 | 1.0 | One a round is on the path of every event |
| Two BLS shares | 0.3 | 0.3 | |
| Total | 13; 20 without AVX-512 | 36 | |

The earlier total of 14 to 16 ms at 400 had the whole MSM, but neither the weak edge hashes nor the batches' writes.

| An event | µs |
|---|---|
| Signature in a batch of 1,024 | 3.9; 21 without AVX-512 |
| Body hash, ID, leaf, and the Merkle node twice | 0.4 (estimated from the node's 0.07) |
| Decrypting, copying and writing 209 bytes twice | 0.6 (link and WAL threads at 4 servers) |
| Account, replay set and ID index: four cache misses | 0.4 (estimated) |
| Total | 5.3 |

[event-cost.md](event-cost.md) and [round-cost.md](round-cost.md) recompute these tables for later code.

So peak load with 150 ms rounds needs 0.25 core. The server that admits an event pays for it again.

| Bytes and fsyncs | Computed for peak load at 400 servers |
|---|---|
| Events received | 6.3 MB/s; the mean event has 209 bytes (measured) |
| Metadata received | 399 × (a vertex of about 500 + TLS and TCP/IP of 74) = 230 KB a round, so 1.24 times the event bytes in all |
| Written | 6.3 MB/s of batches and 1.3 MB/s of vertices to the write-ahead log, 6.5 MB/s to the log, and index runs |
| Fsyncs | Two group commits a round (1.99 measured), up to two writes ahead, and one for each certificate |

## Changes, each with its own gain

| Change | Before | After | Method |
|---|---|---|---|
| `ed25519-zebra` for batches on x86-64 without AVX-512 IFMA | 44, 33, 27 µs in batches of 16, 128, 1,024 | 26, 24, 21 µs | The first library with its AVX-512 detection removed, on Zen 5 |
| Verify a share of the batches under CPU shortage | 6.9, 7.1, 6.9 µs an event | 4.3, 4.3, 4.0 µs | Verifier threads of 12 servers at 10,000/s, with `verification_load_percent` 1,000 and 1 |
| Hold verification until shortly before the proposal | 5.8 µs in batches of 128 | 3.9 µs in batches of 1,024 | An upper bound; not isolated in a cluster |
| Pad edge hashes to 4, 8, 16 or 32 BLAKE3 chunks | 3.6, 3.1, 5.0, 10.4 µs for 100, 267, 400, 1,000 parents | 2.1, 3.1, 3.0, 5.9 µs | `measure_costs`; 45% less in the wide-area model at 400 |
| Read no edges while votes are unanimous | 0.72 | 0.19 | Samples relative to the simulator's event queue, wide-area model at 400 |
| Prefetch the accounts of 128 events | 3.7% of a server | 1.3% | Profiles of 4 servers at 30,000/s; 1 and 2 million accounts |
| Merkle nodes in vector lanes; leaves too | 0.16 µs a node | 0.07 µs | `measure_costs` |
| Cache 16 edge hashes a round; hash a received batch once | | | Not isolated |

All together, old and new at the same time, with unrelated commits between them:

| Setting | Before | After |
|---|---|---|
| 150 servers, 300/s, 1 s rounds, one run | 25.7 ms a round, consensus 13.6 | 23.5 ms, consensus 12.1 |
| 12 servers, 10,000/s, three runs | 22.8, 26.6, 24.1 µs an event and server | 22.0, 24.6, 24.6 µs |

The second row hardly moves, because 12 servers spend over a third of their time on admission: the load
generator's requests held one or two events each, at up to 100 µs an event. At 400 servers that cost is
spread over 33 times as many servers, but the busiest server still pays a quarter of it.

## Verifying a share of the batches

Safety needs one honest verifier, which `f + 1` acknowledgements prove. Servers already skipped the
signatures of a batch that had them. But that helped only a server that was slower than the others: when
all are short of CPU, all verify the same batches in the same order. Now each batch ranks the servers by
its digest, and a server that is short of CPU verifies only where it ranks in the first 45 to 100%. The
rest wait for `f + 1` acknowledgements, or three rounds if liars withhold them.

It is not always on, because a majority then needs a second wave of acknowledgements. With 100 ms rounds,
p50 went from 1,555, 1,277 and 1,203 ms to 1,604, 1,406 and 1,162 ms, and p99 from 2,389, 1,829 and
1,725 ms to 3,000, 2,862 and 1,517 ms.

The first trigger was a fixed 70% of a thread. Servers that share a machine saturate it long before that,
so `cluster up` scales the limit to each server's share of the cores. Even so, 12 servers on two saturated
cores skipped only about 15% of the batches: their time went to admission, and a thread that wakes rarely
gets a core quickly.

## Tried or considered, and not used

| Idea | Result |
|---|---|
| A purge delay of 20 s in mimalloc | Page faults fell from 3,800 to 1,200 a second and memory rose from 431 to 545 MiB. The CPU gain was about 0.02 core in one pair of runs, and memory is a target too |
| Trusting TLS instead of a vertex's signature | Unsafe for liveness: a server that references a vertex with a bad signature cannot supply it, so nobody could accept its own vertices |
| An additive hash of edges, updated by difference | Liars choose their digests, so 256 bits give no collision resistance |

## The second pass: 400 processes

On 400 contended virtual machines the consensus thread took 48 ms of CPU a round. On loopback, 400 servers with 2,000
events/s took 19.7 ms for consensus and 11.8 ms for the links. Other work on the machine moved such totals by 50%, so a
change was judged by its share of a profile, or by running both variants in one cluster. Identical variants differed by 2%.

| Share of the consensus thread | Before | After | Change |
|---|---|---|---|
| BLS | 28% | 11% | The coin comes from a peer |
| Acknowledgements in the DAG and the history | 5.2% | 4.3%, with the next row's insertions | `ServerMatrix` stores and counts bitmap words. It had visited `n²` bits |
| Absence counts of the reputation | 4.0% | 1.0 to 2.6% | The same |
| Votes, once waves were short | 9.4% | 0.8% | `find_children` scans contiguous bitmaps. Each poll had followed two pointers for each vertex |
| Budget checks and the network round | 1.2%; 6.8% of the wide-area model | Under 0.5% | Contiguous batch sizes and latest rounds |
| Vertex signatures | 15% | 17 to 20% | None |
| Edge hashes | 13% | 14 to 18% | One copy less |

Not isolated: a hash table for batches, cached sets of banned and excluded servers, and a poll that returns its group
commit before it orders commits and verifies a certificate. By unit costs the last takes 2 to 3 ms off the path from a
quorum to the next vertex. The links' part is in [peer-links.md](peer-links.md), and the disk's in
[write-ahead-log.md](write-ahead-log.md).

**The coin from a peer.** In one cluster of 400, ten servers that ignored peers' coins spent 25.2 ms a round in consensus, and two
groups of ten that used them 22.4 and 22.0 ms; 77 and 86% of their coins were supplied. A saturated run gave 28.8 against 27.6 and 28.1 ms.
The first version had one combiner in 12, and everyone else waited for the quorum. In the wide-area model of 200 servers only
44 to 61% of the coins came in time, and each miss put the MSM before a commit. The present version supplies 76 to 89% there. It
has one in 13, and a server that missed the last coin combines early. The model's sites repeat every 20 indexes, so 12 probably
left whole sites without a combiner.

**All together,** before the shared writes: `benchmarks/load.py 400 2000:20 --accounts 100000` with 1 s rounds on an idle 32-core
machine without AVX-512, alternating. Some unrelated commits lie between the two, and both saturate the machine.

| Commit | Cores of all consensus threads | Of all link threads | p99, s |
|---|---|---|---|
| `ce738f9` | 13.1, 12.9, 11.8 | 7.0, 6.2, 5.6 | 33.3, 17.9, 13.8 |
| `61d7c5a` | 10.0, 11.4, 10.5 | 5.2, 6.0, 5.6 | 14.4, 11.3, 9.2 |

On another such machine, `0cf8a8a` had a p99 of 9.3, 10.3 and 9.3 s with 1 s rounds, and 16.2, 9.5 and 9.6 s with 1.25 s. Its consensus
threads took 11.6 to 12.0 cores at 1 s, which is more than above; the two machines were not compared. So a round costs 31 ms in consensus and
16 ms in the links there, or 19 core-seconds for 400 servers, and event signatures take much of the rest. A p99 of 5 s needs rounds of about
0.55 s, which these 32 cores cannot carry. No idle machine with AVX-512 was available.

| Tried or considered | Result |
|---|---|
| Holding vertices for larger signature batches | Built in `96c0a92` and removed in `85edcc0`. A vertex could not wait if a quorum, a coin, a repair or the proposal needed it, and that was most of the time. Calls fell from 22 to 16 a round in the model, about 0.3 ms. In one cluster of 400, consensus took 22.4 ms with it and 22.0 without |
| Transparent huge pages | No gain: 29.3 against 26.5 ms for consensus, and 163 against 117 MiB |
| No purging in mimalloc | Half the page faults, the same CPU, and 28 MiB more |
| Edge hashes as a tree over fixed blocks of authors, cached by block | Not built. Acknowledgement groups rarely repeat a block, and stored vertices hold the present hash |
| Batch-affine additions in the MSM | Not built. By count it saves about 1.2 ms, and needs field arithmetic through `unsafe` |
| An own TLS record layer on a shared buffer | Not built. By the profile it saves 1 to 2 ms, in code that must be right for security |
| Profiling a build without LTO | Misleading: consensus took twice as long, in functions that the release build inlines |

## What remains above 1.5 times its limit

- **Links:** 12 to 17 ms a round at 400 servers on loopback, against 6. About 60% is in the kernel, where hundreds of
  processes evict each other's sockets from the cache. TCP's acknowledgements add packets of their own. Only relaying
  vertices through fewer peers would lower the number of packets further.
- **Consensus:** about 22 ms under the same cache pressure, against 7 ms in unit costs. Signatures arrive in batches of 10 to 30,
  and cost twice the table's figure. A server that defers batches spends up to 6% on checking their acknowledgements.
- **The ledger thread:** 1.3 to 2.2 µs an event against about 0.8. Over a quarter is the kernel's write path
  and page faults; the rest is cache misses on event bytes, the replay set and the ID index.
- **CPUs without AVX-512 IFMA** verify five times slower, and no library is faster. With 45% of the batches,
  peak load still takes them 0.3 core.
- **Memory.** By count, the account file maps 456 MB for 12 million accounts, which the kernel
  can reclaim. The replay set takes 70 to 140 MB and vertices 45 MB.
