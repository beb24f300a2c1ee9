# Independent check of the promises

## Problem

The testbed's checker and the simulator share their authors, and their assumptions, with the servers. This check was
made by a model that wrote none of the three, from the documents alone.

## Method

A recorder and a checker in JavaScript, kept outside the repository, use only the public JSON API. They have their own
event encoding, signing (OpenSSL), Merkle tree, account rules and day chain. BLS verification is the TypeScript
client's. The testbed supplies the liars and 1,500 background events a second.

A run has real processes, 3 s days and a replay window of 30,000. The recorder stores every request and reply with
monotonic times. It submits about 35 events a second: once, with retries, to three servers at once, and again much later.
A quarter have an expiry near an end of the window. It also reads every JSON endpoint of the log, and follows one stream
that moves to another server every 4 s.

Faults follow each other, on as many servers as `f` leaves beside the liars: SIGKILL, SIGTERM, five kills in a row, a
pause of 4 to 9 s, a wipe with a second kill during recovery, an old copy, three overwritten bytes, and a file system
that really fills, with a restart while it is full. Beyond `f` it pauses `f + 1` servers and kills all, also with wipes.

| Promise | Check of the record |
|---|---|
| P1 | Every receipt's entry, proof and root equal those recomputed from the final feed. About 150 a run verify offline. `rampart audit` passes on every honest home |
| P2 | All honest servers' whole feeds are identical. Every page, stream entry, proof, account and status root matches. One checkpoint for each commit index; no ID twice |
| P3 | Each entry's day; every day certificate; seeds and digests of the fetched proofs, and every fifth chain; no day provably shorter than 3 s |
| P4 | With at most `f` faulty, a healthy server answers saved or expired within 5 s |
| P5 | Headers equal the body's label. `current` and `staleness_ms` are true against all earlier replies, also for a request sent to a paused server. No position falls on an intact disk |
| P6 | An admitted event is saved or expires, unless its server restarts |
| P7 | Peak anonymous memory only. Runs of two minutes cannot show a bound |
| API | 404 and 410 are true at their label; a retry returns the first position; a refused event is absent; verdicts match a replay |
| Operations | A full disk halts; every server returns to `current` unaided; no honest server crashes or is named an equivocator |

The checker caught all five changes made to a record: a verdict, a lost entry, a stale `current`, a false 410 and short days.

## Runs

The machine was shared, with load averages of 100 to 370 on 32 cores, so latencies say little about speed.

| Servers | Liars | Entries | Days | Replies | p99, max (ms) | Peak MiB | Violations |
|---|---|---|---|---|---|---|---|
| 4 | none | 162,737 | 30 | 11,817 | 919, 1,849 | 95 | none (a) |
| 7 | 1 `equivocate` | 158,790 | 30 | 12,118 | 911, 1,317 | 74 | none (a) |
| 4 | 1 `fork-bomb` | 103,980 | 17 | 7,939 | 1,688, 1,847 | 93 | none (a) |
| 5 | none | 160,684 | 29 | 12,550 | 2,763, 4,474 | 107 | none |
| 10 | 2 `false-history`, `false-recovery`, `bad-shares`, `race-clock` | 157,548 | 29 | 11,266 | 1,995, 2,994 | 77 | none |
| 6 | 1 `censor`, `replay` | 98,180 | 15 | 10,050 | 603, 751 | 74 | one refusal (b) |
| 7 | 1 `drop-forwards`, `reveal-selectively`, `stall-history`, `future-vertices` | 104,552 | 28 | 7,840 | (c) | 156 | timing only (c) |
| After the fixes below: | | | | | | | |
| 4 | none | 144,841 | 28 | 12,943 | 447, 602 | 96 | one 503 from a healthy server, not traced |
| 7 | as in (c) | 139,402 | 27 | 13,686 | 1,251, 1,591 | 80 | none |
| 13 | 2 `mix` | 155,705 | 30 | 17,388 | 5,562, 6,004 | 78 | **P4**: 52 of 2,583 requests |
| 7, uplinks of 600 KB/s | as in (c) | 82,620 | 28 | 19,652 | 6,003, 20,004 | 50 | **P4**: 2,139 of 4,454; slow catch-up |

- (a) The disk never filled: the recorder left 4 MB, and the write-ahead log reuses its files. Later runs leave 100 KB
  and require a `halted` label.
