# K5: Under endless twins a lagging server never proposed again

Found by simulator seed 50719667. After the fix of K7 it was easy to script: an equivocator, and a server with a round trip of 100 ms or more that returns after 25 s.

**Causes.** A mismatched edge hash was noticed only once the previous round was accepted, so each round cost two or three round trips, and the federation was faster.
A download also counted as congestion, which allowed only `n / 4 + 1` outstanding requests for vertices.

**Fix.** A server that is three rounds behind checks strong edges to excluded authors against pending versions, and requests the differences of all rounds together. The hash is checked again against the accepted versions,
so a wrong assumption costs only the usual request. Assumed parents are charged to a supplier's allowance. The limit during congestion is 16 times higher for single vertices.

| Simulated returns that were not `current` 30 to 40 s later, at 100, 400 and 1,000 ms | Neither | The higher limit | Both |
|---|---|---|---|
| `f` equivocators, 12 runs | 12 | 12 | 0 |
| `equivocate-randomly`, at 7 servers beside a liar that references its twins, 12 runs | 6 | 7 | 1 |
| `f` cut links, 12 runs | 8 | 2 | 2 |

The three that remain have 7 servers and 1,000 ms. They had joined the DAG, and their latest committed vertex was 5 to 9.5 s old.

**Tests.** `distance::a_distant_server_returns_while_every_quorum_contains_twins` and `a_distant_server_returns_with_f_cut_links`. The seed is `exclusions::a_lagging_server_proposes_again_under_endless_twins`.
It stalls at `3138a72`, but it already passed after the earlier changes to timing, so the scripts are the evidence.

**Cost.** One more edge hash for each such pending vertex. For a chain of twins that only its own author references, see [core2-04](core2-04-absence-beside-liars.md).

**Without allowances,** a server can still lag: see [seed-01](seed-01-late-server-without-twin-limits.md).
