# core2-01: a returning server was not `current` until it had stored all missed day proofs

**Found by** an independent test of the core, by a model, on processes with short days and slow fsyncs.

**Cause.** Each fetched proof cost two fsyncs on the ledger's thread, and its `verified_day` two more. Every step of the download, of execution and of certification waited behind them.
So did the current day's proof and the periodic progress record.

**Fix.** `RecordWriter` writes all three in a job, on a second `log-sync` thread that exists only while it is needed. One job takes up to four fetched proofs and syncs the directory once.
A server still signs a day only after its proof is durable, and reports only a durable `verified_day`. An obtained proof keeps its slot among the 32 requested ones, so a slow disk bounds the proofs in memory.

**Test.** `distance::a_server_with_slow_fsyncs_participates_before_it_has_stored_the_missed_day_proofs`, which failed before. The simulator now charges each fsync to the thread that makes it (`sync_duration`).

**Rerun.** Four processes at 60 events/s, with an absence of 90 s and 133 to 144 missed days. One run each, on a busy machine; the times include the start.

| Fsync | `current` before | Now |
|---|---|---|
| 100 ms | Not in 60 s | After 3.1 s |
| 350 ms | Not in 60 s | After 7.0 s |

**Cost.** The current day's proof can wait for another job of up to seven fsyncs. If days are shorter than about two fsyncs, the stored proofs and `verified_day` fall behind, which delays nothing else.
