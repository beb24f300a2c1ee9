# K27: one downlink at half its rate in a flood delays commits beyond 5 s

Open. `920c0be` passed this test, and `cc72472` loosened it (X1).

**Cause.** Faulty authors may use their whole rate, so every server receives 65% of a link.

**Test.** `bandwidth::…while_liars_flood_a_server_with_half_a_downlink` has the original options and limits, and is expected to fail: a p99 of 6.0 s. The looser tests remain. Figures of the wide-area model are predictions, from one seed unless stated.
