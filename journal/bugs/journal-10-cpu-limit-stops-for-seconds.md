# journal-10: in `follower.toml`, commits paused for 8 to 90 s after the recall

- **Found by:** [repeated runs](../flaky-tests.md) of the scenario: once in 12, and in four of six concurrent runs on 32 cores.
- **Cause:** the testbed's `limit_cpu`, which did not give the server its 0.1 cores. Each `SIGSTOP` and `SIGCONT` wakes all 40 threads on as many cores, and in a virtual machine that took each up to a millisecond of the process's own CPU time.
  Of 200 ms in 2 s, the consensus thread got 10 to 20 ms, and a thread that only waits for log lines got 10 ms. On 6 cores the consensus thread got 50 ms, and the pause was 2 s instead of 5.
- **Fix:** a limited process is confined to one core. Idle threads then use under 0.5 ms. Four concurrent runs beside a busy compiler paused for 1.5 to 2.3 s. The scenario and its limits are unchanged.
- **Wrong guesses:** the limiter's unbounded debt after a late check. A stop now lasts at most 0.5 s, which did not end the failures. Continuing the process only with the balance of a whole period gained nothing by itself.
- **The servers:** with a server paused for 10 s at a time, and running for 0.3 or 0.8 s in between, 0.4.0 and this release committed in most of those intervals, and within 1 s of the last pause.
- **Tests:** the scenario, `a_late_check_stops_a_process_for_at_most_half_a_second`, and `a_busy_process_gets_its_limit_until_that_is_lifted`, which checks the affinity.
- **Also seen:** on a saturated machine all rounds slow down, so the limited server keeps up as a voter. The scenario then waited up to 80 s for follower mode in 0.4.0, of the 90 s that it allows.
