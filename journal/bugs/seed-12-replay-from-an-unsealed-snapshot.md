# seed-12: a replay started at an unsealed snapshot, and sealing stopped

Fixed before any release. A model found it in seed 196 of `--small-segments --servers 4`, after it had restored that test's 200 seeds. It is a regression of the fix of [store-19](store-19-replay-loads-decoded-history.md).

**How it showed.** A server lost its index manifest, and restarted with position 193 as its first. It never attached the earlier segments. The quorum needed it, so 4 of 26 segments stayed sealed for 200 s.

**Cause.** The start took consecutive segments without a certificate for decoded history, and replayed from the snapshot after them. But one large block also spans segments, and that snapshot was unsealed.
The backfill attaches only sealed segments, and the server could not vote for the seals of segments that it lacked.

**Fix.** That start uses only a snapshot that the newest one shows to be sealed, or the oldest one if earlier ones are absent. Otherwise it replays from position 1.

**Test.** Seed 196 of `sealing::seeds_with_small_segments_keep_every_promise` failed before the fix.

**Cost.** Such a start reads one more snapshot state.
