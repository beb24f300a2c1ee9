# core-41: a shortage of CPU time on a needed server doubled days

- **Found by:** an independent test by a model. One of four servers was down, and another shared its core with eight busy processes. Days of 20 s took 38 s, and with a daily restart all of them did. Release 0.4.0 does not have the bug.
- **Cause:** [such a server](../quorum-work-first.md) started its chain only once the day was overdue, and then paced it over 80% of a day. The record that limited this to one day in 17 was local, and only in memory.
- **Options:** an overdue chain at full speed still adds the chain's whole time on a slow server to the day. No server can know beforehand that its share is unneeded, because liars can withhold theirs.
- **Fix:** the chain is never deferred. A server that is short of CPU time starts each job at its time in the schedule, so one that is behind runs at full speed.
- **Cost:** that server spends 1.25 times the chain's share of a core, evenly, where it spent nothing on most days. At peak load that caused [day-02](day-02-chain-delays-events.md).
- **Test:** `a_server_that_is_short_of_cpu_time_spreads_its_chain_over_the_day_and_delays_no_day`.
