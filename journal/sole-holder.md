# One holder of hidden vertices

Under `reveal-to-one` ([K23](bugs/K23-reveal-to-one.md)), 400 real servers had rounds of 0.7 to 0.8 s and refused a third of the events. On hosts without a slow one, the same build had a p99 of 2.9 s.
Figures are predictions of the wide-area model unless stated. *61* is `--servers 61 --round-interval-ms 200 --max-round-interval-ms 400 --uplink-mbit 5 --rate 60 --cpu-percent 30 --poll-delay-ms 12`.

## Causes

With 400 modelled servers and no other fault, the onset cost one round of 442 ms. With two followers, 100 modelled servers had rounds of 0.6 to 1.8 s until the end, like the real ones. A trace of each proposal showed why:

| Cause | Change |
|---|---|
| Every server reports a follower or a late server, and only `2f` report a liar. With more than `f` reported, the tie at the limit left 25 of 33 liars unavoided | Absent followers rank last, and a large tie is broken |
| The hidden vertices completed every quorum, so the rounds never stalled, and nobody recalled the followers | A server recalls them if the authors that send it their own vertices are no quorum |
| The holder waited only for authors that it did not avoid, and only while a majority requested vertices from it | It waits for any active peer, by what the peers' vertices show of the previous round |
| Among four servers, two reports avoid nobody | The holder sends the hidden parent with its own vertex |
| All `2f` peers fetched all `f` vertices from the holder | Each fetches another slice first, and the others from nearby peers |

The failed real runs had no such trace, so that followers caused them is an inference.

## Gains

| Change | Run | p99 without | p99 with |
|---|---|---|---|
| The first three, in an earlier form; not separated | 61, two followers, four seeds | 5.9, 6.5, 7.1, 5.8 s | 5.3, 4.9, 4.2, 4.3 s |
| The same | 31, two followers, 6 s after the onset, two seeds | 3.2, 2.5 s | 1.4, 1.4 s |
| The first three | 61, two servers 200 ms further away, six seeds | 3.4 to 4.9 s, mean 3.9 | 3.4 to 4.4 s, mean 3.7 |
| The parent with its child | Measured: four processes, a round trip of 600 ms to the holder. Only this change applies at that size; the other build was `993d8498` | 6.9, 6.2, 6.6 s; rounds of 625 ms | 3.5, 4.4, 3.6 s; 303 to 308 ms. A crash has 2.7 s and 312 ms |
| Six slices | 160 servers, one seed; the same with a holder 100 ms further away | 2.36 s; 3.41 s | 2.18 s; 2.94 s. The final build, with three: 2.10 s; 2.81 s |

Eight other attacks on 61 servers, with three seeds each, showed no consistent change. `withhold-in-turn` on 31 servers rose from a mean p99 of 2.0 s to 2.2 s in eight seeds.
On 400 real servers beside very slow hosts, an earlier form of these changes had a p99 of 5.3 s in one run. The holder referenced one hidden round. The slow rounds after it waited for the slow hosts' own vertices.

## What failed

- **No hidden round at all.** Evidence that peers have a vertex arrives with their next vertices, after the holder's. A liar can also send just before the holder proposes. A distant site's vertices look the same as hidden ones until requests arrive. So one round remains, or two for a distant holder.
- **A vertex is hidden if under half of the peers had its predecessor.** Late honest authors on overloaded machines match that: rounds rose from 0.5 s to 0.57 to 0.8 s in the scenario of K30. An eighth, and at least `f / 2` such authors, restored them.
- **Requiring many unknown parents of each vertex.** The liars avoid each other, so their vertices have few. The holder then referenced up to eight rounds.
- **Edges alone as evidence.** A holder that is a round ahead supplies its peers before they propose, and they then reference what they have fetched.
- **Breaking every tie** fills the limit with late honest authors. **Counting requesters instead of requests for one author** made a crash refuse events in four of eight seeds.
- **Ranking authors last that a majority references** gained nothing beside distant servers, and was not kept.
- **Slices of eight authors** raised the mean p99 of 61 servers with two distant ones from 3.7 to 4.1 s. Their holder is no bottleneck, and every quorum waits for the last exchange. Slices now have 16 authors, so they start at 97 servers.

## Announcements without liars

Over a third of the messages of 1,000 real servers were `held`. One lagging honest author is enough: a majority reports it, and every server then announces its vertices in every round.
The announcement already follows the vertex in the same write, so it adds bytes and no write. Sending it in every fourth round would delay that author's batches by 1.5 rounds on average (calculated), so it is unchanged.
