# retry-01: the backlog of a pause is refused in slow rounds (partly open)

**Found by** the runs on 400 servers, which refused 35 to 50% of the events after a crash or under attack.

**Causes and fixes** are in [the decision](../retried-events.md). What remains is the maximum batch, which lowers the capacity in rounds of over 550 ms.

**Tests.** `simulation/retries.rs`, `consensus::machine::tests::duplicates`, `the_crash_of_f_peers_leaves_a_burst_its_share_of_the_honest_relays`, and `a_hedge_doubles_the_open_requests_in_steps` in both clients.
Expected to fail: `the_backlog_of_3_seconds_drains_in_rounds_of_700_ms_without_a_refusal`.
