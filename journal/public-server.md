# The cost of a request at a public server

## Problem

The busiest server gets 7,500 single JSON events and 15,000 point reads a second through nginx, beside 32 readers of history and 4 subscribers,
on two cores. At `920c0be` it reached its limit of 8,192 connections even without reads: 2,400 to 5,300 events were refused in 15 s, although the generator sent three quarters of that server's events elsewhere. With reads, subscribers got 1% of the feed.

## Method

`benchmarks/public_server.py writes all --seconds 15` (12 s in the first series), three runs of each variant, on 32-core AMD EPYC VMs **without AVX-512** and with a limit of
20,000 descriptors. Signature checks take 0.5 of the two cores there, and about 0.15 with AVX-512. The series ran on different hosts, so compare only within a row.
Four subscribers receive about 1.7 million entries in a run.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Read jobs and results move in batches | 65,000 to 107,000 of 166,000 reads failed | 29,000 to 49,000 | Yes |
| New receipts' proofs from memory; one tile and an interpolated search for a lookup | 29,000 to 49,000 failed | 13,000 to 16,000 | Yes |
| One allocation for a request's outcomes | 13,000 to 16,000 failed | 6,000 to 16,000: within the noise. With the two rows above, the API thread took 0.41 core for writes alone, from 0.56 (one run each) | Yes |
| A meter: one batch of 32 reads in each turn of the event loop | 19,000 to 56,000 of 210,000 failed | 154,000 to 160,000 | No: added in `d7c9d55`, removed in `080aefb` |
| An own HTTP/1 parser for whole requests, in front of hyper | API thread 0.46 core for writes alone | 0.43 (one run each) | No: 6% for a second parser of untrusted input |
| Threads of their own for streams, and live chunks of 256 KiB | Subscribers got 4 to 16% of the feed, 10 to 13 s late | 88% or more, at most 3.3 s late; under 1 s in the later series | Yes |
| History pauses for eight turns of the event loop | 1.7 to 2.1 million entries of history; p50 of reads 5.8 to 7.2 s | 0.19 to 0.31 million; 4.1 to 6.9 s | Yes |
| Two API threads on two cores | Reads' p50 4.1 to 6.9 s; 0, 0 and 1,689 events refused; 78 µs a request | 1.0 to 4.0 s; 3,392, 3,752 and 0 refused; 88 µs | No: it costs more, and refuses more writes |
| 32 socket events in a poll, in place of 1,024; point reads at normal priority | | No difference beyond the noise | No |

## Result of the first pass

| | Writes alone | With all readers |
|---|---|---|
| p50, ms | 1,016, 997, 1,013 | 1,134, 1,238, 1,148 |
| p99, ms | 1,260, 1,273, 1,272 | 1,752, 2,212, 1,835 |
| Refused of about 440,000, at all four servers | 0, 72, 0 | 0, 0, 1,689 |
| Failed point reads of about 212,000 | | 0, 153, 0 |
| p50 of point reads, s | | 4.1, 6.9, 4.1 |
| Largest lag of a subscriber, ms | | 266, 936, 425 |
| CPU time of the whole server for a request, µs | 140, 143, 132 | 79, 77, 77 |

The target is missed on this hardware. Reads slow the median write by 12 to 24% and the p99 by 39 to 74%, and the reads themselves fall behind. At two thirds of the load,
before the last change, no read failed and the median write was 3 to 18% slower.

The API thread is the limit. It gets about 0.75 core beside the other threads, and takes 56 µs for a write. Under the whole mix nearly 60% of its time is in the kernel, most of it in
writes to loopback and the wake-up of nginx. That alone is about 19 µs a request, so 30 µs needs HTTP/2 from the proxy, or many requests for each system call. In user space no function has over 4%:
with thousands of waiting connections, each one's state has left the CPU cache when its reply is due.

## Wrong guesses

