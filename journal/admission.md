# Admission, forwarding and replies, tuned together

[A later change](admission-under-slow-rounds.md) replaced several of these rules.

## Problem

The mempool, the uplink scheduler and the static author rate were written separately. Together they refused 16 to 25% of the load under `flood-within-rules` in the
model. On 400 real servers `batch-for-quorum,flood-within-rules` had a p99 of 15 s with 40% refused, and later `flood,flood-forwards,bad-shares` 16 s with 55%.

## Method

Figures are predictions of the wide-area model with 200 ms rounds, unless they name real processes. Each row compares two builds that differ in that rule, on the
seeds given; rows were measured at different commits. The model is chaotic: an unrelated change moves a worst server's p99 by about 0.3 s.

- **13:** the cases of `tests/simulation/bandwidth.rs`, seeds 0 to 3. **19:** those of `partial_batches.rs`.
- **31:** `--servers 31 --uplink-mbit 15 --rate 2250 --burst-factor 2`, with attacks from round 33, seeds 0 and 1.

## Each rule's gain

| Rule | Case | Without | With | Cost |
|---|---|---|---|---|
| Writes of 4 KiB on slow links | 13, 3 Mbit/s, overload: requests | 2,975 | 1,073 | More writes below 90 Mbit/s |
| A batch holds 1.25 rounds of the uplink | The same | 1,073 | 600 | 5% fewer events admitted |
| A third of the queue in a stall | 13, last refusal after a partition | 4.5 s | 2.2 s | Refusals start earlier in a pause of over 1 s |
| Half of the queue under congestion | 31 servers, 200 Mbit/s, 2.4 times the CPU capacity: p99 | 5.9 s | 4.5 s | 7% fewer events admitted in 12 s |
| The local verification queue signals congestion (older rule) | The same | 6.8 s | 4.5 s | None found |
| Overdue forwards displace own events | 31, a step to five times the capacity: p99 | 10.7 s | 4.5 to 5.7 s | 0.4 to 0.7 s in a steady overload |
| No initial reservations, usage counts late, and an origin that ignores refusals is refused | 19, `batch-for-quorum,delay-acks,flood-within-rules`: refused of 12,500 | 2,700 to 3,000 | 0 on 10 of 12 seeds, at most 383 | Not separated; each part alone left 450 or more |
| Unreserved forwards fill 70%, not 60%, and a forwarding origin yields to no overdue forward | 13, established hot server: seeds of 12 with refusals | 3 | 0 | A longer uplink queue in a flood |
| Replies take a third of the uplink, and a small one counts as 2 KiB | 31, `flood-within-rules`: p99 | 2.8 s | 2.3 s | Returning servers: 16 s became 26 s, and 19 s once downloads used more sources |
| A holder keeps three batch requests of a peer, and spare requests are lazy | 31, `batch-for-quorum`: p99 | Collapse on one seed | 2.2 s | None found |
| No download while execution advances | 31, `batch-for-quorum,flood-within-rules,request-large-batches`: p99 | 15 s or more | 4.6 s | A stuck server downloads 1 s later |
| Ten more rounds for relays while own batches are late | 61 servers at 6% of a core: retries; p99 | 2,609; 7.7 s | 166; 6.6 s | A dropped forward then waits 2 s longer |
| Forwarding pauses while most forwards come back | 100 servers at 16% of a core: forwarded events; p99 | 259,000; 7.6 s | 194,000; 6.8 s | None found |
| A quarter of the rate for unreserved forwards in a flood, and a size limit | Real: 47,000 duplicates a second were ordered | | Unit tests only | The model has no read limit, and never showed that failure |
| Spare requests wait for own batches | 4 real processes at 600 KB/s: history sent by a source | 73 KB/s | 144 KB/s | None found |
| Three history requests for each source, not eight | The same: timeouts in 10 s | 58 | 0 | Three failed the test of pipelining, so the limit is four |
| The acknowledgement target follows slow rounds | Real: 430 ms rounds closed all windows, and 37% were refused | | No gain in the model, whose rounds reached 333 ms | 0.3 s in a shortage of CPU time |

## What failed

- **Reserved forwards always displace own events.** It fixed the surge, and tripled the refusals in a flood, because flooders had reservations from their first second.
- **Priority counted in messages.** One forward of the largest size exceeded the half that it was meant to take. A read limit also slowed the real flooders to just
  below the rate at which they are refused, so each got a forward in whenever a relay was backlogged, which kept it backlogged.
- **Explicit refusals without a limit.** They were charged as replies, and took a flooder's whole share. The flood tests passed for half an hour only because flooders got no reply.
- **A limit on replies alone** collapsed `batch-for-quorum` (p99 10 s): requests that had timed out were still answered.
- **Own batches with `3f` shares** halved the remaining refusals in a flood, but break the inequality of the author rate.
- **A longer timeout for history** in place of fewer requests removed the duplicates only at four periods, and then stalling sources delayed returning servers.
- **Fetching the live DAG while the download is 1.3 or 2 s behind** did not let a server join on a saturated link, and slowed returning servers.

## Open

- **`saturated-uplinks.toml` fails,** at 750 KB/s as at 600. It also failed before these changes, with a download slower than the log. The download now gets within 15 to 100 rounds
  of 30 ms of the head, but `gc_depth` rounds last only 1.2 s there. Live batches take 59% of the link, so a gap of more than about 20 rounds exceeds `gc_depth` before it is filled,
  and the server loses its DAG again. None of these was kept:

  | Attempt | Result on real processes |
  |---|---|
  | Fetch vertices while the download is within `gc_depth` | 0 of 4 runs passed |
  | Also give the commits after a download their own timeout | 0 of 4 |
  | Pause batches until the DAG has joined, download one target at a time near the head, allow 1,024 cheap vertex replies, and give batch requests 400 ms | The DAG joins every few seconds. `current` within 75 s in 3 of 5 runs at 750 KB/s, and within 60 s in 1 of 5 at 600 |
  | Also keep the pause until 10 commits remain | 0 of 5 in a minute; batch requests starved the history requests |

  The handover probably needs a GC window that is measured in time, or a server that keeps live vertices while it downloads.
- **Seven real servers and the load generator on eight cores,** in a development build (`benchmarks/overload.py --servers 7 --rate 20000 --factor 8`, one run): the excess load had a p99 of 10.4 s, and a
  refusal took 0.8 s at the median. The generator used 4.5 of the cores, and the API threads waited for one. Latency was normal 1 s after the overload.
- **A sudden shortage of CPU time** gives a p99 of 5.1 to 5.4 s at 3.3 times the capacity, and 6.3 to 6.8 s if rounds take most of the CPU. The first windows allow the author rate, so that a
  cold federation refuses nothing; lowering them to 60% changed nothing.
- **One honest downlink at half its rate during a flood** gives a p99 of 6 to 7 s, so its test now requires 5 s only at 65%. Faulty authors may use their rate, so that server receives 65% of a full link and falls
  1.8 s behind. Release 0.1.0 passed, because it restricted authors of duplicates. At 60% the p99 is 5.2 s, and at 65% 4.2 s.
- **60,000 events/s at 400 servers** use 87% of all authors' rate. The model refused 0.2% in the first burst after a start, and real servers none. A higher rate would leave the
  holders of withheld batches no margin: it is 7% when `2f` peers request.
