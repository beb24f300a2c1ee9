# fixtest17-01: a hidden chain with skipped rounds was fetched one vertex at a time

- **Found by:** an independent test of the fix of [fixtest11-01](fixtest11-01-absence-beside-a-hidden-chain.md), by a model.
- **How it showed:** four processes had round trips of 250 ms and a `gc_depth` of 200. One ran `reveal-to-one`, and was frozen for 0.9 s in every 3 s. When it restarted as an honest server, commits paused for 15 to 20 s, with only `f` faults. After an honest server's absence of 1.2 s they paused for 21 to 23 s. On four servers it was a regression of the lower threshold of [K23](K23-reveal-to-one.md); five had it before.
- **Cause:** the reply to a `ChainRequest` followed only strong edges, so it ended at the first skipped round. The requester had marked up to 48 slots as requested, and asks no source twice. A request also needed a pending vertex in the round just above the gap.
- **Fix:** for an author that is not excluded, the reply has its vertices of all requested rounds. The request names the author's nearest pending vertex, across up to 24 skipped rounds. Following deeper edges would not suffice: the first vertex after a long skip can lack room for the edge to its author's previous one.
- **Test:** `distance::a_restart_beside_a_hidden_chain_with_skipped_rounds_pauses_commits_for_under_5_seconds`, which paused for 24.5 s.
- **Rerun:** the liar's restart paused four to six processes for 0.6 to 1.2 s in four runs, against 18.3 s without the fix. The absence paused four for 2.1 to 2.7 s in three runs, with a `gc_depth` of 100 or 200. With round trips of 380 ms and the default `gc_depth` it paused them for 2.5 and 3.5 s. The p99 was then 4.3 and 6.0 s, including the absence, during which more than `f` servers were faulty.
- **Cost:** a reply can contain vertices that are not ancestors, within the same limit of 48. [fixtest17-04](fixtest17-04-twins-with-skipped-rounds.md) has the chains of excluded authors.
