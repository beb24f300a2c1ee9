# K29: short of CPU time, servers admit more than they commit in 5 s (partly open)

**Found by** the project's benchmarks: 400 servers on 32 cores had a p99 of 6.7 to 11.3 s.

**Causes.**

1. Overdue events pass closed windows. That emptied the queue every second, and admission, which watched only the queue, reopened even if nothing committed.
2. A hot server whose window was above half of the author rate counted as uncongested, and kept a queue of two maximum events although its batches were late.
3. The smallest admission limits of all servers totalled 800 kB with the default genesis. That is 3,700 events, or 2 to 5 s of the CPUs below, for as long as the
   overload lasted. The model's tests scale genesis down, and so never showed it.

**Fix.** Own batches beyond a congested window count as waiting, and late acknowledgements halve the limit at any rate. For 4.5 s after a refusal, the
smallest limit is a quarter as large, so a load that was never refused is admitted as before.

Causes 1 and 2:

| Case, one run each | Before: admitted, p99 | After |
|---|---|---|
| Model, 13 servers, `--rate 5000 --cpu-percent 3`, 5 s | 965, 11.6 s | 1,042, 4.8 s |
| The same for 40 s | 13,739, 11.1 s | 11,687, 4.9 s |
| The same for 20 s, measured from a step (`--warm-up-rate 100`) | 11,043, 11.7 s | 8,402, 8.3 s |
| A step to `--rate 900` | 6,723, 5.4 s | 6,121, 5.3 s |
| Model, 31 servers at 4% of a core, a step to 2,250/s | 10,446, 6.2 s | 9,938, 4.9 s |
| 31 processes on two cores of a busy machine, 12,000/s (`benchmarks/overload.py`) | 14.0 s | 9.3 s |

The model's figures are predictions. Other work disturbed the real runs, whose p99 was 4.5 s before the overload.

Cause 3, in the model of 13 servers with the default genesis, for 20 s after a step from 100 events a second:

| CPU, rate | Before: admitted, p99 | After |
|---|---|---|
| 4%, 2,000/s, seeds 0 to 5 | 31,000 to 31,900, 5.0 to 5.4 s | 30,100 to 30,900, 3.9 to 4.4 s |
| 4%, 5,000/s | 37,710, 7.3 s | 32,622, 5.8 s |
| 6%, 10,000/s | 82,075, 5.2 s | 77,194, 5.0 s |
| 3%, 900/s | 15,557, 6.9 s | 13,097, 6.1 s |

**Failed.**

| Attempt, in the model | Step to 15 times the capacity (8.4 s) | Cost |
|---|---|---|
| First windows of a tenth of the genesis rate | 6.7 s | Healthy servers refuse 22% of a load that they carry |
| The same, without bursts, and with a quarter or a twentieth of the idle limit | 5.7 s | Healthy servers refuse 17 or 19% of a step to 1,500 a second |
| A verification backlog from 16 kB on, while a job runs | 7.1 s | Contended machines refuse 1,142 events instead of 368, with a p99 under 5 s either way |
| Smallest windows of a sixteenth the size | Not run. The row of 3% above: 5.4 s | That row admits 58% fewer events |

Refusing while the verification queue is 1.2 or 1.8 s old gave 7.6 s in the first row of the first table, and while an own batch is 2 s old 7.0 s.

**Open.** Until batches have reached the peers and their verification is late, a server has no evidence against the rate of genesis. At 15 times the
capacity, a third of a second of that load is 5 s of work. In that time the server sees what it sees of a burst on fast machines, which G8 makes it admit. Its own
CPU does not decide either, because the slowest of a quorum sets the rate. So no rule at admission removes the first seconds; a `round_payload_bytes` that fits the hardware
bounds them. Where rounds alone take over 90% of the CPU time, the model also stays at 6 to 8 s. It lacks the pacing by CPU time of real servers. 400 servers were not run again.

**Cause 4: forwards in a general overload.** With `--rate 5000 --cpu-percent 3`, the slowest 2% of the events waited 3.7 s for a proposal, against a mean of 0.7 s. Relays were as short of CPU time as their origins,
so forwards came back late or refused. A congested server now forwards nothing while the last batches of most honest peers were late too. No commit had made this worse: compact vertices (`a923a7bc`) only changed
which seeds miss the limit. Of the seeds 0 to 7, 7 missed it with them and 6 without.

| Rule, seeds 0 to 7 of the model | Mean admitted | Mean p99, s | Over 5 s | Other tests |
|---|---|---|---|---|
| Before | 763 | 5.5 | 7 | |
| Overdue retries stay for the own batch | 889 | 5.6 | 8 | Not run |
| Half the smallest limit after a refusal | 763 | 5.5 | 7 | Not run |
| Half the smallest windows | 762 | 5.3 | 5 | Not run |
| No forwards from any congested server | 1,250 | 4.8 | 3 | Not run. A slow uplink would get no relay |
| No forwards to a relay whose last batch was late | 1,138 | 4.7 | 1 | Four get worse, X4 and K24 among them |
| Chosen | 1,126 | 4.8 | 3 | All pass |

**Tests.** `a_lasting_shortage_of_cpu_time_keeps_no_queue_of_the_size_that_genesis_implies`, and `servers_that_are_short_of_cpu_time_admit_only_what_they_commit_in_5_seconds`, which has its original form again and failed before the fix of cause 4.
Expected to fail: `servers_that_are_short_of_cpu_time_commit_in_5_seconds_with_any_seed`, where 4 of 12 seeds exceed 5 s (at most 5.5 s), and
`the_first_second_at_15_times_the_cpu_capacity_commits_in_5_seconds`.

**Cost.** Up to 24% fewer events are admitted in these modelled overloads for causes 1 and 2, and up to 20% for cause 3.
