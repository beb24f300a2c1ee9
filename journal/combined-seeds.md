# Most seeds combine every feature, and the cut tests are restored

**Problem.** About 3% of the random seeds pruned or changed members, and none ran protocol version 9. Four tests had lost most of their seeds. A model made all runs and readings below.
This replaces the draw in [the earlier entry](seeds-and-fuzzing.md).

## The draw

A seed of up to 7 servers that has drawn no feature now gets all of them with a probability of 90%. That draw is last, so a seed with a feature keeps its scenario. The exception is a twin limit of 0 with small segments, which is no longer raised.

| Option | CPU time of a seed, on a loaded machine | Result |
|---|---|---|
| Pruning, then changes of members, under version 8 | About 16 s, in a run that was stopped | 5 of the first 132 seeds stalled at a backlog of seals |
| The reverse order, which does not quadruple the time before the faults, under version 9 | Not timed | 60% of the CPU time built a searcher for each erased body and file |
| Chosen: the same, with one searcher for each body | 6 s | See below |

Of about 1,100 new seeds from 5000000000 on, run on five builds, one failed. In 5000002037 a job's write failed on a full disk, and the server halted at its next write, after that fault had ended.
That halt is documented, and the simulator had not attributed it to the fault. The machine had no idle time for more seeds.

## The 53 failed seeds

`--latest-version` runs them under version 9, in which one commit can seal several segments. 49 pass. Under version 8, 13 of the 24 that were run still stall at a backlog of seals.
A change of version also changes the later order of messages, so a single pass proves no cause.

| Seed | Cause under version 9 | Evidence |
|---|---|---|
| 4001001332, 4000421373 | [seed-07](bugs/seed-07-seal-records-in-a-small-replay-window.md). In the second, version 9 is never activated | Both pass with a `replay_window` of 1,000 |
| 4000020385 | [seed-01](bugs/seed-01-late-server-without-twin-limits.md): rounds need votes, and the seals end at the timeout | It passes with real twin limits, and on a later build |
| 4000421369 | A liar's flood fills 4,118 segments, and the required seals end within 8 s of the timeout | Sealing never stops. No control was run |

In the last two, the checker's first read of pruned entries falls on its last scan, so their message names that read.

## Restored tests

| Test | Restored | Result |
|---|---|---|
| Seeds with orders | 40 seeds of 4 to 7 servers | Pass |
| Seeds with pruning | 4 to 7 servers | Pass |
| Seeds with small segments | 200 seeds | Showed [seed-11](bugs/seed-11-blocked-server-reports-late.md) and [seed-12](bugs/seed-12-replay-from-an-unsealed-snapshot.md), both fixed |
| Power losses in sealing | 300 operations | Pass |
| A shortage of CPU time | No expected failure | Passes after a [fix](bugs/K29-admission-short-of-cpu-time.md). Four of 12 seeds still miss 5 s |
| `rampart submit` at 100 B/s | Not ignored, with its timeout of 600 s | Passes after a [fix](bugs/client3-08-typescript-feed-slow-link.md) |
| The replacement of all founders | In CI | Passes in 56 s on three cores |

Three listed changes had weakened nothing. The bound of 384 refusals of 400 was added to an expected failure that had none. Random repairs have 60 s where most had 300 s.
The 180 s of `late-pong` cover handshakes on a delayed link, and its latency limit is unchanged.
[K14](bugs/K14-slow-server-beside-missing-acknowledgements.md) and [K30](bugs/K30-thousand-servers.md) keep their original bounds as expected failures.
