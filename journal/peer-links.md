# Peer links

## Problem

Each round a server sends one envelope to every peer and receives one from each: 2,700 messages a
second in each direction at 400 servers. The bytes are cheap. System calls and thread wake-ups are
not: plain TCP costs about 12 µs for a message out and a message in, which is 5 ms a round.

## Who owns the sockets

**A Tokio task for each link, over `tokio-rustls`.** Rejected on reading the source, not built.
rustls reads at most 4 KiB with each system call, so a 12 KB batch takes three or four. The
scheduler decides the order of writes, and every arrival wakes the thread.

**One thread with `mio`** (chosen). Handshakes stay on Tokio, where timeouts and DNS are easy, and
the finished rustls connection moves to the link thread. That thread reads into one shared buffer,
treats a short read as "drained", and writes to the farthest peers first. It costs one more thread
and keeps API load away from consensus traffic.

`strace -c` on that thread for 4 s at 100 servers showed 1,750 `writev`, 1,654 `recvfrom` and 171
`epoll_wait` calls, for about 17 rounds of 99 peers. The profile is flat: 63% in the kernel, and no
user function above 2%.

## Coalescing

After a pass the thread sleeps for `round_interval / 24` on its command queue, not on the sockets.
Outgoing messages still wake it at once, and arrivals wake nobody. Below 24 servers there is no sleep.

64 processes, 150 ms rounds, development build, three alternating runs. The 32-core machine had a
load average of 100 to 150 from other work, which inflates all times and batches arrivals by itself.

| For each round and server | Coalescing | None |
|---|---|---|
| Link thread CPU, ms | 3.55, 3.72, 3.99 | 4.73, 4.66, 4.95 |
| Link thread wake-ups | 14, 16, 19 | 25, 30, 26 |
| Consensus thread CPU, ms | 10.35, 10.34, 10.68 | 11.43, 10.91, 11.54 |
| Consensus thread wake-ups | 18, 21, 23 | 30, 33, 27 |

Both reached round 52 or 53 in the same time. The price is a delay of up to 1/24 of a round for each
message.

## One write for a vertex and its batch

On 400 virtual machines at peak load, a server made about 700 writes a round, against a floor of 399. The
packets took 75% of a core in the kernel and the tunnel, and all of the server's own threads about as much.
A batch joined its vertex only if the whole broadcast fitted a burst of 25 ms, which is 1.3 KB a peer. Most
batches are larger, because relays carry the hot servers' events.

| Option | Result |
|---|---|
| A larger burst, farthest peers first | Not built. Every sender would fill the farthest site's downlinks at the same time, which [wide-area.md](wide-area.md) had ruled out |
| Fewer and fuller relay batches | Not built. It halves the batches at best, and events wait longer for a relay |
| Piggybacking TCP's acknowledgements | Not built. Linux delays one by at most the round trip or 40 ms, and no socket option raises that |
| **The vertex waits for its paced batch where it has slack** | Chosen |

A round ends with the arrivals at distant peers, so a vertex to a peer 10 ms away can leave 90 ms late.
`BroadcastPlan` serves the peers by deadline, and a peer whose deadline cannot be met gets the vertex alone and
at once. On loopback no peer has slack, so nothing changes.

Modelled with the same planner, seeds 1 to 3: `simulate-wide-area --servers 61 --uplink-mbit 30 --seconds 6
--round-interval-ms 200 --poll-delay-ms 10`, which has the batch sizes of 400 servers. Writes count the proposals
with a batch that met no backlog, and the old figure is the old rule applied to them.

| Load | Writes a peer: before; after | p50 before; after, ms | p99 before; after, ms |
|---|---|---|---|
| `--rate 4500` (peak) | 1.74 to 1.77; 1.22 to 1.28 | 1243, 1259, 1222; 1264, 1276, 1237 | 1594, 1597, 1509; 1614, 1611, 1513 |
| A third crashed | 1.74 to 1.78; 1.21 to 1.28 | 1508, 1474, 1500; 1510, 1513, 1485 | 1890, 1924, 1898; 1874, 1901, 1851 |
| `mix` | 1.89 to 1.91; 1.33 to 1.34 | 1432, 1433, 1292; 1502, 1436, 1319 | 1855, 2106, 1700; 1946, 2085, 2277 |
| Twice the peak | 1.96 to 1.98; 1.41 to 1.49 | 1329, 1353, 1333; 1361, 1369, 1347 | 1828, 1856, 1805; 1920, 1835, 1797 |

So about 200 writes a round cost about 20 ms. The model has no CPU limit and therefore shows only the cost.
Runs of `mix` are chaotic: other small changes moved the p99 of one seed by up to 600 ms in either direction.

## Round trips

Echoing a timestamp with its holding time, as TCP does, would let every probe ride in another write.
But a liar could overstate the holding time, appear nearest, and attract all repair requests. So a
ping carries a random nonce and the pong leaves at once: a peer can only appear farther. Pings ride
in other writes every 30 rounds,
and from 24 servers every 120 once a link has four samples, so pongs add under 1% to the messages.
A sample far above the minimum causes an [early ping](bugs/core7-01-late-report-of-a-longer-round-trip.md).

## Connecting

Either end dials, so a restarted server does not wait for the backoff of its peers. Of two
connections, both ends keep the one whose hello from the lower index has the higher sequence number.
A new process always replaces a link, because a host without power sends no FIN. With two processes
on one key, the links alternate between them at the dial backoff. In a test with 4 servers the
honest ones kept their round rate and named the double signer within a second.

A fixed limit on concurrent dials is either too low for a wide-area restart (400 peers, three round
trips each) or too high for 400 processes on one machine. Dials are spaced by a 1 ms timer instead,
which fires late exactly when the process is short of CPU. With 400 processes at a load average of
about 500, the two servers that were traced had a quorum of links 7 and 12 s after their start, made
422 connections for 399 peers, and had no handshake time out. A restart reached a quorum of links in 2 s.

Silence is counted in timer checks and not in seconds, so a process that was itself stalled closes
no link.

## Fairness

A fixed rate for each peer cannot work: repair and catch-up need thousands of messages a second from
one peer, and `f` flooders at that rate fill a core. So each peer has a guarantee of 16 messages a
round, and all compete in turn for a surplus of 30,000 a second. Queued bytes follow the same
pattern in both directions.

The first version had one shared limit for outgoing queues. By arithmetic, 333 frozen peers reach it
within seconds, and a peer that catches up would then get one chunk at a time. Queues whose oldest
message has waited a second now share only half of the limit.

## Not adopted

BBR. The test machine's kernel has no `netem`, so it could not be compared under loss and delay.
Links use the system's congestion control.

A low priority for log maintenance. It holds a lock that the ledger can wait for, so on a busy core
it would stall commits.
