# The search for invalid shares

## Problem

Beside 133 `flood,flood-forwards,bad-shares` liars, [400 real servers](floods-at-400-servers.md#fifth-result) ran 1.9 rounds a second with idle processors. 31 processes and the model passed.

Shares are combined unchecked, and a failed combination searches the invalid ones with pairing checks. That search ran in one poll of the consensus thread.

1. An aggregator needed about 480 checks for 133 liars, and a combiner of the coin about 300 (calculated). That is 0.3 to 0.5 s without a vertex or an acknowledgement.
2. Flooders are avoided, so every quorum needs that server. Each commit has eight other honest aggregators, so nearly every round waited for one search.
3. The search made the certificate overdue, and an overdue certificate cleared the invalid signers at every server. So the searches never ended.

Among 31 servers a search takes 40 ms, and the model charges nothing for it.

## Decision

| Change | Bound |
|---|---|
| `InvalidShares` is a search that its caller continues. A poll runs eight checks for each kind of share, and requests the next poll at once | 8 ms instead of `n` ms between two inputs. It also covers day shares and invalid aggregates |
| The invalid signers are cleared after ten rounds without a certificate instead of 2.5, and never during a search | One search for each server while certificates arrive. A quorum that needs a repaired server waits 1.5 s longer |

## Rejected

| Option | Reason |
|---|---|
| A job on the verifiers' threads | It needs another output in three drivers, and delays the batches' signatures, which every quorum needs too |
| A search that stops after a few findings, and starts again | It needs no state, but about 1.5 times the checks and four times as long a poll (calculated) |
| Preferring the signers of the last certificate | A faulty aggregator can put the liars into that certificate |
| A ban for an invalid share | An honest server with a diverged log sends such shares, and needs its links for the repair |
