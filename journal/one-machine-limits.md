# What limits 100 servers on one machine

## Problem

T8 and T9 missed their goals without a measured cause, and had no figure for the baseline.

## Runs

A 32-vCPU Zen 5 machine, on which other work had been asked to stop; about 6 other cores were busy during the first run. Commits
`4d06810` and `b2ed9ed` alternated, except in the last four T9 runs of `4d06810`. Both generators ran at nice -10. T9 has 26 cores
and 10 s of load. The baseline has the opaque mode but not `write_payload_once`, and its rounds are 200 ms instead of 300.

| Target | Commit | Offered | p99 in s | Servers' cores | Written, GB/s | Disk busy |
|---|---|---|---|---|---|---|
| T8 | `4d06810` | 30,000/s | 1.4, 4.4, 2.8 | 26 to 27 | 0.7 to 0.8 | 74, 96, 95% |
| T8 | Baseline | 30,000/s | Over 30: 10,100/s saved, 10% refused, 8% without an outcome | 27 | 0.8 | 61% |
| T9 | `4d06810` | 70,000/s | 3.2, 4.0, 3.5 | 19 to 20 | 1.9 | 96 to 99% |
| T9 | `4d06810` | 80,000/s | 3.3, 6.8, 4.4 | 19 to 21 | 1.9 to 2.2 | 97 to 100% |
| T9 | `4d06810` | 96,000/s | 8.8, and 1.2% refused | 20 | 2.0 | 100% |
| T9 | Baseline | 30,000/s | 3.2, 3.9, 3.6 | 17 to 19 | 1.4 to 1.5 | 80 to 91% |
| T9 | Baseline | 40,000/s | 5.1 | 17 | 1.7 | 89% |

Earlier runs beside compilers and simulations were worse. In T8 the baseline saved 7,600 and 6,400/s. `63b3b7d` got 18 and 21 cores,
and had a p99 of 8.6 and 8.2 s with 39 and 12% refused. In T9 the baseline had 7.0 and 7.7 s at 30,000/s, with rounds of 300 and 150 ms.

## Causes

**T9 is limited by the disk.** From 70,000/s on it almost always has requests outstanding, and writes 1.9 to 2.2 GB/s whatever is offered.
96,000/s need 2.5 GB/s for the payloads alone. A group commit takes 200 to 320 ms of a round of 340 to 450 ms, and 460 of 540 ms at
96,000/s. The servers leave 5 to 7 of the 26 cores unused.

**T8 is limited by the CPU.** Servers and generator take 28 to 29 of 32 cores. In the run that met the goal, 73 verifier threads
waited for a core on average; in the others 153 and 174, and rounds stretched from 149 to 186 and 268 ms. The disk adds to
that: a round's group commits took 27 ms in the first run and 57 to 58 ms in the others. Why the runs differ was not traced.

| Thread | T8 cores | T9 cores at 80,000/s | Largest functions, in percent of all samples of a profile (T8; T9 at 60,000/s) |
|---|---|---|---|
| `batch-verifier` | 8.3 | 2.5 | Ed25519 arithmetic, over 18; SHA-256 of bodies and IDs 4.6, splitting 1.5 |
| `consensus` | 6.5 | 3.8 | BLS arithmetic, over 5; BLAKE3 of batches and edges 2.3 |
| `network` | 3.8 | 4.1 | Kernel 6.2; kernel 13.2, copies 2.4, AES 1.3 |
| `ledger` | 2.8 | 6.7 | SHA-256 1.5; kernel 6.3, SHA-256 2.8, header reads 2.2, copies 2.0, replay set 1.3, ID index 1.0 |
| API, with its workers | 3.5 | 1.1 | None above 0.6 |
| `wal`, `log-sync`, `maintenance` | 1.6 | 1.5 | Checksums 0.3; checksums 1.3, copies 1.0 |
| Generator | 2.0 | 0.6 | |

The profiles are of `4ec2511`, on the shared machine. Page faults are about a tenth of T9's samples.

T7 could not be run again. By the T8 columns, signatures, ledger and storage cost a server 0.13 core at the peak rate. The rest
of its 0.6 core is rounds, links and admission at 400 servers; [cpu-roofline.md](cpu-roofline.md) has their breakdown.

