# fixtest23-05: `cluster up` waited for a killed server that was still exiting

- **Found by:** an independent test of the fixes to resumes and `cluster`, by a model.
- **How it showed:** on busy cores, `up` 1 s after a SIGKILL neither started that server nor reported its exit.
- **Cause:** the `SCHED_IDLE` threads keep a killed process's locks for seconds, and `up` watched only the processes that it had started.
- **Fix:** `up` also polls the PID files of the other servers, and starts each of them at most once.
- **Test:** `up_starts_a_server_that_exits_during_its_wait`.
- **Cost:** such a start resets the timeout. It caused fixtest28-02.
