# core3-03: one malformed event in the payload store hid its whole frame from the repair

**Found by** an independent test of the core, by a model. With `write_payload_once` and one zeroed sector in a different event of one frame on each of 4 servers, commits stopped for good.

**Cause.** The expansion of a damaged frame gave up at the first malformed event. The payload store has no table of offsets, as an ordinary frame has.

**Fix.** The expansion keeps the well-formed events before the damage. It finds those behind it as the longest chain of well-formed events that ends with the run, and numbers them from the frame's end.

**Still open.** A server cannot number the events between two malformed ones of a frame, and supplies nothing of a frame whose bytes are partly missing from a short file. Those come from other servers.
`entry_between_two_malformed_events_of_a_frame_is_salvaged` is expected to fail.

**Test.** `zeroed_event_header_hides_no_other_entry_of_its_frame_from_a_repair`.

**Rerun.** The lookup succeeds 3.3 s after a restart, and after 0.6 s without one (one run each).

**Cost.** One more pass over a damaged frame at each read by a repair. No format change.
