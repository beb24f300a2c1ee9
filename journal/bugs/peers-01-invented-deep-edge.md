# peers/01: Invented deep edges kept a server with a slower disk out of the DAG

Found by an independent test of peer links, by a model: beside one such member, a server with fsyncs of 200 ms proposed 0 to 2 vertices in 700 rounds.

**Cause.** Edges at or below the floor are not checked. Fast servers accepted the vertex once their floor had passed the invented edge, and referenced it. The slow server could accept their vertices only after it had stored the same commit.

**Fix.** A vertex is held while it has a group that does not match the rounds in memory and is at most `gc_depth / 4` rounds below the floor. No announcement releases it or its descendants until then.

**Rejected on paper.** A score would only make the author avoided, and announcements release such vertices. Holding it for good would let a liar censor an honest author, by showing only that author an old vertex.

**Test.** `parent_selection::holds_a_vertex_with_an_invented_edge_until_the_floor_is_far_above_it`.

**Rerun.** The slow server proposed 102 vertices in 258 rounds, downloaded nothing and was always `current`. The pacing of K13 also applies in that case, and was not separated.

**Cost.** An honest vertex with a deep edge that its peers could not fetch in time gets its edges up to `gc_depth / 4` rounds later.
