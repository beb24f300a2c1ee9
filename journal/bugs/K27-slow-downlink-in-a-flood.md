# K27: one downlink at half its rate in a flood delays commits beyond 5 s

Open. Found by the project's own simulation test, which a model ran. `920c0be` passed this test, and `cc72472` loosened it (X1).

**Cause.** Faulty authors may use their whole rate, so every server receives 65% of a link.

**Test.** `bandwidth::…while_liars_flood_a_server_with_half_a_downlink` has the original options and limits, and is expected to fail: a p99 of 6.0 s. The looser tests remain. Figures of the wide-area model are predictions, from one seed unless stated.

**Failed attempts.** Each reduces what the slow server requests. None helps, so its queue consists of what authors send unasked, and a fix needs a lower author rate.

| Change | p99 of five seeds |
|---|---|
| None | 5.6 to 8.1 s |
| Duplicate batches count as congestion, in which no overdue batch is requested | 5.8 to 8.1 s |
| The downlink always counts as congested | 6.3 to 7.9 s |
| No batch is requested, and no timeout starts a download | 6.5 to 8.0 s |

With [the bounds on floods](../flood-bounds.md), six seeds have a p99 of 6.4 to 7.6 s, against 5.5 to 8.1 s before.

**Recovery.** The downlink is slow for 6 s. With the seeds 0 to 7, the last refusal comes after 11.5 to 16.7 s, and the test's limit is 14 s. Its seed 1 has 13.7 s, against 10.4 s in `9514d56`; the cause of that rise was not traced.
`refusals_end_within_8_seconds_of_a_slow_downlink_in_a_flood_with_any_seed` has the same limit and the seeds 5 to 7, and is expected to fail.
