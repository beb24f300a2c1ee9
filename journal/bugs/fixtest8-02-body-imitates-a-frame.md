# fixtest8-02: an event body that imitated a whole frame stopped the assembly of a block

**Found by** an independent test of the fixes, by a model, on real processes. Its write-up and script are lost, so the script was not rerun.
In the test below, 4 servers lose one frame header and a different entry each, and no repair completes in 300 s of simulated time.

**Cause.** That of fixtest8-01. Each server took the imitation for an intact copy of the position that it claimed, so every attempt had a wrong root.

**Fix.** In format version 4, each header holds a marker with 30 bits of the server's salt, in the upper half of the former `synced_offset`. Behind a damaged header, the search requires it.
Headers without it, as in releases 0.1.0 and 0.2.0, are only candidates since fixtest13-01.

**Rejected, by reading.** Ignoring headers inside a validly signed event fails when that event is damaged too. Requiring a chain of headers up to a state loses the real frames between two damaged headers.

**Cost.** The header changes its encoding, but not its size. The first fix also hid real frames of version 3 (fixtest9-01, fixtest9-02).

**Tests.** `block_whose_event_body_imitates_a_frame_is_assembled` fails without the fix. `block_of_version_3_whose_event_body_imitates_a_frame_is_assembled` and `first_block_of_version_4_whose_event_body_imitates_a_frame_is_assembled` fail without that of fixtest13-01.
`frames_behind_a_zeroed_header_are_salvaged_and_only_those_of_version_4_are_intact` checks that real headers are still found.
