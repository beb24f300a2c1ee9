# A second reading of the tests that changed since 0.4.0

A model that had written none of the changes read every removed line of the tests, scenarios and checkers up to `a85bc54b`, also of those that were added after 0.4.0.

## Restored

| Change | Why it was weaker | Now |
|---|---|---|
| The load of every scenario sent a late event to `f` further servers instead of one | With 7 or more servers, the copies can hide a server that stalls its events | Scenarios use one again. `censorship.toml` has censoring liars and no failover at all |
| The test of a search for invalid shares that liars repeat was removed with the search's old form | Nothing repeated a share between two checks | It runs on the checks of the worker thread, and passes |
| `followers_vote_again_while_liars_reveal_their_vertices_to_one_server` was replaced by a test without a limit on latency | The limits of 2 s and no refusal were gone | Both run. It passes with a p99 of 1.6 s |

## As strict

| Change | Evidence |
|---|---|
| K24 and K30 pool eight seeds | See below |
| A follower enters at a lag of 2 s instead of 1 s, so two unit tests wait 6 s instead of 3 | The rule Y1 changed. The test of the entry still requires the exact step, and no simulated test has a higher limit on latency |
| `limit_cpu` forgives the debt beyond a stop of 0.5 s | 21 runs had no stop above 0.3 s, so the bound does not apply there. Where it does, the old limiter injected pauses of 6 to 20 s, which the scenario does not describe |
| The simulator attributes a job's failed write to the full disk | It requires a failed write during that fault |
| The test of the reserve lets the server start before the disk fills | It keeps its 10 s, and gained an upper bound on the repaired shards |
| `client.test.ts` allows one control entry for each server | Servers now announce their versions, and a killed one may not have. The next test requires the exact number |
| The test of a replaced store waits until the segment's file is gone | That is its precondition. A server with all entries is rightly `current` |
| The test at 100 B/s has a timeout of 600 s | That is its original value. It was an ignored expected failure, and must now pass within the 120 s of `run_rampart` |
| The `run_for` of 10 s in the test of seed-08 | It moved to `count_segments` |
| The flooders of the uplink's tests stop at their first refusal | Otherwise they would lose seven eighths of their share, which makes the flood lighter |

| Seeds 0 to 23 | Release 0.4.0 | `a85bc54b` |
|---|---|---|
| K24: mean share refused; mean p99 | 8.5%; 7.0 s | 7.3%; 6.5 s |
| K24: seeds beyond the old bounds of seed 0, 10% and 12 s | 8 | 7 |
| K30: mean share refused; mean p99 | 13.2%; 8.3 s | 10.7%; 7.7 s |
| K30: seeds beyond the old bounds, 22% and 11 s | 7 | 3 |

The old bounds rejected a third of the seeds of 0.4.0 itself, so they tested the seed. The pooled bounds are equal or lower, and no mean has risen.

## Fixes that had no test

Each of these fails with its fix removed.

| Fix | Test |
|---|---|
| fix-41 | `a_member_without_a_dag_reports_the_configuration_of_its_log` |
| Abandoned own events wait for no dropped batch | `an_abandoned_own_event_waits_for_no_batch_unless_that_is_delivered` |
| Invalid signers outlast a switch | `an_invalid_signer_stays_known_under_its_next_index_after_a_switch` |
