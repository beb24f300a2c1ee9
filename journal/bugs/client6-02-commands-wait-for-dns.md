# client6-02: commands waited for a DNS lookup before they exited

**Found by** an independent test of the clients, by a model. Beside one name that timed out, `submit --timeout-seconds 2`, `sign` and `tail --count 1` each took 10 s.

**Cause.** Dropping the Tokio runtime waits for its blocking threads, and one was in `getaddrinfo`.

**Fix.** The runtime shuts down in the background.

**Test.** `cli::tests::a_command_returns_while_a_blocking_task_runs`.

**Rerun.** At most 0.2 s, and 2.0 s with only that name. **Cost.** None.
