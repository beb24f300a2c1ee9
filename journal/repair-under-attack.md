# Repair under attack

## Problem

The review of consensus left three costs that liars control: the twin allowance, the repair pass over unresolvable
vertices, and vertices with many edge groups. The wide-area model added more once it printed traffic by kind of message.
Unless stated otherwise, figures are from `simulate-wide-area --servers 61 --round-interval-ms 150 --rate 500`, seeds 0
and 1. They are simulated time with no CPU limit. The changes were measured in groups, so a row's gain is attributed by
the kind of message that changed.

| Behaviour | Before | After | Change |
|---|---|---|---|
| None | p99 1.64 s | 1.64 s | |
| `equivocate-in-turn` | p99 2.04 and 2.24 s | 1.82 and 1.65 s | Digest lists and twins are requested at once, not at the next repair pass |
| `equivocate` | p99 2.19 s | 2.14 and 2.23 s | None. After the exclusion it costs what a crash of `f` servers costs (2.2 to 2.5 s) |
| `withhold-batches` | 296,000 and 307,000 requests | 12,000 | One request to an author in eight rounds until it answers |
| `flood` | p99 5.0 and 3.8 s; 14.7 MB/s sent | 3.7 and 3.3 s; 6.4 MB/s | History is served at an eighth of the uplink. The build also had pacer changes |

## Unresolvable vertices

Each pass rebuilt all needs, and each poll with a new vertex examined every pending one. Now a pending vertex waits on one
(round, author) and is examined when that arrives. Its needs are registered when they or its sources change, and a slot
keeps its sources. With 8,113 unresolvable vertices at 400 servers a poll with a pass took a median of 2 ms at
optimization level 1, against 19 to 66 ms. The machine was overloaded, and 5 of 40 polls took 28 ms of wall time.

## Wide vertices

A budget for each author's edges fails: a liar follows a wide vertex with a narrow child, and the child's receivers fetch
it. So the limit is a validity rule, `4n` edges instead of `gc_depth * n`. A proposer needs one edge for the vertex and one
for a late acknowledgement, and leaves what does not fit to its next vertex.

## A regression that exposed a gap

Fetching each twin only once raised the round under `equivocate` from 175 to 350 ms and p99 to 4.0 s. Gossip to four peers
misses about 2% of the servers. They used to learn of the twin through redundant fetches; now they kept referencing the
equivocator, and all others fetched its vertices in every round. Proofs are now their own message, and go to any peer whose
vertex still references the equivocator. That also informs a server that was absent. Sent as two plain vertices, a proof
had also made its honest sender a source of the liar's invented parents: 44 useless requests a second under
`future-vertices`, and none now.

The scripted forks had relied on request credit that duplicate requests left behind. They now announce each fork.

## The onset of equivocation

The default warm-up hid the round in which the liars start. With `--warm-up-seconds 1` at 160 servers, seed 0 saved nothing
in 60 s, and 400 real servers stalled too. No sweep had shown it, because small committees find the holder within a few
attempts. A liar's vertex that was pending when its author became excluded had no usable source, so its parents were never
fetched. It still made its slot count as pending, which meant one request in two rounds, to the nearest server that had
passed the round. Only about 14 of 107 held the vertex, and the chain was three deep. This may also be why earlier builds
left events unsaved under `equivocate-in-turn`; those builds were not traced, and 40 seeds at 31 servers show no such event.

| Version | p99 at 100 servers, five seeds | At 160, two seeds |
|---|---|---|
| Before | 2.7 to 3.4 s | Never; not run |
| Such a slot counts as missing, and its sources are asked first | 2.7 to 3.5 s | 3.6 and 5.4 s |
| Also: a proof's versions are kept, "every second version" is a guess, and the allowance is `16 + f` | 2.2 to 2.7 s | 3.4 and 2.8 s |

A trace of the second version showed why: one vertex referenced 53 twins, its only source could supply 29, and the round
took 0.9 s. That is past the stall timeout, after which servers build on equivocators and so cause the next slow round.

At 400 servers and 20 events a second, p99 at the onset was 2.9 and 2.8 s. Slower servers made it much worse; see `equivocation-onset.md`.

## Hidden chains under `mix`

A liar that is not excluded references the private chain of excluded ones. A few honest servers accept its vertex, and one
gives it a weak edge many rounds later. Everyone else then follows the chain on the critical path. At 130 servers and 10
events a second, where p99 is the maximum of about 60 events:

| Version | Seeds 1, 2 and 3 |
|---|---|
| Claims extend to the parents of pending vertices of the last six rounds | 2.1, 1.9 and 7.5 s |
| Of any round | 2.1, 1.9 and 4.4 s |
| Also: all missing rounds of a chain are requested together | 2.2, 1.9 and 3.8 s |

## Chains of twins

Under `equivocate-in-turn` single rounds took over a second. A trace showed why. One slow honest server counted as late, so the
trusted authors were one short of a quorum, and servers took whichever late author they had. That was a liar whose vertex
referenced four rounds of an equivocator's twins. Each link cost the others a digest list and a twin from a distant source.

