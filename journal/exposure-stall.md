# One lagging server beside liars that acknowledge nothing

## Problem

At 400 real servers and the peak load, `equivocate-in-turn,no-acks,drop-retries` [stalled the commits](floods-at-400-servers.md#second-result), and honest servers sent 55 GB of control messages instead of 7.

## Cause

The run's metrics showed it without a new run. Rounds stopped ten rounds after the onset, when only two liars had equivocated. One honest server had been a follower for 3 s.
In the stall another sent 168 MB of control messages in about 15,000 messages, so they were the votes of V9.

1. A vertex stayed exposed until `q` authors had an edge to it. A strong edge group that acknowledges nothing looks like a copied one, and does not count.
2. So beside `f` such liars, one lagging honest server kept every vertex exposed at every server. `W` holds 16 ordinary rounds, and fewer with late acknowledgements.
3. All servers were then blocked. Each broadcast 45 B for every vertex of two rounds, unpaced, whenever its votes changed: at least 4.6 MB, up to five times a second.
4. The votes overflowed the queues and the limits on reads, which kept the lagging server behind.

The guess that the read limits or the twins caused it was wrong. The model of 400 servers with two at 40% of a core does not stall (p99 3.1 s), because neither lags by ten rounds.
At 100 servers, with 200 ms more delay on two of them, it blocks proposers but needs no votes.

## Options

| Option | Result |
|---|---|
| Count the groups that acknowledge nothing | Rejected: liars can omit any `f` edges instead |
| A twin is free on `n / 4 + 1` edges, so exposure ends on `f + n / 4 + 1` | Chosen. It is the lowest count that admits three versions of a slot, and `n / 12` honest servers may lag |
| One hash for all votes of a round | Rejected: a recipient that lacks one liar's vertex can verify none |
| 32-bit fingerprints | Rejected: `f` liars cause millions of comparisons a broadcast, and one false vote can certify a twin that no peer accepts (calculated) |
| 64-bit fingerprints, paced as replies, within `L / 5` | Chosen: 3.2 KB a round at 400 servers instead of 18 |
| Order a batch on fewer than `q` acknowledgements | Not built: it changes the commit rule, and liars that crash make a quorum need the slowest server anyway |

The first change gains nothing in that model of 100 servers (p99 11.8 s before and 13.0 s after), where the two servers' own fetches decide. Unit tests show both bounds.
On 88 processes with emulated links and 40% of the scaled peak, one honest server had 0.02 cores for 3.5 s of this attack. The p99 was 11.2 s with 16% refused before, and 5.5 s with none refused
after the two changes and the recall below. That is one run each, at loads of 108 and 63 on 32 cores, so it does not separate the code from the load.

## Recall

A recall started after a stall timeout or eight rounds without acknowledgements, and then waited 0.75 s. That wait now starts when only followers can be missing from the quorum.
In the model of 100 servers with two followers, a crash of 33 paused the rounds for 2.1 s instead of 3.0 s. The p99.9 fell from 6.8 to 5.6 s, and the refusals from 10 to 4% (one seed).

## Chains of twins

An absence of 6 s beside `f` excluded authors makes each honest server reference its own chains. The table has the slowest recovery of 48 simulated runs with ten servers, round trips of 250 ms
and three behaviours, and the slowest event of eight runs with a freeze of 4 s.

| Rules | Absence, s | Freeze, s |
|---|---|---|
| Before, except that a chain arrives in ascending order | 9.3 | 5.4 |
| A chain's reply names each vertex's excluded parents | 7.7 | 5.4 |
| And holds 192 vertices instead of 48 | 8.1 | 5.3 |
| And votes start once the quorum is late | 7.6 | 5.3 |
| And the limit on the number of twins is lifted while an honest vertex references an excluded author | 4.2 | 2.1 |
| All but the named parents | 8.7 | 3.3 |

The guess was that round trips for parents dominate. A trace showed chains arriving within a second, and being discarded because the stall had just ended.
Deleting the limit on the number did as well (4.3 and 2.1 s). It stays, because liars could otherwise fill their 208 MiB without any stall.

## The proposer's waits beside slow servers

Each wait was switched off in the model of 40 servers, two of them with 14% of a core and 60 ms more delay. The figures are the p99.9 of three seeds, under eight attacks. Other attacks changed by at most 0.5 s.

| Switched off | Attack | With the wait, s | Without it, s |
|---|---|---|---|
| Before avoided authors with an excluded parent | `twin-each-round,hide-each-round` | 3.0, 3.9, 3.7 | 3.3, 4.5, 4.9 |
| During a burst of proofs | The same | The same | 3.2, 3.4, 2.6 |
| Beyond half an interval for expected vertices | `reveal-to-one` | 2.6, 2.9, 2.9 | 2.8, 3.0, 3.3 |
| The first half interval, so the rest starts at once | `withhold-in-turn` | 3.3, 3.2, 4.8 | 2.6, 3.1, 3.8 |
| The sole holder's | The same | The same | 3.2, 3.7, 4.6 |
| For the verification backlog; beside excluded authors | All | | No change |

None was deleted. Those that gain nothing here [gain on slow links](waits.md), and the model's verification seldom has a backlog at this load. Limiting the wait beside excluded authors to 3 s closes
[fixtest17-03](bugs/fixtest17-03-slow-peer-beside-excluded.md) on four servers. It stays, because at 400 one late honest server would then make each server fetch chains of 133 authors from 266 peers.

## Rounds that outrun a needed server

With the first two changes, 400 real servers sent no vote and 5.5 GB of control messages under this attack, and throttled no read. They still refused 58%, with a median of 9.1 s.
The consensus threads of one host's two servers took 260 to 290 ms a round; the median was 39 ms, and the next slowest took 95. Rounds ran at 4.5 a second, so those two fell up to 22 rounds behind.
Every batch needed them. Once the liars were avoided every round did too, and took 0.5 to 1 s.

The model shows it once a round's fixed cost exceeds the interval. The table is for 64 servers, two of them with 6% of a core.

| Rounds | p99, s | Refused |
|---|---|---|
| 200 ms, three seeds | 20, 24, infinite | 23, 47, 35% |
| 400 ms while over `f` batches lack their quorum after four rounds | 4.6 | 2.3% |
| The same with 600 ms | 4.7 | 0.4% |
| 400 ms, after three rounds | 4.4 | 0.4% |
| Chosen: the same, if they are also most batches of their round; three seeds | 3.7, 3.9, 4.4 | 0.2, 0.8, 0.9% |

Without liars the p99 is 2.05 s instead of 2.01, and in a flood 3.0 s instead of 3.3. Where full uplinks delay the batches, longer rounds only cost:
`batch-for-quorum,delay-acks` in a flood takes 3.6 and 3.1 s instead of 2.9 and 2.6 on 31 servers. A server that needs over `max_round_interval_ms` for a round still falls behind.

## Tests with the defaults

The scaled scenarios now count compact vertices, and those of distant servers use the default rounds. Four tests of `bandwidth` keep canonical vertices, because they pass only with some seeds in either encoding:
with canonical ones, 7 of 36 seeds of the short overload refuse events, and 6 of 8 of the shortage of CPU time exceed 5 s.
An allowance that grows at three quarters of the drain rate lowered the refusing seeds from 5 to 2 of 24. It was not kept, because that shortage then took 6.3 s in the test's seed.
