# release-01: one slow host delays the last server, and a crash of `f` others (partly fixed)

- **Found by:** [the seventh result](../floods-at-400-servers.md#seventh-result) at 400 servers. The worst sampled host lost about half of its CPU time.
- **Cause:** the day's chain and signature checks took that host's share. Its servers requested vertices that were only late, became followers too early, and started their downloads slowly. Beside `f` crashed servers they added their own waits to every round.
- **Fix:** rules Y0, Y1, Y4 and V4. [The design](../quorum-work-first.md) has the measurements.
- **Tests:** `days::a_server_that_is_short_of_cpu_time_*` and `followers::a_new_follower_requests_*` in the ledger's tests, `followers_vote_without_a_recall_*` in the simulator, and `*_that_needs_every_voter`, `*_is_short_of_cpu_time_*` and `a_busy_server_that_keeps_a_lag_*` in consensus.
- **Open:** the rounds pause while a recalled follower fetches the DAG. `latency_limits::commits_take_under_5_seconds_when_f_servers_crash_beside_new_followers` is expected to fail.
  In the model of 13 servers, seeds 0 to 2 have a p99 of 3.8 to 7.5 s, against 3.0 to 3.5 s without the shortage and 2.1 to 3.7 s without the crash.
