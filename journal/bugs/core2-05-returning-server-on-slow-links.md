# core2-05: on slow links, commits paused for up to 16 s when the quorum needed a returning server

**Found by** an independent test of the core, by a model, on processes with links of 5 Mbit/s. A rerun on four processes with that `upload_bytes_per_second` had a p99 of 7.2 s, and 1.9 s without the setting.

**Cause.** A reply is charged at least 2 KiB, except for a burst of `n` vertices. A returning server needs `gc_depth` rounds at any `n`, so in a small committee each peer supplied 100 vertices a second.
The requests of short rounds timed out meanwhile, and their repetitions filled the same queues. The original report suspected their back-off, which only added to that.

**Fix.** The burst is at least 400 vertices, which is its size at 400 servers.

**Test.** `slow_uplinks::commits_resume_within_5_seconds_when_the_quorum_needs_a_returning_server`. After an absence of 10 s, simulated pauses at 4 and 7 servers were 3 to 8.6 s, and are 0.4 to 3.5 s.

**Rerun.** The four processes had a p99 of 3.6, 4.2, 4.3 and 5.1 s on a loaded machine. So the margin is small: in a committee of four, a reply to one request is too short for the burst.

**What remains.** The pause grows with the events that the server has missed. With four simulated servers on 5 Mbit/s:

| Absence | Events a second | Pause, over 3 or 4 seeds |
|---|---|---|
| 60 s | 20 | 0.5 to 1.3 s |
| 20 s | 400 | 5.0 to 9.5 s |
| 60 s | 200 | 7.2 to 14.2 s |

That suggests the download of the log, but the cause is not isolated, and it may differ from that of the 5.1 s on processes.
`slow_uplinks::commits_resume_within_5_seconds_when_the_quorum_needs_a_server_after_a_long_absence` runs the second row, and is expected to fail.

Sustained seed 8250024 pauses commits for over 60 s, also before this fix. It has ten servers on 3.2 Mbit/s and a `gc_depth` of 200, and its quorum needs two that were absent for 17 s.
They have the whole log, and still fetch rounds when the run ends, at under two a second; peers refuse many of their requests.
`seeds::returning_servers_fetch_a_large_gc_depth_within_60_seconds_on_slow_uplinks` is expected to fail.

**Attempts.** Exempting such replies there gave 2.8 to 3.1 s on processes, but a returning server then fetched 16 vertices beside its download, which a test forbids.
A longer back-off for whole rounds still left pauses of 6 s, and merging repeated requests in the queue 4.5 s. Exempting single replies at any `n` gave a simulated 1.3 s, but failed other tests; see [K26](K26-equivocation-in-turn.md).

**Cost.** Below 400 servers, a flooder gets more vertices at their true size: 400 in 32 s. Its share of the uplink is unchanged.
