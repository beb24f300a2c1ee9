# K29: short of CPU time, servers admit more than they commit in 5 s (partly open)

**Found by** the project's benchmarks: 400 servers on 32 cores had a p99 of 6.7 to 11.3 s.

**Causes.**

1. Overdue events pass closed windows. That emptied the queue every second, and admission, which watched only the queue, reopened even if nothing committed.
2. A hot server whose window was above half of the author rate counted as uncongested, and kept a queue of two maximum events although its batches were late.

**Fix.** Own batches beyond a congested window count as waiting, and late acknowledgements halve the limit at any rate.

| Case, one run each | Before: admitted, p99 | After |
|---|---|---|
| Model, 13 servers, `--rate 5000 --cpu-percent 3`, 5 s | 965, 11.6 s | 1,042, 4.8 s |
| The same for 40 s | 13,739, 11.1 s | 11,687, 4.9 s |
| The same for 20 s, measured from a step (`--warm-up-rate 100`) | 11,043, 11.7 s | 8,402, 8.3 s |
| A step to `--rate 900` | 6,723, 5.4 s | 6,121, 5.3 s |
| Model, 31 servers at 4% of a core, a step to 2,250/s | 10,446, 6.2 s | 9,938, 4.9 s |
| 31 processes on two cores of a busy machine, 12,000/s (`benchmarks/overload.py`) | 14.0 s | 9.3 s |

The model's figures are predictions. Other work disturbed the real runs, whose p99 was 4.5 s before the overload.

**Failed.** Refusing while the verification queue is 1.2 or 1.8 s old (7.6 s in the first row), or while an own batch is 2 s old (7.0 s).

**Open.** Until a batch is late, a server has no evidence against the rate of genesis, and admits about a second of it. At 15 times the CPU capacity
that is 8 s of work. Smaller first limits would refuse the bursts of [fix-api-03](fix-api-03-idle-server-refuses-bursts.md). The real run also stayed
near 8 s after its first seconds, which is not explained. 400 servers were not run again.

**Tests.** `servers_that_are_short_of_cpu_time_admit_only_what_they_commit_in_5_seconds`. Expected to fail:
`the_first_second_at_15_times_the_cpu_capacity_commits_in_5_seconds`.

**Cost.** Up to 24% fewer events are admitted in these modelled overloads.
