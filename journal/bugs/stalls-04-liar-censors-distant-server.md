# stalls/04: One liar kept a distant server from proposing

Found by an independent test of stalls, by a model: beside `censor`, a server with a round trip of 300 ms proposed nothing in 623 rounds.

**Cause, fix and cost** are those of [stalls/01](stalls-01-cut-link-stops-distant-server.md). The liar, instead of a cut link, forces a fetch in every round.

**Test.** `distance::a_distant_server_participates_beside_f_liars`, which failed before.

**Rerun.** `current` all the time, with a vertex in every round, beside `censor` and beside `reveal-to-one`.
