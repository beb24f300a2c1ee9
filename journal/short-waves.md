# Commit with short waves

## Problem

An event took about 12 rounds on 400 real servers. `simulate-wide-area` now splits the latency into four stages. All figures
here are modelled, in ms, for seeds 1 to 3 of this command unless stated:

    rampart-testbed simulate-wide-area --servers 61 --round-interval-ms 200 --rate 500 --uplink-mbit 30 \
        --poll-delay-ms 20 --seconds 15 --seed S [--crashed-percent 33 | --behaviour B]

| Mean stage, seed 1 | Before: no faults | Third crashed | `reveal-late` | Now: no faults | Third crashed | `reveal-late` |
|---|---|---|---|---|---|---|
| Submission to vertex | 115 | 123 | 135 | 114 | 123 | 128 |
| To the commit's round | 419 | 502 | 532 | 421 | 458 | 473 |
| To the checkpoint shares | 1,200 | 1,468 | 1,580 | 528 | 663 | 676 |
| To the last server | 172 | 446 | 146 | 187 | 307 | 167 |
| Round | 200 | 214 | 258 | 200 | 214 | 223 |

"Now" includes `share-aggregators.md` and a change of parent selection. The commit stage was six of 9.5 rounds. Three of those exist only to
fix a common core before an adversary can learn the coin. On an ordinary network the leader's fate is clear one round after its vertex.

## Options

| Option | Assessment |
|---|---|
| `wave_length` 5 | One round, and no liveness argument |
| Keep the rule, and release the coin early when the core is visibly fixed | Never slower than before, but an absent leader can be skipped only in `r + 4`, so the p99 gains one round. An earlier skip lets the adversary skip a core slot after it has seen the coin |
| Decide all `n` vertices of a round without a coin | One of 400 is nearly always late for some voters, and liars can ensure it |
| Three-round waves | Not built. Votes in `r + 1` split for every vertex that is late at one site |
| Short waves for commits, six-round waves as anchors | Chosen |

An anchor only has to be a vertex on which all agree. It need not be part of the output. So the slow waves, which have the liveness
argument, block nothing in the common case, and the waves that form commits need no secret coin. `docs/protocol.md` has the arguments.

Two further changes follow. Every author has a slot, and a commit takes the first committed one, so an absent leader costs nothing and
every round commits. And a quorum of early certifiers commits in the voting round, so that only a leader with few supporters needs `r + 3`.

The rule is selected by `wave_length` 4, which was invalid before. An existing genesis file keeps its rule and its federation ID, so
commits that were signed before an upgrade are recomputed identically. Such a federation does not get the gain.

## Each change's gain

One build, with aggregators. The row without early certifiers is a temporary patch.

| Rule | No faults: p50 | p99 | Third crashed: p50 | p99 |
|---|---|---|---|---|
| Length 6, 2 slots | 1,837, 1,832, 1,825 | 2,121, 2,107, 2,095 | 2,183, 2,143, 2,127 | 2,767, 2,544, 2,561 |
| Length 6, 4 slots | 1,836, 1,832, 1,826 | 2,107, 2,110, 2,104 | 2,191, 2,138, 2,130 | 2,466, 2,385, 2,405 |
| Length 5, 2 slots | 1,639, 1,628, 1,626 | 1,914, 1,953, 1,891 | 1,981, 1,972, 1,919 | 2,602, 2,310, 2,295 |
| Short, without early certifiers | 1,437, 1,436, 1,428 | 1,718, 1,723, 1,696 | 1,736, 1,728, 1,722 | 2,039, 1,999, 2,011 |
| **Short, 1 leader** | 1,241, 1,235, 1,226 | 1,534, 1,516, 1,482 | 1,555, 1,564, 1,500 | 1,844, 1,827, 1,801 |
| Short, 2 leaders | 1,238, 1,233, 1,228 | 1,513, 1,515, 1,494 | 1,531, 1,522, 1,477 | 1,816, 1,767, 1,761 |

| p99 | `reveal-late` | `mix` | No faults, 300/s for 20 s, `--poll-delay-ms 80` |
|---|---|---|---|
| Length 6, 2 slots | 2,675, 2,558, 2,534 | 2,204, 2,182, 2,125 | 2,812, 2,858, 2,887 |
| **Short, 1 leader** | 1,792, 1,927, 1,782 | 2,013, 2,087, 2,038 | 2,255, 2,279, 2,242 |
| Short, 2 leaders | 1,762, 1,780, 1,756 | 2,063, 2,101, 2,090 | 2,631, 2,728, 2,741 |

A second leader doubles the chance of an undecided slot, which shows on slow machines, so the default is one. Short waves are undecided more
often than long ones, and each case costs four rounds. Under `mix` that takes back most of the gain at the p99, though not at the
median (1,283 against 1,863).

| 202 servers, 200/s for 10 s, 100 Mbit/s | No faults: p50 | p99 | Third crashed: p50 | p99 |
|---|---|---|---|---|
| Length 6, 2 slots | 1,911, 1,912, 1,915 | 2,177, 2,080, 2,080 | 2,403, 2,262, 2,414 | 2,841, 2,794, 2,909 |
| **Short, 1 leader** | 1,308, 1,316, 1,318 | 1,548, 1,553, 1,551 | 1,701, 1,662, 1,697 | 2,086, 1,941, 2,006 |

That table is of commit fef10a4, and the two above it of 6ed20d0. At 61 servers the last stage is 45 ms longer in later builds. The likely
cause, not isolated, is that the log's fsync became a job, for which the model adds a poll delay.

## What failed

- **A fixed period for the fallback.** The first version used short anchors up to the next multiple of 32 rounds. An eighth of the undecided slots
  then waited seven rounds instead of four: `mix` had a p99 of 2,585, 2,600 and 2,101, against 2,098, 2,092 and 2,205 with two short anchors in every
  chain. Seeds 4 to 6 hardly had an undecided slot. The period also let a hostile schedule pause commits for 55 rounds in the search, against 29.
- **Day certificates of leaders only.** With a coin that is known early, faulty leaders in every round could keep a day from ending. This was found
  on paper, and a commit now also takes the certificates of `f + 1` parents.
- **Ordering on `f + 1` acknowledgements;** see `acknowledgement-threshold.md`.
- **Ordering a batch that only the leader acknowledges,** with its voters as the proof. Their acknowledgements are not in the leader's history, so they
  could vote only on all of its batches together, and under load every voter lacks one of 400. Not built.

The coin is combined once `f + 1` shares are present, before the quorum. The model has no CPU time, so that has no figure.

## Roofline

`d` is the time for a message to reach a quorum, 0.5 to 0.9 round at 200 ms a round.

| Stage | Limit, in rounds | Modelled, no faults | Why |
|---|---|---|---|
| Submission to vertex | 0.5 | 0.57 | One vertex a round. A forwarded event adds its link delay, and the slowest wait 1.5 rounds |
| To the commit's round | 2 | 2.1 | Acknowledgements, then a leader that references them. It is 3.5 with `--poll-delay-ms 80`, where batches miss the first vertex |
| To the checkpoint shares | 2 + `d` | 2.6 | Supporters and early certifiers. Three steps are the least with `n = 3f + 1` |
| To the last server | `d` | 0.9 | |
| Total | 4.5 + 2`d`, about 6 | 6.2 at the median, 7.5 at the p99 | It was 9.5 and 10.8 |

One more round could go if a server executed a leader on `q` supporters and sent its share as its early certificate. That needs the coin in `r + 1`, and a
ledger that can undo a commit when the leader's twin wins. It was not built. Shortening the first stage needs more than one batch a round, and so more packets.
