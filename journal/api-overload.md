# More submissions than the API can take

## Problem

A four-core server saved 20,000 single JSON submissions a second. Offered 100,000, it saved almost none, while three cores idled (overload-01).
Under an overload of bulk requests it kept its rate, but refused 117 of 160 submissions of a second client.

## Method

An open-loop generator that checks every receipt, beside a second client with 20 submissions a second from the same address. It is a copy of the tester's generator,
with other ports and options for invalid events, duplicates and the Unix socket. One server with 50 ms rounds, on a 32-core EPYC VM with AVX-512.
Other jobs kept the load average at 14 to 37 and shared the server's cores, so CPU times are more reliable than rates. Latencies include the generator's own queue
of up to 100,000 HTTP/2 requests. Over HTTP/1.1 it skips what exceeds 18,000 open requests.

## Causes

1. The dispatcher received before it started a job, and Tokio lets a task receive 128 messages in a turn of the event loop. The API thread took 0.99 core, and the workers under 0.01.
2. An HTTP/2 connection read thousands of requests in one turn. Admitted requests needed several such turns, and held the share of writes meanwhile.
3. A full fair queue searched all connections for each refusal: 5% of the profile over HTTP/1.1.
4. An overloaded consensus refused every sender alike, and a free HTTP/1 connection went to whoever retried first.

## Changes

| Change | Its own gain |
|---|---|
| A due job precedes receiving. Connections have their own threads, on which due replies precede reading. An HTTP/2 connection reads 128 requests in a poll | Measured only together, below |
| Light senders have a reserve | In an overload of bulk requests the second client saves 160 of 160, against 43 with one server and 60 with four |
| HTTP/1 submissions wait in order for a connection | Not isolated. Below, the second client's refusals at `9514d56` were for that limit |
| `h2` without `hyper`, refusals without a task, and one write for many replies | Together with the threads: at 7,500 a second on two cores, 89, 86 and 87 µs for an event, against 93, 95 and 94 |
| The rest of a refused body is read | `h2` no longer closes a connection for short frames that arrive after a refusal (library-01) |

## Results

Four cores, 100,000 offered a second for 6 s, alternating:

| | `9514d56` | After |
|---|---|---|
| HTTP/2: saved a second | 950, 638, 506 | 47,690, 52,169, 55,983 |
| p99, s | 6.4, 4.9, 6.5 | 3.5, 3.3, 2.2 |
| Second client's p99, s | 6.2, 3.6, 6.3 | 0.41, 0.32, 0.35 |
| HTTP/1.1: saved a second | 5,546, 9,708, 6,212 | 32,414, 33,195, 42,395 |
| p99, s | 3.7, 3.1, 3.3 | 1.1, 1.5, 1.0 |
| Second client's saved events, of 120 | 42, 63, 41 | 120, 120, 120 |

Two cores, at about five times the capacity, one run each. The second client saved all its events in each.

| Form | Saved a second | p99, s | API thread, µs an event |
|---|---|---|---|
| HTTP/1.1, closed loop of 9,000, for comparison | 22,355 | 0.5 | 30 |
| HTTP/1.1 | 28,185 | 1.1 | 30 |
| Unix socket | 33,558 | 0.7 | 27 |
| Behind nginx, 13,000 connections | 22,380 | 1.1 | 39 |
| Bulk of 1,000; of 10. Consensus is the limit | 63,284; 62,644 | 3.1; 2.4 | 3; 11 |

Beside floods of invalid or duplicate events, single or bulk, the second client's p99 was 0.3 to 0.9 s.

## How much to refuse

A refusal over HTTP/2 costs 7 to 9 µs of the 30 that a saved event takes on the API thread. So where that thread is the limit, it cannot both refuse four fifths
of the requests and keep 80% of its capacity. Two cores, 150,000 offered a second:

