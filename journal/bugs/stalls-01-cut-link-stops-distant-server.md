# stalls/01: One cut link kept a distant server from proposing

Found by an independent test of stalls, by a model: 0 vertices in 1,298 rounds, with a round trip of 150 ms and 5 of 6 links.

**Cause.** The server had to fetch one vertex in every round. Pacing made a round trip last 6.7 rounds, and a server did not propose above a lag of 3.

**Fix.** That limit is deleted, so the only one is the window of 16 pending rounds. Pacing now follows from that window: it lasts at least three round trips, which is what the fetch of a twin takes.
Before, pacing followed only `gc_depth`, so a larger depth made the window shorter than one round trip.

**Tests.** `distance::a_distant_server_participates_with_f_cut_links` and `a_distant_server_returns_with_f_cut_links`. The second needs the larger limit on requests during a download; see K5.

**Rerun.** `current` all the time, with 733 vertices in 907 rounds.

**Cost.** Where distance sets the pace, rounds are a quarter longer: 3/16 of the longest round trip instead of 6/40.

## After an absence

With a round trip near 1 s and `f` cut links, a server that had been absent returned to the download every 7 s, and refused submissions for a third of the time.

**Cause.** After a pause of the batches, the download's target must rise to the last commit with omitted batches (stalls/02), which needs a later certificate. A server requested one only when it was three waves behind.
By then it downloaded 14 commits instead of about 6, its DAG fell 16 rounds behind meanwhile, and the next pause started.

**Fix.** The server requests certificates until its target covers the omitted batches.

**Failed attempts.** The earlier guess was the limit on requests during a download. Lifting it for downloads with a fixed target, or for all short ones, left 3 and 1 of 8 seeds of 7 servers in the cycle after 75 s.

**Test.** `distance::a_server_with_a_round_trip_of_a_second_returns_with_f_cut_links`, now with five runs instead of one, which had passed by chance after an unrelated change.
The table gives the last time after the return at which the server was not `current` or refused events, in 8 simulated runs of 80 s.

| Servers, round trip | Before | Now |
|---|---|---|
| 7, 1 s | 13 to 80 s | 12 to 13 s |
| 7, 0.8 s | 10 to 80 s | 10 s |
| 4, 1 s | 12 to 80 s | 13 to 23 s |

**Rerun.** The cases of stalls/01 and stalls/02 hold on processes. This variant was only simulated.

**Cost.** Two requests for a certificate in each round, for at most 16 commits.
