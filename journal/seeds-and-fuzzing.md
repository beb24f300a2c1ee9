# The default draw has every feature, and weakened tests are restored

**Problem.** The default draw had new federations, small segments, pruning and followers. Control events, switches, member changes and orders needed an option each, so no run combined them,
and resumes ran only in a test. A model made all runs and readings below.

## The draw

| Option | CPU time of a seed on a loaded machine | Decision |
|---|---|---|
| No feature | 0.14 s | Stays as `--upgraded`, and in the pinned seeds |
| Each feature independently, and a quarter of the seeds with segments | 0.33 s | Rejected: few runs combine three features |
| Cheap features independently, and 7% of the seeds with each feature at 30 to 70% | 0.2 to 0.3 s | Chosen |

Runs with small segments get a `twin_limit_percent` of at least 3 ([seed-01](bugs/seed-01-late-server-without-twin-limits.md)). Only one protocol version exists, so a version change is drawn as a proposal that must never activate.

## Runs

All used `simulate --seeds RANGE` without other options. A run ended when the next build was ready, and counts only complete groups of 100 seeds. **No single commit has passed 100,000 seeds.**

| Commit | Seeds from | Passed | Failed |
|---|---|---|---|
| `fbddb3c3` with the new draw | 4000020000, 4000050000 | 7,290 | 12 |
| `ca1d532b` | 4000100000 | 14,792 | 9 |
| `686e700e` | 4000200000 | 10,498 | 3 |
| `c5e3c20f` | 4000300000 | 6,500 | 0 |
| `ccd2ff66`, before its last rebase | 4000400000 | 34,684 | 16 |
| `40ecc347` | 4001000000 | 29,092 | 8 |

