# fix-consensus-03: After an absence of 400 round intervals, a server fetched vertices that its download made obsolete

**Found by** an independent review of changed tests, by a model: this workload had been replaced by one of 700 intervals (see stalls/02).

**How it showed.** In the simulator, peers sent the returning server 18 vertices of other authors before its first proposal. The limit at `3138a72` was fewer than 4.

**Cause.** Requests for vertices resumed at a lag of `gc_depth / 2`. After a download of about 60 rounds the DAG's floor was then still before the return, although the target's was not.

**Fix.** Requests also wait while the running download is going to raise the floor past the round of the return.

**Test.** `absences::a_download_after_400_intervals_replaces_the_batches_and_ends_with_the_live_dag`, with its workload and limits unchanged, and `no_vertex_is_requested_while_the_download_raises_the_floor_past_the_return`.

| Absence in intervals | 300 | 330 | 360 | 380 | 400 | 420 | 450 | 500 |
|---|---|---|---|---|---|---|---|---|
| Vertices before | 31 | 56 | 5 | 25 | 17 | 9 | 4 | 0 |
| Vertices now | 29 | 41 | 0 | 11 | 0 | 0 | 0 | 0 |

A server whose target does not yet cover its return still fetches those vertices, because it cannot know that the download will last long enough.
The workload of 400 intervals is near that boundary: 390 gives 7 vertices, and another execution of 400 gave 9 (see [ledger/08](ledger-08-simulation-depends-on-addresses.md)). A change of the simulator's random stream can therefore fail the first test.

**Cost.** Other missing vertices are requested up to `gc_depth / 2` commits later. In these runs the first proposal came between 0.6 s earlier and 0.2 s later.
