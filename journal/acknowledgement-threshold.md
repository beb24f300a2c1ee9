# Order a batch on a majority of acknowledgements

This is the design of `920c0be`. [quorum-ordering.md](quorum-ordering.md) has replaced it.

## Problem

A batch must be ordered only if honest servers can get it. The starting design waited for `q`
acknowledgements, or for `f + 1` once the batch is `gc_depth / 2` rounds old. With `f` liars that acknowledge
nothing, `q` means *every* honest server. One slow honest server then delays all events by 20 rounds, 3 s at
150 ms a round, which alone nearly breaks the 5 s promise.

## Options

| Threshold | Honest holders at n = 400, worst case | Honest servers that may be slow when `f` withhold |
|---|---|---|
| `q` = 267 | 134 | 0 |
| majority = 201 | 68 | 66 |
| `f + 1` = 134 | 1 | 133 |

At `f + 1`, liars can send a batch to one honest server and acknowledge it themselves. The other 266 must
then find that one holder among 134 acknowledgers, and it must upload the batch 266 times. At a majority,
a third of the acknowledgers are honest, so a fetch succeeds within a few attempts, and it has the six rounds
between acknowledgement and commit to do so.

## Choice

A majority, with the `f + 1` rule for old batches kept for liveness. Safety needs only `f + 1`. Two versions
of one (round, author) can both reach a majority, which the lowest-digest rule already handled. This was
decided by the argument above; the `q` variant was not built.

## `f + 1` with short waves

The acknowledgement stage is a third of the latency with short waves, so `f + 1` was built as an experiment. Wide-area model,
61 servers, 200 ms pacing, 30 Mbit/s, seeds 1 to 3, in ms. In the attack, each of 20 liars sends a small valid batch in every
round to just enough honest servers to reach the threshold (11 or 1), and answers no request. It was a temporary patch of the liar.

| Setting | Majority: p50 | p99 | `f + 1`: p50 | p99 |
|---|---|---|---|---|
| 4,500/s, no faults | 1,294, 1,304, 1,273 | 1,650, 1,640, 1,618 | 1,268, 1,269, 1,247 | 1,612, 1,612, 1,516 |
| 4,500/s, a third crashed | 1,630, 1,615, 1,664 | 2,011, 2,059, 2,074 | 1,579, 1,569, 1,551 | 1,969, 1,951, 1,904 |
| 300/s, `--poll-delay-ms 80` | 1,895, 1,895, 1,889 | 2,255, 2,279, 2,242 | 1,753, 1,743, 1,735 | 2,371, 2,124, 2,120 |
| 500/s, the attack | 1,287, 1,294, 1,293 | 1,735, 1,719, 1,825 | 3,333, 3,267, 2,843 | 4,291, 4,082, 3,841 |

`f + 1` gains up to 0.75 round on slow machines, and loses 11 rounds under the attack, because every commit waits until all
servers have found the one holder. The majority stays. With short waves a fetch has three rounds instead of six before it
delays a commit, which adds about 250 ms to the p99 under this attack; six-round waves had a p99 of 2,148 to 2,168 ms under it.

These batches were small, and their holders rotated. Full batches for fixed holders stopped the commits altogether,
which [partial-batches.md](partial-batches.md) fixes without changing the thresholds.
