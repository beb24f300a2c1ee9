# X3: liars that cut off `f` servers cause indirect decisions in the first rounds

Open, and within the promise of 5 s. Found by a model's reading of the commits since `920c0be`: `627ceb9` stopped counting the warm-up.

**Cause.** The coin can select a Byzantine author before it has any miss.

**Test.** `withheld_vertices::slots_are_decided_directly_from_the_first_round_…` has the original options and limit, and is expected to fail. The p99 of that run is 1.6 s.

**Attempts.** Neither was kept. The runs have the test's options, and seeds 3, 87 and 114000000 to 114000003.

| Change | Runs with an indirect decision | p99 |
|---|---|---|
| None | 3 of 6 | 1.4 to 1.7 s |
| `f` peers count as a majority in the choice of parents, which liars alone could abuse | 2 of 6, though not the test's seeds | 1.4 to 1.8 s |
| In the first 16 rounds, a proposal waits up to two more intervals for missing vertices | 0 of 6 | 1.7 to 2.2 s |

The wait passes the test, but each run's p99 is higher with it than with the late slot. Without a change, an attack from round 25 on causes no indirect decision in those seeds.

The changes for [one holder](../sole-holder.md) made seeds 3 and 87 pass by chance, while 114000001 and 114000002 still failed. The test now also runs 114000001.
