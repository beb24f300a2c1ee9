# Pacing and parent selection

## Pacing

With "propose when `f + 1` others have overtaken you", site A (40% of the servers) sets the phase and a server
145 ms away follows 145 ms late. Its vertex returns to A after 290 ms, two rounds of 150 ms. It never gets a strong
edge there, its slots are lost, and its acknowledgements are a round late.

Each server therefore estimates when each author sent its vertex (arrival minus half the round trip) and times its
next proposal from the `f + 1`-th earliest estimate. Liars can supply only `f` early estimates. The phase moves
by at most half an interval a round, and only earlier, so a wrong round trip cannot slow a server.

The starting design also had a slightly late server fill in each missed round. Here it skips them. A filled-in vertex
is too late for a strong edge, so its slot is skipped either way, and it costs a write to every peer. The common-core
argument makes *every* vertex of the certifying round certify the core slots, so absent ones do no harm.

That was wrong under liars. With `f` faulty authors, a round that one honest server skips has no quorum without them, so
every server must reference them. A server now fills the last two rounds in that case. A first version still skipped when it
had waited out the stall timeout, which can repeat in every round; it now joins any round that `f + 1` trusted authors have
entered. That last change was derived by argument and has no figure of its own.

## Parent selection

Two attacks cost latency. A liar keeps a chain hidden for three rounds and reveals it to half of the voters, which
leaves its slot undecided for another wave. Or it sends its vertex to one honest server only, whose next vertex then
makes everyone else fetch it on the critical path.

| Rule considered on paper | Why it was not enough |
|---|---|
| Prompt if `q` servers received the vertex | Liars vouch for each other and deny honest vertices: a liar that reaches half of the honest servers scores 267, and an honest author that misses one scores 266 |
| Prompt if `f + 1` received it | The liars plus one victim suffice |
| No strong edge unless all the vertex's parents have `f + 1` strong children (stateless) | An honest server that is late once references its own late vertex, is deferred for that, and never recovers |
| Delay the weak edges of every low scorer | Distant honest sites are low scorers, and would pay two rounds on every event |

The built rule has two scores. *Late* uses a majority, and removes only strong edges. *Selective* needs evidence
that slowness cannot produce: the author's own copy never came, or `f + 1` peers asked for it. Only selective authors'
weak edges wait, and they are announced first so that peers fetch them off the critical path.

## Withheld histories

Wide-area model, 61 servers, 150 ms pacing, 20 liars, one run each. With 20 crashed instead, a round takes 175 ms.

| Build | Load | `reveal-selectively`: round, p99 | `reveal-late`: round, p99 |
|---|---|---|---|
| Rounds are filled | 2,000/s | 384 ms, 5.5 s | 277 ms, 3.9 s |
| Selective authors complete a quorum only after three rounds | 2,000/s | 277 ms, 4.5 s | 270 ms, 4.6 s |
| The same | 100/s | 243 ms, 3.0 s | 263 ms, 3.0 s |
| Scores do not decay in absence; weak edges wait four rounds | 100/s | 384 ms, 17 s | 243 ms, 4.2 s |
| Announcements are followed for 40 rounds instead of 6 | 100/s | 333 ms, 12.8 s | 243 ms, 4.2 s |
| The wait extends to vertices that reference a waiting one; only accepted vertices lower a score | 100/s | 192 ms, 2.3 s | 175 ms, 2.1 s |
| The same | 2,000/s | 210 ms, 2.7 s | 258 ms, 3.9 s |

We guessed that strong edges to liars lengthened the rounds. A trace showed rounds of 240 ms with no such edge: the weak edges
did it. Holding back most liars' vertices made it worse, because their private history grew longer, and one liar that a server
had not flagged still exposed all of it through one edge. Every peer then fetched it at a round trip for each round. So the
wait has to follow the edges, not only the authors.

## Vertices that arrive late from their authors

`reveal-late` remained costly: 391 ms a round on 400 real servers. Its vertices do arrive from their authors, three rounds
late. We had thought that the selective score flapped. A trace showed that it stayed at 0: the author's copy came just before
the evaluation, so it counted as direct, although every server had fetched the vertex by then. The favoured servers gave it a
weak edge, all others fetched it on the critical path, and that let the favoured accept the liar's next vertex in time.

