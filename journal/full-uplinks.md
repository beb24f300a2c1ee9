# Flooded holders of partial batches

## Problem

Beside 133 `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` liars, 400 real servers had a p99 of 7.2 s, and refused 12%. Their hosts lacked AVX-512 IFMA.

| Measured medians during the attack, MB/s | The `f + 1` holders | The other honest servers |
|---|---|---|
| Sent, of a paced 22.5 with packet headers | 20 to 21 | 18 to 20 |
| Own batches, before the refusals | 11 to 12 | 12 to 14 |
| Replies to flooders | 4 to 7 | 4 to 5 |
| Early fetches of honest peers, which need 5.3 | 2.8 to 3.9 for the first 8 s | |

1. Spare replies wait for own batches, and the uplink bucket allowed those until the uplink was 99% full (calculated). The other servers fell about 4 s behind on the liars' batches.
   Most refusals came when the delayed acknowledgements ordered that backlog.
2. A holder accepted forwards against a refill that replies then took. One forward then used the whole balance, and the holder's own events waited. This follows from the code and the model.
3. Rounds took 400 ms, because most batches lacked their quorum after three rounds. Several slow hosts paced at 300 to 380 ms even before that.

## Decision

An uplink is *contended* while the replies that delay own batches exceed a quarter of the uplink bucket's rate. Four rules apply only then.

Modelled with 100 servers, as `simulate-wide-area --servers 100 --uplink-mbit 50 --rate 7500 --burst-factor 2 --round-interval-ms 200 --max-round-interval-ms 400 --poll-delay-ms 12 --seconds 16 --onset-round 24`.
Each row has two or three seeds of about 120,000 events. The prototype applied the rules in every state.

| Rules | p99, s | Worst origin's p99, s | Refused |
|---|---|---|---|
| None | 5.2, 4.3, 4.3 | 6.1, 5.1, 5.1 | 1,764, 0, 290 |
| A reply costs 1.25 times its size | 3.9, 3.8, 4.1 | 6.3, 5.4, 5.9 | 109, 28, 0 |
| And own events get the balance beside forwards | 3.5, 3.9 | 4.4, 5.6 | 96, 0 |
| And a forward behind others must fit the balance | 3.8, 3.8, 3.2 | 4.5, 4.6, 3.9 | 0, 46, 63 |
| And the expected refill excludes replies | 3.8, 3.1, 3.4 | 4.3, 3.7, 3.9 | 22, 22, 39 |
| The second and third rule alone | 5.3, 5.6, 4.2 | 5.7, 6.0, 4.7 | 837, 492, 858 |
| All, from a third of the rate on | 5.4, 3.7, 3.6 | 6.1, 4.5, 4.5 | 1,111, 413, 21 |
| **All, from a quarter on (kept)** | 3.7, 3.7, 3.9 | 4.7, 4.6, 4.7 | 110, 0, 185 |

With 250 modelled servers and one seed, the prototype lowered the p99 from 4.6 to 4.2 s, and the worst origin's from 7.8 to 6.8 s. **So the attack probably still misses 5 s at 400 servers.**

## Rejected

| Option | Result |
|---|---|
| The rules in every state | With the next option, six tests of the model failed, five of them without a flood |
| Late forwards need not fit | Liars claim that age, and 1.4 to 3.9% were refused |
| Spare replies do not wait for own batches | A p99 of 4.5 and 4.4 s, but the median rose by 0.25 s |
| Early fetches with retries from `f + 1` acknowledgements on | 4.1 and 5.1 s |
| Longer rounds only if over `f` servers acknowledge few of the late batches | 4.5 and 4.5 s |
| Replies limited to `0.22 L` for each `f` requesters | 6.0 s in one shorter run, because honest peers get less too |
| No history while own batches wait | 3.6 s in one shorter run. That only defeats these liars: `request-large-batches` soon requests a pruned batch, and a liar that requests recent ones would keep its share |

## Open

A holder cannot tell a flooder from an honest server that lacks the batches, so it must grant each about `a`. All honest uplinks together are then 96% full (calculated).
Slack needs a lower author rate, or a second hop among the servers that lack the batches.
