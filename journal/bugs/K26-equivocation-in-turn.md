# K26: `equivocate-in-turn` delays commits beyond 5 s

Open. Seen in the benchmarks of 400 servers, with a p99 of 5.8 s. `batch-for-quorum,delay-acks` and `mix` had a p99.9 of 5.4 and 6.6 s, and have no expected failure.

**Cause.** Not isolated.

**Test.** Two tests of `latency_limits` are expected to fail, on 31 modelled servers. Figures of the wide-area model are predictions, from one seed unless stated.

| Test | Result |
|---|---|
| `…while_liars_equivocate_in_turn_and_acknowledge_nothing` | A p99 of 6.7 to 7.3 s on three seeds, at the packet rate of [K25](K25-wide-vertices-without-acknowledgements.md) |
| `…on_slow_links_while_liars_equivocate_in_turn` | On 1.2 Mbit/s, over half of the events are not on every server 20 s after the measurement |

The second case was found while writing the first, and is much worse than the benchmark. Over 120 s its median is 37 s and rounds take 2 s, although the uplinks average 11% of their rate.
In a run of 400 s the refusals end after 153 s. From 4 Mbit/s the p99 is under 2 s. The model of `920c0be` gives 2.5 s for the same options over 10 s, so this may be a regression; it was not bisected.
