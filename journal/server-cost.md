# Where a server's CPU time goes at 400 servers

## Problem

Load reports gave 0.67 to 0.70 core a server at peak, against a target of 0.3. That figure included the day prover and the shard encoding, which the target excludes.
Reports now separate both.

## Stages

Cores of one of 400 wide-area servers, at 30,000 events/s and 4.7 rounds/s. The first column is derived from the metrics of 40 servers and the thread times of four
(`7b6f0887`+), so its parts are approximate. The second is from profiles of seven hosts (`4d900e0e`), which omit functions with few samples. The hosts differed.
The limits are the unit costs of [a round](cpu-roofline.md), [an event](event-cost.md) and [a signature](signature-verification.md) on an idle core.

| Stage | With IFMA | Limit | AVX2 only | Limit | Grows with |
|---|---|---|---|---|---|
| Event signatures and decoding, for 70% of the events | 0.095 | 0.045 | 0.27 | 0.16 | Events |
| Consensus | 0.15 | 0.033 | 0.15 | 0.05 | Rounds, and `n` to `n²` |
| Links: 2,500 writes and 2,400 reads a second | 0.11 | 0.03 | 0.09 | 0.03 | Messages |
| Ledger | 0.05 | 0.015 | 0.05 | 0.015 | Events |
| The rest | 0.04 | | 0.14, with the omitted functions | | |
| **T7** | **0.44** | | **0.70** | | |
| Sealing | 0.12 | 0.02 | 0.10, after the change below | 0.03 | Events |
| Prover, with days of 20 s | 0.07 | | 0.14 | | |

So sealing explains the rise of 0.11 core since `b594571`. By calculation, decompressing coin shares takes 0.002 core, and the filter indexes took 0.014 in a small cluster.
Without IFMA, the consensus thread spent 0.034 on vertex signatures, 0.026 on BLS and 0.017 on BLAKE3. No other function of consensus or the links exceeded 0.011.
Among 1,000 such servers, signatures (0.16) were again the largest stage, before consensus (0.11) and the links (0.07).

One machine reproduces these shares with 400 processes, rounds of 2 s and 3,000 events/s, which is the same work in each round. It overstates page faults, because the allocator purges after 1 s.

## Changes

All local figures are from a Zen 5 VM at a load average of 30 to 160.

| Change | Own gain | Method |
|---|---|---|
| Encode and hash 256 fragments at a time, within the L2 cache | 2.9 µs an entry became 2.5 to 2.7 for the encoder's thread | Both variants in one cluster of 10 at peak, one run |
| Also the GFNI engine of `commonware-cryptography`, for `reed-solomon-simd`. The pinned root is unchanged | 0.64 to 0.94 µs an entry for the code alone, against an earlier 1.5 to 1.6 | `fragment_costs`, one run. Zen 3 has no GFNI, and its encoder takes 2.3 to 2.9 µs |
| Encoding takes at most 2% of a core while a server lags or follows | Not isolated | A hypervisor's limit also counts threads of the idle class |
| Acknowledgement counts word by word; reserved buffers for stripes and reads | Not isolated; each was under 1% of the samples | |
| Filtered reads announce their reads in batches | See below | |

### Cold reads of an account

A trace showed 99 reads of columns for 42 matches: the newest segment has no postings, so each of its stripes is one read. Each stage now announces the reads of up to 8 segments
or 64 stripes with `POSIX_FADV_WILLNEED`. The log had 7.6 million entries in 23 segments, and its files were evicted before each of 100 reads. Runs alternated at a load of 150.

| | p50, ms | p99, ms |
|---|---|---|
| Before | 23, 34, 22 | 88, 87, 72 |
| After | 6.7, 10, 17 | 40, 34, 41 |

The second row is a development build. It had halted on that log of an earlier unreleased format, so it only served reads. With 30 million entries the newest segment has up to four times as many stripes; that was not run.

## Not adopted

