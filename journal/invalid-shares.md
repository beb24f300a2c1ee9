# The search for invalid shares

## Problem

Beside 133 `flood,flood-forwards,bad-shares` liars, [400 real servers](floods-at-400-servers.md#fifth-result) ran 1.9 rounds a second with idle processors. 31 processes and the model passed.

Shares are combined unchecked, and a failed combination searches the invalid ones with pairing checks. That search ran in one poll of the consensus thread.

1. An aggregator needed about 480 checks for 133 liars, and a combiner of the coin about 300 (calculated). That is 0.3 to 0.5 s without a vertex or an acknowledgement.
2. Flooders are avoided, so every quorum needs that server. Each commit has eight other honest aggregators, so nearly every round waited for one search.
3. The search made the certificate overdue, and an overdue certificate cleared the invalid signers at every server. So the searches never ended.

`bad-shares` alone then had a p99 of 13 s at 400 servers, and 43% were refused. Among 31 servers a search takes 40 ms, and the model charges nothing for it.

## Decision

| Change | Bound |
|---|---|
| `InvalidShares` is a search that its caller continues. A poll runs eight checks for each kind of share, and requests the next poll at once | 8 ms instead of `n` ms between two inputs. It also covers day shares and invalid aggregates |
| The invalid signers are cleared after ten rounds without a certificate instead of 2.5 | One search for each server while certificates arrive. A quorum that needs a repaired server waits 1.5 s longer |

| Measured CPU time: one aggregator of 400 servers, development build, loaded machine | Polls | Longest poll | Total |
|---|---|---|---|
| Without the budget | 1 | 758 ms | 760 ms |
| With it | 72 | 15 ms | 731 ms |

The later reset removes that total from each further overdue certificate. The two changes have not run on 400 real servers.

## Rejected

| Option | Reason |
|---|---|
| A job on the verifiers' threads | It needs another output in three drivers, and delays the batches' signatures, which every quorum needs too |
| A search that stops after a few findings, and starts again | It needs no state, but about 1.5 times the checks and four times as long a poll (calculated) |
| Preferring the signers of the last certificate | A faulty aggregator can put the liars into that certificate |
| A ban for an invalid share | An honest server with a diverged log sends such shares, and needs its links for the repair |
| No reset during a search | It was built against a livelock that does not exist: a removed share returns only behind all others |

## Open

- The first coin and the first certificates after the onset each wait for one search, about 0.7 s on slow hosts.
- In the run with all three behaviours, rounds still took 430 ms after the searches had ended, and the p99 was 4.4 to 4.8 s. The model has rounds of 230 ms.
  The probable cause is that every quorum needs the slowest hosts, which paced at up to 320 ms.
- A switch of configuration forgets the invalid signers and the bans, as a restart does. Each liar can then cause one more failed verification, which the end of a ban
  allows every 10 minutes anyway, and each server searches once more. So they are not carried over.
