# seed-03: a distant server with a cut link returns late

**Open.**

- **Found by:** a model, which ran the test of K5 with more seeds.
- **How it shows:** one of four servers has a round trip of 1 s, returns after an absence, and loses one link. In seed 7 it is not `current` 30 to 40 s later: its latest committed vertex is 5.9 s old. An earlier build failed in 6 of 40 seeds. The other servers commit.
- **Cause:** not traced. The server fetches each vertex of the cut peer from another one, which costs a further round trip.
- **Attempts:** those of K5, and the fetch of whole chains, which did not cure this seed.
- **Expected failure:** `distance::a_distant_server_returns_with_a_cut_link_in_every_seed`.
