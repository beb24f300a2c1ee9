# X3: liars that cut off `f` servers cause indirect decisions in the first rounds

Open, and within the promise of 5 s. Found by a model's reading of the commits since `920c0be`: `627ceb9` stopped counting the warm-up.

**Cause.** The coin can select a Byzantine author before it has any miss.

**Test.** `withheld_vertices::slots_are_decided_directly_from_the_first_round_…` has the original options and limit, and is expected to fail. The p99 of that run is 1.6 s.