| Refused of a backlogged connection | API thread, µs a saved event | Capacity, by that time | Saved a second | p99, s |
|---|---|---|---|---|
| None | 30.4, 29.7, 28.4, 30.9, 29.3 | 100% | 28,000 to 33,000 | 3.5 to 3.9 |
| 1 in 3, with 429. **Used** | 33.8, 36.6, 33.3 | 81 to 89% | 23,391, 26,213, 26,314 | 2.8 to 3.2 |
| 1 in 2, with 429 | 38.3, 38.7 | 77% | 22,292, 23,816 | 2.5 to 2.7 |
| 4 in 5, with 429 | 53.9, 53.8 | 55% | 16,461, 16,427 | 1.7 to 2.2 |
| 2 in 3, with `REFUSED_STREAM` | 38.9, 39.9 | 75% | 22,540, 22,759 | 2.0 to 2.2 |
| 4 in 5, with `REFUSED_STREAM` | 49.4, 49.7 | 60% | 18,563, 18,492 | 1.8 to 1.9 |

A reset has no label and no `Retry-After`, and saves little.

## Beyond the limit on connections

An independent test, by a model, found two ways in which answered connections kept the spare sockets. A closed one waited up to 250 ms for its client's close,
which takes a round trip. A persistent one stayed for 1 s if no other socket was waiting at the moment of its reply. Now a reply closes its socket at once while a spare one is in use,
unless input is unread. The cost: a request that is pipelined at that moment resets the connection, so its client may lose the previous reply.

Two cores, 6 s, up to 18,000 open requests, three alternating runs at load averages of 23 to 63. Closed loops saved 2,132 a second at a limit of 500, and 6,679 at 2,000.

| Limit, and offered a second | Saved a second, before | After | p99 in s, before | After |
|---|---|---|---|---|
| 500 and 8,500. Clients close 100 ms late | 1,671, 1,667, 1,685 | 2,160, 2,159, 2,148 | 13.2, 13.4, 12.9 | 0.26, 0.22, 0.22 |
| 500 and 8,500. Clients keep each connection idle after one request | 1,804, 1,597, 1,718 | 1,861, 2,172, 2,142 | 8.0, 11.6, 10.0 | 3.1, 1.8, 2.0 |
| 2,000 and 33,000 | 6,266, 6,604, 5,503 | 5,104, 5,369, 5,584 | 6.0, 4.3, 8.0 | 8.2, 8.1, 8.3 |

The immediate close alone gave a p99 of 0.24 s in the first row, and of 19.7 s in the second. The last row is worse than before: the accept queue overflows in both versions,
and the rate includes the wait for the last retransmitted SYN. Up to 0.6% of its requests now meet a closed connection. The generator reuses idle connections unchecked, which may explain that.

On 1,000 connections that pipeline 100 submissions with `wait_ms=0`, 26,110 a second were admitted. With 40 that wait for receipts, 4,711 were saved, with a p99 of 8.3 s,
because requests run one at a time. A second client's p99 was 0.25 s in both.

## Encoding replies

`serde_json` searches each string for escapes one byte at a time: 23% of the samples for JSON pages, and 2% for submissions. `sonic-rs` does it in vector lanes.
Audit paths no longer pass through the node numbering of `tlog_tiles`, which was about 3% of the samples for submissions. Both changes together, on two quiet Zen 3 vCPUs,
in three alternating runs, in µs:

| | Before | After |
|---|---|---|
| An entry of a JSON page of 1,000 | 1.44, 1.76, 1.50 | 1.49, 1.20, 1.30 |
| A JSON submission at 15,000 a second, HTTP/1.1 | 55, 58, 61 | 62, 60, 53 |
| The same over HTTP/2 | 58, 62, 63 | 62, 62, 59 |

Pages are about 13% cheaper, with overlapping ranges. For submissions the noise hides any gain. The API thread takes 29 to 36 µs of each, in a profile on another machine half of it in the kernel.

## What remains

- Where the API thread is the limit, the excess waits in the client, and a refusal takes over 2 s with 100,000 open requests. One run with four servers, 1 in 2 refused
  and a load average of 37 had a p99 of 6.1 s. Dropping frames before `h2` decodes them should be far cheaper, but needs a second copy of its HPACK and flow-control state. It was not built.
- HTTP/1 connections that arrive faster than the server can refuse them overflow the kernel's accept queue (overload-03).
- A JSON submission still costs 46 µs at 28,000 a second, of which 29 are on the API thread. No function there has over 5%.

## Wrong guesses

- A refusal without a task was expected to cost 3.5 µs. Decoding the request in `h2` and resetting it already takes 5.
- Letting every HTTP/1 submission wait for a connection refused nothing, so waiters kept the spare sockets. They are now refused once one of those is in use.
