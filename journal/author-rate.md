# One static author rate, and fetches that do not collapse

## Problem

Even with [a quorum](quorum-ordering.md), `f` honest servers can lack every batch of `f` authors, and `f + 1` must supply them. The budget was counted in rounds, and allowed
80 KB/s an author at 400 servers, twice what those holders can upload. Complaints, withholding limits, waste scores and their bans tried to close that gap after the fact.

The choice is one token bucket for each author, sized by the inequality in `docs/policy.md`. Figures are modelled p99 values in seconds for seeds 1 to 3, with the command
of [quorum-ordering.md](quorum-ordering.md), at `8909142` unless stated.

## Each rule alone

| Rule | Setting | Off | On |
|---|---|---|---|
| The rate at receivers | No faults | 1.64, 1.63, 1.64 | The same runs |
| | `batch-for-quorum,exceed-limits` | 16.4, 15.8, 15.1; up to 9% refused | 2.0, 2.5, 2.8 |
| Only a batch with a quorum is urgent | `batch-for-one` | 1.92, 1.94, 1.87 | 1.86, 1.85, 1.82 |
| The early fetch, from `f + 1` acknowledgements | `batch-for-quorum,delay-acks` | 3.7, 3.7, 3.7 | 2.0, 2.2, 2.0 |
| Timeouts that allow for the backlog | The same, without the early fetch | Over 20, 17.3, over 20 | 3.7, 3.7, 3.7 |

The rate's cost is capacity: 400 servers on 200 Mbit/s carry at most 14.8 MB/s of events. Urgency gains almost nothing in this attack; it stays because it only orders one peer's requests.

## Delayed acknowledgements

Faulty authors can collect `f + 1` honest acknowledgements for 40 rounds, and then add their own at once. The early fetch normally repairs those batches first, but one
decoy batch with a single holder can occupy it. So the worst case was measured with the early fetch off, and it did not end within 20 s.

**The wrong guess** was that the burst was too large. A window then limited each author to one maximum batch and 1.5 s of its rate without a quorum. Alone it changed nothing.
The cause was the fetch: requests timed out in the holders' queues, each timeout doubled them, and all were answered. A timeout that allows for the backlog, and no hedging of a backlog, fixed it.
The window landed together with that fix, in `8909142`, and `e83fa55` removed it after this comparison:

| Early fetch off, `batch-for-quorum,delay-acks` and | With the window | Without |
|---|---|---|
| Nothing else | 3.7, 3.7, 3.7 | 3.2, 3.3, 3.2 |
| `no-shares` | 3.7, 3.9, 4.0 | 3.6, 3.7, 3.5 |
| `no-shares,answer-most-requests,rotate-targets` | 2.6, 2.3, 2.4 | 3.3, 3.2, 3.0 |
| `flood-within-rules,request-large-batches`, at a later commit, seeds 1 and 2 | 4.4, 14.0 | 7.4, 5.7 |

It turns a burst into a sustained backlog that takes as long to drain. The last row is still open: a decoy beside a full flood would exceed 5 s. No behaviour of the testbed builds that decoy.
With the early fetch on, that row has 2.1 and 2.2 s.

Holders later began to drop abandoned requests, which covers most of the same collapse: at `e83fa55` the backlog timeout gives 2.7, 2.6, 2.9 against 2.9, 2.9, 3.6.

## Tried without a gain

One or two seeds each, under `batch-for-quorum` with floods.

| Change | Result |
|---|---|
| The backlog timeout for the early fetch too | About 0.15 s worse for the worst origin under `batch-for-majority` (19 servers, 8 seeds), because faulty authors control that backlog |
| A random order of fetches within six rounds, so that requesters supply each other | Within 0.04 s |
| Late acknowledgements only in every fourth vertex | No smaller vertices, and up to 0.16 s slower |
| No acknowledgement of a batch that has a quorum | Vertices up to 8% smaller, and up to 0.13 s slower |

## Two errors of the attacks

- With equal links, the replies to a flood fill the flooders' own downlinks, and their batch attack shrinks to a third. `--byzantine-link-factor 10` raised the p99 of
  `batch-for-quorum,no-shares,flood-within-rules` from 2.8 to 6.2 s before replies had a limit of their own.
- After that limit, the flood got no reply at all, because its refusals used its whole share. `request-large-batches` stays within the queue and takes the full share.

The model has no limit on reads, so with fast links `exceed-limits` simply fills every downlink there: at 100 servers, 9.3 s with `batch-for-all-but-one` and over 20 s with `batch-for-majority`. A real server slows such senders through TCP.
`batch-for-two,delay-batches,no-acks` does that to two servers, which every quorum needs: 3.6 s, and 5% refused.
