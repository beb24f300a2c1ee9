# client-01: Rust signs and tails from the log of a lagging server

Found by an independent test of the clients, by a model. `tail` printed old entries as new, and
`sign` made expired events.

**Cause.** The position did not depend on any reply being `current`.

**Fix.** `fetch_current_position` retries for `attempt_timeout` and then fails with `unavailable`.
Signing uses it, and `tail` without `--from` waits for it.

**Test.** In `api_cluster/client_faults.rs`:
`position_comes_from_a_slow_honest_server_and_never_from_a_lagging_one_alone`. The case that showed
the bug holds.

**Regression.** With a one-way delay of 1.6 s no server is ever `current`, so `submit` signed nothing, and
`servers_restart_and_commit_with_a_one_way_delay_of_1600_ms` failed. A server that admits events and downloads nothing now counts too.
The test's lagging mock had a healthy server's status under the label `catching_up`. It now admits no events, as a lagging server does.

**Cost.** Nothing is signed while all listed servers are behind.
