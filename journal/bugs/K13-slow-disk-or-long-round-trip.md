# K13: A server with a round trip of 1 s, or fsyncs of 300 ms, never joined the DAG (partly open)

Known from the documents' caveats, and shown on processes by independent tests of history and of stalls, by models.

**Cause.** Pacing followed a round trip only up to 400 ms, and a disk not at all. Three nearby servers ran `gc_depth` rounds within one fsync of the fourth.

**Fix.** The limit is now on the pacing interval: 200 ms, the default of 400 servers, which covers a delay of 1 s. A server whose group commits outlast `round_interval_ms` reports their mean duration,
and peers add two of them to its round trip.

**Failed attempt.** With the report alone, a server fell behind after its first writes, made no more during its download, and kept reporting a small mean. It now makes a group commit in each stall timeout while its download advances.
An estimate that jumps to the slowest write was rejected on paper, because one slow fsync would then slow all servers. So was pacing by the lateness of a peer's vertices, because such a server sends none.

**Tests.** `distance::a_server_with_a_slow_disk_participates`, which failed before, and `a_server_with_a_round_trip_of_a_second_participates`.

**Rerun.** K13 has no case of its own. Four processes at 100 events/s kept the slow server `current`, with a round trip of 1 s and with fsyncs of 300 ms. On that busy machine `3138a72` did too, so those runs show no gain.
Only the simulation of the slow disk failed before. That of the round trip passed at `3138a72` without another fault; the limit of 400 ms gave it 16.7 rounds a round trip, against a window of 16.

**Cost.** A new peer message, `WriteDuration`. One slow or lying peer can lengthen rounds to 200 ms instead of 60. In those single runs the median rose from 0.82 to 1.43 s, and from 0.72 to 1.08 s. From 400 servers on nothing changes.

**Still open.** A much slower server follows the log by downloads, is not `current`, and refuses submissions. Its label is true and the log continues, but P6 names no bound on delays.
One of four simulated servers was paused for 20 s, and sampled from 60 to 80 s after its return:

| Its delay | Time `current` | Time admitting events |
|---|---|---|
| Fsyncs of 1 s, or a round trip of 2 s | 100% | 100% |
| A round trip of 3 s | 18% | 69% |
| A round trip of 4 s | 0% | 0%, and none in the next 200 s |
| A round trip of 4 s, without the pause | 100% | 100% |

`distance::a_server_with_a_round_trip_of_3_seconds_participates_after_an_absence` is expected to fail.
With a pacing limit of 600 ms, all of these admitted events, but none with 3 or 4 s was ever `current`. One liar could then also triple every round, so that attempt was not kept.

A restart needed a further fix: see [fix-consensus-02](fix-consensus-02-slow-disk-after-restart.md).
