# day-02: the day's chain on a slow server delayed all events

- **Found by:** two runs of 400 servers, in which a third crashed beside very slow hosts. 30 and 50% of the events were refused. It came from the fix of [core-41](core-41-cpu-shortage-doubles-days.md).
- **Cause:** a server that was short of CPU time kept its chain on schedule, at normal priority. That took 0.1 to 0.2 of its 0.45 cores. Every round needed that server, and once events took 5 s, the clients' retries took another 0.15.
- **Fix:** such a server computes at a quarter of the schedule's speed while it lags, is a follower, or has high load and commits of over 0.5 s. Afterwards it catches up at full speed.
- **Cost:** the schedule leaves a fifth of a day, which covers 6.4 hours of throttling. A day that needs a server that is throttled throughout takes 3.2 times as long. Under core-41's light load nothing is throttled.
- **Limit:** it suffices beside a host with 45% of its CPU time, but [not with a third](../time-at-full-size.md#sixth-question) (release-01).
- **Options:** no chain until the day is overdue has the same cliff later, and was core-41. A limit of 1.5 s left the slow servers lagging without faults; see [the runs](../time-at-full-size.md#fifth-question).
  The first version used the time of the last freshness report, which does not advance under load. It was found by reading.
- **Tests:** `a_throttled_chain_runs_at_a_quarter_of_its_schedule_and_then_catches_up`, and `a_shortage_of_cpu_time_throttles_the_chain_only_while_own_vertices_are_late_under_high_load`.
