# Tests that failed at random

`nearby_peers_get_a_vertex_and_its_paced_batch_in_one_write` timed out once in CI. One such failure rejects a whole
change, so every test with real time, threads, sockets or processes was read for races and then run under disturbance.

## Method

A script repeats a test binary in its own session, on 2 cores and on 32. Every 0.1 to 1 s on average it picks one of the
session's processes and holds all or some of its threads for 50 to 500 ms. It uses `PTRACE_INTERRUPT`, because a
`SIGCONT` would also resume a server that the test has paused, and `SIGSTOP` cannot hold a single thread. The machine
had a load average of 40 to 300 from other work.

## Findings

| Test | Failed | Cause | Change |
|---|---|---|---|
| `nearby_peers_get_a_vertex` | 12 of 57 runs | A second ping replaced the unanswered one, or a second link replaced the first | One ping at a time, and the next row |
| `messages_of_all_sizes` | 1 of 57 | The dialer saw no link 50 ms after its handshake, because the event loop had not run. It dialled again, and the second link dropped the first one's queue | A dial ends when the event loop has taken the link |
| `twin-process.toml` | 1 of 5 | A reader that fails over to the twin records the roots first. The checker ignores that server, and the honest servers' equal roots were dropped as duplicates | Each server's recomputed roots are recorded |
| `edge_case_signatures` | 1 of about 40 on 32 cores; 1 of 5 with pauses of up to 2 s | A server that is 16 rounds behind answers `unavailable`, as documented. With rounds of 5 ms that takes a pause of 80 ms | The helpers that submit to one server retry on that code, as clients do |
| `commits_a_wiped_server_and_a_mirror` | 1 of 2 | It asked a restarted server that did not listen yet | It waits until that server is `current` |
| `members_report_a_missing_vote` | 1 of 2 | The membership summary is sampled, and was older than the cause | It waits for a summary with a reason |
| `a_wiped_server_joins_from_a_snapshot` | 1 of 3 on a saturated machine | Its log of 1 MB can arrive before the two round trips that find the newest seal | [The download waits for that search](bugs/flaky-02-entries-outrun-the-snapshot.md) |
| `partial-batches.toml` | 12 of 14 in a development build on two cores | Rounds slowed down to 500 ms for a backlog that did not exist: see below | [A backlog at most doubles the interval](bugs/pacing-01-one-long-round-expires-a-batch.md). 4 of 4 runs then refused nothing, with a p99 of 1.4 to 1.6 s |
| `a_receipt_beyond_a_rolled_back_log` | Twice at a load average of 250 | It waits for 12 rounds, and proposals pause `gc_depth` rounds after the last certificate | It waits for those rounds or for the pause, whichever comes first, and now also for the cause after the restart. It passes with a delay of 8 s before that restart |
| `up_and_down_refuse_invalid_arguments` | Always, beside six reserved blocks of ports | `cluster up --servers 1024` searched for 2,048 consecutive ports before it checked the memory, and other tests' clusters left none | The command searches last. The test reserves such blocks itself |
| `follower.toml` | 1 of 11, with seed 951709714, while the machine was a third slower than usual | Not traced. No event was saved in 90 s once the quorum needed the limited server. That server was stopped for 6 to 20 s at a time, also before it became a follower, so the limiter's debt is the suspect | [A bound on that debt](bugs/journal-10-cpu-limit-stops-for-seconds.md) |
| `clients_that_stall` | 3 of 3 | A read with a timeout returns `EINTR` after a stop | `read_to_end`, which retries |
| Tests that pause servers | Found by reading | `SIGSTOP` stops a process only when one chosen thread is scheduled, and the others vote until then | The sender waits with `waitid` |
| `nearby_peers_get_a_vertex` | Found by reading | It read the start time after the send, so a descheduled test saw no pacing | It reads the time first |

The reader of the twin scenario changes server when its first server is behind the load's start position. That occurred
3 times in 35 runs, two thirds of them with 5 ms days. Those three readers moved to an honest server, and 38 runs of the
old code with such days all passed. So the move to the twin is inferred: nothing else makes the checker drop those roots.

## A paused server that vanished

`frozen_server_is_not_current_in_its_first_reply` once got a connection reset, and server 0 had exited without a log
line. If the parent of a background test exits while a server is paused, the process group becomes orphaned and the
kernel sends `SIGHUP`. That seemed wrong at first, because the test itself had survived. But on Linux 7.3 of this machine
only the stopped member got the signal, also with two `sleep` processes. Such a parent reproduced the failure twice in
two attempts, and 142 runs in a session of their own passed. A failed test now prints the exit status of each server.

## Expected failures that depended on one seed

