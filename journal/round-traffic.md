# The bytes and writes of a round

With [three intervals](round-intervals.md), vertices were still a quarter of what one of 400 servers sends at 5,000 events/s. At peak a real one had 443 B, and a round took 450 to 750 writes for 399 peers.
[The manual](../docs/pacing.md) has the resulting rules. *Modelled* figures come from `simulate-wide-area`, one run each unless stated. *Measured* ones come from `benchmarks/rounds.py` on a shared 32-core machine.

## Compact vertices

| Modelled, 400 servers | Vertex | Sent | With 180 B of headers a write | p99 |
|---|---|---|---|---|
| 5,000 events/s, canonical | 309 B | 1.50 MB/s | 1.75 MB/s | 2.27 s |
| 5,000 events/s, compact | 172 B | 1.34 MB/s | 1.59 MB/s | 2.25 s |
| 30,000 events/s with bursts, compact | 272 B | 7.54 MB/s | 8.03 MB/s | 1.72 s |

Of the 137 B, the coin share saves 48 and the batch header up to 26 on average (calculated). The sets and the integers save the rest.

| Option | Result |
|---|---|
| State for each link: no author, and a round delta | About 4 B. The encoding would differ for each peer, and replies could not use it. Rejected |
| The receiver decompresses the coin share to restore the canonical bytes | A square root for each vertex: about 7 ms a round at 400 servers, beside 17 ms for all of consensus (calculated). Rejected |
| The author signs the compressed point, followed by zeros | Chosen. Only a server that combines the coin takes `f + 1` square roots, and stored vertices stay valid. In the model 12% combine. On one overloaded machine the square roots were about 3% of the samples |
| A vertex and its batch as one message from the proposer on | The vertex would wait behind earlier batches, or the batch would bypass the pacer. The writer joins them instead, when both are in one write |
| Quotients and remainders of the Rice code in two runs, read by the word | 1.20 instead of 1.66 µs a vertex, for 5 B more (measured on random sets). That is 0.001 core. Rejected |

The scaled scenarios of the test suite count canonical vertices. Those of 13 to 61 servers are about as large as compact ones of 400, and their seeds are sensitive to every byte.

## Writes

A batch shares its vertex's write only if that delays a distant peer by at most 10 ms. Modelled at the scaled peak, with 100 servers and two seeds:

| Always one write up to | Writes a second, for 495 vertices | p50, ms | p99, ms |
|---|---|---|---|
| Never | 902, 897 | 1,237, 1,232 | 1,626, 1,643 |
| 4.5 KB | 869, 865 | 1,234, 1,229 | 1,633, 1,610 |
| 8.5 KB | 819, 821 | 1,247, 1,236 | 1,628, 1,634 |

We first chose 8 KiB from 64 peers on, and removed it again. It saved 9% of the writes, but wide twins among 100 modelled servers then caused 6,256 repair requests with one of seven seeds, above the test's limit of 6,000.
The remaining writes of a round are 12 shares, 12 aggregates, about 20 version checks, 4 coins and 3 pongs at any size from 100 on. None of them can wait for the next vertex without delaying a commit or a proof.

With that rule, 400 processes on one machine sent 1.07 and 1.21 messages, in 1.11 and 1.31 writes, for each peer and round (measured at 2,000 events/s). A vertex with its batch counts as one message.

Under light load the links were read every twelfth of the shortest interval, up to 100 times a round among 31 servers. They now follow the light interval.
The network thread took 2.4, 3.3 and 3.0 ms a round before, and 2.5, 2.2 and 2.1 ms after, at a load average of about 200. That is within the noise.

## What a round costs now

One profile of 16 of those 400 processes, at a load average of 300. A server took 47 ms a round, 17 in consensus and 15 in the links.

| Part | Share | Limit |
|---|---|---|
| TCP in the kernel | 14%, or 6.7 ms | 5 ms for one write and one read a peer |
| TLS; the uplink scheduler; decoding and hashing | 3%; 2%; 3% | |
| Wake-ups of those two threads | 5% | |
| BLS | 13%, or 6.3 ms | 4.2 ms. The rest combines coins that arrive after the quorum |
| Vertex signatures and edge hashes | 6% | |
| Other functions of consensus | 11%, none above 1% | |
| Reading the retransmission counters | 1% | A bound in bytes instead of time would remove it |

No single part is left whose removal would gain a tenth. Those runs had rounds of 1.0 and 1.2 s, a p99 of 13 s and about half of their events refused. Other programs used most of the machine, so they do not show its limit.

## Timed forwards

The slowest 2% of the events wait 1.6 to 1.9 rounds for their vertex. An origin forwards its oldest events once two thirds of a round's rate wait, which is often too late for the relay's next vertex.
A prototype kept a round's rate of the oldest events for the own batch during the last part of a round, and forwarded only newer ones. Modelled with 100 servers and two seeds:

| That part | p99 at the scaled peak, ms | p99 at a sixth of it, ms |
|---|---|---|
| None | 1,626, 1,643 | 2,140, 2,160 |
| 100 ms | 1,575, 1,569 | |
| 150 ms | 1,566, 1,541 | 2,061, 2,030 |

It gains 0.06 to 0.13 s, and 0.09 s in the mean. That is below the 0.1 s that we had set for another rule in the forwarder, so it is not in the program.