- (b) One 429, 77 ms after the quorum returned, while the server still held the backlog of the pause. Left as it is.
- (c) Another job exhausted the machine's memory and froze it for 14 minutes, during a disk fault. Fifteen open requests
  timed out and that halt was not observed. Every safety check passed.
- A first run of 13 was void: two paused servers got SIGHUP, probably from job control. Each now has its own session.

## Findings

| Finding | Cause | Change |
|---|---|---|
| One liar could block every event of a client that listed it first, in both clients and `rampart submit`. Reproduced with a proxy and three honest servers | The client signed with that server's `suggested_expiry_position`. The honest servers then refused the event, and the liar stayed first | The expiry comes from the highest verified certificate. So does the default start of `tail` |
| A federation of one server started a second log from position 1 after a disk loss | Recovery needed zero reports | It needs at least one, so the server stays `catching_up` |
| After two of four disks were lost at once, commits never resumed, even after restarts. The manual promised a pause | Both resume above the round that the other two cannot complete | Documented, **not fixed**; see below |
| Exit code 3 promised that no server had taken the event | A liar can refuse an event and propose it | The manual says "no honest server" |

For the expiry, the median of the suggestions was the other option. It needs `2f + 1` replies, where certificates need
`f + 1` and cannot be too high at all. The cost is one request to each listed server and a BLS verification a signing.

More than `f` lost disks are outside the fault model. Resuming after a timeout would let servers sign a round twice
whenever the network is slow, so it was rejected. An override that operators agree on could work, and is not built.

## Open findings

No run broke P1, P2, P3 or P5. Two broke P4.

