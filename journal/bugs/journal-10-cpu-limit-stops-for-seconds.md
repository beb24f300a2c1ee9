# journal-10: `follower.toml` saved nothing for 90 s (probable cause removed)

- **Found by:** [repeated runs](../flaky-tests.md) of the scenario, once in 12. The limited server was stopped for 6 to 20 s at a time, and the quorum needed it.
- **Probable cause:** `limit_cpu` had no bound on its debt. If a check or a `SIGSTOP` is late, the process runs without a limit, and at 0.1 cores it repays each second with a stop of 10 s. Its links close after 8 s.
- **Not reproduced:** 21 runs beside six busy loops on six cores had no stop above 0.3 s.
- **The servers:** with a server paused for 10 s at a time, and running for 0.3 or 0.8 s in between, 0.4.0 and this release committed in most of those intervals, and within 1 s of the last pause.
- **Fix:** a stop lasts at most 0.5 s.
- **Test:** `a_late_check_stops_a_process_for_at_most_half_a_second`.
- **Also seen:** on a saturated machine all rounds slow down, so the limited server keeps up as a voter. The scenario then waited up to 80 s for follower mode in 0.4.0, of the 90 s that it allows.
