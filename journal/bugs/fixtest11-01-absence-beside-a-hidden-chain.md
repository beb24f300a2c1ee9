# fixtest11-01: a short absence beside a hidden chain paused commits

- **Found by:** an independent test of the fix of [core4-01](core4-01-sole-holder-ends-its-wait.md), by a model.
- **How it showed:** four processes had one-way delays of 64 to 130 ms, and one ran `reveal-to-one`. After a pause of 1.2 s or a restart of an honest server, events took 6 to 10 s, and after a cut link up to 12 s. With a `gc_depth` of 200, rounds stopped for 16 s.
- **Cause:** a regression of the fix of [K23](K23-reveal-to-one.md), whose lower threshold made four servers avoid the liar, so that a hidden chain of `gc_depth` rounds grew. The holder references it when its wait ends. A vertex has at most `4n` edges, so the peers fetched the rest one round at a time. Simulated pauses fit that: 2, 4 and 5 s at delays of 50, 100 and 130 ms.
- **Fix:** a server that lacks three or more consecutive vertices of an author asks for up to 48 of them with a `ChainRequest`, as for twins. [fixtest13-03](fixtest13-03-restart-of-the-sole-holder.md) has the choice of the source, and [fixtest17-01](fixtest17-01-hidden-chain-with-skipped-rounds.md) the chains with skipped rounds.
- **Failed attempt:** undoing the lower threshold only hid the cause on four servers. A restart of the holder still cost 5.1 s there, as it did on five simulated servers.
- **Tests:** `distance::a_restart_beside_one_liar_that_hides_its_vertices_pauses_commits_for_under_5_seconds` and `distance::a_restart_beside_a_hidden_chain_pauses_commits_for_under_5_seconds`.
- **Rerun:** four processes had round trips of 250 to 400 ms and the lower threshold. An absence of 1.2 s paused commits for 2.4 to 2.6 s, and for 3.2 s with a `gc_depth` of 200. A cut link paused them for under 1 s. The p99 was at most 4.9 s, and the slowest event took 5.6 s, the absence included.
- **Cost:** up to half of a chain can arrive twice. A source that ignores the request delays those slots by a round trip and a round. The 48 vertices cover at most 16 authors, so more hidden chains than that are fetched as before.
