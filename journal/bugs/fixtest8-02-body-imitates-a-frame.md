# fixtest8-02: an event body that imitated a whole frame stopped the assembly of a block

**Found by** an independent test of the fixes, by a model, on real processes. Its write-up and script are lost, so the script was not rerun.
In the test below, 4 servers lose one frame header and a different entry each, and no repair completes in 300 s of simulated time.

**Cause.** That of fixtest8-01. Each server took the imitation for an intact copy of the position that it claimed, so every attempt had a wrong root.

**Open.**

**Tests.** `block_whose_event_body_imitates_a_frame_is_assembled` and `block_of_version_3_whose_event_body_imitates_a_frame_is_assembled` are expected to fail.
