# Limit authors whose batches others have to upload

This is the design of `920c0be`. [quorum-ordering.md](quorum-ordering.md) has replaced it.

## Problem

A third of liars send full batches of new valid events to their accomplices and to `k` honest servers, acknowledge them, and answer
no request. The batches are ordered, and no other server can execute the commit before it has fetched them. A first experiment with
small batches gave a p99 of 12 s. With full batches and fixed holders, events were not served within 60 s.

The arithmetic at 400 servers shows that no fetcher alone can fix it. Liars propose 133 x 16 KB a round, or 10.6 MB/s. A server can fetch
25 KB/s from each peer, so 6.7 MB/s if all 266 honest peers had every batch, and 50 KB/s from two holders. The liars' volume must fall.

All figures are modelled unless stated, and are the p99 in seconds with the onset inside the measurement:

    rampart-testbed simulate-wide-area --servers N --round-interval-ms 200 --uplink-mbit N/2 --rate 75N --behaviour X

That gives the batch sizes of 400 servers at peak. 31 servers run for 10 s and 61 for 8 s. 130 servers run for 6 s with half of that uplink
and rate, to fit in memory. Each figure is one run of seed 0. "Before" is `248b464` with the new liars, and "after" is `360ddea`.

| Behaviour | 31: before | after | 61: before | after | 130: before | after |
|---|---|---|---|---|---|---|
| No faults | 1.52 | 1.51 | 1.57 | 1.59 | | |
| A third crashed | 1.78 | 1.75 | 1.84 | 1.81 | | |
| `batch-for-one` | | 2.4 | | 4.5 | | 4.5 |
| `batch-for-two` | infinite | 1.8 | infinite | 2.7 | | 3.8 at `a9ae9db` |
| `batch-for-two,rotate-targets` | 13.2 | 2.1 | 6.0 | 2.6 | | |
| `batch-for-majority` | infinite | 3.0 | infinite | 3.5 | 39 | 3.8 |
| `batch-for-half` | 28 | 2.9 | 24 | 2.8 | | 3.2 |
| `batch-for-quorum` | 23 | 2.7 | 34 | 2.5 | | |
| `batch-for-all-but-one` | 3.7 | 1.9 | | 1.9 | | |

On 13 real processes with the same sizes, 900 events/s and `batch-for-majority`, on a busy machine, one run each: before, an event sent
after 20 s was served 47 s later. After, the p99 was 4.0 s and the maximum 4.4 s.

## Options

| Option | Verdict |
|---|---|
| A higher threshold for ordering | Not built. It changes stored history, and `f + 1` must remain for liveness. Even at `q`, `f` honest servers lack the batch |
| Acknowledge only after others have announced the batch | Not built. It costs a round without faults, and liars announce too |
| Each holder limits the bytes that it has acknowledged or served | Not built. One honest acknowledgement suffices, and rotating holders each see a small part |
| Infer withholding from missing acknowledgements | Not built. It cannot tell a withheld batch from a late acknowledgement, or from liars that acknowledge nothing |
| Ignore the batches of a suspect | Not built. `f` liars that withhold from `f` honest servers look like `f` liars that accuse `f` honest authors, and an ignored batch waits 40 rounds |
| Broadcast complaints, and a rate limit that delays acknowledgements | Chosen (B6) |

Nothing that is stored or agreed changes. A server only acknowledges some batches later or not at all, which an asynchronous network could
also cause, and acknowledges ordered batches, which the commit rule disregards. For liveness, the limit is never zero, credit accrues up to
the largest batch, an author obeys a limit below that of `f + 1` peers, and a batch that has arrived late counts for its next proposal.

## What each part gains

31 servers, seed 1, a build shortly before `a9ae9db` with one part switched off.

| Build | `batch-for-two` | `batch-for-majority` | `batch-for-half` |
|---|---|---|---|
| All parts | 1.7 | 3.1 | 2.6 |
| No complaints, so only the new fetcher and acknowledgements | 20.7 | 20.1 | 8.4 |
| Complaints with their larger reply budgets and retention, but no limit | 5.3 | 12.5 | 4.9 |
| No acknowledgement of ordered batches, so no new sources after a commit | 1.8 | 8.2 | 3.9 |
| Random order of fetches within one round instead of six | 2.2 | 4.1 | 2.9 |

- A reply budget of at least 1.5 times the usual one, however many servers complain: `batch-for-one` fell from 3.0 to 2.3 s and
  `batch-for-majority` from 3.3 to 3.0 s (means of four seeds at 31 servers).