A further 2,900 seeds of that range passed, and five stalled: 1028935, 1030437, 1030822 and 1032916 at a seal, and 1030625 at the removal of an erased body. [Their causes](simulator-throughput.md#the-old-stalls) were traced later.

Of the last row's runs, 3,097 had switches, 3,043 control events, 1,713 orders, 1,536 version proposals, 1,138 small segments, 638 pruning, 583 member changes, 498 resumes and 478 followers.

| Failed seeds, without the leading 400 | Cause |
|---|---|
| 1002446 | A server cannot start: [seed-09](bugs/seed-09-start-after-a-snapshot.md), fixed after these runs |
| 0054227 | A wiped server got no snapshot during a backlog of seals. It passes since `8e8f9738` |
| 0051813 | [erase-04](bugs/erase-04-liar-repeats-an-erased-event.md) |
| 0020385, 0050917, 0051326, 0101618, 0101712, 0102783, 0105549, 0107851, 0108787, 0110422, 0113430, 0401579, 0404090, 0404713, 0415425, 0416776, 0418901, 0419988, 0421369, 0421373, 0422583, 0423968, 0426230, 0431257, 0432241, 1001332, 1006018, 1006486, 1021908, 1026463 | Seals miss the timeout: [seed-07](bugs/seed-07-seal-records-in-a-small-replay-window.md) or [seed-08](bugs/seed-08-one-seal-for-each-commit.md). They were classified by their backlog and their flooding liars, and not traced. 0426230 has no liar, and converges 48 s late |
| 0206048, 0423091, 0423647, 1006308, 1017555 | The assignment stays incomplete for 200 s while commits continue. It waits for a backlog of seals: [seed-10](bugs/seed-10-handover-waits-for-a-backlog-of-seals.md), open |
| 0022742, 0022958, 0050851, 0050962, 0051289, 0052133, 0053678 | The simulator's: orders gave the servers real keys, so random control events changed the members beyond what it models. Those changes now abort. 0050962 was not run again |
| 0112419, 0200287 | The simulator's: an enacted order did not wake maintenance |
| 0209600 | The simulator's: it wiped three of four members before any had restored its shards. The first guess was a loss of data in the product |

Two errors of the checker preceded these runs. It took the stub of a rejected event for an erased body. And its first stricter form required an enacted order for a stub, although readers withhold a body from the approval on.

## Runs before 0.5.0

A model ran these with the default options, and one process for each seed. A build ran until the next one was ready, which ended its running seeds without a result.
55% of the seeds combined pruning, orders, changes of members and resumes.

| Commit | Seeds from | Passed | Failed |
|---|---|---|---|
| `d5009046` | 910003000 | 490 | 1 |
| `a4cda5cb` with the [cache](simulator-throughput.md#a-cache-of-pure-functions) | 910010000, 910020000 | 2,589 | 0 |
| `2b4493d0` | 910030000, 910040000 | 3,917 | 3 |
| `f25a84ce` | 910050000 | 1,838 | 2 |

All six failures are timeouts of the checks on the disks, while commits continue. None is fixed.

| Seed | Result | Cause |
|---|---|---|
| 910003068 | 143 of 167 segments sealed | [seed-08](bugs/seed-08-one-seal-for-each-commit.md): protocol version 8 seals once in 8.4 rounds |
| 910040551 | An erased body in `wal-0` | [erase-04](bugs/erase-04-liar-repeats-an-erased-event.md), by a liar with `replay`. It converges once that liar stops |
| 910040978 | The seals end just before the timeout, and a read of a pruned entry misses it | [seed-07](bugs/seed-07-seal-records-in-a-small-replay-window.md), with a `replay_window` of 60 |
| 910041195 | 174 segments sealed, one in 27 rounds | seed-07. With later expiry positions it seals 547, and still fails at the rate of seed-08 |
| 910050588 | 139 segments sealed | seed-08. It converges with `--allow-known-issues` |
| 910050637 | An erased body in the write-ahead log, also with `--allow-known-issues` | Probably erase-04. A liar with `future-vertices` keeps its unordered batches pinned for 200 s and proposes them again, so its peers store them from their pins. The option looks only for a liar that sends the bytes. The batch's contents were not checked |

Seed 7730001 of `--servers 4 --resumes` and seed 77410023 of `--servers 7 --pruning --orders --member-changes` also fail with that option, at `f25a84ce`. Both keep sealing, once in about 22 and 44 rounds.
They have version 8, a `replay_window` of 100 and 60, and a flooding liar, which is the pattern of seed-07. No control was run.

**Slow seeds.** The seeds from 77410000 with `--servers 4 --pruning --orders --resumes --member-changes` were suspected of a busy loop. Of 100, 97 pass, in 9 s on average for the first 60.
Those options keep protocol version 8, so a run lasts for thousands of rounds until its backlog is sealed. The other three show seed-08, and converge with `--allow-known-issues`.
The slowest, 77410068, then takes 336 s: a liar extends its log to 113,861 entries in 12,956 rounds. Seed 77410009 takes 68 s because it uses real BLS keys.

**Second reading of two changed checks,** by a model that wrote neither. It read the code, and planted no bug.

- `--allow-known-issues` is off by default, and without it the deadline is that of 0.4.0. Two tests set it: one also requires the failure without it, and the other is about the copies after a liar has stopped.
- `a_receipt_beyond_a_rolled_back_log_stops_all_commits_until_a_resume` waits for fewer than 13 rounds only if the last certificate is about `gc_depth` rounds old. A server that certified again would raise the GC round and restore the full wait.
  If proposals have already paused at the restart, the wait is empty, and the test can miss a certificate that forms later. The old test timed out in that case, with or without a bug.

## Fuzzing

Seven targets are new: `dealing`, `entry_query`, `history_session`, `resume_file`, `s3_reply`, `sealed_object` and `setting`. Each of the 26 ran for at least 300 s, but on the loaded machine most got only 15 to 80 s of CPU time.

| Targets | Inputs |
|---|---|
| `http1_request` | 237,000 in 450 s of CPU time |
| `resume_file`, `peer_session`, `history_session` | 7,200, 1,600 and 430, in about 400 s each |
| `data_directory`, `old_directory`, `account_table`, `s3_reply` | 10,600, 800, 56,000 and 115,000 |
| The other 18 | 0.56 to 10.7 million each |

`compact_vertex` found that the decoder accepted a tag of configuration 0. Writing `s3_reply` showed that a listing with endless continuation tokens never ended. Both are fixed.
The home's small JSON files and the S3 credentials file have no target.

## Restored tests

No change of the system was tried. Each test now runs the default settings at its original limits.

| Test | Result |
|---|---|
| Shortage of CPU time, with canonical vertices | Expected failure of K29 |
| Bursts above the links' capacity, with canonical vertices | Expected failure of X10 |
| X4 for 6 s, and its passing copy of 3 s, both with canonical vertices | One expected failure of 3 s, as in `9514d56` |
| X3 with 16 more seeds | Expected failure with its two seeds |
| K30 with 22% refused | 6% is a second expected failure; 14% are refused |
| The control with the shortest rounds in `queues` | Expected failure of K14: 37 of 1,500 events are late |
| A timeout for each seal at a twin limit of 0 | Removed. Seed 58 passes, and seed 108 is an expected failure of seed-01 |
| Stubs before their order's approval | The checker refuses them |
| Orders without the seeds whose liars exceed their limits | All pass |
| The recovery from a slow downlink, 0.3 s below its limit | Unchanged. Two of eight seeds miss it, which is an expected failure of K27 |
| The clients at 32 kbit/s and at 100 B/s | Expected failures of client3-08. The second is ignored by default, and has a timeout of 100 s instead of 600 |

X3, X4 and X10 fail for few seeds, so any change of the message order can make their tests pass by chance.
`late-pong` keeps its set-up timeout of 180 s instead of 90, because its link now also delays the handshakes. Its latency limit is unchanged.

## A day that starts in a resume

Seed 7100100 failed with "day 5 lasted 1.31 s" at `9f0bec34`. The resume's replay held that day's start, and the server signed 3.2 s after it had started with that log.
The checker notes a day only at the next executed commit, so this was an error of the checker. It now also notes the day of the log with which a server starts: [seed-13](bugs/seed-13-checker-misses-a-day-in-a-resume.md).