Four tests in `latency_limits.rs` bounded an overload in the model with seed 0 alone. Unrelated changes of timing flipped three of them, and `993d8498` itself breaks the same bounds with other seeds.
They now pool the seeds 0 to 7, with the same workloads and controls. Each bound is at most 1.25 times the pooled value of `993d8498`.

| Issue | Build | Refused by seed, % | Pooled | p99 by seed, s | Mean |
|---|---|---|---|---|---|
| K24 | `993d8498` | 5.8 10.3 6.6 19.1 2.4 22.9 5.6 1.8 | 9.3 | 8.5 7.0 7.3 8.0 6.0 7.2 7.6 6.7 | 7.3 |
| | `754615b1` | 17.0 4.1 13.2 17.1 4.0 17.1 4.8 6.0 | 10.4 | 6.8 7.4 6.4 8.2 7.6 7.1 7.3 7.4 | 7.3 |
| K25 | `993d8498` | 15.5 38.1 17.7 36.4 7.7 32.0 25.7 37.3 | 26.3 | 6.7 5.6 7.8 6.2 6.4 7.4 7.4 7.3 | 6.9 |
| | `754615b1` | 25.9 37.5 25.2 29.5 12.4 22.1 30.2 50.6 | 29.2 | 6.1 6.5 6.0 6.8 5.6 6.5 9.0 6.3 | 6.6 |
| K30 | `993d8498` | 14.4 9.1 2.7 8.4 27.1 0.0 18.3 31.4 | 14.0 | 7.2 6.4 7.7 6.5 10.8 5.8 9.5 7.1 | 7.6 |
| | `754615b1` | 4.1 14.2 3.5 10.0 20.3 1.2 19.0 31.4 | 13.0 | 6.3 10.1 7.3 7.1 5.8 7.4 9.3 8.4 | 7.7 |

| Issue | Old bounds, of seed 0 | New bounds: refused; mean p99; each seed |
|---|---|---|
| K24 | 10%; 12 s | 10%; 9 s; 28% and 12 s |
| K25 | 25%; 8 s | 32%; 8 s; 55% and 10 s |
| K30, two tests | 22%; 11 s | 17%; 9 s; 40% and 11 s |

The bound on the refusals of K25 is a higher number than before, because seed 0 was a good one. At `754615b1`, K24 and K25 refused about a tenth more than at `993d8498`, which is within the error of eight seeds.
For K25, [the fix of held-01](bugs/held-01-futile-wait.md) is most of that rise. **Its test is therefore weaker than before,** and seed 0 would fail the old bound.
That error is about 2.5 points for K24, so its bound can still flip.

## Refusals in `partial-batches.toml`

It refused 3 to 85 of about 2,800 events, with a p99 of 2.2 to 3.6 s, and the pacing interval swung between 100 and 500 ms. The first guesses were the shared disk and the small budget for verification on two cores.

| Variant, on two cores | Runs with refusals | p99 |
|---|---|---|
| Homes in memory | 8 of 8 | 2.3 to 3.6 s |
| The same with a `verification_load_percent` of 50 | 2 of 3 | 1.6 to 3.0 s |
| The same with a `max_round_interval_ms` of 100, which disables the longer rounds of a backlog | 0 of 3 | 0.8 s |
| The same, but a backlog also needs late last batches of most peers (not kept) | 0 of 4 | 1.0 to 2.5 s |
| Release 0.4.0, in a release build | 0 of 6 | 1.1 to 2.2 s |

Among 7 servers a round can have the two liars' batches and one honest one, so one late honest batch counts as most of them.

## What remains

`partial-batches.toml`, `slow-link-memory.toml` and `frozen-server-memory.toml` all failed when they ran at once on the same three cores, in a development build. The first two refused 1.5 and 7% of their events, and the third had 62 over 5 s.
Alone on those cores each passed, with a p99 of 1.3 s at most. That is one run each. Their limits on latency and refusals need cores that no other test uses.

`a_pruned_segment_in_shard_stores_stays_readable_after_a_resume_has_voided_its_order` has failed once for an unknown cause. It passed 4 of 4 runs beside two busy loops on two cores.

Pauses of up to 2 s broke `nearby_peers_get_a_vertex` in 4 of 60 runs. A vertex waits at most 750 ms for its batch there.

`a_pause_returns_once_every_thread_has_stopped` once saw a running thread, probably because the script's detach wakes a
stopped thread for a moment. It passed 550 runs of 100 pauses each without the script's pauses.

Two short timeouts never failed a test: a refused request body is discarded for 250 ms, and a connection beyond the
limit is answered for 1 s.

`a_minority_of_expired_events_causes_no_copies` and its twin failed in 21 of 48 runs, with eight at once on two cores. The second server's mock read the byte count under the
mutex that the slow link holds during each chunk, so it could starve until the uploads had ended. With a separate lock for the count, 24 of 24 passed.