- **The meter** was meant to keep a backlog of reads out of the run queue. But a turn admits up to 1,024 requests and delivered 32, so the rest were refused, and the refusals kept the API thread as busy as answers had.
- **A low priority does not shed history.** Its thread ran on the idle part of the second core, and its replies then took the saturated API thread.
- **The generator hid the load.** A burst of reads took all its descriptors. One failed submission then marked the server as down, and the probe that would clear the mark had no descriptor either.
  So in the series behind the first six rows and the last one, a large and varying part of the server's writes went elsewhere in the runs with readers. Those rows show directions only.

## The second pass

On a Zen 5 core the API thread took 33 µs a request: 14 in the kernel, and 19 spread over hyper, axum, tokio and the allocator. Nearly every hot
instruction was the first touch of some connection's state. So the aim was fewer cache lines for each connection, not a faster parser.

| Change | Measured | Kept |
|---|---|---|
| An own HTTP/1 loop and route table, with no buffer while a connection waits. Unlike the first attempt, it also removes the router and the header maps | Zen 3, over TCP, one run against three: API thread 0.36 core for writes alone, from 0.39 to 0.46; p50 of reads 0.56 s, from 2.7 to 5.0; 427 MiB, from 613 to 649 | Yes |
| A Unix socket for the proxy | The same host, two runs: 0.32 core; p50 of reads 0.06 and 0.45 s | Yes, as `api_socket_path` |
| A yield between building a reply and writing it, so that writes come together and wake nginx less often | Zen 5, busy host, two runs each: 28 and 32 µs, against 28 and 29 | No |
| A lookup's JSON is built on its read thread; upper Merkle levels keep more nodes in memory | Not measured alone. The first only moves about 1 µs off the API thread | Yes |
| The log evicts only the pages that have just aged, not its whole segment | Zen 5, busy host: 125 and 164 MB read from disk in a run, against 1,355; `log-sync` under 0.01 core, from 0.03 | Yes |

Two of three runs of the last row had reads of 3.7 s with an API thread at only 0.63 core. Other jobs shared its cores then; that cause is not proved.

What remains on the API thread is mostly the kernel. Waking nginx on another virtual CPU takes 5 to 9 µs a request. A receipt older than 100,000 entries
costs its thread about 40 µs more, for a frame of 32 KiB and the hashes of a tile. With signature checks, streams and consensus, 30 µs for the whole server is out of reach over HTTP/1.1.

At `8924577`, three runs on a quiet Zen 3 host:

| | Writes alone | With all readers |
|---|---|---|
| p50, ms | 975, 982, 974 | 1,071, 1,041, 1,027 |
| p99, ms | 1,236, 1,236, 1,229 | 1,913, 1,405, 1,427 |
| Refused events | 0, 0, 0 | 0, 0, 0 |
| Failed point reads of about 212,000 | | 2,795, 0, 0 |
| p50 of point reads, s | | 0.77, 0.45, 0.13 |
| CPU time of the whole server for a request, µs | 130, 132, 125 | 79, 80, 80 |

The two cores are 90% busy, and each burst queues the reads. Three runs of a slightly earlier commit on a slower host refused 1,581, 48 and 0 events, and had reads of 0.65 to 2.4 s.

### What went wrong

- **Coalescing the parts of a stream** polled for a further part before each write. That could start the load of a shared chunk, and a blocked write then
  suspended it for all subscribers. It was found by reading, and a part is now polled only after the previous write.
- **The generator collapsed on a host with six cores.** Beyond about 14,000 connections to one port, `connect` searched the source ports, which took 27 to 32% of
  seven cores. `multi_accept` in nginx changed nothing. The generator now spreads its connections over four ports.
- **Refusals without readers** were not the API's. All four servers refused in the first seconds of a load, for a verification backlog that did not exist.
- **In a new log, all history is live** for 5 s, so its readers are not shed. The benchmark runs the phase without readers first.
