# fix-consensus-03: After an absence of 400 round intervals, a server is sent more vertices than the released test allowed

**Open.** An independent review of changed tests, by a model, found that this workload had been replaced by one of 700 intervals (see stalls/02).

**How it shows.** In the simulator, peers send the returning server 18 vertices of other authors before its first proposal. The limit at `3138a72` was fewer than 4.
The other checks hold: 5 batches (fewer than 10), a download of 8.8 s (more than 4 s), and the server becomes `current`.

**Probable cause.** Rounds are slower, so the download spans 62 rounds, where the test assumed 80. The server then needs vertices from before its return, and fetches them. The commit that caused it was not bisected.

| Absence in intervals | 400 | 450 | 500 | 550 | 600 | 700 |
|---|---|---|---|---|---|---|
| Rounds of the download | 62 | 70 | 69 | 73 | 84 | 101 |
| Vertices | 18 | 0 | 0 | 4 | 0 | 0 |

**Test.** `absences::a_download_after_400_intervals_replaces_the_batches_and_ends_with_the_live_dag` is expected to fail on the vertex limit. It waits for the first proposal, not for round 200 as at `3138a72`.

**Cost.** Those vertices' bytes. The effect on the time to return was not measured.
