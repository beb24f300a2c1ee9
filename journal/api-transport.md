# Submissions, receipts and streams over HTTP

## Problem

The busiest server takes 7,500 events/s on a 200 Mbit/s link, and each request stays open for the
whole commit latency. So thousands of requests are in flight, and each event needs a proof.

## Measurements

Four servers on loopback with their data on tmpfs, 100 ms rounds, 40 B bodies, open-loop load on one
server for 4 s, in a log of at most 670,000 entries. The 32-core machine was shared and had a load
average above 500, so the CPU figures are upper bounds. "API thread" omits signature checks and proofs,
which run on other threads. The rows of 2 events alternated, three runs each; the others are one run.

| Form | Events a request | Events/s | Reply bytes an event | API thread, µs an event | Connections | p99, ms |
|---|---|---|---|---|---|---|
| JSON, HTTP/2 | 1 | 7,500 | 2,172 | 59 | 1 | 1,056 |
| Bulk, HTTP/1.1 | 2 | 7,500 | 304 to 324 | 53 to 59 | 3,700 to 5,000 | 980 to 1,386 |
| Bulk, HTTP/2 | 2 | 7,500 | 316 to 329 | 40 to 50 | 1 | 925 to 936 |
| Bulk, HTTP/1.1 | 75 | 7,500 | 25 | 11 | 94 | 926 |
| Bulk, HTTP/2 | 75 | 7,500 | 25 | 12 | 1 | 861 |
| Bulk, HTTP/2 | 1,000 | 100,000 | 17 | 4 | 1 | 1,537 |

A first series had its data on a disk that other jobs were saturating. From its sixth run on, commits
took longer than the 10 s wait, and submissions got "unknown". The same series on tmpfs did not stall,
so the disk is the likely cause, but its fsync times were not recorded.

## Choices

**A multiproof and one certificate for each frame.** JSON receipts at 7,500/s are 130 Mbit/s, most of
the link. A request's events are nearly adjacent in the log, so their multiproof is about as long as one
audit path: 25 B an event, or 1.5 Mbit/s. Binary pages use the same proof, so a reader verifies the feed
instead of trusting its server. One client read and verified 476,000 entries/s.

**Frames, not one reply.** One reply would wait for the slowest event of its request. The cost is that
the status is 200 before the outcomes are known. To keep `Retry-After`, the reply starts only after the
checks, and a request whose events are all refused for overload gets a plain 429.

**Both HTTP versions on one port.** With thousands of small requests in flight, HTTP/2 needs one
connection in place of thousands and about a fifth less CPU. With large requests they are equal. The
client defaults to HTTP/1.1 for `http` URLs, because many proxies lack cleartext HTTP/2; the load
generator uses HTTP/2.

**Signatures are pooled by spacing jobs 2 ms apart.** Batch verification pays only from 8 signatures, and
single-event requests at 7,500/s rarely queue by themselves. The first request after a pause does not wait.
This gain was not measured separately.

**Look up, register, and look up again if the label moved.** Registering a waiter before the checks would
let a forged copy of an event look pending. Holding the table's lock across the lookup would put disk reads
under a lock that the API thread needs. "Expired" always comes from an index lookup, never from the block
scan alone: an event saved between its lookup and its registration would otherwise get a false 410.

**Streams read the log through a shared chunk cache.** A broadcast channel would need a second path for
history and a switch between the two, which is where other feeds have lost entries. With one path, 1,000
subscribers at 500 entries/s (1.2 GiB in 5 s) cost the API thread 0.85 s.

Other reads, on a log of 270,000 entries: a JSON page of 1,000 entries took 12 ms at p50, parsing included,
and the lookup of an old ID with its receipt 0.5 ms.

## Gaps to the rooflines

`benchmarks/interfaces.py --history-rate 100000` on machine A, in alternating runs. Other tenants took some of its CPU time.

| Interface | Change | `871e55b` | `d8a1da1` |
|---|---|---|---|
| Bulk request of 4,096 events, ms | Its signatures are divided among the workers | 281, 256, 275 | 228, 185, 204 |
| JSON page of 10,000 entries, ms | Hex in vector lanes; one allocation | 38, 43, 35 | 26, 29, 22 |
| 1,000 subscribers, cores of the API threads | One write in 40 ms, not one for each commit | 1.09, 1.11, 1.10 | 1.03, 0.99, 0.86 |
| The same, p99 delay after the first subscriber, ms | | 19, 20, 18 | 25, 21, 23 |
| `audit` of 1.07 million entries, s | Prefetching, vector hashing, certificates beside the replay | 3.1, 2.5, 2.3 | 3.1, 2.2, 2.1 |

- The guess that system calls dominate the streams was wrong: far fewer writes saved only a tenth. The rest is probably the copy of
  650 MB/s through loopback. The server's other 0.8 core is consensus, which runs about 190 rounds a second at that load.
- The audit's gain is within the noise. Its 1.07 million signatures alone take 0.7 s of 32 cores, and each of the thousands of
  certificates of such short rounds costs a pairing check.
- A single event takes 45 to 50 ms. Round intervals of 5, 2 and 1 ms gave 42, 52 and 41 ms on a shared machine, with at most 215
  rounds a second. So the pacer is not the limit. Each round has two BLS verifications and two fsyncs in sequence.
- An idle server takes 0.11 to 0.14 core, which is the same 6 ms a round at 20 rounds a second. That rate is a setting of
  development clusters; the default is 5. It was kept, because a server becomes `current` only after several idle rounds.

## The time of a refusal

`benchmarks/overload.py` now sends the busiest server a wrongly signed event every 20 ms, each on a new connection. It gets 429 while
the server refuses, and otherwise 400 after the signature check.

With 4 servers and both generators on 8 shared cores, a 429 took 6.1 s at p50 and a 400 took 8.3 s. Every submission waited in one
queue of up to 32 MiB for starved signature checks. Refusing in the request handler was rejected: a retry of a saved or pending event
must get its receipt, which needs an index lookup. So submissions that arrive under overload have a queue and threads of their own,
and a backlog of 500 ms counts as overload.

| Time of a 429 in ms, p50 / p99 | Before | After |
|---|---|---|
| 8 shared cores, one run each | 6,111 / 6,394 | 950 / 3,339 |
| Machine A, 7 servers (`871e55b`, `d8a1da1`) | 58 / 882; 375 / 1,328; 18 / 357 | 58 / 852; 545 / 1,445; 327 / 930 |

On machine A the change gains nothing, so the wait there has another cause, which is not traced. The suspect is the one API thread,
which also accepts the probe's connection. [refusal-time.md](refusal-time.md) traces it.
