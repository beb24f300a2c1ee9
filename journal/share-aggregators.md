# Send checkpoint shares through aggregators

## Problem

A checkpoint share left with the next vertex, to all peers. The stages of `short-waves.md` showed two costs. With a third of the
servers crashed, the vertex that completes a commit also triggers the next proposal, so the share often missed that vertex and waited
a round. And a certificate then needs the share of every running server. One of the n² links nearly always loses a share, so the
last server waited for a retransmission: the certificate stage took 420 ms instead of 170.

## Options

| Option | Packets a server sends for a commit, n = 400 | Assessment |
|---|---|---|
| With the next vertex | 0 | The problem above |
| At once, to all peers | 399 | Packets are the scarcest resource at 400 servers, and the loss problem stays |
| Hold the proposal until the commit is executed | 0 | Not built. It adds the execution time to each of an event's six rounds to save one |
| At once, to `k` aggregators that broadcast the aggregate | `2k` on average | Two link delays, but each server takes the fastest of `k` paths |
| The same without a group commit of its own | `2k` | Not built. It needs a record of which batches are durable, and a longer durability argument |

## Measurement

The model and settings of `short-waves.md`, with short waves, in ms. The first row's build also lacks one change of parent selection.

| Aggregators of 61 | No faults: p50 | p99 | A third crashed: p50 | p99 |
|---|---|---|---|---|
| None: with the vertex | 1,302, 1,294, 1,294 | 1,572, 1,550, 1,558 | 1,833, 1,814, 1,770 | 2,164, 2,095, 2,106 |
| 4 | 1,256, 1,242, 1,238 | 1,539, 1,506, 1,499 | 1,579, 1,530, 1,528 | 1,886, 1,773, 1,805 |
| 9 | 1,244, 1,232, 1,231 | 1,513, 1,501, 1,494 | 1,545, 1,529, 1,506 | 1,843, 1,771, 1,752 |
| 16 | 1,235, 1,230, 1,221 | 1,503, 1,503, 1,477 | 1,555, 1,524, 1,504 | 1,867, 1,783, 1,807 |
| 61 | 1,222, 1,212, 1,203 | 1,497, 1,478, 1,460 | 1,542, 1,528, 1,494 | 1,841, 1,773, 1,754 |

## Choice

`isqrt(n) + 2` aggregators, at most 12. The gain is 0.3 round without faults and 1.3 rounds with a third crashed. More than 9 gain
almost nothing, because what matters is one well-placed aggregator for each site. At 202 servers, 12 instead of 16 changed the last stage by
at most 6 ms. No share goes to all peers any more, which
saves 106 B of the about 430 B that a peer got for each round at 61 servers.

The cost is a second group commit in each round. The model gives it 2 ms, and its cost on real disks was not measured alone.
A server whose group commits take more than half a round keeps one a round, and its share waits for its vertex.

## Mistakes avoided on paper

- Broadcasting a `Certificate` would make a server that executes one commit late always look behind, and start a download.
  The aggregate is a separate message that is kept by index and starts no catch-up.
- An aggregator that stays silent once it has another's aggregate lets a liar silence all of them. Each one always broadcasts.
- A liar can give the aggregate to slow signers before they send their shares, so that no honest aggregator reaches `q`.
  Such a signer therefore sends the aggregate to the aggregators in place of its share.
