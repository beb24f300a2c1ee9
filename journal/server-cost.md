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

## What remains

T7 needs fewer rounds or fewer verifiers, and both cost latency. A JSON submission is as flat: the wake-up of nginx took an eighth of the API thread's time, and no other function over 5%.
