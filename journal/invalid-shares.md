# The search for invalid shares

## Problem

Beside 133 `bad-shares` liars, 400 real servers kept committing, but no certificate formed for 6 to 8 s, and 43 to 50% of the events were refused. 31 processes and the model passed.

Shares are combined unchecked, and a failed combination searches the invalid ones with pairing checks of about 1 ms. A first fix had split that search into eight checks a poll, and had
delayed the reset of the invalid signers. The search still ran on the consensus thread. The model charged nothing for it; with a charge of 0.9 ms a check it shows the failure, and these causes:

1. **Every certificate needs the slowest honest server, and the search made it slower.** A server with 5% of spare CPU time needs 20 s to repay 1 s of checks. Without a slow server the p99 rises by only 1 s.
2. Each server searched the coin shares, the checkpoint shares and each day's shares separately. Each search covered `q` or `f + 1` shares, and then began again with their replacements: about `1.8 n` checks for a certificate.
3. Late certificates made every server request all shares, and cleared the invalid signers. The slow server then searched again.
4. The liars keep rounds and acknowledgements going, so a slow server that every certificate needs could become a follower. Its recall began only after 2.75 s. The simulator shows this; that it caused the real pauses is a guess.

The signers were forgotten because an invalid share proves no lie. A server whose log has diverged signs other checkpoints until its repair, and a quorum may then need it.

## Decision

| Change | Bound |
|---|---|
| The checks are jobs of 16 shares on threads of low priority | The consensus thread runs one failed combination |
| Each share is checked once, with a pseudorandom weight. The pairing value of one half of a range gives that of the other | At most one check a share, also for errors that cancel; about 0.7 if a third are invalid |
| Invalid signers are kept, shared by coins and checkpoints, and carried over a switch. Their shares count after a check of their own | One failure for each liar, also if they start in turn or alternate. A repaired server delays one certificate by 2.5 rounds |
| A peer's coin ends a search, and combiners send to 156 peers instead of 52 once they know an invalid signer | A slow server needs no search |
| One invalid aggregate is verified in a poll, the aggregators' first | A valid one waits behind at most 11 |
| A server stays a voter while the latest certificate has its share, and followers are recalled once a certificate is 2.5 rounds late | A recall starts after 1.25 s |

## Measurements

One aggregator with real BLS shares, in a development build on a loaded machine, one run each. Up to four jobs run in parallel.

| Invalid shares | Servers | Consensus thread | Worker threads |
|---|---|---|---|
| Every third, before | 400 | 731 ms | |
| Every third | 400; 1,000 | 5 ms; 7 ms | 585 ms; 950 ms |
| The first `f` | 400; 1,000 | 6 ms; 6 ms | 366 ms; 525 ms |
| One | 400; 1,000 | 3 ms; 5 ms | 80 ms; 183 ms |

Modelled: `--servers 130 --round-interval-ms 200 --max-round-interval-ms 400 --uplink-mbit 65 --rate 2000 --cpu-percent 33 --poll-delay-ms 12 --seconds 16 --onset-round 40 --behaviour bad-shares --slow-server-count 2`.
A speed of 33% stands for 400 servers, and 11% for a host with a third of their speed. Each cell is the p99 and the refused share of one seed.

| Speed of the two slow servers | 33% | 11% | 8% | 6% |
|---|---|---|---|---|
| Before | 2.4 s | 3.6 s | 5.4 s, 9% | 18.1 s, 57% |
| Jobs at the priority of consensus | 2.4 s | 4.3 s, 3% | 10.3 s, 39% | 17.7 s, 56% |
| Jobs of low priority | 1.8 s | | 9.3 s | 4.0 s, 0.4% |
| **And coins to 156 peers (kept)** | 1.7 s | 1.7 s | 1.8 s | 3.6 s |

At 6% the p99 is 2.8 s before the onset. In the 9.3 s, a saturated server missed one coin, and had no idle time for its search.

On 400 real servers, two of whose hosts had lost 40 and 55% of their CPU time, one run had a p99 of 4.6 s and refused 0.5%. Certificates paused for at most 1.5 s.
A server still checked about 110 shares a second: each search of a coin began with the lowest indexes and ended at `f + 1` valid shares, so every further liar caused another one.
Searches now begin with the signers that none has checked, which lowers the modelled checks by 40%.

## Rejected

| Option | Reason |
|---|---|
| Preferring the signers of the last certificate | Liars can send valid checkpoint shares and invalid coin shares, or an aggregator of theirs can put them into that certificate |
| A ban for an invalid share | An honest server with a diverged log needs its links for the repair |
| Checking the invalid signers' shares as soon as they complete a quorum | Liars' shares arrive early, so each aggregator would run `f` checks for each of its commits |
| Proofs of equal logarithms in the shares | A new message, and only about a third of the cost of a pairing (calculated) |
| No entry as a follower for 5 s after a certificate has had the own late share | Random faults cause single such certificates, and 4 of 40 seeds had a follower instead of at least 8 |

## Wrong guesses

- The rotation of aggregators seemed to add up the searches. They run in parallel on different servers, and a later certificate covers the earlier commits.
- The checks seemed urgent enough for the priority of consensus. A slow server's search is useless, because a faster peer completes first.

## Open

Day shares are checked on the ledger's thread, and those of known invalid signers again on each day: `f` checks a day.
