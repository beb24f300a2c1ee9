# stalls/01: One cut link kept a distant server from proposing

Found by an independent test of stalls, by a model: 0 vertices in 1,298 rounds, with a round trip of 150 ms and 5 of 6 links.

**Cause.** The server had to fetch one vertex in every round. Pacing made a round trip last 6.7 rounds, and a server did not propose above a lag of 3.

**Fix.** That limit is deleted, so the only one is the window of 16 pending rounds. Pacing now follows from that window: it lasts at least three round trips, which is what the fetch of a twin takes.
Before, pacing followed only `gc_depth`, so a larger depth made the window shorter than one round trip.

**Tests.** `distance::a_distant_server_participates_with_f_cut_links` and `a_distant_server_returns_with_f_cut_links`. The second needs the larger limit on requests during a download; see K5.

**Rerun.** `current` all the time, with 733 vertices in 907 rounds.

**Cost.** Where distance sets the pace, rounds are a quarter longer: 3/16 of the longest round trip instead of 6/40.

**Still open.** With 7 servers, a round trip of 1 s and two cut links, a server that has been absent returns to the download every 7 s, and refuses submissions for a third of the time. It proposes in between.
It needs 10.6 batches in a round trip; four sources allow 12 requests, and a running download allows 2. That cause is by calculation. At 400 ms it does not happen.
`distance::a_server_with_a_round_trip_of_a_second_returns_with_f_cut_links` is expected to fail.
