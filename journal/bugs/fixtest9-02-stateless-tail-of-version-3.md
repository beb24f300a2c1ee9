# fixtest9-02: a tail of version 3 without any state header was deleted before the log had passed it

**Found by** reading the code during the fix of fixtest9-01, by a model, and shown on a simulated disk only. It is a regression of the fix of fixtest8-01.
The last two blocks refer to the payload store and lose their states. Once the first was appended again, the server deleted the frames of the second.

**Cause.** `find_max_position` ignored entry headers without the marker behind a damaged header, unless a state of version 2 or 3 followed.

**Fix.** It requires the marker only behind a header that has it, as the search for entries does.

**Cost.** A part of fixtest8-01 was open again until fixtest13-01. That bug kept a file, while this one deleted a copy of entries.

**Tests.** `stateless_tail_keeps_its_references_to_the_payload_store` and `stateless_tail_of_version_3_without_its_first_header_keeps_its_references` fail without the fix.
