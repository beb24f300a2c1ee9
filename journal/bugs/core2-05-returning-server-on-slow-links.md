# core2-05: on slow links, commits paused for up to 16 s when the quorum needed a returning server

**Found by** an independent test of the core, by a model, on processes with links of 5 Mbit/s. A rerun on four processes with that `upload_bytes_per_second` had a p99 of 7.2 s, and 1.9 s without the setting.

**Cause.** A reply is charged at least 2 KiB, except for a burst of `n` vertices. A returning server needs `gc_depth` rounds at any `n`, so in a small committee each peer supplied 100 vertices a second.
The requests of short rounds timed out meanwhile, and their repetitions filled the same queues. The original report suspected their back-off, which only added to that.

**Fix.** The burst is at least 400 vertices, which is its size at 400 servers.

**Test.** `slow_uplinks::commits_resume_within_5_seconds_when_the_quorum_needs_a_returning_server`. After an absence of 10 s, simulated pauses at 4 and 7 servers were 3 to 8.6 s, and are 0.4 to 3.5 s.

**Rerun.** The four processes had a p99 of 3.6, 4.2, 4.3 and 5.1 s on a loaded machine. So the margin is small: in a committee of four, a reply to one request is too short for the burst.

**Attempts.** Exempting such replies there gave 2.8 to 3.1 s on processes, but a returning server then fetched 16 vertices beside its download, which a test forbids.
A longer back-off for whole rounds still left pauses of 6 s, and merging repeated requests in the queue 4.5 s. Exempting single replies at any `n` gave a simulated 1.3 s, but failed other tests.

**Cost.** Below 400 servers, a flooder gets more vertices at their true size: 400 in 32 s. Its share of the uplink is unchanged.

## After a longer absence

Four simulated servers on 5 Mbit/s paused for 5.0 to 9.5 s after an absence of 20 s at 400 events a second. Sustained seed 8250024 paused for over 60 s:
it has ten servers on 3.2 Mbit/s and a `gc_depth` of 200, and its quorum needs two that were absent for 17 s.

**Cause.** The charge of 2 KiB bounds CPU time at 200 Mbit/s, but left a slow uplink nearly idle. Requests for overdue vertices and certificates follow the round duration,
so with short rounds their replies, which mostly repeat each other, used up the returning server's share.

**Fix.** The charge falls with the uplink, unless own batches take a sixteenth of it. The replies to requests for overdue vertices are limited to a sixteenth of the link,
and so are those for certificates once commits have paused.

**Tests.** `seeds::returning_servers_fetch_a_large_gc_depth_within_60_seconds_on_slow_uplinks` and `slow_uplinks::…_needs_a_server_after_a_long_absence` were expected failures, and pass.
`uplink::tests::a_slow_uplink_charges_small_replies_…` and `checkpoint_shares::replies_without_a_newer_certificate_…` check the limits.

**Rerun.** An independent test of the fix, by a model, measured this p99 on processes:

| Case | With the fix (`be5f392`) | Without it (`22841c5`) |
|---|---|---|
| 4 servers on 5 Mbit/s, absent for 20 s at 400 events a second | 5.4, 7.9 and 8.3 s | 13.7 s |
| 7 servers on 3.2 Mbit/s, with a `gc_depth` of 200 | 4.2 s | 31.3 s |

So the first case, which passes in the simulator, still exceeds 5 s on processes.

**Failed attempts.** A back-off of certificate requests at any link rate failed a test of a distant server, on a seed; 5 of 40 seeds failed with it and 6 without.
Limiting them also while commits continue made a returning server fetch 14 vertices beside its download.

**Cost.** On an idle slow uplink, flooders cause as many replies as fit their share, up to the 4,100 a second of a fast one.

**What remains.** A returning server signs no checkpoint before it has downloaded the entries that it has missed, and each of two peers supplies a third of its uplink. So the pause
grows with those entries. `slow_uplinks::…_needs_a_server_that_has_missed_many_entries` has an absence of 40 s, pauses for 5 to 10 s, and is expected to fail.
