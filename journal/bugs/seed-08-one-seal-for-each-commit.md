# seed-08: seals fall behind segments that fill faster than a commit

Open. Found by simulator seed 4000051326, which a model ran. Its segments have 7 KiB, its liar adds 140 entries a second and acknowledges nothing, and 128 segments are sealed when the run times out.
Its `replay_window` is 100,000, so it is not [seed-07](seed-07-seal-records-in-a-small-replay-window.md).

**Cause.** A `seal` record counts only for the first unsealed segment, so each seal needs a commit after the previous one. A member encodes at most 16 segments beyond the sealed ones,
and learns only there of the orders that outdate its shards.

**Real settings.** A segment has 256 MiB by default. A fix needs votes on several segments in the control state, which is a change of the protocol.

**Test.** `sealing::seals_keep_up_with_segments_that_fill_faster_than_a_commit` has segments of 4 KiB, and is expected to fail. Its control has 32 KiB.

**Related.** After an erasure, the backlog also delays the handover of a change of members: [seed-10](seed-10-handover-waits-for-a-backlog-of-seals.md).