Model of 61 servers at 150 ms with `--poll-delay-ms 20` and short waves, 12 s, p99 in seconds by seed:

| Version | p99 | Mean |
|---|---|---|
| Before | 2.6, 2.6, 2.2, 3.4 | 2.7 |
| The forked slots below a missing twin are requested with it | 2.4, 3.5, 2.2, 2.6 | 2.7 |
| Instead: a late author's vertex that would add an equivocator's to the own history completes a quorum only after a timeout | 2.8, 2.4, 2.3, 2.8 | 2.6 |
| Both (chosen) | 2.5, 1.8, 2.3, 2.6 | 2.3 |

The seeds differ more than the versions do, so only the sum is a likely gain. What remains of the tail is slots that are decided by an anchor.

Three changes to the scores failed, on a slightly earlier build with p99 of 3.9, 2.5 and 2.4 s. Scoring a strong edge to an unreferenced
equivocator or selective author as an offence gave 2.5, 3.8 and 2.7 s: the score reacts five rounds after the chain has done its harm.
Avoiding only the worst selective authors when not all can be spared changed nothing. Scoring a vertex that stays pending gave 3.3, 2.2 and 2.9 s.

## The twin allowance

| Option | Result |
|---|---|
| A fixed limit that is always live | None exists. An honest supplier may hold what all its own suppliers gave it |
| Growth only if the pending vertices would complete a quorum | Liars can supply such vertices |
| A pool from which pending twins are evicted | Accepted twins cannot be evicted, and liars' twins resolve |
| Twins on disk | The committer reads the DAG synchronously, so it needs a paged DAG. Not built |
| A high limit, counted in memory | Chosen: 512 MiB for any `f` suppliers. It gives up liveness in the case that `docs/protocol.md` states |

## Reply bursts

By arithmetic, 133 flooders' full bursts are 50 MB, two seconds of the uplink. One shared bucket alone would let flooders
starve a server that catches up. So the usable part of each peer's burst shrinks with the shared balance, which favours the
peers that have asked for least. History took 11.4 of the 14.7 MB/s that an honest server sent under `flood`. Charging more
for repeated ranges would only stop this liar, so the serving rate falls with the committee size instead.

## An ordered batch with one honest holder

Liars can acknowledge a batch that only one honest server has, and delivery then waits for it. Asking one acknowledger at a
time with exponential back-off needs minutes to pass 133 silent ones. The fan-out now grows with each failure, and back-off
stops at a factor of two until every source has been asked. This follows from the code; no liar behaviour exercises it.

## The last group commit

Skipping the round that a damaged last group may hold stalls a federation in which `f + 1` servers have torn writes. A
second `fdatasync` doubles the wait on the critical path. An unsynced marker behind the group costs one page in the cache,
and fails only if a power loss destroys it and the same group is also corrupted.

## Long chains under `mix` at 400 servers

With all of the above, 400 real servers under `mix` still fell to a round every 1 to 3 s with idle CPUs, in three runs of three.
No model run showed it, up to 200 servers. So we read the write-ahead logs of three honest servers, which hold every accepted
vertex in the order of acceptance.

Liars with their own proposer had built on the excluded liars' forks for up to 35 rounds. Honest servers resolve such a chain
in the background, each at its own speed. One that finished gave a strong edge to a liar that it still trusted. Within three
rounds 231 honest vertices depended on the chain, and the distant sites needed up to 8 s to fetch it. The guess in the section
above, late weak edges, was wrong: the scores and the holds never applied, because the liar had behaved until then.

A server now counts, for every vertex outside its own history, the longest chain of equivocators' vertices that it would add,
twins included. From four links on, the vertex is treated like an equivocator's: no edge and no announcement, unless the quorum
needs it. An honest server adds at most three links by itself before it has the proof. Refusing every such vertex would have
been simpler, but it shuts a slow honest server out for `gc_depth` rounds after each new equivocation.

Two smaller changes came from the same logs. About 40 honest servers skipped each slow round, which left it without a quorum of
trusted authors, so servers now fill rounds while that margin is thin. And the timeout for avoided authors followed the round
estimate, which those timeouts had raised themselves; it is now capped by the pacing interval plus the longest one-way delay.

| 400 servers on 100 machines, `mix`, 8,000 events/s, 300 ms pacing, 30 s | Round | Saved | p99 to the receipt |
|---|---|---|---|
| Before (b28b73c) | 2,366 ms | 10% | 21.8 s |
| After (d42b006), the runs before and after that one | 306 and 304 ms | All | 4.9 and 5.4 s |

The builds also differ in other work, and the three changes have no separate figures. In the model at 130 servers they change
nothing (mean p99 2.6 against 2.4 s under `mix`, 2.5 against 2.7 s under `equivocate-in-turn`). Honest servers still spend about
200 requests a second on chains that they will never reference.
