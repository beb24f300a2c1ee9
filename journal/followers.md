# Follower mode and freshness by reports

Five of 1,000 servers lagged by 24 s on a host that had lost 44% of its CPU time. With 16 processes, wide-area links, rounds of 100 ms and
10,000 events/s, a voter uses about 0.25 cores. One that `limit_cpu` held at 0.11 to 0.13 lagged by up to 20 s, refused events, and in most runs
slowed all rounds from 9.5 to about 7 a second, because it reported slow writes. The machine had a load of 25 to 90 on 32 cores in all runs.

## Changes to the paper design

| Design | Built | Reason |
|---|---|---|
| Report once the write-ahead log is executed, with exceptions for stale disks and later epochs | Report once a stored commit holds a vertex of this process | One condition covers all three, and damaged logs too |
| Enter on a lag behind a verified certificate | Also on the lag of the own vertex in a commit | The backlog is in the sockets, and delays certificates too. With that rule alone, the p99 stayed at 9.6 s |
| Aggregators push certificates, and sources hold requests | The follower asks for a certificate every 100 to 300 ms | With short rounds, a signature check for each commit would cost most of a voter's time. Sources need no new state |
| Pause and resume messages | A lease | A lost resume would leave a voter without vertices |
| A recall goes to followers, and ends 60 s after its cause | It continues to those that have returned, and the follower counts the 60 s | An old stall then recalls no new follower |
| Ask a second source after 0.3 s | Not built | It would repeat most requests of a server that is itself late. Unmeasured |
| Replace *Following* | The mode is *Following* without its end condition and without vertices | A return from an absence still needs that download |

## What failed first

- Checks of the certificate in each chunk took about 40% of a follower's time. Every download started with chunks of one entry, because it had no estimate
  of their size. Keeping the estimate, and skipping a checkpoint that is already verified, together lowered 0.44 to 0.15 cores (one profile each, with other seeds).
- An event that was already in the log never appeared in the download. Its retries blocked all relays, and a receipt took 39 to 99 s in the simulator. The ledger now looks such events up.
- A recalled server requested rounds again while the replies waited in its own backlog. Commits paused for 13 s with 4 servers, and for 8 s with 7 after a partial fix.
  With the timeouts of a congested downlink they pause for 1.7 to 2.6 s (simulated, 4 to 10 servers). If only acknowledgements stop, an event takes 2.2 to 7.4 s.
- Requesting certificates earlier on a busy server started downloads in a general overload, and raised the modelled p99 from under 5 s to 5.2 and 6.1 s. It was removed.
- A probe with the first vertex gets no report, and only changed the schedules of six seeded tests. It was removed.

## Result: half of the CPU time is marginal

One of 16 servers had 0.125 cores for 22 s and a sixteenth of the clients. The runs alternated, at loads of 25 to 139.

| Program | Its lag at the end, s | p99 to the last server, s | Rounds a second |
|---|---|---|---|
| Without the mode, and with the previous store | 12.1; 21.5 | 13.9; 22.0 | 5.7; 7.7 |
| With the mode | 2.2, after 0.7 to 1.1 for 6 s; 19.7; 19.7 | 6.0; 20.8; 21.1 | 7.8; 7.9; 9.9 |

So the goal of 1 s is missed, and the cause in the two bad runs is not established. Clients took about half of a follower's 0.15 cores in an earlier profile,
and 16 servers have few vertices to save. 400 servers are unmeasured.

With all of 4 servers at 0.12 cores and 30,000 events/s offered, one pair of runs saved 6,829 events/s with a p99 of 10.8 s before, and 12,572 with 14.5 s after.
