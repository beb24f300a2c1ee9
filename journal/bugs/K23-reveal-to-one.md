# K23: `reveal-to-one` makes every round wait for a fetch from one server

Open. Seen in the benchmarks of 400 servers, with a p99 of 14.7 and 17.8 s, and reduced to four processes by an independent test of stalls, by a model.

**Cause.** The victim has a quorum with the hidden vertices before its peers have fetched the previous ones. Its wait for the honest vertices ends an interval after the last arrival, and the fetch takes longer.
So it references the next hidden round, and the cycle sustains itself. [The redesign's journal](../wide-area-redesign.md#the-second-series) lists the suspects for the regression, which was not bisected.

**Attempts.** `56c5e08` waited before a long hidden chain. It did not end the cycle, caused [stalls/03](stalls-03-crash-beside-distant-server.md), and is removed.
A wait that grows with consecutive such proposals was not built: the same budget fixed `relay-vertices`, and the model of 100 servers does not show the cycle, so only real servers could judge it.

**Test.** `distance::no_round_needs_a_fetch_while_a_liar_reveals_its_vertices_to_one_server` is expected to fail. It shows the mechanism on four servers: 19 rounds in 20 round trips, where half a round trip should suffice for one.