**Exactly `f` faults, with excluded equivocators.** Of 13 servers, two were excluded for equivocation, and two were paused
just after a third had recovered from an old copy. That third server stayed in rounds 620 to 623 for 4.5 s. The others made
6 rounds in 5 s, apparently by waiting for the stall timeout before building on the equivocators. Why the third lagged is
not traced; a fetch from the paused peers is the suspect. Keeping such rounds out of the round estimate was tried and not
kept: one run with it still had 17 violations and a maximum of 5.5 s, and one run each cannot separate the two.
The [second check](#the-stall-with-exactly-f-faults) found a cause and fixed it.

**Saturated uplinks.** With an uplink limit below the offered load, refusals are expected. But a restarted server also
caught up at only about 500 entries a second against about 1,000 live, and became `current` only after the load ended.
It was later [reproduced and fixed](catch-up.md#saturated-uplinks).

## The simulator's exemption for rollbacks

R2 counts as faulty "a rollback that no responder can show". The checker was more lenient in two ways. It decided at
the moment of the rollback, from whether `f + 1` servers were certain to show it, so it excused a server that ignored an
actual reply. And it then excused a double signature in any round, permanently. It now also requires that the round was
lost, and that none of the first `q - 1` responders was honest and showed a lost vertex. Leaving an excused double signer
out of the convergence check is right, since R2 makes it faulty. Seeds 0 to 5,999 pass under the stricter rule.

## A new user's path

Four operators founded a federation on four loopback addresses from the manual. The packed TypeScript client registered,
posted while its server was killed, and verified the receipt. A server that changed its address and lost its disk
rejoined unaided. Of about 250 generated variants of the genesis, descriptor, account, key, receipt, configuration, host
list and trace files, none was misread. `rampart run` before `genesis finish` now names that step.

# Second check

Another model repeated the check on the final code. It listed the promises and wrote its own recorder and checker before it
read the sections above.

## Method

The recorder uses only the JSON API and has its own signing, Merkle tree, account rules and day chain. It starts the
processes itself, with 4 s days, 30 ms rounds, `write_payload_once` on every second server, and a TCP proxy for partitions.
It sends 40 to 100 events a second to all servers, liars included: 2% with a wrong signature, 8% with a near expiry, and
10% to two servers at once. It polls each honest server's status every 150 ms, follows each one's stream, and moves one more
stream to a random server every 1.5 s.

| Promise | Check of the record |
|---|---|
| P1 | Every receipt's entry and root equal those recomputed from the final feed; 40 a run pass `rampart verify`. Late lookups and retries return the first position. `rampart audit` passes on every honest home |
| P2 | All feeds, streams and status roots agree; one checkpoint for each commit index; no ID twice; no gap in a stream |
| P3 | Each entry's and label's day; no day provably shorter than 4 s; two chains a run recomputed |
| P4 | With at most `f` faulty, a healthy server saves within 5 s. Nothing is saved while more than `f` are stopped or cut off |
| P5 | `current` and `staleness_ms` are true against all earlier replies; no position falls on an intact disk |
| P6 | Every valid event is saved or expires, with retries. No honest server is banned or named an equivocator |
| P7 | Peak anonymous memory only: at most 31 MiB, and 77 MiB with the background load |
| API | Verdicts match a replay. An event that an honest server called invalid or expired is absent |

The checker caught five changes to a record: a reordered feed, a moved receipt, a stale `current`, an ordered forgery and
short days. Data was on tmpfs except in the last three runs, and a kill keeps the page cache, so no run tests fsync.

## Runs

"Mixed" is a kill, a pause, a wipe with a second kill, and where there is a proxy a two-way and a one-way cut. "Outage" kills
all servers at once, four times. A run lasts 47 to 152 s. The runs after the fix use an `opt-level = 1` build.

| Servers | Liars | Faults | Entries | Days | p99, max (ms) | Violations |
|---|---|---|---|---|---|---|
| 4 | none | Mixed, halves, outage | 5,952 | 14 | 302, 369 | none |
| 13 | 2 `mix` | Old copy, then 2 paused | 5,420 | 15 | 545, 638 | none |
| 7 | 1 `forge-batches`, `false-history`, `false-recovery`, `race-clock` | Mixed | 3,832 | 11 | 584, 703 | none |
| 10 | 3 `forge-batches`, with `equivocate`, `replay`, `race-clock` | Outage | 3,575 | 10 | 1,139, 1,486 | none |
| 13 | 2 `mix` | Old copy, then 2 paused; 1,500 more events a second | 140,964 | 28 | 1,288, 2,212 | (a) |
| 6 | 1 `equivocate` | Halves, a pause beyond `f`, outage | 6,373 | 18 | (b) | (a), (b) |
| 13 | 2 `mix` | 2 wiped, then 2 paused | 5,227 | 22 | 395, 502 | none |
| After the fix below: | | | | | | |
| 13 | 2 `mix` | 2 wiped, then 2 paused | 5,307 | 23 | 342, 453 | none |
| 10 | 2: `drop-forwards`, `censor`, `bad-shares`; `batch-for-accomplices`, `flood`, `stall-history` | Mixed; uplinks of 2 MB/s | 4,287 | 11 | 820, 1,192 | none |
| 6 | 1 `equivocate` | Halves, a pause beyond `f`, outage | 4,550 | 9 | 726, 802 | none |
| 10 | 2: `equivocate`; `fork-bomb` | Old copy, then 1 paused | 5,654 | 15 | 765, 1,007 | none |
| 7 | as above | Mixed | 3,983 | 10 | 710, 855 | none |
| 4 | none | Mixed, halves, outage | 5,843 | 13 | 367, 495 | none |
| 10 | 3 forgers, as above | Outage | 3,509 | 9 | 386, 432 | none |
| 13 | 2 `mix` | Old copy, then 2 paused; 1,500 more events a second | 141,498 | 30 | 825, 1,123 | none |

- (a) A defect of the recorder: a day ended between its last read of the feed and its last lookups, so 41 receipts had a
  root one entry beyond the recorded feed. It now reads the feed again after the lookups.
- (b) Compilers starved the run, and froze the recorder itself for up to 8 s. 2,125 requests took more than 5 s, up to
  19 s. Two further runs of that period did not finish and were not checked.

## The stall with exactly `f` faults

Repeating the first check's faults on loopback showed nothing. A scripted simulation did: 13 servers, two excluded
equivocators, two wiped servers that become current, and then two paused ones. In each of 5 seeds an event took 1.6 to 2.9 s,
where the usual latency was 0.45 s.

The first check's suspect, a fetch from the paused peers, was not the cause here. A wiped server has lost its proofs of
equivocation. Peers sent a proof only to a server with a strong edge to the equivocator, and only once. So for 45 rounds the
wiped server fetched the equivocator's unreferenced chain, and then gave the whole chain weak edges in one vertex. Others
held different versions, and resolved them with round trips for each round of the chain. Every quorum needed that vertex.
The cost is proportional to the round trip, which explains why only a heavily loaded machine showed it on loopback.

| Option | Result |
|---|---|
| Proofs in the recovery reply | Rejected. The server is at round 0 then, and counts an exclusion from its own round |
| Every peer sends every proof | Rejected. With 133 equivocators that is about 35,000 messages for each restart at 400 servers |
| At the restarted server's first vertex, each peer sends each proof with probability `16 / n`, at most once in `gc_depth` rounds | Chosen |

| Slowest event | Before | After |
|---|---|---|
| Simulation, 13 servers | 1.6 to 2.9 s (5 seeds) | At most 0.50 s (8 seeds) |
| Simulation, 7 and 10 servers | 0.6 to 1.0 s | At most 0.50 s |
| 13 processes, 20 ms round trips, 50 ms rounds; three pairs of concurrent runs | 1.75, 1.95, 1.74 s (p99 1.46, 1.63, 1.56) | 0.77, 1.10, 0.72 s (p99 0.55, 0.63, 0.60) |

Those six runs had no violation. None of the runs before the fix reached 5 s, so it is likely but not shown that this was the
first check's stall. A server that misses a proof without restarting still learns it only through a strong edge. The fix is
not measured above 13 servers. The first check's finding on saturated uplinks was not retried in this check.

## Review of changed tests and rules

| Change | Judgement |
|---|---|
| The simulator's exemption for rollbacks | Stricter than before: it keeps the old condition and adds two. A vertex that was sent earlier may now be sent again without a report, which is no new signature |
| The script of `forks_that_fill_one_servers_budget` | Different, and not weaker as a test of convergence. It no longer asserts a stall at a full allowance. It requires 54 fetched forks in place of 24, progress in every round, and the same restart |
| `executed_commit_that_differs_from_the_download_halts` | Stricter: the old assertions, and a second case |
| The doubled round interval on one or two cores | It loosened five scenarios of 7 to 9 servers, whose freshness bound rose from 5 s to between 5.6 and 7.9 s on two cores. They now set 5 s, and pass on two cores. Scenarios there still run half as many rounds a second as before |
| Duplicate groups in the write-ahead log | It cannot hide a missing group, since distinct sequence numbers are counted. But of two *different* groups with one number it kept the first silently. That now reports a loss |
| Acknowledging without verification | Safe. The DAG counts an acknowledgement only for the version that the edge's hash resolves to, and only for the local first version, whose header names the batch by digest. Authors are counted once, so `f + 1` include an honest one, and the earliest honest one has verified. Forwarded events are always verified |

# Third check

A third model, which wrote none of the code before it, checked the code with short waves, share aggregators, writing ahead,
direct I/O and the new admission and relay rules. It listed the promises and wrote its checker before it read the sections above.

## Method

The recorder and checker are in Python, outside the repository, and follow `formats.md` and `api.md`. They share no code with the
product: BLS is arkworks and Ed25519 is libsodium. They use bulk frames, binary pages, JSON receipts, lookups and streams.

Each server has its own ext4 file system on a loop device. A power loss shuts that file system down without flushing its journal, so
unsynced writes are lost, and a full disk is a real `ENOSPC`. Most runs delay each fsync by up to 5 or 20 ms, and sometimes eight times that.
A TCP proxy carries every link. The seed draws 4 to 10 servers, up to `f` liars, the genesis parameters, 20 to 80 ms rounds, uplinks,
`write_payload_once` and wide-area delays. A run has 40 to 70 s of faults under 300 to 1,000 events a second. Seven runs add 12,000 a second
from the testbed.

| Faults | Kinds |
|---|---|
| One server, up to `f + 3` at once | Kill, power loss, crash loop, pause, full disk, isolation, one-way and partial cuts, resets, delay, slow uplink or downlink |
| One disk, at most `f` with the liars | Wipe, old copy, and flipped, zeroed, truncated or deleted files; often with a power loss during recovery |
| Federation | Power loss on all with `f` staying down; a split without a quorum; links redrawn several times a second; overload by bytes, count or duplicates |

| Promise | Check of the record |
|---|---|
| P1 | Every receipt, frame and page proves into its certificate, whose root is recomputed from the final feed. Up to 600 certificates a run are verified. `rampart audit` passes on one or two homes |
| P2 | All honest feeds are identical; one checkpoint for each commit index; no ID twice; expiry windows; no gap in a stream |
| P3 | Every day's certificate and whole chain; each entry's and label's day; no day provably shorter than 3 s |
| P4 | With at most `f` faulty and no overload, a healthy server saves an admitted event within 5 s. Nothing is saved during a split |
| P5 | `current` is true against all earlier replies; no position falls on an intact disk, also after a power loss; 404 is true at its label |
| P6 | A pending event is saved unless its server restarts; all servers become `current` unaided; no honest one exits, halts without cause or equivocates |
| P7 | Peak anonymous memory only: 319 MiB, with the background load |
| API | Verdicts and accounts match a replay; refused, expired and forged events are absent |

The checker caught six changes to a record: swapped, repeated and missing entries, a stale `current`, a false 410 and short days. With
`fdatasync` disabled it reported falling positions, so the power losses do drop data.

## Runs

The machine was shared, with load averages of 13 to 180, and more during the first row.

| Build | Runs | With liars | Faults | Power losses on all | Entries | Days | Slowest P4 event | Violations |
|---|---|---|---|---|---|---|---|---|
| An earlier one | 13 | 8 | 268 | 60 | 631,723 | 210 | 4.3 s | none |
| `0cf8a8a` | 69 | 42 | 1,010 | 151 | 5,575,347 | 1,294 | 2.0 s | Catch-up, 2 runs; (a) |
| The fix, without LTO | 17 | 12 | 158 | 8 | 565,149 | 294 | 1.1 s | none |
| `f21bd41` | 26 | 17 | 414 | 56 | 2,143,655 | 464 | 1.7 s | none |

- (a) A defect of the recorder in one more run: a liar proposed a queued event after the recorder had fixed the feed's length, and the
  stream showed it. The length now covers the stream.
- Healthy servers answered 429 to 3,194 events in the P4 periods, against 427,000 that they admitted. All were in six runs with an
  author budget of 16 KB in which clients had sent duplicates to a minority; the worst refused 12%. The restriction for duplicates
  was the cause; see "Waste that an author cannot avoid" in `flooding.md`.
- Four retries got 503 with a label at or above their position. The code reads the label after the lookup, which explains it. Later runs
  require that no earlier label covered the event, and passed.

## Catch-up on saturated uplinks

The first check's open finding is closed. With uplinks of 0.4 to 1 MB/s and twice the load that they carry, a server that was away for 12 s,
wiped or not, was `current` after 9 to 24 s in all 15 runs without flooders. One had the first check's liar.

Two `flood-within-rules` liars among 10 servers still broke it. They stopped proposing, so they had the full history budget, and requested the
whole log. Peers were served in turn, one reply each, and all waited until the shared budget had paid for the last reply. A liar's reply had 1 MiB
and the honest server's 37 KB. It downloaded about 90 KB/s from seven sources, also after the load had ended.

A reply now has at most twice the source's own range size, or 1/8 s of its serving rate if that is more, which changes nothing from 8 MB/s up.
The least recently served peer is first. `request_waits_for_one_short_reply` fails without either change; real processes ran only with both.

| 10 servers, 600 KB/s, 2 flooders | Before (2 runs) | After (6 runs) |
|---|---|---|
| Until `current` | Not after 70 s, with a growing gap, nor 40 s after the load | 12 to 18 s |
| p99 of admitted events | 12.3, 12.9 s | 3.9 to 8.7 s |

A limit from the range size alone failed `download_fills_a_narrow_link`, because a requester ranks a source lower after a short reply. That cost
remains where all sources have much slower uplinks than the requester: 23.6 s against 21.5 s, one run each. In one run the returned server was
`current` for only two thirds of the next 10 s. "History on a saturated uplink" in `flooding.md` has the cause of the remaining p99.

## Not checked

- More than 10 servers. So no coin came from a peer, which starts at 64 servers, and the fix is not measured with many flooders.
- P4 at 30,000 events a second, and a bound on memory over a long run.
- Torn sectors, packet loss, changed clocks, twin processes, and the clients and the founding ceremony.
- The prover's scheduling class under a long chain: the chains had 20,000 steps.
- Indirect decisions were at most a few percent of the slots, and no run was shown to reach a fallback wave.

# Check of release 0.2.0

A model that had written none of the code repeated the check after the redesign that followed commit 920c0be.

## Method

A new recorder and checker in JavaScript, outside the repository, follow `docs/formats.md` and share no code with the clients or the testbed.
They use the JSON and the binary API, with their own signing, Merkle proofs, account rules, day chain and BLS verification (`@noble/curves`).

A run has release builds on loopback, 50 ms rounds, 3 s days and a replay window of 60,000. It submits 600 to 2,500 events a second to all servers,
liars included. Some are forged, repeated, sent to two servers, or near an end of the window. It polls each honest status every 150 ms, reads the
log's other endpoints, and moves one stream between servers.

| Faults | Kinds |
|---|---|
| On as many servers as `f` leaves beside the liars | SIGKILL, SIGTERM, five kills in a row, a pause, a wipe, an old copy, an old or corrupt write-ahead log, a corrupt or truncated log or payload store, corrupt derived files, a two-way or one-way cut |
| Beyond `f` | All killed, also with lost disks; `f + 1` paused; a split in halves; all logs but one corrupt; all day proofs deleted |
| Resumes | After `f + 1` lost disks and after `q` old copies, twice a run; with an absent server, an abandoned attempt, or logs cut behind their last receipts |
| Upgrades | From the programs of 920c0be, killed under load, with `wave_length` 4 and 5; then one server returns on its old copy |

| Promise | Check of the record |
|---|---|
| P1 | Every receipt, placement, proof and root equals the one recomputed from the final feed, across epochs. One certificate in 25 is verified. `rampart audit` passes on up to four homes |
| P2 | All feeds, pages, streams and status roots agree; one checkpoint for each index; no ID twice; no invalid signature in the log |
| P3 | Each entry's and label's day; every day certificate, seed and digest, and every sixth chain; no day provably under 3 s; every honest server serves the proofs at the end |
| P4 | A healthy server answers within 5 s. Nothing is saved while `f + 1` are paused |
| P5 | `current` and `staleness_ms` are true against all earlier replies; no position falls on an intact disk; every other state has a cause |
| P6 | An admitted event is saved or expires, unless its server restarts. Every server is `current` 45 s after its fault. No honest one halts, exits or is named an equivocator |
| P7 | Peak anonymous memory only: at most 141 MiB |
| API | An event that only honest servers got, and refused, is absent; 404 and 410 are true at their label; verdicts and accounts match a replay |

The checker caught all ten changes made to a record: a forked feed, a moved receipt, a stale `current`, a saved event reported as refused, a false 410,
an ordered forgery, a verdict, short days, a certificate's signature and a lost admitted event.

## Runs

The first pass had 30 runs on commits 77497e9 and c5fb82f, with 4 to 13 servers, 288 faults and 1.56 million entries. Its only violation was the slow
catch-up below. Three more runs were void and repeated. In one a port was taken, and in two the recorder aborted when `sign` correctly refused a server whose
log was behind. The second pass ran on commit 4b90f37, on a shared machine, and had no violation:

| Servers | Liars | Schedule | Entries | p99, max (ms) |
|---|---|---|---|---|
| 4 | none | Random, with cuts | 42,863 | 302, 331 |
| 7 | none | Random, with cuts | 50,551 | 299, 376 |
| 7 | none | Upgrade with cut logs, then random | 23,187 | 301, 318 |
| 4 | none | Two resumes with cut logs and an absent server | 19,647 | 292, 316 |
| 7 | 1 `false-history`, `false-recovery` | Two resumes with old copies and abandoned attempts | 19,550 | 303, 317 |
| 10 | 3 `forge-batches`; `verification_load_percent` 1 | All killed, three times | 12,164 | 324, 345 |
| 13 | `equivocate`; `batch-for-quorum`, `no-shares` | Random | 35,501 | 297, 361 |
| 7 | 1 `equivocate-per-server`, `false-recovery` | Random | 31,463 | 296, 316 |
| 4 | none | One account sends 80 times its quota | 17,052 | 303, 336 |
| 7 | 1 `drop-retries`, `refuse-forwards-late` | Hot server, uplinks of 1 MB/s, a pause | 26,159 | 1,474, 2,463 |
| 7 | The same | The same, two kills and a wipe | 38,869 | 1,257, 1,486 |

The latencies are those of healthy servers outside the faults beyond `f`. The flooding account saved 1.34 MB in 28 s, where its burst and rate give 1.16 MB.

## Findings

| Finding | Change |
|---|---|
| 300 HTTP/2 connections of one client took over 6 GB | [Bounded](library-review.md#third-review-epochs-log-repair-and-the-apis-shares) |
| With a hot server and uplinks of 1 MB/s, a paused or wiped server was not `current` after 45 s, in five runs of seven. In one configuration 920c0be took 1.5 s. Where it was measured, the sources sent at their limit and gave history about 35 KB/s each, beside 22 repair requests a second from each peer | None here. After other changes, the two runs on 4b90f37 took 3.8 and 6.0 s. `docs/guarantees.md` names the case, because a higher load may still cause it |
| The manual had an old protocol version, no `epoch.json` in the backup, no step for a server that `sign` refuses, and no damaged payload store among a resume's lost disks | Corrected |

## Not checked

- More than 13 servers, P4 at full load, and memory over a long run.
- Power loss and fsync: a kill keeps the page cache. Full disks, packet loss, changed clocks and twin processes.
- A fork, and a resume that voids receipts.
- Forgers are banned at their first batch, so a run tests only a few forged batches after each restart.

# Second check of release 0.2.0

A model that had written none of the code checked the changes after `ff90539`, on commits `29756d3`, `275886e` and `56c5e08`.

## Method

A new recorder and checker in Python, outside the repository, follow `docs/formats.md` and use libsodium and arkworks. They have their own HTTP/1 client, which sends half of the requests
through the Unix socket and chunks or splits some. About 2% of the events have signatures that are valid only under ZIP-215, and 0.5% are invalid, among them pairs that cancel in a batch. The CPU has AVX-512.

Runs have 4 to 31 processes, 100 to 3,000 events a second, and usually a proxy on each link. The faults are kills, pauses, wipes, old copies, cuts, splits, outages, resumes, upgrades from the data of `920c0be` and
`ff90539`, and a *handover*: `f` servers return, and `f` others are killed at once. The checks are those of the previous section, without most of its disk damage. The checker caught all eight changes made to a record.

No checked run broke P1, P2, P3 or P5, and no signature got a wrong verdict. The README's demo and cluster commands worked from a fresh clone of `29756d3`. Of 35 HTTP/1 cases on each socket, none contradicted `docs/api.md`.

## Findings

| Finding | Evidence | Change |
|---|---|---|
| **P6.** The first batch after a pause could be larger than any later limit. If it expired, it was never proposed again, and its author built no batch until a restart | In four runs on `29756d3`, up to 5,020 admitted events were never saved. Three of them had 4 servers, uplinks of 1 MB/s, `gc_depth` 12 and handovers | Fixed in `636d899`. Four such runs then passed |
| **P4.** Rounds can stop for 15 s when liars start to equivocate. That is 16 stall timeouts, so V9's long stall probably ends it; the cause is not traced | On `56c5e08`, 3 of 19 starts with liar seed 83, and none of 8 with other seeds: 31 servers, 150 ms rounds, and 8 liars that alternate between `fork-bomb` and `wide-vertices,equivocate-per-server`. `275886e` and `ff90539` also had slow starts, but on an overloaded machine | **Open** |
| A returned server only keeps pace with the log while clients offer four times the capacity and two of 10 servers flood. Its label stays true | Not `current` after 60 s in 4 of 4 runs, and in 3 of 3 on `ff90539`. Without the flood it took 11 to 30 s | `docs/policy.md` names the case |

With the real limit on exposure, no sampled write-ahead log held an attestation record. So five runs used a build with `twin_limit_percent` 0, whose logs held hundreds. They passed the safety checks across restarts and
resumes. Four missed P4: with equivocators, the pauses between commits grew from 3 s to 10 s. Three overload runs also missed P4, by up to 4.6 s, at a load average of about 200; similar runs on a quieter machine met it.

## Not checked

- More than 31 servers, P4 at full load, power loss, full or damaged disks, and forks.
- A bound on memory. In six minutes beside `fork-bomb` and `flood`, the peak rose from 168 to 190 MiB while the log grew.