| Idea | Result |
|---|---|
| A purge delay of 20 or 30 s in mimalloc | 2.5% less CPU time in a small cluster. On 400 servers 0.663 against 0.669 core, and 85 MiB more. Page faults had looked more expensive there |
| Transparent huge pages as well | A further 2.5%, and 100 MiB more, in one small cluster |
| Deferring unassigned batches at peak without IFMA | Predicted to save 0.05 to 0.08 core for 0.1 to 0.2 s. [With IFMA it saved nothing](round-cost.md). Not run; `verification_load_percent = 15` selects it |
| A shared Miller loop, or precomputed lines | By count at most 14% of a pairing check, or 0.001 core |
| A cache of decompressed account keys | By count a fifth of a signature, for about 100 MB |

## A second pass over an event's path

Cores of one of 400 wide-area Zen 3 servers at peak, from the profiles of six hosts (`f63be6a0`). The limits are calculated from the unit costs on an idle core.

| Stage | Cores | Limit | Largest parts |
|---|---|---|---|
| Verification and decoding | 0.27 | 0.11 | Curve arithmetic 0.20, SHA-512 0.015, copies 0.009 |
| Sealing | 0.11 | 0.04 | SHA-256 of eight times the payload 0.041, the erasure code 0.020 |
| Execution, Merkle tree, append and ID index | 0.06 | 0.015 | The kernel 0.020, half of it for new pages; SHA-256 0.008; no other function over 0.003 |
| Write-ahead log | 0.014 | 0.003 | The kernel 0.007 |
| Filter columns and index runs | 0.010 | 0.003 | None over 0.002 |

An event also causes 0.12 page faults, mostly in large buffers that the allocator has purged. A longer purge delay had [gained nothing](#not-adopted).
A JSON submission's profile was flat again: no function of the API thread had over 1.5% of the server's samples in user space.

The first three changes below ran together against their parent on a quiet Zen 3 VM, three times alternately, with the [new limbs](signature-verification.md#floating-point-limbs-for-avx2). Each affects another thread or phase.

| Change | Before | After | Kept |
|---|---|---|---|
| A restart loads the replay keys of the newest snapshot, and prefetches their slots. Seconds until `current`, with 4.7 million entries and an empty page cache | 4.64, 2.61, 2.79 | 1.33, 1.58, 1.92 | Yes |
| An `Event` holds its kind and body length, so that passes over a block skip its bytes. The ledger's µs for a bulk event | 1.08, 1.14, 1.06 | 1.17, 1.12, 1.16 | No |
| The same, in CPU seconds for a download of 2 million entries | 1.49, 1.55, 1.50 | 1.73, 1.47, 1.57 | |
| Admission polls its channel once in a pooling interval, not every 2 ms. The main thread's cores at 7,500 requests/s | 0.055, 0.053, 0.052 | 0.050, 0.043, 0.053 | No: within the noise, and refusals wait longer |

**A wrong guess.** A profile on a busy Zen 5 machine had put a fifth of the ledger's download time in passes that read only those two fields. The likely reason for no gain is that
the cache miss moved to the next pass, while each entry grew.

### What 100 servers on one disk write

Release 0.3.0 wrote 29 kB for a saved event, and `f63be6a0` 53 to 58 kB, with fewer flushes: 22,000 to 32,000 in a run against 43,000 to 47,000. For each event of about 200 B, one server of ten wrote:

| File | Bytes |
|---|---|
| Write-ahead log | 209 |
| Segment and offsets | 250 |
| ID index and filter columns | 26 |
| Snapshot chunks | 23 |
| Shard | 74, which is under 10 among 100 servers |

So the difference is the [second copy](payload-written-once.md#removal), and nothing is synced needlessly. Everything else that is new comes to about a sixth of the bytes.
That disk slows down after 13 GB, a round's group commits then take 300 to 500 ms, and the p99 follows. Delaying the segment's fsync would hide this in a short run, but would weaken durability.

## What remains

T7 needs fewer rounds or fewer verifiers, and both cost latency. A JSON submission is as flat: the wake-up of nginx took an eighth of the API thread's time, and no other function over 5%.
