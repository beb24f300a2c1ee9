# seed-01: with a `twin_limit_percent` of 0, a late server gets no vertex committed

Open, and shown only with a setting that the simulator alone can select. Found by simulator seed 111017480, which a model ran.
Two of 31 servers stay two or three rounds behind and keep proposing, but none of their vertices is committed for 200 s. The log continues, and both serve it.

**Causes.** The setting scales two limits, and the seed has a `gc_depth` of 12.

1. With no room for exposure (V9), a server gives edges only to guaranteed vertices. Votes certify only the two latest rounds, so a vertex that arrives later never gets its first edge. This needs no liar.
2. With no allowances (V8), every twin needs a walk. With the real exposure and no allowances, one server of that seed still stayed about three rounds behind, and had no vertex committed in the 32 s that were run.
   By reading, its walks are pipelined only while it lags by over three rounds. Why peers then commit none of its vertices was not traced.

**Real settings.** The seed passes with the real limits. In 32 s, the largest charge is then 15 KB for an honest supplier and 76 KB for a liar, of 4 MiB each. A liar's own allowance does not limit what honest peers supply.
In the wide-area model of 31 servers, nine liars with `equivocate-per-server,wide-vertices` raised a charge to 149 KB with a `gc_depth` of 12, and to 102 KB with 40.
No run has exhausted the allowances of `f + 1` honest peers, but no argument excludes it.

**Test.** `exclusions::late_vertices_are_committed_with_a_twin_limit_of_zero` shows the first cause on four servers, and is expected to fail. Its controls have 3 and 100 percent. The seed itself takes minutes, and is in no test.

**Slow rounds** with this setting had [another cause](seed-11-blocked-server-reports-late.md), which is fixed.

**Failed attempt.** Votes on the six latest rounds pass that test, but the server of the seed still had no vertex committed for 24 s.