## Tried

| Idea | Result |
|---|---|
| Overlapping the cache misses of splitting a batch, selecting registrations and refilling the replay set (`63b3b7d`) | No gain shown. With the overlapped fsync, `opaque.py 100 50000 --seconds 8` on an idle Zen 3 machine took 0.180, 0.183 and 0.190 core a server, against 0.186 and 0.181 at `250a603`, whose first run stalled for an unknown reason. The passes were 2.4% of the samples, which is below that noise |
| A purge delay of 4 or 10 s in mimalloc | Three clusters of 5 servers at once, 40,000/s: 2,250, 1,660 and 1,320 faults a second, 0.163, 0.159 and 0.158 core, and 214, 246 and 248 MiB for 1, 4 and 10 s. Not adopted |
| Hashing Merkle nodes once; checksumming while copying; fewer copies of a received batch | Not built. Each is about 1% by the profile, and none lifts the disk's limit |

## Format 5 without IFMA

`benchmarks/load.py 100 30000:20` on quiet Zen 3 VMs with 32 vCPUs, with the AVX2 backend and a million accounts. Each series had its own VM, and its variants alternated.
No run had a violation. The figures are saved events a second.

| Variant | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| Release 0.3.0, disk | 10,207, 10,422, 9,059 | | 8,992, 10,443, 11,082 |
| Disk | 13,105, 12,499, 17,920 | 11,946, 13,001, 17,052 | |
| tmpfs | | 16,523, 17,981, 22,464 | 16,613, 18,991, 21,048 |
| tmpfs, rounds of 400 ms instead of about 230 | | 23,320, 21,792, 22,999 | |
| tmpfs, `VERIFIER_FACTOR` 1.12 (series 2) or 1.15 (series 3) instead of 1.35 | | 21,169, 21,376, 22,599 | 18,601, 20,413, 20,219 |
| Disk, factor 1.15 | | | 9,868, 16,648, 11,221 |
| Disk, factor 1.15, `gc_depth` 12 | | | 13,210, 16,538, 15,590 |

With 12 million accounts, one run on tmpfs saved 14,158 a second. Its ledgers took 4.7 cores instead of 2.5 to 4.1; the cause was not traced.

**The disk is the first limit.** 100 writers with `fdatasync` get 3 GB/s for about 13 GB of new blocks, and then 0.33 to 0.65 GB/s, direct or buffered. Overwrites stay above 3 GB/s,
which suggests a cache in the host. A saved event costs 100 servers about 46 kB, so 0.55 GB/s is 12,000 events/s, and the peak rate needs 1.4 GB/s with any CPU.
In the slow runs a round's group commits took 150 to 350 ms instead of 5. A low `gc_depth` reuses the write-ahead log's files sooner, and recovers a part.

**CPU time is the second.** Of 29 busy vCPUs, verifiers take 12 to 14, consensus 4.3, links 2.8, ledgers 2.8, the API 3 and the generator 3. By a count of bytes in one run on a busy machine,
a server verifies 55% of the payload: 51.5% as an assigned verifier, where 34% is the minimum. That puts a signature at about 12 µs of a saturated vCPU, against 7.5 µs on an idle machine.

| Not adopted | Why |
|---|---|
| A verifier factor of 1.15 | It was ahead in five of six pairs, by 10% on average. But it leaves 5 spare verifiers of 100 instead of 12, and no wide-area run has shown what stragglers then cost |
| Longer rounds in `cluster up` | They would also lengthen the latency at low load |
| Only a batch's verifiers write it | It saves a sixth of the bytes, but a resume needs every batch in the write-ahead log of any signer |
| Batches leave the write-ahead log once the log has them | They are the second copy from which a server restores a damaged end of its log |
| Wider windows in the batch equation | By count, more than 8 bits gain nothing below 8,000 signatures |
| One mapping of the imported accounts for all servers | It saves 20 GB with 12 million accounts, but needs a shared secret, and locked pages so that no eviction delays a lookup |

Only a single write of each event, which [format 5 has given up](payload-written-once.md#removal), would meet T8 on such a disk.
