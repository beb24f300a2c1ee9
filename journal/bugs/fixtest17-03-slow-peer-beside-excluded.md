# fixtest17-03: beside an excluded server, a peer that is slow or only sends pauses commits (open)

- **Found by:** an independent test of the fix of [fixtest5-03](fixtest5-03-connected-peer-beside-excluded.md), by a model. It is what remains of that bug, and no regression.
- **How it showed:** four processes had rounds of 200 ms, and one was excluded. For 20 s another received nothing, had a downlink of 3 KB/s, or needed 2.5 s for each fsync. The p99 was 11 to 15 s, and 1.4 s without the exclusion.
- **Cause:** by reading, an announcement, a request or a late vertex in every 3 s counts as activity, so the wait of 80 pacing intervals applies, in each round anew. Excluded and faulty servers together exceed `f`.
- **Attempts:** two changes each removed the test's failure, and ran on nothing else. Not counting `Tips` and `VerticesRequest` as activity cannot cover a slow disk, whose late vertices still count. A limit of 3 s on every wait also abandons peers that fetch twins.
- **Why neither was kept:** a peer that fetches twins sends the same messages, and not waiting for blocked peers stopped commits in [core2-04](core2-04-absence-beside-liars.md). A shorter wait would also widen [fixtest17-02](fixtest17-02-freeze-beside-equivocators.md).
- **Test:** `exclusions::a_server_that_receives_nothing_pauses_commits_for_under_5_seconds_with_long_rounds` is expected to fail, with 16.5 s. Its control has no exclusion.
