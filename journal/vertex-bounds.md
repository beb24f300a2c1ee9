# Bounds for vertices in place of heuristics

## Problem

At `920c0be` one liar paused all commits for as long as the round trip that it had made a server measure. Twins of twins took 3.8 GiB in a stall
of 44 s. `withhold-in-turn` gave a p99 of 6.3 s on 400 servers, mostly through two scores on which servers disagreed. And all simulation tests passed
with twin guesses, ancestry hints, prefetching, fork exposure and proof requests switched off together.

## Design

| Removed | Replaced by |
|---|---|
| Four retry loops, each timed by the source's round trip | The request tracker, whose timeout counts a round trip only up to the `(f + 1)`-th longest |
| An allowance that counted twins and grew during a stall | A charge in bytes, until the round leaves memory |
| Guesses, hints, digest lists, ancestry requests, prefetching | One request with fingerprints, and an edge to everything that a vertex adds to its author's history |
| Lateness and selectiveness scores, fork exposure, the fork timeout, timed holds | One report in each vertex, and a majority of reports |

## Each rule's gain

All figures are predictions of the wide-area model: p99 in seconds, with the attack starting inside the measurement, and one rule switched off at a time.
Runs that differ only in their course differ by about 0.3 s.

- **70:** `--servers 70 --uplink-mbit 35 --rate 700 --cpu-percent 22`, seed 21.
- **160:** `--servers 160 --uplink-mbit 20 --rate 200 --cpu-percent 35`, mean of seeds 3, 10 and 21. Both have 200 ms rounds and `--poll-delay-ms 12`.
- **400:** `--servers 400 --uplink-mbit 130 --rate 2000 --cpu-percent 75`, seed 21.

| Rule | Attack, size | With | Without | Outcome |
|---|---|---|---|---|
| Avoid authors that a majority reports | `reveal-to-one`, 400 | 5.6 | Nothing saved | Kept |
| | `reveal-selectively`, 400 | 3.2 | 2.1 | Its cost: avoided liars act as crashed ones, after a slow change |
| | `withhold-in-turn`, 400 | 2.8 | 2.2 | The same |
| Report absent authors | `reveal-to-one`, 160 | 2.9 | 3.1 | Kept |
| Report those that reference an equivocator | `equivocate-in-turn`, 70 | 2.1 | 3.2 | Kept |
| Wait before held vertices complete a quorum | `equivocate-in-turn`, 70 | 2.1 | 5.9 | Kept |
| Fill the last two rounds | `equivocate-in-turn`, 70 | 2.1 | 4.1 | Kept |
| Release on a majority only in every fourth round | `withhold-in-turn`, 160 | 2.7 | 3.6 | Kept |
| That release adds no equivocator | `equivocate-in-turn`, 160 | 3.1 | 4.5 | Kept |
| Suspend sources with old pending vertices | `future-vertices`, 70 | 1.8 | Infinite, 140 times the requests | Kept |
| Request no slot above the network round | `future-vertices`, 400 with rate 500 | 3.0, 0.31 core | 3.0, 0.37 core | Kept |
| Request the last vertices of a quorum | 133 crashed, 400 with 200 Mbit/s, two seeds | 2.23; p99.9 2.9 | 2.26; p99.9 3.2 | Kept |
| Delay the request for a broadcast in flight | 53 crashed, 160 | 1.9 | 2.0, 12% more requests | Kept |
| Gossip proofs | `equivocate-in-turn`, 160 | 3.1 | 2.9, 20% more requests | Kept: operators need the proof |
| Hold the child of a held vertex | `equivocate-in-turn`, 160 | 3.1 | 2.7 | Kept for its bound: without it, any liar's optional edge brings unlimited twins into an honest history |
| Count edges as announcements | `equivocate-in-turn`, 160 | 3.1 | 2.5 | Deleted. Servers that avoid different authors need each other for a quorum anyway |
| Request no slot that has a recent pending version | `equivocate-randomly`, 160 | 2.5 | 2.4 | Kept: a lagging server would request its pending vertices again. Only a unit test shows that |
| Attach eight twins to a `Parents` reply | `equivocate-randomly`, 160 | 2.5 | 2.4, 7% fewer bytes | Deleted |

At 70 servers the reports gained nothing against any attack, and we nearly deleted them. That model had scaled the uplink with `n`, but a sole holder
supplies `2f * f` vertices. Only a model whose uplink falls with `n²` shows it.

## The sole holder

Under `reveal-to-one`, one honest server references 133 vertices that nobody else has, and every quorum needs its vertex. A trace at 400 servers
(110 Mbit/s, rate 500) showed three such rounds before a majority's reports reached it, and each source answering the same request several times.

| Version | p99.9 | Cost |
|---|---|---|
| Before | 6.4 | |
| A silent source is asked again only after eight timeouts | 5.5 | A dropped request to the only source costs 0.5 s |
| Also at most 4 sources in an attempt, not 16 | 5.6 | Not kept |
| Instead, report an author that is absent from one round, not two | 4.2 | Not kept: 8 to 11% on the p99 of 70 contended servers without faults |
| Instead, the holder avoids a requested parent that a majority's vertices lack. Chosen | 3.8; 4.8 on another seed | It needs requests, so it is inactive in calm rounds |

