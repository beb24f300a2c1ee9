# Why floods are slow on real servers

## Problem

With 133 flooders, 400 real servers had rounds of 400 ms and a p99 of 5 to 12 s, where the model predicted 2.3 s. We assumed that the floods filled the test
machines' tunnels, and so delayed every message.

## Method

A temporary patch logged when each server sent its vertex, and when every vertex of each fourth round reached one server of each machine. The *excess* of an arrival is
its delay beyond the link's. Runs last 16 s, the liars start after 5 s, and [the machines](../docs/benchmarks.md#wide-area) differ between commits.

## What the traces showed

**The guess was wrong.** The median excess of an honest vertex was 31 ms without faults, and 25 to 38 ms in a flood. Four other things took the time:

| Cause | Evidence |
|---|---|
| A burst of replies at the onset | A turn answered four requests for 400 vertices each. For 133 flooders that is 212,800 encodings: 0.6 s of every consensus thread, and 200 MB |
| Flooders are late | Their own limit on reads, or that of their victims, delays their vertices by 0.5 to 5 s, and by a different time for each receiver. A quorum then needs every honest server, and some of those reference vertices that others lack. In the rounds after the onset the median server proposed 270 ms after the last honest vertex had arrived |
| Undecided slots | Late authors support only each other, and a few honest voters reference them. Commits paused for over 3 s while rounds continued |
| The slowest machines | The last honest vertex arrived 100 to 300 ms after the eleventh-last, usually from the same machines. One of them lost 20 to 30% of its CPU time to other tenants in every run |

After a pause of 2 s, all 267 honest authors run at the author rate, which is 46,000 events/s. The backlog drains at the difference from the load, and forwards circulate meanwhile.

## A bound on the vertices of a turn

The turns of `k` requesters now name `n / k` vertices each, and at least 16. The scheduler splits a larger request and keeps its remainder queued.

| `flood-within-rules`, the 3 s of the onset, one run each | `ff90539` | With the bound |
|---|---|---|
| Median consensus thread, cores | 0.33 | 0.15 |
| Median growth of memory, MB | 217 | 81 |
| p99 of the run, s; refused | 12.2; 25% | 9.8; 3% |

The second run also had changes to admission and to the commit rule, so only the first two rows are the bound's own gain.

## A flood beside `batch-for-quorum`

Here the uplinks really are full: 21.1 MB/s of messages, and 800 TCP retransmissions a second on each machine, against 30 without faults. That is the worst case of the
[author rate's inequality](../docs/policy.md#b5-author-rate), which leaves honest authors about the peak load and nothing for its bursts. We built none of these:

| Option | Why not |
|---|---|
| Refuse a batch to a peer that has acknowledged it | It would stop our flooders, and not the attack: they need only withhold one acknowledgement in a hundred |
| Supply each batch once to each peer | They request other batches |
| A hash assigns each requester's holders | Half of the acknowledgers are faulty, so an honest requester needs three. Those give a flooder 72 KB/s of each holder, above its share today |
| A lower author rate | 32 KB/s would leave honest authors 36,000 events/s under this attack, but only 56,000 without faults, below the target of 60,000 |
| Batches go last to peers that do not acknowledge | A slow honest peer would fall further behind |

A holder cannot tell `f` honest servers that lack faulty authors' batches from `f` faulty ones that claim to lack honest batches. So it pays for both, and only a
design that spreads repair over more uplinks, such as erasure coding, lowers that cost.
