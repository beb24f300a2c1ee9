# fixtest4-01: a crash beside an excluded server paused commits for 80 round intervals

**Found by** an independent test of the fixes, by a model: four processes with rounds of 200 ms, one of them excluded. Stopping another delayed submissions by 17 s.

**Cause.** The first fix of [core2-04](core2-04-absence-beside-liars.md) made a quorum that needs excluded authors wait for a disconnected peer as long as for a connected one.
The shorter wait for avoided authors with an excluded parent counted that peer too, in each of 16 rounds.

**Fix.** The first wait lasts 2 s unless connected peers can end it, and the second is only for connected peers.

**Tests.** `exclusions::a_crash_pauses_commits_for_about_2_seconds_with_long_rounds`, and `parent_selection::an_equivocator_completes_a_quorum_only_after_16_…`.

**Cost.** After an absence of 2 to 4 s, quorums reference the excluded authors again, so what remains of core2-04 starts at 2 s.
