# Floods beside a server that is short of CPU time

## Problem

[400 real servers](floods-at-400-servers.md) had a median of 8 s beside 133 `flood-within-rules` liars, and of 15 s beside `flood,flood-forwards,bad-shares`. 31 processes had a p99 of 3 s.
The causes below come from the histories and metrics of those runs.

| Measured under `flood-within-rules` | Median server | Slowest sampled server, on a host that lost 47% of its CPU time |
|---|---|---|
| Lag behind the first server | 0.1 s | Up to 10 s |
| Own batches | 35 KB/s, for a load that needs 23 | |
| History sent to flooders | 4.2 MB/s | 6.6 MB/s |
| Vertices received a second | 1,260 | 5,580 |
| Received | 17 MB/s | 23 MB/s of 25 |
| Events executed a second | 29,000 | 11,800, with an idle ledger thread |

1. **Two to six servers caused the latency.** 97% of the servers stayed within 0.6 s of the first. The receipt's median was 3.4 s.
2. **Liars' forwards took every relay's spare rate,** and honest origins refused 7 to 9%. A relay forgot a flood after 2 s, and the liars' links paused for that long. A flooder that has escaped is not refused again.
   The rates are measured; that mechanism follows from the code.
3. **A lagging server caused its own overload.** It requested a whole round from one source, which grants about 55 KB/s beside flooders. The request timed out, and every source of a retry sent the round too.
4. **Any follower blocked batches.** These liars acknowledge only in strong edges, so a late vertex's batch needs every honest server. All followers were recalled, and did not rejoin.
5. **A follower's download ran at 5 MB/s,** below the load of 6.2. It stayed with its best sources, and lost the credit for its paused batches. The liars also kept sending it 8 MB/s.
6. **Under `flood`, rounds took 0.8 s with idle processors.** That is the rate at which the limits on reads pass the liars' traffic. The probable cause: their vertices reach each server at another time, and the fetches slow the
   rounds until those vertices are timely and earn no score. The model shows such rounds only at the onset.

The slow servers already skipped most signatures, so verification was a wrong guess.

**1,000 servers** had no such mechanism. The hosts were saturated, so rounds took 0.68 s and a commit about 5 s. That is the target of the storage window, which closed in most rounds. Clients also repeated events, and 11,000 of 28,000 executed events a second were duplicates.

## Each change's own gain

Modelled, one seed each, so differences of under a second are noise. One of 40 servers has a quarter of the others' CPU time, which is less than it needs:

    simulate-wide-area --servers 40 --uplink-mbit 20 --rate 3000 --burst-factor 2 --round-interval-ms 200 --max-round-interval-ms 400 --loss-percent 0.5 --poll-delay-ms 12
        --cpu-percent 20 --slow-server-count 1 --slow-server-cpu-percent 5 --seconds 16 --onset-round 24 --behaviour flood-within-rules

| Switched off | p99, s | Refused, % |
|---|---|---|
| Nothing | 7.9 | 3.2 |
| U6: lower limits on a lagging server | 16.9 | 6.0 |
| No entry while a batch needs this server (Y1) | 11.5 | 3.2 |
| A batch with a majority's acknowledgements has ten more rounds | 8.8 | 12.6 |
| All changes | 14.2 | 22.2 |

With 7% instead of 5%, about a third of the others' time, the p99.9 is 4.1 s, and 0.09% are refused. Without liars, two of 76 servers at 15% of the others' time caused a p99 of 4.6 s before the changes, and 3.4 s after.

| Modelled `flood,flood-forwards,bad-shares`: 13 servers, ten times the link, eight seeds | p99, s | Seeds with refusals |
|---|---|---|
| Before | 2.5 to 4.5 | 2 |
| Flooders are reported (V7) | 2.2 to 3.4 | 1 |
| And the total's burst is 0.25 s instead of 1 s | 2.0 to 2.3 | 0 |

On 31 real processes whose liars have three times the link, that attack had a p99 of 6.0 s and 1.2% refused before all changes, and 3.1 s and none after (one run each, at load averages of 11 and 20).
Side by side at a load average of 130, with the generator 0.2 to 0.4 s late, they had 13.8 s and 40%, and 7.7 s and 20%.

The memory of floods, the split requests, the rotation and the credit of paused peers have unit tests, but no measured gain of their own. The model has no paused links, and a committee that it runs in a minute fits a source's burst.