The last row had an onset one round later. On the other seed a hidden vertex was a leader, and its slot was decided indirectly.

400 real servers still took 6.4 s with seed 60, and the model took 7.5 s at 120 Mbit/s. The holder had avoided only its own parents, and had fixed its avoided authors at the first
bare quorum. Two late liars then made it supply a second round, behind the replies of the first.

| Version | Seed 60 | With `reveal-late`, seed 2 |
|---|---|---|
| Count the reports that arrive during the wait | 4.0 | 4.8 |
| Also delay large requests by a random time, so that fewer reach the holder | 8.8 | 10.7 |
| Instead, count the missing edges to every author. Chosen | 3.3 | 3.4 |

The random delay failed because the requests are the holder's signal.

## A version for each server

`equivocate-per-server,wide-vertices` stopped 400 real servers. Every honest vertex referenced its own 133 twins, so each server needed 35,000 of them. The behaviour had looked
harmless without `wide-vertices` only because the liars passed on proofs against each other, which arrived before the proposals.

No fetch can be cheaper than that, because a quorum needs all those vertices. So servers must find the twins before they reference them.

| Option | Outcome |
|---|---|
| Reference only vertices that a peer has compared, apart from a few | Not built. It would bound the twins, but by our estimate it delays the largest site's proposals by 20 ms in every round |
| Compare with two nearby peers, and wait only during a burst of proofs. Chosen | p99.9 3.9 s at 400 servers and 120 Mbit/s; 4.0 s with narrow vertices. Without faults it costs about 32 small messages a round |

Those runs began in round 8 or 10, when a vertex can have only as many edge groups. 400 real servers, with 40 groups, still took 8.3 s, and the model agreed once it began in round 42: 7.3 to 7.5 s on three seeds
at 130 servers. A vertex with more than 16 groups is now held for a round, which gave 2.6 to 3.3 s. It costs `wide-vertices` alone 0.2 s, and `batch-for-one,rotate-targets,no-shares` 0.1 s.

With two peers that were each the nearest of four, one remote server of 107 got its replies too late, and referenced 51 twins. One peer is now the nearest of 24. Liars that deliver just before each
proposal evade any such check; `reveal-late` and `withhold-from-some` do so in part, and the search found that combination: 6.6 s at 400 servers. `redesign-review.md` has the recovery from that case.

## Small replies

The limit on replies charged each message at least 2 KiB, which is four to six vertices. Under `equivocate-in-turn` at 160 servers, requests then repeated behind their own replies, and two of six seeds never committed again.

| Change | `equivocate-in-turn`, p99.9 | `flood-within-rules` at 61 servers, p99.9 |
|---|---|---|
| None | 3.2 to 3.9, or infinite | 2.6 |
| Ask one peer in two rounds for a slot that has a pending version | Worse: those replies had been how a version gained sources | |
| Longer waits before held vertices complete a quorum | 8.2 or infinite on a failing seed | |
| No minimum | 2.9 to 4.1 on nine seeds | 3.6, with 0.9% refused |
| No minimum for `n` vertices a peer in 32 s. Chosen | 3.2 to 4.1 on six seeds | 2.8 |

## Failures

- **A lagging server never caught up** (seed 253) while every quorum needed equivocators. Its honest suppliers had used up their `16 + f` twins, so it advanced one round for
  each stall timeout, more slowly than the others. Being behind `f + 1` authors now counts as a stall for suppliers that are not excluded. The slowest convergence of
  3,000 seeds fell from 48 to 12 s.
- **Nor did one that was 11 rounds behind** (seed 100976). Its absence made the others build on an equivocator, and each round of twins cost it three round trips, so
  the state sustained itself. The rewrite had dropped the wait for absent authors with the fork timeout. A quorum that needs an excluded author now waits
  for connected peers, at first one stall timeout and now 16. That seed converges in 1 s, and seed 102979 in 5 s instead of 162. The cost: with `f` equivocators and one more server that is connected but silent, every round takes that long.
- **Nor did its peers accept a returning server's vertices** (seed 205063). They had used up its count of twins, and were stalled only for moments. The count no longer applies while the quorums need excluded authors.
- **The same through a carrier** (seed 419453): a liar that was never excluded referenced the equivocator. Such parents now cause a wait too. So that an honest server cannot be one for long, it is sent the proof.
- **A stall without any twin** (seed 314823). Vertices that arrived while their author was suspended were examined again only if a stall began while somebody was still suspended.
- **Events starved beside slow servers** (seed 212041). Every batch expired twice before its endorsements came, and queued its events again. The copies did the same in turn. Copies now leave the queue once their batch is ordered.
- **Liars can get honest authors reported,** by relaying their vertices ahead of the broadcast. With `f` of them avoided, the other honest servers are no majority, so
  nothing released their vertices. The threshold is now at most the honest servers that remain.
- **"A nearby peer" was always a liar** if the liars had the shortest round trips, because the minimum of 133 random delays is almost zero.
