# Twins that one honest server references and its peers refuse

## Problem

An honest server could hold `f` allowances of twins and pass on only one. Faulty servers that completed its quorum with such a history, and then stopped, stopped the log:
every quorum needed a vertex that no peer would accept. [The review](redesign-review.md#the-stall-that-remains) found three routes and five fixes that fail.

We scripted the routes first. At `ff90539` the first two end in a stall of 200 simulated seconds:

| Route | Test |
|---|---|
| Four authors each give the victim a tree of 240 wide twins | `commits_continue_after_a_quorum_with_f_allowances_of_twins` |
| Ten authors fill 39 skipped rounds, and give the peers other versions. The victim never sees a twin | `commits_continue_after_a_quorum_whose_authors_fill_skipped_rounds` |
| Twins that an honest peer never referenced use up its allowance | `accepts_the_vertex_of_a_sponsor_whose_allowance`, a unit test of the new rules only |

## Decision

[V9](../docs/protocol.md#v9-exposure): the sender limits what only it vouches for, each receiver reserves that much for it, and anything heavier needs two rounds of votes.
The download is a separate walk with its own proof, so the fetcher and the allowances are now only the fast path.

| Option, on paper unless it has figures | Why not |
|---|---|
| Limit the uncertified weight, and refund a supplier once its twins are certified | Faulty suppliers then refill their allowance in every round, so the bound grows `gc_depth` times. Without the refund, an honest supplier runs out while it believes that it has room. So exposure ends only for vertices with `q` edges, of which a slot has one |
| Charge whoever supplies a twin | The receiver cannot tell what the supplier counted. Sponsors name their vertices instead |
| One round of votes: reference on `q` holders, accept on `f + 1` | One honest holder and `f` faulty votes make each honest server's junk free for all: `2f B` instead of `2 B` |
| Signed certificates instead of the second round | `n` BLS signatures and `n` verifications for each server and round, 0.4 s of CPU time at 400 |
| Aleph's alerts, which we cite from memory | They start with a proof of equivocation, which the victim of the second route never sees, and allow `n` chains for each equivocator |
| A limit for each author instead of any `f` together | An honest author's wide vertex after a restart would exceed it, and never get an edge |
| Smaller vertices by a validity rule | Not needed for the argument, and `W` counts ordinary vertices anyway. It would still shrink the bound on first versions |
| Let the fetcher download certified histories | Its pending vertices hold 48 B for each twin parent, three times what the DAG does. Its choice of sources has no proof |

Two consequences were not in the first sketch:

- An honest server that skips a round leaves it without an honest quorum, and the versions that completed it may be twins at the others. They now copy that server's strong edges.
- A paused server announced the tips of its DAG, which no honest server need sponsor. It now proposes until its own history decides the next commit, and the announcement is deleted.

## Measurements

All are predictions of the wide-area model, from single runs with rounds of 200 ms. Without faults, and with `equivocate`, `equivocate-per-server` (also wide), `equivocate-in-turn,no-acks`,
`fork-bomb` and `reveal-to-one` at 100 servers, every printed figure is identical with and without V9. With `wide-vertices` the p99 is 1.83 s instead of 1.82.
Those runs precede the equal shares. With them, at 160 servers on 30 Mbit/s, `wide-vertices` gives 2.21 s instead of 2.18, and 2.13 instead of 2.00 with `withhold-in-turn`; no vote is sent.
At 400 servers it gives 2.30 s instead of 2.18, and a p50 of 1.67 s instead of 1.41. Over half of that simulation's CPU time went to V7's measurement of held chains, which the model does not charge.

The votes start only if many honest servers reference their own wide twins. With `--servers 31 --uplink-mbit 4 --rate 20 --warm-up-seconds 8 --seconds 10 --onset-round 45
--behaviour equivocate-per-server,wide-vertices`, the p99 of seeds 0 to 2 rises from 3.2, 2.8 and 3.3 s to 3.6, 3.5 and 3.6 s.

## Failures

| Attempt | Result |
|---|---|
| Walks start after two stall timeouts | They duplicate the fetcher on a full link. On 0.6 Mbit/s the pause of 6 to 12 s became 8 s, 13 s and over 20 s. They now need an exhausted allowance, or 16 timeouts |
| Each blocked server polls all peers for votes | The polls took the links from servers that still fetched: the last one finished after 23 s instead of 17 |
| Polls start only once a quorum has finished fetching | One poll still took 6 s, in the queue of requests behind those for faulty vertices. Votes on the latest rounds are now broadcast |
| Helpers wait for the stall timeout | Each such round lengthened that timeout, up to 10 s. They count pacing intervals now |
| Edges fill the whole limit, in the order of their number of additions | `wide-vertices` at 200 servers blocked most rounds: p99 5.2 s. 100 servers had hidden it, below the minimum of 1 MiB. Honest servers each exposed other wide vertices, and no quorum of theirs fitted |
| Order by weight, and wide vertices beyond a quarter of the limit only to complete a quorum | 4.3 s at 160 servers, against 2.2 without V9: each server completed its quorum with another long chain. A server now waits for the expected vertices instead |
| `f + 1` blocked servers start the votes | A reviewing model noted that `f` of them can be faulty, in any round. It also found that a lifted pause let the DAG of a server that does not propose grow without bound |
| A full DAG takes further rounds only while its server proposes | The same reviewer scripted a permanent stall: a server that was over three rounds behind did not propose. A blocked server had the same problem, by reading only |
| A limit below the weight of one honest vertex, in the simulator | That author never got an edge. The limit is at least 1 MiB, which holds a whole chain in a small committee |
| The fallback to the round below the quorum round omitted round 0 | Seed 37 stalled in round 1 |
| A request for 800 votes | The uplink scheduler drops requests above 16 KiB. Found by reading; no test below 400 servers would have shown it |

No seed reaches the real limits, so two of five now run with `twin_limit_percent` 0 or 3. At 0, every round needs votes and every twin a walk.
Three sets of 20,000 seeds passed, the last on `f285e7a`.

## Lagging servers without allowances

At `636d899`, six of 100,000 seeds stalled, all with `twin_limit_percent` 0. The log continued without one or two honest servers, so its quorums needed an equivocator, and those servers needed a twin in every round.
Their walks ended whenever the quorum round increased, and descended again from the tip: 16 round trips or more for each round gained. Peers also refuse a walk from a lower floor, and the download that raises it waited for a timeout.
Starting at the lowest pending vertex fixed only one seed. Pipelined walks with an immediate download fix all six. They need a lag of over three rounds and `f + 1` exhausted peers, so no other server behaves differently.
They have run only with at most 31 servers.

Seed 50719667 still stalls, with the real limits. The fetcher finds a twin only once the previous round is accepted, so it needs about 300 ms for a round that the federation completes in 85 ms.
A walk would not help there: the peers' floors rise faster than a download and a request can follow. The log continues, but that server proposes nothing while the quorums contain twins.

## What remains

- The worst case grew. Faulty sponsors add 550 MiB at 400 servers and 6 GiB at 1,000, because a twin's references to twins grow with `f`. Certified twins can add twice what a server holds otherwise.
  A 16-bit version number in place of the 16-byte key would cut the weight at 1,000 by two thirds. No script has tried to reach these bounds.
- The allowances, their tiers and the version checks stay. They are no longer needed for progress, but a walk moves only 16 vertices a round trip for each peer.

## The limit on real servers

At `55b998c`, `wide-vertices,no-acks,drop-retries` nearly stopped 400 real servers. Consensus took 0.43 core at two rounds a second, because each poll with an incomplete quorum measured
133 wide chains. Servers then took different wide vertices, which blocked them all, and their reports filled the uplinks: 33 MB/s, and rounds of 3 s. The earlier model runs had
neither that CPU time nor the missing acknowledgements.

A vertex above half of its author's share now gets no optional edge, is not measured, and scores like a fetched one. `W` doubled, because an honest vertex in a flood has up to 20 groups and
weighs 19 KB, which was above half of a share. That doubles the worst case of sponsored memory, to 1.1 GiB at 400 servers. Both changes together, in the model of 160 servers with
one seed: p99 6.0 to 2.7 s, and half of the simulator's CPU time. Per-server wide twins and a flood gave identical results.