## 400 real servers, with the first changes

Commit `4d900e0e` lacks the reports of flooders, the shorter burst and the floor of U5. Its hosts had no AVX-512 IFMA, and a server took 0.94 core without liars instead of 0.67. So these runs, one each, do not compare with the earlier ones.

| At peak | p50, s | p99 | Receipt's p99 | Refused |
|---|---|---|---|---|
| No liars; 24 followers | 2.8 | 4.2 | 2.5 | 0.13% |
| `flood-within-rules` | 19 | Infinite | 13.5 | 35% |
| That, `request-large-batches`, `batch-for-quorum` and `delay-acks` | 4.6 | 8.4 | 6.9 | 16% |
| `flood,flood-forwards,bad-shares` | 8.2 | 14.8 | 13.5 | 51% |

- No server received over 1.4 times the median number of vertices under `flood-within-rules`, against 2.7 before. A relay took 15 KB/s instead of 29, but at half of the saved load.
- In that run, two servers of one host lagged by 3 s before the onset and by 20 s after it, with 1.6 cores each. Batches that needed every honest server expired.
- **U5 was a cause after all.** The first analysis had checked only honest links. A buffer of 12.5 KB is below these hosts' segments of 60 KB, and 12 to 24% of the liars' links had been silent for 2 to 10 s.
  Their vertices and batches then had to be fetched. On loopback, that buffer passes 67 KB/s with pauses, and a buffer of one segment 6.5 MB/s. The buffer now holds at least one segment.
- `flood-within-rules` exceeds the guarantee on reads by about 5% at 400 servers (calculated), so it is throttled too.

## Rejected

| Option | Result |
|---|---|
| Longer rounds while over `f` batches lack their quorum | Refusals fell from 21 to 12%, but only by avoiding retries. Beside the longer timeout it gained nothing |
| Twice the acknowledgement window after a timely majority | No gain |
| A flood suspends its origin's reservation | Honest hot origins were refused in two tests of overload |
| A guarantee of `1.5 a` instead of `1.3 a`, which would not throttle `flood-within-rules` | Flooders then take over a third of the downlink, and other liars can still exceed it |
| A guaranteed burst of 1 s instead of 2 s | Up to 0.7 s at 40 servers. One maximum batch and a forward would mark an honest author as a flooder (calculated) |
| Spreading the requests for vertices in committees of up to 32 | No gain; a round fits one source's burst |
| A ban for oversized forwards | Not built. It stops only liars that send them |
| Ordering on fewer than `q` acknowledgements | Not built. Liars that send no checkpoint shares need every honest server again |

## The fetcher's waits

Each was removed in turn in the model, with 25 or 31 servers and three seeds of each scenario. None was deleted.

| Wait | Without it |
|---|---|
| Half a repair interval for a parent in flight | `reveal-selectively,intermittent` at 1.2 Mbit/s: a worst p99 of 3.8 s instead of 2.9 |
| Two rounds for a pending version | The same: 3.7 s |
| The interval between requests for overdue vertices | The same: 5.0 s, and three times the requests |
| A batch's time in transit | The same: 5.3 s. Without liars, 17 times the requests |
| Four rounds before twins are requested again | `equivocate-per-server,wide-vertices`: up to 1 s more, and twice the requests |
| The expected time of a requested chain | No difference in nine scenarios, which hardly reach it. So its gain is unknown |

## Open

- Beside `f` liars every honest server is needed, and it must process their batches: 85% more bytes than the peak load. One that cannot do so slows all commits.
- Liars that forward like honest origins still take the relays' spare rate ([K28](bugs/K28-fresh-forwards-and-decoy.md)). Account quotas would not stop them, because they can forward old events of any account. Relays would also need the replay set.
- 61 real processes could not be compared. The shared machine delayed the load generator by 3 to 13 s.
  Among 31, one that `limit_cpu` held at 38% of the mean CPU time reproduces the failure: a median of 10 s before and after these changes, with 37 and 31% refused.
- K27 and K28 are unchanged in eight modelled seeds: a p99 of 6.4 to 8.2 s, and 5 to 15% refused.
- Of 49 modelled servers, 12 return after 60 s beside four flooders. The median is `current` after 50 s, and the slowest not within the run of 60 s.
