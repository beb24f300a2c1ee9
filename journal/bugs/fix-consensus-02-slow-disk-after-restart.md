# fix-consensus-02: After a restart, a server with fsyncs of 350 ms never becomes `current`

**Open, and no test shows it.** Found on processes by an independent test of the consensus fixes, by a model. The fix of K13 is incomplete; `3138a72` already fails at 300 ms.

**How it showed.** Four servers with default settings took 60 events/s. The one with slow fsyncs was killed, and started 3 s later. The machine was busy, but the controls ran beside the failing runs.
No data was lost, the others kept committing, and the server recovered once its disk was fast.

| Fsync | Variant | The slow server |
|---|---|---|
| 350 ms | Restart | Not `current`, and refused submissions, to the end of 4 of 4 runs (68 to 89 s) |
| 300 ms | Restart | Recovered after 22 to 34 s |
| 200 ms | Restart | Recovered after 8 s |
| 350 ms | No restart | Saved events throughout, and was `current` in 81% of samples |
| 350 ms | Restart, `gc_depth` 80 | Accepted events after 17 and 32 s |

**Probable cause**, by reading and from the `gc_depth` control. Pacing allows for two group commits, but not for the fsyncs of the downloaded log. The stored commit trails by 22 to 33 during the download,
and `CatchUpController::observe_lag` ends following only at `gc_depth / 2` = 20 or less. Meanwhile all peers keep the longer rounds.

**Failed attempt at a test.** The simulator does not show it. The same scenario ran with mean group commits of 350 and 700 ms, absences of 3 and 20 s, and six seeds each.
In all 24 runs the server was `current` and admitted events within 15 s of its restart. At 700 ms it later lost `current` for up to 5 s at a time, as it does without a restart.
A possible reason, not verified: the simulator charges a poll of the ledger one exponentially distributed operation, however many fsyncs that poll makes.

**Proposed fix, not tried.** Exclude commits that are downloaded but not yet fsynced from the lag, or report the download's storage time too. Initialize the reported mean with its first sample.
