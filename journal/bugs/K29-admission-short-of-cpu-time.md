# K29: short of CPU time, servers admit more than they commit in 5 s

Open. Seen with 400 servers on 32 cores, with a p99 of 6.7 to 11.3 s.

**Cause.** Not isolated.

**Test.** `latency_limits::servers_that_are_short_of_cpu_time_admit_only_what_they_commit_in_5_seconds` is expected to fail. With 3% of a core, 13 modelled servers refuse 96% and still have a p99 of 11.6 s. With 2%, on `3138a72`, most admitted events were not served 20 s after the measurement. Figures of the wide-area model are predictions, from one seed unless stated.
