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
