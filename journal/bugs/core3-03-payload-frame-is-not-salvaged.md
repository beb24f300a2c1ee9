# core3-03: one malformed event in the payload store hid its whole frame from the repair

**Found by** an independent test of the core, by a model. With `write_payload_once` and one zeroed sector in a different event of one frame on each of 4 servers, commits stopped for good.

**Cause.** The expansion of a damaged frame gave up at the first malformed event. The payload store has no table of offsets, as an ordinary frame has.

**Fix.** The expansion keeps every well-formed event, also between two malformed ones and in a short file. The search of fixtest1-03 bounds their positions.

**Tests.** `zeroed_event_header_hides_no_other_entry_of_its_frame_from_a_repair` and `entries_between_malformed_events_and_in_a_short_payload_file_are_salvaged`.

**Rerun.** The lookup succeeds 3.3 s after a restart, and after 0.6 s without one (one run each).

**Cost.** One more pass over a damaged frame at each read by a repair. No format change.
