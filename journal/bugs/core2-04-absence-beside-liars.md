# core2-04: a short absence beside `f` liars delayed commits by 6 to 18 s

**Found by** an independent test of the core, by a model, on ten processes with link delays of 60 ms. Three lied, and an honest one was absent for 1 to 2 s.
A rerun with a kill of 1.5 s had a p99 of 16.5 s under `fork-bomb`, and of 6.3 s under `slow-vertices,wide-vertices`. The third reported case, `no-acks,reveal-selectively`, did not repeat: 2.8 s on processes, and at most 3 s in over 100 simulated runs.

**Causes.** The original report suspected the waits for excluded authors. They are part of cause 4 only, and a frozen server, for which they apply, delayed nothing.

1. Those waits were only for connected peers. So when a link closed, every server at once referenced the excluded authors, and with them its own chain of their versions, back to the floor.
2. Each peer fetched those chains at two round trips a round: 10 s for 43 rounds.
3. Beside liars that do not acknowledge, every batch of the absence needs the returning server. It requested one batch per source and round trip, however small, so many expired first.
4. The chains could block three servers at the limit on exposure. They needed the next edges of their peers, which waited 4 s for them.
5. A server that had fallen behind checked the edges of pending twins only above its own round, so it resolved the older part of a chain one round at a time.

**Fix.**

1. A quorum waits up to 2 s for a disconnected peer. At first it waited as long as for a frozen one, which caused [fixtest4-01](fixtest4-01-crash-beside-excluded.md).
2. The new `ChainRequest` asks for the ancestors of a twin, over as many rounds as the chain has had so far, and for at most 48 vertices.
3. A source gets up to three such requests for batches, if the author rate covers them in a round.
4. The reports of V9 start once a quorum without excluded authors has lacked only blocked servers for a stall timeout.
5. That check also covers the older vertices of excluded authors that other peers reference. A download allows about 128 outstanding requests for parents; with 32, one of seven servers fetched rounds only as fast as its floor rose.

| Simulated, from the return until the events of the absence are saved | Before | After |
|---|---|---|
| `fork-bomb`, absent for 2 s | 11 to 12 s | Under 1.5 s |
| `fork-bomb` or `equivocate-per-server`, absent for 6 s | 12 to 13 s | 2.7 to 4.6 s in 59 of 60 runs, and once 5.3 s |
| `equivocate-randomly`, absent for 6 s, before and after fixes 4 and 5 | Over 5 s in 14 of 30 runs, and up to 8.6 s | At most 3.1 s |
| `slow-vertices,wide-vertices`, absent for 3.5 s, with delays of 100 ms | 5.3 to 5.9 s | 3.3 to 3.6 s |

**Rerun.** With the kill of 1.5 s, the processes had a p99 of 2.7 s under `fork-bomb`, and of 2.5 s under `slow-vertices,wide-vertices`.
With an absence of 6 s under `fork-bomb` or `equivocate-per-server`, their slowest events took 9.0 and 9.4 s, the absence included, and 9.8 and 10.1 s without fixes 4 and 5.

**Tests.** `returns_beside_liars` has one for each cause, and an expected failure for what remains. `distance::a_distant_server_fetches_twins_faster_…` covers the limit on requests. `parent_selection::an_equivocator_completes_a_quorum_only_after_16_…` expected no wait for a disconnected peer, and now expects 2 s.

**Failed attempts.** Requesting the supplier's first versions of the lower rounds needs no new message, but misses whenever that supplier holds the chain as twins.
Three requests for batches of any size were not kept, because large ones would queue on a saturated link.
Not waiting for blocked peers added edges to twins in every round, and stopped commits in four of eight seeds of [X7](X7-referenced-wide-twins.md).
A paced stall timeout in fix 4 shortened only one of 54 runs, from 16 to 13 s.

**A feedback loop.** A `ChainRequest` at first covered only as many rounds as the chain had had so far, to waste at most half of a fetch. That doubling took five round trips for each chain.
When a fetch outlasted the peers' wait of 4 s, they referenced further chains, and every round then took 5 s. One seed stayed in that loop for 58 s. Each request now fills its reply.

| Simulated recovery after an absence of 6 s, seeds 1 to 24 | Doubling | Full requests |
|---|---|---|
| `fork-bomb`, round trips of 250 ms | 5.0 to 7.0 s, and 12, 17 and 58 s | 4.2 to 6.9 s |
| `equivocate-randomly`, 250 ms | 1.8 to 6.8 s | 1.8 to 5.3 s |
| `equivocate-per-server`, 120 ms | 2.8 to 5.5 s (22 seeds) | 2.2 to 4.9 s |

**What remains.** After an absence that outlasts the wait, the recovery takes about 20 round trips. With round trips of 250 ms, 9 of those 48 runs exceed 5 s. The loop itself remains possible with longer chains or round trips.
A `ChainRequest` covers `48 / e` rounds with `e` excluded authors, so it gains nothing above 48 of them.

**Cost.** A new peer message. If excluded and stopped servers together exceed `f`, each stop pauses commits for up to 2 s.

**Later.** [Four changes to the fetch of chains](../exposure-stall.md#chains-of-twins) closed the remainder: the slowest of 48 simulated runs takes 4.2 s. They were not run on processes.
