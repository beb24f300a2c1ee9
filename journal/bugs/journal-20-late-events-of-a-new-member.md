# journal-20: late events on a new member, and after a snapshot (not reproduced)

- **Found by:** seeds 17 and 19 of [the check of 0.4.0](../promise-check-0.4.0.md), on real processes: 5.3 s on a new member, and 8 s after an installation. Neither was traced.
- **Test:** `members::the_first_event_of_a_new_member_takes_under_5_seconds_beside_f_liars` passes, so there is no expected failure.

Seven simulated servers ran with `no-acks`, `false-recovery,no-acks`, `stall-history` and `stall-history,drop-forwards`, and without liars.

| The first two events after admission opens | Faulty servers | Runs | Slowest receipt |
|---|---|---|---|
| On an eighth, new member | Two, which crash in the runs without liars | 20 | 0.31 s |
| On a server that has installed a snapshot | One, or none | 10 | 0.69 s |

That is about the latency of any other event there. The simulator has no connections, API or shortage of CPU time, so a cause in those remains possible.
