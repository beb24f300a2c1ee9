# Follower mode and freshness by reports

Five of 1,000 servers lagged by 24 s on a host that had lost 44% of its CPU time. With 16 processes, wide-area links, rounds of 100 ms and
10,000 events/s, a voter uses about 0.25 cores. One that `limit_cpu` held at 0.11 to 0.13 lagged by up to 20 s, refused events, and in most runs
slowed all rounds from 9.5 to about 7 a second, because it reported slow writes. The machine had a load of 25 to 90 on 32 cores in all runs.

## Changes to the paper design

| Design | Built | Reason |
|---|---|---|
| Report once the write-ahead log is executed, with exceptions for stale disks and later epochs | Report once a stored commit holds a vertex of this process | One condition covers all three, and damaged logs too |
| Enter on a lag behind a verified certificate | Also on the lag of the own vertex in a commit | The backlog is in the sockets, and delays certificates too. With that rule alone, the p99 stayed at 9.6 s |
| Aggregators push certificates, and sources hold requests | The follower asks for a certificate every 250 ms | With short rounds, a signature check for each commit would cost most of a voter's time. Sources need no new state |
| Pause and resume messages | A lease | A lost resume would leave a voter without vertices |
| A recall goes to followers, and ends 60 s after its cause | It continues to those that have returned, and the follower counts the 60 s | An old stall then recalls no new follower |
| Ask a second source after 0.3 s | After 0.3 s, a round trip and twice the reply delay of `f + 1` sources | A server that is itself late would otherwise repeat most requests |
| Replace *Following* | The mode is *Following* without its end condition and without vertices | A return from an absence still needs that download |

## What failed first

- Checks of the certificate in each chunk took about 40% of a follower's time. Every download started with chunks of one entry, because it had no estimate
  of their size. Keeping the estimate, and skipping a checkpoint that is already verified, together lowered 0.44 to 0.15 cores (one profile each, with other seeds).
- An event that was already in the log never appeared in the download. Its retries blocked all relays, and a receipt took 39 to 99 s in the simulator. The ledger now looks such events up.
- A recalled server requested rounds again while the replies waited in its own backlog. Commits paused for 13 s with 4 servers, and for 8 s with 7 after a partial fix.
  With the timeouts of a congested downlink they pause for 1.7 to 2.6 s (simulated, 4 to 10 servers). If only acknowledgements stop, an event takes 2.2 to 7.4 s.
- Requesting certificates earlier on a busy server started downloads in a general overload, and raised the modelled p99 from under 5 s to 5.2 and 6.1 s. It was removed.
- A probe with the first vertex gets no report, and only changed the schedules of six seeded tests. It was removed.

## First result: half of the CPU time was too little

One of 16 servers had 0.125 cores for 22 s and a sixteenth of the clients. The runs alternated, at loads of 25 to 139.

| Program | Its lag at the end, s | p99 to the last server, s | Rounds a second |
|---|---|---|---|
| Without the mode, and with the previous store | 12.1; 21.5 | 13.9; 22.0 | 5.7; 7.7 |
| With the mode | 2.2, after 0.7 to 1.1 for 6 s; 19.7; 19.7 | 6.0; 20.8; 21.1 | 7.8; 7.9; 9.9 |

That missed the goal of 1 s. Clients took about half of a follower's 0.15 cores in an earlier profile,
and 16 servers have few vertices to save.

With all of 4 servers at 0.12 cores and 30,000 events/s offered, one pair of runs saved 6,829 events/s with a p99 of 10.8 s before, and 12,572 with 14.5 s after.

## The cause: a signature check for each small chunk

The metrics and the CPU time of each thread, sampled every 2 s, showed it. A lagging follower's `worker` threads took 0.04 to 0.06 of its 0.125 cores,
also in seconds in which it stored nothing, and a profile showed pairings. Each chunk carries the first certificate that covers it, and a follower that is behind
has verified few of those. Fewer replies shrink the window, which shrinks the chunks, which raises the checks for each entry.

| Option | Result |
|---|---|
| Reset the certificate timeout at the entry | Not the cause: entry needs a new certificate in the last window, and the traced follower never timed out |
| Larger chunks | Not built: fewer sources share a commit, so the lag rises |
| The request names a checkpoint that the follower has verified | Not built: it changes the protocol, and a liar can ignore it |
| Verify only the last chunk of a run, whose root covers the others | Chosen. `worker` takes 0.02 cores, which include the clients' signatures |

Two versions of it failed first. One learned the entry size only from verified chunks, so it requested single entries for 30 s and stored nothing.
The other ended a run at every verified certificate, and each check then caused the next one: 63 checks for 100 commits, against at most 12.

Development builds, 16 servers with the settings of `benchmarks/followers.py`, one limited to 0.125 cores. A voter used 0.21 to 0.27.
The lag is the follower's position behind a voter's, in seconds of load.

| Program | Load on 32 cores | Lag from the entry on, s | p99 to the last server, s | Rounds a second |
|---|---|---|---|---|
| Before | 63 | Not sampled | 3.7 | 8.8 |
| Before | 46 | 2.2 to 6.0 for 15 s, then 0.6 to 0.8 | 7.8 | 9.9 |
| After, with the second failure still in it | 84 | 0.3 to 0.6, once 1.3 | 3.2 | 5.6 |
| After | 32 | 2.0 for 4 s, then 0.8 to 1.1 | 3.5 | 10 |

These runs include the interval of 250 ms and the second source, whose own gains are unmeasured on processes. In a ledger test, one lost reply costs 0.3 to 0.5 s.
A follower that keeps up uses 0.11 to 0.12 cores, or half of a voter's. About 0.045 of that is for its clients. While `limit_cpu` stops the process, its signals also wake
every idle thread, which took up to 0.03 cores. Most of the p99 is the 3 to 5 s before the entry.

## A shortage on all servers

With all servers at 0.12 cores, no server became a follower, so the mode did not act. Each pair ran at the same time, at loads of 77 to 87, and its differences are noise.
The earlier pair also differed in its store.

| Servers | Shortest round, ms | Offered events/s | p99 with the mode, s | With entry disabled, s |
|---|---|---|---|---|
| 4 | 100 | 30,000 | 6.5 | 5.9 |
| 7 | 100 | 30,000 | 5.8 | 8.1 |
| 4 | 5 | 7,500 | 4.3 | 3.9 |
| 4 | 5 | 30,000 | 8.3 | 8.3 |

## Several recalled followers

With three followers of ten and three paused voters, an event took 2.9 to 5.8 s in 24 simulated seeds. Ranking the peers that had sent no recall lower as sources gained nothing (2.9 to 6.6 s).
A trace showed that the slowest follower received most rounds twice: the others proposed in each old round that they fetched, and it requested those vertices' parents.
A returning follower now proposes only from the round of its last stored commit, and the event takes 2.8 to 4.5 s.
