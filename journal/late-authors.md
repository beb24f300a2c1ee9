# Late authors

## Problem

On 400 real servers, `relay-vertices,false-reports,slow-vertices,ignore-requests` gave a p99 of 9.4 s and refused 20%. The model had predicted 2.2 s at 61 servers.
`reveal-to-one` missed 5 s at its onset, and every attack that makes faulty authors late was slower than their crash.

Figures are predictions of the model unless stated, from single runs. Runs that differ only in their course differ by about 0.3 s at the p99.9.

- **400:** `--servers 400 --rate 30000 --burst-factor 2 --machine-packet-rate 26000`, 2 to 6 minutes a run.
- **130:** `--servers 130 --round-interval-ms 200 --uplink-mbit 25 --rate 1000 --cpu-percent 33 --poll-delay-ms 12 --machine-packet-rate 8000`, 20 s a run.
- **130 at peak:** the same with `--uplink-mbit 65 --rate 5000 --loss-percent 0.3 --cpu-percent 40 --machine-packet-rate 8500`.

## The model

We guessed that the shared machines' packet rate explained the gap, and added it. Real traces then showed a median excess delay of only 25 ms, even in floods.
We did not run the model with and without it, so its own contribution is unknown. What found the causes was a trace of each proposal's wait.

| p99 / p99.9 at `ff90539`, in s | Model, 400 | Real |
|---|---|---|
| No faults | 1.76 / 1.91 | 1.86 / 2.0 on a later build; p99 1.82 and 1.94 on this one |
| A third crashed | 3.3 / 3.7 in the first 4 s | 2.9 / 3.5 in 24 s |
| `reveal-to-one` | 4.2 / 4.5 | 4.0 / 4.4; 5.1 / 5.8 |
| `reveal-selectively` | 3.5 / 3.8 | 2.9 / 4.2 on an earlier build |
| `withhold-from-some,withhold-in-turn` | 3.8 / 4.3 | p99.9 4.8 |
| The relay attack | 3.1 / 3.4 at a tenth of the load; 4.6 / 5.2 at 130 | 9.4 / 9.6 |

The relay attack needs an honest author that is slow enough to be avoided. The model has one on some seeds, and real machines always had one.

## Changes

| Cause | Change | Own gain |
|---|---|---|
| The budget for waits was five measured rounds, so each wait paid for a longer one | It follows the pacing interval | Relay attack, 130: p99.9 5.2 to 4.2 s |
| A server waited as long to keep out one vertex as `f` | The wait is the expected time of the fetch | 4.2 to 3.7 s, in a shorter run. Real, with the first row and changes to admission: p99 10.1 to 5.1 s |
| A sole holder needed a majority of honest vertices to notice, but proposed on `f + 1`. A real one supplied 2.4 rounds | Vertices that have not arrived count as lacking | None at 130, where the holder had noticed anyway. A unit test shows it |
| An undecided anchor cost four more rounds, and the next seven | A slot is decided once all its possible anchors agree | Longest delay in the attacked DAGs: over 24 rounds to 17 |
| One missed proposal earned a report, and under load a third of all vertices miss one | A copy may miss one proposal | Relay attack on contended servers: p99 4.0 to 3.6 s on one seed, none on another |
| Every server has its own budget, and every quorum needs every honest server, so their waits add up | A wait ends when arrivals stop, and ignores what `f + 1` servers hold | None in the model. Real, with the previous row, the repair of lost packets and changes to admission: p99.9 5.3 to 4.5 s |
| An avoided relay's batch can have `q` acknowledgements outside the history | Its forwards come back at once | p99.9 at peak: `future-vertices` 4.7 to 3.5 s, `equivocate,drop-forwards,reveal-late` 4.1 to 3.4, `withhold-in-turn` 3.9 to 3.6, `reveal-to-one` 3.2 to 2.9 |
| A wide vertex added fewer vertices than an honest child of a held one, so it completed quorums first. In one real run of `equivocate-per-server,wide-vertices`, 124 honest servers had more parents than there are honest authors, and two rounds took 3.4 s | Wide vertices come after those children | Not measured. The cause is inferred from that trace, and a unit test shows it |

The first rule for possible anchors was not monotonic: a late twin could revoke a decision, so a replay might not reproduce a signed commit. A longer search had shown the symptom, and we
took it for harmless. [The review](redesign-review.md) found the consequence.

## Lost packets while a third is silent

Every quorum then needs every honest server, and a quarter of them lose a packet in each round. At 130 servers with a third crashed:

| Version | Round | p99 |
|---|---|---|
| No loss | 208 ms | 1.91 s |
| 0.3% loss, which is as many packets a round as 0.1% at 400 | 243 ms | 2.45 s |
| Request a vertex once it is overdue for its author's distance | 227 to 232 ms | 2.39 to 2.44 s |
| Also its batch, once a majority acknowledges it | 227 ms | 2.31 to 2.36 s |
| Instead, any batch that a majority acknowledges | 227 ms | 2.24 s. Not kept: a test of bursts on full links refused events |

## What failed

A temporary behaviour delayed each faulty author to each sixteenth of the honest servers by a constant of up to 4 s. With `flood-within-rules` it gives a p99.9 of 4.8 s, and rounds like
the real ones. Two rounds of fetches at the onset cost 1.0 s of that, and none of these rules removed them:

| Rule | Result |
|---|---|
| Hold every vertex that has missed two proposals | No change |
| Hold every vertex that has missed one | The p99 rose by 0.15 to 0.3 s in three of four cases |
| No wait of half an interval while the quorum needs no avoided author and adds few vertices | The median rose by 30 to 150 ms in three of four cases, because peers fetch more |
| No release on a majority | 0.1 s less under the flood, and 0.4 s more under `withhold-in-turn` |
| Avoid at once many authors that a majority's vertices lack | The same delay, spread over more rounds |

Deciding a split slot before its anchor's round needs one more round of votes, which changes the commits, and was not built. So an onset can still cost four rounds.
