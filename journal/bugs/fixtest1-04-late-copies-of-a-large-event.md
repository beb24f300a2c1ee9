# fixtest1-04: a frozen first server left a large event only a third of the timeout

Found by an independent test of the fixes, by a model: `submit --event` with 16,000 B failed on every retry at 3,600 B/s. It was a regression from client3-04.

**Cause.** The first server had two thirds of the command's 15 s.

**Fix.** It gets at most half. An upload and commit that fit half of the timeout then succeed beside frozen servers, and on a slow uplink.

**Test.** `client_faults::a_large_event_leaves_half_of_the_timeout_to_further_servers`.

**Cost.** In the command, copies start after 7.5 s instead of 10 s. A slower upload needs a longer `--timeout-seconds`.
