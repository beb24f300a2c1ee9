# fixtest17-02: beside `f` equivocators, a freeze of just over 3 s delays commits by about 5 s more

- **Found by:** an independent test of the fix of [fixtest5-03](fixtest5-03-connected-peer-beside-excluded.md), by a model. It is a regression of that fix.
- **How it showed:** seven processes had round trips of 250 ms and rounds of 200 ms, and two ran `equivocate-per-server`. With an honest one frozen for 4 s, the p99 was 10.4 to 14.5 s, and 5.4 to 7.0 s before that fix. Four with `fork-bomb` and a freeze of 3.6 s had 8.6 to 10.9 s, and 4.7 to 7.0 s before.
- **Cause:** by reading, `INACTIVITY_TIMEOUT` ends the wait, so the quorums reference the chains of twins, and all servers must fetch them. That is what remains of [core2-04](core2-04-absence-beside-liars.md), which a freeze now reaches after 3 s instead of 80 pacing intervals.
- **Decision:** the fix stays, because the old bug was worse. That cost 11 to 17.5 s after one ordinary fault, on any network, even if the excluded server had become honest. This one needs `f` active liars, one more fault and long round trips.
- **Why it is open:** another timeout only moves the threshold, and one near 5 s brings the old bug back. A fix needs a faster fetch of twins.
- **Trace:** if the quorum round rises while `Parents` replies are in flight, the stall ends and their senders have no balance. The replies are discarded, and requested again about 1.5 s later.
- **Failed attempts:**
  1. Applying only the limit on bytes to those replies gave 4.7 s in the test. But a returning server of `a_distant_server_fetches_twins_faster_…` was not `current` after 29 s, and the model of [X7](X7-referenced-wide-twins.md) took 20.3 s instead of 16.3 s. Both tests failed, so it was undone.
  2. The same for senders that are not excluded left 6.5 s in two of four seeds, and the first of those failures.
  3. A `ChainRequest` for four times as many rounds gave 5.2 to 5.8 s, and one for all rounds at once mostly 5.4 s.
  4. Checking the edges of pending twins during a stall changed nothing.
- **Test:** `returns_beside_liars::an_event_takes_under_5_seconds_after_a_freeze_that_outlasts_the_inactivity_timeout` is expected to fail, with 6.3 s. Its control is a freeze of 2.5 s.
- **Later:** [fixed](../exposure-stall.md#chains-of-twins) in the simulator, where that test now passes with 2.1 s. The trace above had the cause. The processes were not run again.