Wide-area model, 100 servers, 200 ms pacing, `--poll-delay-ms 20`. With 33 crashed, a round takes 222 to 227 ms and p99 is 3.1 s.

| Build | Load | `reveal-late`: round, p99 |
|---|---|---|
| Before | 1,000/s | 294 ms, 4.0 s |
| Any vertex that is accepted two rounds late is held, whatever its author's score; a hold ends when a majority has announced the vertex | 300/s | 285 and 333 ms; 3.5 and 5.9 s |
| Also: a copy counts as direct only until this server has proposed two rounds further | 50/s | 232, 238 and 227 ms; 2.9, 3.0 and 2.8 s |

The first change gained nothing against this liar. It stays for two cases that follow from the code. A chain that arrives after
the evaluation never raised a score. And a fixed wait of four rounds released a chain of twins that peers had not resolved
yet. Holding every late vertex needs the server's own history, or a server that lost one packet would withhold its
acknowledgement of a vertex that its strong parents already reference.

The first version waited up to 12 rounds for the majority. One simulated seed in 4,000 (303405) then stalled: with `gc_depth` 12, four
servers and a liar that announced nothing, a slow honest server's vertices were too deep by the time of their release. A hold now
lasts at most a third of `gc_depth`.

## Vertices withheld from a part of the servers

On 400 real servers, liars that only a minority had banned caused a p99 of 15.6 s, with 22% of the slots decided by anchors. We added two
behaviours to study it: `withhold-from-some` cuts off a fixed part, and `withhold-in-turn` a part that changes. All figures are single runs of the
wide-area model with 200 ms pacing and `--poll-delay-ms 20`, at 100 events/s. `partial-batches.md` covers the payload, which was the larger cost.

**A fixed part.** The worst size is exactly `f`: the liars and the other honest servers then form a quorum that does not wait. The cut-off servers
avoided the liars, gave each other strong edges a round late, and left their slots with neither `q` votes nor `q` non-votes.

| Option | Result |
|---|---|
| Count `f + 1` absences as selective | Not built. It misses a part of `f`, and lets the liars and one distant server frame any author |
| Subscribe to the liars' vertices at nearby peers | Not built. The next option sufficed |
| Do not avoid an author on which `f + 1` others build | 100 servers, three seeds: p99 2.5, 2.4, 2.4 s before; 1.7, 1.6, 1.7 s after, with no anchor |

**A changing part** was worse than any behaviour that we had. Every server found 19 of 20 liars selective and trusted a different one by luck. Those few
strong edges exposed every liar's chain. The table has the worst p99 at 61 servers, over parts of a half and five eighths and turns of 1 to 10 rounds.

| Build, each with the rows above it | Worst p99 |
|---|---|
| Before | 5.6 s |
| The rule for a fixed part | 3.8 s, with a half only |
| Selective peers are the last choice for requests | 4.4 s; no clear gain of its own |
| The selective score reaches 64 instead of 18 | 3.9 s. Medians fell by up to 0.7 s; the onset set the tail |
| A gap in an author's own stream counts at once | 5.1 s. It cured turns of one round (2.0 s), and left the others in a mixed state |
| A selective author is reported as absent | 3.0 s |

We first feared that the rule for a fixed part would keep liars trusted, and limited it to authors with no direct vertex in 4 or 16 rounds. That was worse
in the first builds and made no difference in the last. Removing the gap rule from the last build gave 3.8 s, and removing the higher score 4.8 s.

| 100 servers, `withhold-in-turn` | Before | After |
|---|---|---|
| Three eighths, new in every round | 4.2 s | 2.5 s |
| Half, new in every round | 7.9 s | 1.8 s |
| Half, every 2 rounds | 5.4 s | 2.6 s |
| Half, every 4 rounds | 2.4 s | 3.0 s |
| Three eighths, every 8 rounds | 1.7 s | 2.7 s |
| Half, every 8 rounds | 2.3 s | 4.0 s |

Long turns lose, because the servers pass through the mixed state on their way to avoiding the liars. We accepted that for the lower worst case.
