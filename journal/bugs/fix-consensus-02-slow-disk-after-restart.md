# fix-consensus-02: After a restart, a server with fsyncs of 350 ms never became `current`

**Found by** an independent test of the consensus fixes, by a model, on processes. The fix of K13 was incomplete; `3138a72` already fails at 300 ms.

**How it showed.** Four servers took 60 events/s. The one with slow fsyncs was killed, and started 3 s later. It was not `current`, and refused submissions, to the end of 4 of 4 runs (68 to 89 s).
At 300 ms it recovered after 22 to 34 s, and at 200 ms after 8 s. Its stored commit trailed by 22 to 33, and following ends only at 20 or less.

**Cause.** That of [core2-01](core2-01-day-proofs-delay-return.md). With days of 3 s, the fsyncs of proofs and progress kept the ledger's thread busy for most of the time, and the download waited behind them.
With days of 20 s the same server was `current` after 10 s.

**Fix.** That of core2-01. The rules for the lag are unchanged.

**Failed attempts at a test.** The simulator charged a poll of the ledger one operation, however many fsyncs it made, and passed 24 runs. With a charge for each fsync it failed for a wrong reason:
its segments of 16 KiB cost fsyncs that segments of 1 GiB do not. With real sizes and days of 20 s it passed again.

**Test.** `distance::a_server_with_slow_fsyncs_participates_after_a_restart`. Before the fix, 7 of 8 seeds were still not steadily `current` after 60 s.

**Rerun.** Four processes, days of 3 s, fsyncs of 350 ms, one run each: not `current` in 60 s before, and now after 6.3 s, of which the start takes 3.8 s. It stayed `current`.

**Cost.** See core2-01.
