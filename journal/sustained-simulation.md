# Sustained runs of the simulator

**Problem.** Independent tests on processes found stalls that no seed had shown. All simulated servers shared one configuration, their uplinks were not paced, and progress was checked only after
the load and the faults had ended, with a limit of 4,000 rounds.

**Design.** `simulate --sustained` is a second mode with its own random stream, so every existing seed keeps its scenario. [simulator.md](../docs/simulator.md#sustained-runs) lists its choices and checks.

**What it detects.** All figures are for four servers.

| Code | Result |
|---|---|
| Release 0.2.0 | 58 of seeds 0 to 399 fail |
| Without the fix of scale/01 | 15 more of seeds 0 to 139 fail, first 9, 13 and 19: no commit or no service in 60 s |
| Without the fix of history/04 | One of seeds 100 to 219 fails, 131: a queue never empties |
| With those fixes, and before that of stalls/03 | Seed 4 fails: one crash beside a server 300 ms away pauses commits for over 5 s. It passes with that fix |
| With all fixes | Seeds 0 to 259 pass |

**Seed 30** failed until rounds allowed for slow uplinks (daemon/07). A restarted server with a cut link, among uplinks of 400 KB/s and rounds of 15 ms, did not propose in 60 s. It passes now, but joins slowly.
The probable limit is the minimum charge of 2 KiB for a reply, which allows about 65 replies a second from one source. Scaling that charge with the round interval shortened the run from 2,115 to 1,298 rounds.
That change was not kept, because no seed needed it and the flood tests had not run with it.

**Not drawn.** Liars, downlink limits, round trips above 400 ms, and long idle intervals.
