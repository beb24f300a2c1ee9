# core4-01: one liar that revealed its vertices to one server paused the commits of four

- **Found by:** an independent test of the core, by a model.
- **How it showed:** four processes had one-way delays of 64 to 130 ms, and one ran `reveal-to-one`. Rounds repeatedly stopped for 4.6 to 5.6 s, and for 17 s with a `gc_depth` of 200.
- **Cause:** a regression of the fix of [K23](K23-reveal-to-one.md). Any peer that had left the round counted as a holder of the hidden vertex, although its vertex was pending on the very honest vertex for which the sole holder waited. The holder then referenced the whole hidden chain, which its peers fetched one round at a time.
- **Fix:** only an accepted vertex of the next round counts. While the quorum needs avoided authors, such a vertex references one.
- **Test:** `parent_selection::a_peer_in_the_next_round_ends_the_wait_of_a_sole_holder_only_with_an_accepted_vertex`.
- **The first case, rerun:** both topologies hold in 3 of 3 runs, with a largest latency of 1.2 s.
- **Cost:** if the avoided author is honest, the wait ends only once the peer's vertex is accepted, which can take one more fetch.
