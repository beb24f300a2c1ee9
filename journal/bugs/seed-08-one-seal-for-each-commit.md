# seed-08: seals fall behind segments that fill faster than a commit

Fixed from protocol version 9 on. Found by simulator seed 4000051326, which a model ran. Its segments have 7 KiB, its liar adds 140 entries a second and acknowledges nothing, and 128 segments are sealed when the run times out.
Its `replay_window` is 100,000, so it is not [seed-07](seed-07-seal-records-in-a-small-replay-window.md).

**Cause.** A `seal` record counts only for the first unsealed segment, so each seal needs a commit after the previous one. A member encodes at most 16 segments beyond the sealed ones,
and learns only there of the orders that outdate its shards.

**Real settings.** A segment has 256 MiB by default.

**Fix.** From version 9 on, a record counts for any of the first 16 unsealed segments. An early quorum waits in the control state, and takes effect together with the previous seal.
A member that must encode one segment again now leaves the later ones as they are, because it may have voted for them.

| Option | Why not |
|---|---|
| Submit the records of several segments at once under version 8 | A member's records are adjacent in a commit, so only those after the quorum's last one count |
| Keep only the early votes, and let one more record complete each | The submitter repeats an equal record only after its timeout |

**Cost.** A change of execution under version 9. In a backlog the control state holds up to 16 votes of 34 bytes for each member.

**Test.** `sealing::seals_keep_up_with_segments_that_fill_faster_than_a_commit` has segments of 4 KiB. It left 37 of 68 unsealed, and now at most 2. `seals_keep_up_in_protocol_version_8` is expected to fail.

**Segments that orders have outdated** still took a commit each, because a member built the new generation only of the first unsealed one. A model found that in seed 7008 of
`--servers 4 --pruning --orders --member-changes --latest-version`, which sealed 1.6 segments a second. A member now builds it for every segment that takes votes, which changes no execution.
In `orders::one_commit_seals_several_unsealed_segments_that_orders_have_outdated`, 48 seals took 16.4 s and now take 1.6 s. Each plan reads up to 16 stripe tables instead of one.

**Related.** After an erasure, the backlog also delayed the handover of a change of members: [seed-10](seed-10-handover-waits-for-a-backlog-of-seals.md).
