# Servers that stayed behind

## Problem

At `ff90539`, `saturated-uplinks.toml` failed, seven of 200,000 simulator seeds had a server that never caught up, and eight of 400 real servers fell behind at 60,000 events/s and stayed there.
The suspects were the reply limiter, the priority of the classes and the first chunks. The traces showed three other causes.

| Case | Evidence | Cause |
|---|---|---|
| Saturated uplinks | The lag fell to 48 commits in 20 s. Then the link stayed at 600 KB/s, of which the download got 200 to 470, and the lag moved between 32 and 77 | Peers resumed their batches once the DAG was within reach. The server dropped them and downloaded the same events |
| 60,000 events/s | Within 12 s, requests rose from 25 to 2,800 a second and the received bytes from 13 to 25 MB/s. The DAG was 5 to 20 rounds behind, execution stopped, and the download got 0.2 MB/s for 20 s | A congestion collapse: late data caused retries, and their duplicates made more data late. All four servers of a machine began together, so a short disturbance of its link probably started it |
| The seeds | No timeouts, and 50 to 98% of the log's rate | Four requests to a source in each round trip, with chunks of 256 B or 2 KiB. These networks have no limit on bytes, so the reply limiter played no part |

Two more observations had other causes. Four servers lagged before a return because their machine lost 39 to 67% of its CPU time to other tenants. Six generators never finished after a restart while all servers
were level and idle; their readers could fail over to a remote server and never came back. That is inferred from the code and from connection counts, because those generators logged nothing.

The model had never shown the collapse, because its downlink was an unlimited FIFO queue: everything is equally late, so nothing appears missing. With a buffer of 200 ms and
retransmission timeouts (`--downlink-buffer-ms`), 2 s at a fifth of the rate gave the real signature, and no recovery in 25 s.

## Changes

| Change | Gain | Cost |
|---|---|---|
| The download follows with paused batches, or has a fixed target. Live vertices are kept up to `2 gc_depth` above the floor | Saturated uplinks at 600 KB/s: `current` after 25 s, in two runs; before, not after 90 s | Alone it made a quarter's return worse, 18.5 to 32.5 s: retries for vertices starved the download at its sources |
| A download counts as congestion | That return: 16.5 s | |
| The meter of the downlink | See below | |
| A paused peer gets its batches' bytes as replies | Saturated uplinks: 20 s, measured together with the two changes above. Without it, `2f` sources supply `2/3 L` to a log that can grow by `0.63 L` | None in bytes |
| The newest vertices are kept during the download; the pause survives a reply with an own vertex | 31 servers, 60 s absent: 33.5 to 31 s. The download alone takes 27.5 s | The signatures were verified anyway |
| Following starts at a lag of `gc_depth / 2` | 22 servers, 4 s at a fifth of the rate: a peak of 8 s instead of 11 with a start at `gc_depth`. With a start at `2 gc_depth`, a milder fault at 31 servers reached 27 s | The server proposes nothing from that lag on |
| Following ends only once the lag stops falling | 13 servers at 60% of the link, six runs: one stayed 6 s behind and one needed 52 s without it | Returns take 3 to 4 s longer at that load, 36 s instead of 33. In a lossy model the lag still rises again by up to 3 s when batches resume |
| Chunks below 16 KiB grow while the target rises | All seven seeds | Real servers have at least 32 KiB |

Together, `saturated-uplinks.toml` passed 10 of 10 runs at 600 KB/s, two of them on 2 cores, with the server `current` after 18 to 19 s.
In the model with 61 servers, 12 of them absent for 30 s: the last was `current` after 14.3 to 15.0 s under `mix`, `equivocate`, `reveal-selectively` and `withhold-from-some`, against 18.0 to 19.8 s at `ff90539`.
100,000 simulator seeds from 41,000,000 had no stall and no violation at `3cba1a6`.

### The meter

    rampart-testbed simulate-wide-area --servers 31 --uplink-mbit 15.5 --round-interval-ms 200 --rate 4650 --seconds 10 \
        --slow-downlink-percent 20 --slow-downlink-seconds 2 --downlink-buffer-ms 200

The attack is `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` at half that rate. Figures are seconds, for two or three seeds.

| Variant | p50 | p99 | p99.9 of the attack |
|---|---|---|---|
| No meter | 4.3, 4.4 | 5.6, 6.5, still growing | 3.1, 2.7, 2.6 |
| Burst of 0.25 s, requests in proportion to the balance | 3.1, 3.2 | 4.5, 4.5 | |
| Burst of 0.1 s, in proportion | 2.0, 1.6 | 4.2, 4.0 | 3.2, 3.1, 2.7 |
| Burst of 0.1 s, `n / 4` requests, 1 s longer | 1.8, 1.6 | 3.9, 3.7 | 3.5, 3.6 |
| The same, 0.5 s longer. Chosen | 1.9, 1.6 | 4.2, 4.0 | 3.2, 2.7, 2.7 |

Rejected on paper, because faulty servers control the signal: timeouts from the latency of replies, a budget of retries that timely replies refill, and all received bytes.
"Most authors are late" is safe, but a collapse can persist below that threshold.

## What failed

- The first version of following dropped the fetches of all ordered batches, also above its last target. Commits stopped when a quorum needed that server. 4,000 seeds passed, and seed 180 found it two commits later.
- Growing small chunks with the window did nothing if replies took longer than the measured round trip suggests. Growing them with each reply changed what the ledger's tests cover.

## Not built: execution from a certificate and a list of batches

It helps a server that has the batches and lacks the DAG. No trace showed one. In the collapse the DAG was 10 rounds behind and execution 75, for want of batches. The machine that set the p99 without faults
was on average 0.4 to 0.7 rounds behind in its DAG, while a certificate comes about two rounds after its commit. It would also need an executor that can roll back a false list.

## Not reached: 5 s with a downlink at half its rate

In that test the slow server receives no duplicates. The flooders' own batches and forwards fill about three quarters of its link, the model's downlink has no back-pressure, and every batch waits for its acknowledgement.

| Variant, two seeds | p99 in seconds | Refused |
|---|---|---|
| As built | 5.9, 6.4 | 12, 18% |
| Relays refuse unreserved forwards while acknowledgements take over three rounds | 5.9, 5.8 | 4, 10% |
| Relays accept no forward | 5.2, 5.4 | 12, 18% |
| Half the target delay of acknowledgements, also in slow rounds | 4.7, 3.5 | 48, 47% |

Only the last meets 5 s, and it would refuse events under every attack that slows rounds. The test keeps its limit of 8 s.
