# fixtest13-02: a copy of a certified state in an event body hid entries or admitted a forged frame

**Found by** the test of fixtest13-01, with the same effect. The original case could not be rerun.

**Cause.** A state frame without a salt counted as a real one of version 2 if its certificate was valid, and an event body can copy one.
The search for entries in a detached file then started behind the copy. Behind a header with the marker, the copy also made headers without it acceptable.

**Fix.** That of fixtest13-01: a certificate proves no frame boundary, and the search of a detached file starts at a proven one.
Frames that claim new entries before a state that the log has reached no longer keep later blocks from being reattached.

**Tests.** `copy_of_an_earlier_state_in_an_event_body_hides_no_detached_entry`, `forged_frames_behind_a_copy_of_a_state_hide_no_later_block` and `copy_of_a_state_admits_no_forged_frame_behind_a_marker` fail without the fix.

**Changed test.** In `copy_of_an_earlier_state_in_an_event_body_deletes_no_detached_block`, the copied state follows the log, and is now reattached as an empty block. The test requires exactly that block.
