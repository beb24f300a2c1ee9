# Reno only for lossy connections

## Problem

Every socket used Reno (U1), because BBR keeps a flooder's full downlink at a high loss rate. Its cost for honest connections had only been calculated.

## Measurements

Forty real TCP connections for each algorithm, over an emulated link with 0.1% loss, a round trip of 290 ms and an MTU of 1,500. Each sent a vertex and a batch of 3.5 KB
every 200 ms for 70 s, then two batches of 32 KB, and then 12 KB every 330 ms. Delays are in ms beyond the link's, as median / p90, from one run. The download was limited to 1 MB/s.

| Algorithm | Batch of 3.5 KB | Of 32 KB | Vertex behind it | Batch of 12 KB | Download, KB/s |
|---|---|---|---|---|---|
| Reno | 1 / 2 | 581 / 732 | 0 / 213 | 1 / 256 | 86 to 164 |
| CUBIC | 1 / 2 | 291 / 581 | 0 / 12 | 1 / 5 | 206 to 894 |
| BBR | 16 / 17 | 219 / 296 | 0 / 1 | 33 / 35 | 843 to 932 |

So Reno does limit bursts and downloads. With an MTU of 60,000, which the runs of 400 servers have, the three do not differ.

`benchmarks/liars.py --servers 16 --seconds 14` on BBR hosts, p99 in s of three runs. The first two columns alternated, and the third ran afterwards and has U7 too.

| Liars | Always Reno | Never | Only if lossy (kept) |
|---|---|---|---|
| None, at 1.5 times the peak load | 1.9, 1.8, 1.7 | 1.8, 1.7, 1.7 | |
| `flood-within-rules` | 3.0, 2.4, 3.0 | 2.9, 2.6, 2.7 | 2.7, 2.4, 2.5 |
| That with `batch-for-quorum,delay-acks,request-large-batches` | 2.6, 3.1, 2.2 | 2.7, 2.8, 2.8 | |
| `flood,flood-forwards`, three times the uplink and half of the downlink | 3.6, 4.1, 3.9 | 4.4, 7.9, 11.3 | 4.4, 4.0, 4.0 |

Without Reno, the last attack lost 30% of the packets on the liars' downlinks instead of 7%, and up to 23% of the events were refused.

## Decision

A socket uses Reno for a minute once it has retransmitted 16 KiB beyond 2% of its bytes. That keeps most of the gain under floods, and costs other connections nothing.

## Open

The testbed's liars run the same rule, and real ones choose their own algorithm. The runs do not separate the honest servers' BBR from the liars', which lost 4% on the honest downlinks.
