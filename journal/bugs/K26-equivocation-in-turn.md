# K26: `equivocate-in-turn` delays commits beyond 5 s

Open. Seen in the benchmarks of 400 servers, with a p99 of 5.8 s. `batch-for-quorum,delay-acks` and `mix` had a p99.9 of 5.4 and 6.6 s, and have no expected failure.

**Cause.** On slow links, each reply that names or carries one twin is charged as 2 KiB, so the fetch uses a tenth of the link. The other case is not isolated.

**Attempts.** Charging 400 such replies in 32 s only their size gave a p99 of 2.0 to 3.9 s on six seeds of the slow links. Scaling the 2 KiB with the uplink also passed that test.
Neither is kept, because each failed four other tests of the simulator, among them the slow downlink in a flood and the 20 s of [X7](X7-referenced-wide-twins.md).
Keeping excluded authors suspended in a stall brought X7 back to 18 s, but left a test of invented parents without its fetch.

**Test.** Two tests of `latency_limits` are expected to fail, on 31 modelled servers. Figures of the wide-area model are predictions, from one seed unless stated.

| Test | Result |
|---|---|
| `…while_liars_equivocate_in_turn_and_acknowledge_nothing` | A p99 of 6.7 to 7.3 s on three seeds, at the packet rate of [K25](K25-wide-vertices-without-acknowledgements.md) |
| `…on_slow_links_while_liars_equivocate_in_turn` | On 1.2 Mbit/s, over half of the events are not on every server 20 s after the measurement |

The second case was found while writing the first, and is much worse than the benchmark. Over 120 s its median is 37 s and rounds take 2 s, although the uplinks average 11% of their rate.
In a run of 400 s the refusals end after 153 s. From 4 Mbit/s the p99 is under 2 s. The model of `920c0be` gives 2.5 s for the same options over 10 s, so this may be a regression; it was not bisected.
