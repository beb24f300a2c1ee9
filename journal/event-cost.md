# What one event costs a server

## Problem

Three targets were missed for the same reason. 400 servers had a p99 of 9.2 s at 60,000 events/s (T4). 100 servers on one
machine needed five changed settings for the peak rate (T8), and were only level with the best peer (T9).

Unless stated, figures come from a 32-vCPU Zen 5 virtual machine on which compilers and other clusters ran, with a load average
of 40 to 500. Equal runs differed by 30% or more, so profile shares and paired runs count for more than absolute figures.

## The disk

100 threads each append to a file and call `fdatasync` after every write, for 1.5 s. One run each:

| Write | MB/s | CPU seconds a GB |
|---|---|---|
| 2 MiB, buffered | 1,240 | 4.9 |
| 2 MiB, buffered, then evicted (the old code) | 1,770 | 0.8 |
| 2 MiB, `RWF_DONTCACHE` | 1,500 | 1.1 |
| 2 MiB, `O_DIRECT` from ordinary pages | 680 | 0.3 |
| 2 MiB, `O_DIRECT` from a huge page | 2,100 | 0.15 |
| 512 KiB; 8 MiB, likewise | 2,650; 3,480 | 0.4; 0.04 |
| 4 KiB, buffered | 18,800 fsyncs a second | |

- Plain `O_DIRECT` is the slowest. The likely cause is that the virtual device pays for each segment of a request, and
  ordinary pages are not contiguous. The earlier limit of 1.2 to 1.9 GB/s was a limit of the method.
- Over 11 s, direct writes ran at 3.4 to 3.5 GB/s for about 22 GB, and then at 0.4 to 0.55 GB/s. That looks like a cache in the
  host, so `fdatasync` here probably does not reach a physical medium. **A 10 s run can write about 23 GB, or 85,000 events/s on 100
  servers. A long run is limited to about 18,000/s,** for any system that syncs one copy on each server.
- A run that started soon after another one stalled for 5 s, with a p99 of 7.4 s instead of 2.8 s.
- The first use of a page costs about 20 µs, and the machine hands free pages back to its host. So memory that grows or is
  purged costs more CPU time than the writes do.

## Where the time went

100 servers at 46,000 opaque events/s before the changes, in percent of the samples: ledger 26, consensus 19, network 16, decoding 9,
write-ahead log 9. Clearing new pages was 12 of those. With signatures, verification is about half of the cost of an event.

Deferral of signatures, the largest saving that existed, could hardly start on the 400 machines. Its threshold was 70% for each core
but one, which is 210% on four vCPUs, although a tunnel and a second server used most of them.

## Changes

| Change | Own gain | Method |
|---|---|---|
| Direct writes from a huge page, for group commits and payloads of 128 KiB or more | Write-ahead log thread: 8.8% of the samples to 2.2 to 3.9%. Disk rate as above | Profiles of 100 servers |
| Batches leave memory 16 MiB after the log stores them, not after 80 rounds | Resident: 618 to 626 MiB became 245 to 255 MiB | 10 servers at 100,000/s, below |
| Body hashes and IDs in vector lanes, across batches | 0.31 to 0.13 µs an event | `measure_costs` |
| A replay table with linear probing; prefetch passes; leaves hashed while the event is in the cache | Cloning, insertion and header reads: 6.7% of the samples to about 4% | Profiles; inlining blurs the comparison |
| Merkle nodes appended by level; registrations dropped by position; no signature read for entries that are not pending | Not isolated; each under 1.5% of the samples | |
| Deferral from a load of 50% on up to four cores | On the 400 machines, verification took 10% of a core at 30,000/s and 21% at 60,000/s. No earlier figure | One run each |
| A deferred batch is decoded at once, and stored without a second job | About half a round less, by calculation | Not measured |
| Hot and lagging servers may defer everything | Verifiers were 11% of the busiest server's host | Not measured afterwards |
| Admission pools requests for a twelfth of a round, one small job at a time | Groups of about 125 instead of 15 signatures on the busiest of 400 servers: 6.4 instead of about 10 µs each | From `measure_costs` |
| The log's fsync runs on its own thread | Ledger thread blocked or busy for 58 ms of a 340 ms round at 80,000/s; 223 of 390 ms before, at 70,000/s | One run each, with other commits between |
| `max_round_interval_ms` | Rounds of 148 ms stretch to 160 to 225 ms under saturation | Effect on latency not isolated |
| The generator of `bench` raises its priority | T8: p99 7.4 s became 2.5 s. It had lagged behind 500 server threads | One run each, with other commits between |

The first four together, commit `7ca0051` against `aa10fd0`, alternating on an idle 32-core Zen 3 machine, with opaque events:

| Setting | Figure | Before | After |
|---|---|---|---|
| 100 servers, 50,000/s for 8 s, 300 ms rounds, `write_payload_once` | p99 in s | 9.1, 3.4, 2.3 | 1.9, 2.1, 2.0 |
| | Cores a server | 0.286, 0.228, 0.219 | 0.183, 0.197, 0.190 |
| | Largest server in MiB | 306, 271, 249 | 163, 165, 160 |
| 10 servers, 100,000/s for 12 s, 200 ms rounds | Cores a server | 0.343, 0.376, 0.370 | 0.302, 0.328, 0.310 |
| | p99 in s | 1.18, 1.19, 1.19 | 1.26, 1.27, 1.18 |

Releasing batches has a price. A peer that lacks a released batch cannot fetch it, and downloads the entries instead (R4), which
starts five rounds after it learns of a higher certificate. The simulator draws a retention of 0 and 2 KiB too.

