# seed-07: a liar's load delays sealing if the replay window is very small

Open, and shown only in the simulator, whose `--pruning` draws a `replay_window` of at most 100.
Before the mitigation, `simulate --seeds 118 --pruning --servers 4` failed with a stall: 45 segments are sealed after 219 s. Commits continue.

**Cause.** A liar with `batch-for-two,exceed-limits` adds about 300 entries a second, so the log advances by one window in a third of a second.
A `seal` record expires one window after its server's served position, and the simulator retried it after 40 round intervals.
Without the seed's faults, 15 s give 4 seals with a window of 100, and 39 with one of 1,000. Expiry is inferred from that control; single records were not traced.

**Mitigation.** `RecordSubmitter` repeats a record as soon as the log has passed its expiry position, and the simulator's `seal` records now use it. The 4 seals become 16, which confirms the cause.
The rest needs a longer validity: a record is ordered only if that takes less than the time in which the log grows by one window.
With the [early votes](seed-08-one-seal-for-each-commit.md) of protocol version 9, the same 15 s give 63 seals of 119 segments, and 245 of 291 in the control. Records still expire, so it stays open.

**Test.** `seeds::sealing_is_not_delayed_by_a_liar_that_fills_the_replay_window` compares those two runs, and is expected to fail.

**A later expiry position would fix it.** Execution accepts an event if its expiry is at most one window after its position, so a record can anticipate the log's growth.
In a patched simulator, each `seal` record after the faults got such an offset. That also confirms the cause for two default seeds at `2b4493d0`:

| Offset, in windows | Convergence of seed 910040978 | Seals of seed 910041195, under version 8 |
|---|---|---|
| 0, as today | Over 200 s | 174 |
| 0.5 | 20.8 s | 547, still too few |
| Two copies, with 0 and 1 | 20.8 s | 466, still too few |

A fixed offset fails on an idle log, where the record is not valid yet. The next step is a second copy from `RecordSubmitter` once a record has expired unordered.
It is not implemented: it changes the runs of the pinned seeds, and no time remained to check those.

**Why the seed did not finish.** The convergence check read all logs and shards in each of its 4,000 round intervals, while the liar extended them: over nine CPU minutes.
The interval between scans now grows, and the seed fails in 32 s. Seed 108 of `--small-segments --servers 4` needs 25,000 round intervals for its seals, and now passes in 6 s.
Both times are from a development build. The first guess, that `seal` records fill segments endlessly, was wrong.
