# The time of a refusal

## Problem

At five times the peak rate a refusal took up to 1.4 s at the p99. The suspect was the one API thread.

The probe of `benchmarks/overload.py` has a wrong signature and reaches one server. So it never saw a valid event that was refused
after its signature check. The generator now reports the time of every refusal that it gets.

## Two causes

**Late decisions.** Temporary timers on 7 servers, on a shared Zen 5 machine, in ms as p50 / p99:

| Refused | Events | In the queue | In the job |
|---|---|---|---|
| On arrival | 519,000 | 1 / 35 | 0.4 / 31 |
| At the start of the signature job | 43,000 | 25 / 107 | 2 / 26 |
| After the signature check | 62,000 | 18 / 182 | 59 / 204 |

Admission reopens for moments, and what arrived then was refused once it closed again.

**A starved API thread.** There the thread ran for only a fifth of the time, so the suspect seemed wrong. That conclusion was
wrong itself: the time in the run queue counts too. On the Zen 3 machine, in its worst second, the thread ran for 11 to 15% and
waited for a core for 84 to 88%. It competes with up to 36 verifying threads of each of 7 servers, and with generators at nice -10.

## Changes

`benchmarks/overload.py --servers 7` on an idle 32-core Zen 3 machine. Each pair alternated. Times are the generator's, in ms.

| Change | Commits | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|---|
| Verified events are admitted. For 2 s after an overload, one job runs and one waits; a longer queue is refused at once | `250a603`, `63b3b7d` | 8, 38, 29 | 11, 8, 13 | 528, 1,065, 1,098 | 506, 101, 877 |
| Also no queued event is refused, and a queue of 16,384 events closes after 100 ms | `250a603`, `89b03af` | 89 (busy host), 57, 14 | 14, 12, 7 | 2,007, 795, 516 | 1,081, 569, 774 |
| Up to four API threads, by itself | `bd63e11`, `4d06810` | 9, 11, 34 | 6, 5, 6 | 651, 754, 819 | 69, 53, 59 |

- The first two changes lower the median, and verify no signature in vain. Their effect on the p99 is within the noise. The second
  rested on the guess that the remaining tail was the queue from before the overload, which was wrong.
- The threads were not measured without the first two changes. They cost 3% more CPU time in this benchmark.
- A server with fewer than 8 workers keeps one thread. It has fewer competing threads, but its refusals were not timed.

## Options that were not used

| Option | Reason |
|---|---|
| Refuse before parsing | A retry of a saved or pending event must get its receipt, which needs its ID. Hashing was 7% of the API thread |
| Four concurrent jobs after an overload, all admitted | p99 of the admitted events was 4.0 s, against 3.0 s with one job and 2.7 s before; one run each on the shared machine |
| A lower priority for the workers | Not built. By the weights it gives the API thread a third more, and other processes would starve the signatures |