A share that is too small for the servers that really acknowledge now rises by itself. With a third of the servers acknowledging
nothing, 45% of the other 267 are fewer than `f + 1`, and every deferred batch would have waited three rounds.
At first that rise had no limit, and on a saturated machine the deferred share fell from 55% to 35% within 20 s: late
acknowledgements caused more verification, which made them later still. It now ends at a third above the minimum. In one pair of
T8 runs the verifiers then took 11.6 instead of 13.7 cores, with the same p99.

## Results

One machine, with 3 to 6 of its cores taken by other work. Every answer was checked.

| Run | Commit | Saved a second | p50 in s | p99 in s | Refused |
|---|---|---|---|---|---|
| T8, defaults of `cluster up` | Near `e9013b6` | 29,000 | 1.7 | 2.5 | 0 |
| | Near `0da301d`, three runs | 29,300 to 29,700 | 1.4, 1.4, 2.4 | 2.8, 2.2, 3.4 | 0 |
| | `ea2983d`, three runs | 28,300 to 29,200 | 2.9, 2.7, 2.3 | 4.6, 4.1, 3.7 | 2.5%, 0.2%, 0 |
| | Near `0cf8a8a`, four runs | 28,600 to 29,500 | 3.0, 2.4, 2.3, 2.3 | 4.2, 3.4, 3.6, 3.4 | 0, 2.3%, 0, 0 |
| T9, 100 servers, 80,000/s for 10 s | Near `0da301d` | 77,900 | 2.0 | 2.8 | 0 |
| T9, 10 servers, 800,000/s for 10 s | Near `0da301d` | 790,000 | 0.9 | 1.6 | 1.2% |

The later T8 runs are slower because the machine was: one binary's verifiers took 9.1 cores in the first of its runs and 13.7 in
the third. The machine is saturated in all of them. In the calmest seconds p99 was 1.0 s.

One overload run on 28 cores stalled, and 25 servers ended below a receipted position. Another program got "no space left on device"
in the same minute, so the servers had most likely halted on the full disk; their logs were not kept. Two heavier overloads with free
space, on 20 and 24 cores, had no violation.

## What failed or was not adopted

| Idea | Result |
|---|---|
| Hashing in lanes with an empty prefix | Slower than before at first: `memcmp` took 7% of all samples. The library compares the lanes' prefixes, and a masked AVX-512 load from the dangling pointer of an empty slice is very slow. A mapped empty slice fixed it |
| A replay table that fills to 7/8 and grows by half | Insertion stayed at 1.7 to 2.4% of the samples, because the bucket sizes vary. It now fills to 3/4 and doubles |
| Profiling a build without LTO and with 64 codegen units | The curve arithmetic was not inlined, and a signature took 13 µs |
| Fat LTO with one codegen unit | No difference above the noise in six alternating runs of `measure_costs` |
| No purging in mimalloc | Half of 8 servers at 40,000/s: 4% less CPU time, and 317 instead of 204 MiB. T8 had a p99 of 1.4 s without purging, and 3.6 s with a delay of 10 s, one run each, so noise dominated |
| Transparent huge pages as well | 8% less CPU time once warm, and 394 instead of 197 MiB. From a cold start the kernel's time doubled |
| Waiting up to eight rounds for a deferred batch while acknowledgements still arrive | The aim was to stop timeouts under overload. In the model at four times the verification rate, 29% fewer events were admitted and p99 rose from 4.8 to 5.1 s. Not adopted |
| Hashing each Merkle node once instead of twice | Not built. It saves 0.05 µs, and the second pass is the store's check of the certified root |
| Verifying a random sample of each batch | Unsafe: liars can pick the `f + 1` honest servers that missed a forged signature |

## The roofline as built

CPU time for an event on each server. The limits are the fastest runs of `measure_costs`, or estimates where marked. The measured
column is from the threads of 7 servers at 60,000 signed events/s with 12 million accounts, on the busy machine.

| Work | Limit in µs | Measured in µs |
|---|---|---|
| Signature in a batch of 1,024, at a share of 45% to 100% | 1.5 to 3.3 | 3.2 at a share of 57%, with the next row |
| Body hash and ID | 0.13 | |
| Leaf, and the Merkle node twice | 0.15 | 1.3 for the whole ledger thread |
| Header, account, replay set and ID index: six cache misses | 0.2 (estimated) | |
| Decrypting and copying; the batch's BLAKE3 | 0.25 (estimated) | 0.5, and about 0.15 |
| Checksums and writes | 0.1 (estimated) | 0.35 for the write-ahead log, and 0.1 for index runs |
| Total | 2.3 to 4.1 | 5.6 |

So 60,000 events/s need 0.14 to 0.25 core by the limits. 100 servers with opaque events took 2.2 µs an event, rounds included.

| For each event of `b` bytes | Bytes written | Fsyncs |
|---|---|---|
| Default | `2b + 7`, plus 17 for the ID index and again for each merge | None of its own. A round has the group commits of the write-ahead log, and a certificate has one |
| `write_payload_once` | `b` and the same index: about 270 measured for 256, with vertices | One more for each group commit with 64 KiB of batches |

## What remains

- **A request costs 0.2 to 0.4 ms** on the server and again in the client, spread evenly over `hyper`, `h2` and the kernel. At the peak rate
  on 100 servers most requests hold one or two events, and the API and the generator take 4.5 cores.
- **Idle latency on 10 servers** was 80 to 85 ms at 5,000/s on the busy machine. The consensus thread was three quarters busy with about 140 rounds a
  second, so shorter pacing does not help. The peers take 10 ms without a coin, a certificate or an fsync.
- **The ledger thread** takes over three times its limit, with no function above a seventh of it.
