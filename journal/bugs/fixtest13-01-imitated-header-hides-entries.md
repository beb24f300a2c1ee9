# fixtest13-01: an imitated frame header hid real entries from a repair

**Found by** an independent test of the fixes, by a model, on real processes. All servers had damage in one block, and commits stopped for good.
The write-ups and scripts of this find and of fixtest13-02 are lost, so the original cases could not be rerun, and the division between the two files may differ from theirs.

**Cause.** Behind a lost header, the search took the first header without a marker for a frame boundary. It followed that header's length, bounded the real entries by its position,
and sent its payload as an intact copy, which also ended the search of other detached files. fixtest8-02, fixtest9-01 and fixtest9-02 had only changed when it made that guess.

**Fix.** The search makes no such guess. Only a proven header divides a file (`extents.rs`). Any other header adds a damaged copy to the candidates of its gap, and repeated requests get each candidate.
A frame that matches an unproven header of the requester is fetched again in one of three attempts.

**Tests.** `forged_frame_in_a_detached_file_hides_no_entry_of_another_file`, `forged_length_hides_no_later_frame`, and
`logs_of_version_3_whose_event_bodies_imitate_frames_are_repaired`, in which 13 of 30 seeds fail without the fix.

**Limit, by reading.** In a log of version 2 or 3, 128 KiB of consecutive intact frames prove a header, which bounds the search in a log without any salt.
Event bodies can imitate such a chain only if it covers lost headers, and their author predicts every byte of it, the damaged ones included.

**Changed tests.** Two tests required real frames of version 3 behind a lost header to be intact copies, which is the guess itself.
They now require the exact entry in each of 20 requests, with the events in the payload store, where only the header leads to them.

**Cost.** Up to 128 KiB of such frames behind each lost header count as damaged, so the requester verifies their signatures.
The mean repair of 30 random logs of version 3 takes 4.5 s of simulated time instead of 4.4 s.

**Rerun.** In a new case on 4 processes, an event body imitates frames, and each server loses the real header and a different entry. Three also lose the start of that event.
With a log of 0.2.0, no repair completes in 60 s without the fix. With it, logs of 0.1.0, 0.2.0 and this release are complete after 5.9, 5.2 and 4.5 s (one run each).