- The model kept 16 MiB of stored batches at any scale. That is 13 s of payload at 31 servers and 1 s at 400, so it hid that holders delete a batch
  before it has spread. It now scales, and batches with a complaint have their own 48 MiB. The gain of that was not measured alone.

## Attacks on the fix

| Strategy | p99 at 31 servers | Change | Afterwards |
|---|---|---|---|
| `batch-for-half,exceed-limits` | 7.2 | Servers released different batches, and those that had dropped one fetched it only once it was ordered. Now they keep watching it, and charge it when others acknowledge it | 2.5 |
| `batch-for-two,delay-acks`: the liars acknowledge 32 rounds at once, which orders the old ones without warning | infinite | Complain of any overdue batch, and fetch from the first acknowledger instead of waiting for `f + 1` | 1.7 |
| The same with `delay-batches`, 19 servers | 7.8 | Withdraw the proposal of a batch that a withholding author has sent to nobody for 12 rounds | 2.1 |
| `false-complaints,no-acks`, with fixed or spread targets, and bursts | 1.7, 1.8, against 1.6 for `no-acks` | | |
| Partial batches with `false-complaints`, and bursts | 1.9 to 3.3, and up to 0.2% refused | | |
| `batch-for-majority` with `flood-within-rules`, `no-shares`, `reveal-late`, `reveal-selectively`, `equivocate` or `withhold-from-some` | 2.3 to 3.6 | | |
| Half of the liars only acknowledge, and answer 50% or 85% of the requests (temporary patch) | 1.6 to 2.3 | | |
| One liar at a time, or only two (temporary patch) | 1.6 to 2.3 | | |
| The batch is in a twin that only the holders get (temporary patch; whether it was ordered was not checked) | 1.6 to 1.9 | | |

Runs of 90 s at 13 servers with bursts had a p99 of 1.6 to 2.7 s in six variants, so no backlog builds up.

Two more were found by argument. One honest server with a fast link would have computed no limit and acknowledged everything, so
complaints state their sender's rate and the lowest one counts. Liars could have raised the limit with short complaints while it used their mean
length, so it uses the longest.

## Cost without liars

31 servers, 6 s, seeds 1 to 3, `f531174` against the fix before complaints moved into the vertex's write.

| Setting | No faults: before | after | A third crashed: before | after |
|---|---|---|---|---|
| Peak with bursts | 1.59, 1.55, 1.50 | 1.57, 1.55, 1.50 | 1.85, 1.86, 1.80 | 1.85, 1.84, 1.86 |
| Five times the peak | 3.6, 3.5, 3.1 | 3.3, 3.3, 3.2 | 3.8, 4.2, 3.9 | 3.9, 3.5, 4.1 |
| `--poll-delay-ms 80` | 2.8, 3.0, 2.7 | 2.7, 3.2, 2.8 | 4.3, 3.6, 3.8 | 4.1, 3.5, 4.2 |
| 2% loss | 1.60, 1.74, 1.64 | 1.66, 1.68, 1.56 | 2.4, 2.6, 2.5 | 2.3, 2.5, 2.4 |

These runs missed one cost: after a partition, complaints of the batches that the closed links had lost limited every author. Batches from the
time of a stall now cause none.

## Tried and not kept

- Counting the transit time from the arrival of the vertex instead of the `f + 1` acknowledgements gained about 0.3 s under `batch-for-majority`,
  and caused 4.5 times as many requests in an overload.
- 65% or 70% of the downlink for fetches instead of half, and probes that cost no download budget, gained nothing.
- A limit of 0.4 instead of 0.6 of the reply budgets gained little, and caused five times as many refusals under false complaints.
- Fetching the batches with fewer than four holders first lowered `batch-for-one` at 61 servers from 4.4 and 4.0 s to 4.1 and 3.6 s. Two seeds were too few to
  keep it. A timeout with five times the transfer allowance gave 4.7 and 3.3 s.

## What is left

- **The onset.** About five rounds of batches, up to 144 KB for each liar, are acknowledged before the first complaint. From a single holder
  that takes the p99 to 4.5 s and the worst origin's to 5.5 s. It was 2.4 s at 31 servers, so it may exceed 5 s at 400, which was not run. Liars can
  repeat it when the complaints expire, after about 200 rounds. A window that allows fewer large batches in a row would cut it by a third.
- A restarted honest server knows no complaints for up to 16 rounds. If liars make it a holder, its acknowledgements pass the limit for that time.
- The acknowledgements of a twin are not tracked outside the committed history, so its batch is fetched only once it is ordered, and from its first holders.
