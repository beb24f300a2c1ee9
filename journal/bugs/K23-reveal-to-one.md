# K23: `reveal-to-one` makes every round wait for a fetch from one server

Open. Seen in the benchmarks of 400 servers, with a p99 of 14.7 and 17.8 s, and reduced to four processes by an independent test of stalls, by a model.

**Cause.** The victim has a quorum with the hidden vertices before its peers have fetched the previous ones. Its wait for the honest vertices ends an interval after the last arrival, and the fetch takes longer.
So it references the next hidden round, and the cycle sustains itself. [The redesign's journal](../wide-area-redesign.md#the-second-series) lists the suspects for the regression, which was not bisected.

**Attempts.** `56c5e08` waited before a long hidden chain. It did not end the cycle, caused [stalls/03](stalls-03-crash-beside-distant-server.md), and is removed.
A wait of up to 20 pacing intervals, while most peers fetch from the victim or before it adds a long hidden chain, ended the cycle in the test below. Announcements of `f + 1` servers ended that wait for late honest authors, and a majority of `n - 1` peers sufficed to avoid an author.
With `--servers 31 --round-interval-ms 200 --uplink-mbit 0.75 --rate 5 --seconds 15 --onset-round 25`, three of ten modelled seeds fell from over 20 s to 10.3, 3.3 and 4.1 s, and eleven other attacks on 22 servers were unchanged.
It is not kept. It was not run at 400 servers, it delayed the proposal that a test of the signing floor expects within ten intervals, and on four servers an absence of 2 s beside the liar then paused commits for 2.4 s instead of 0.3 s.
A wait that grows with consecutive such proposals was not built: the same budget fixed `relay-vertices`, and the model of 100 servers does not show the cycle, so only real servers could judge it.

**Test.** `distance::no_round_needs_a_fetch_while_a_liar_reveals_its_vertices_to_one_server` is expected to fail. It shows the mechanism on four servers: 19 rounds in 20 round trips, where half a round trip should suffice for one.
