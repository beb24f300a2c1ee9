# fixtest9-02: a tail of version 3 without any state header was deleted before the log had passed it

**Found by** reading the code during the fix of fixtest9-01, by a model, and shown on a simulated disk only. It is a regression of the fix of fixtest8-01.
The last two blocks refer to the payload store and lose their states. Once the first is appended again, the server deletes the frames of the second.

**Cause.** `find_max_position` ignored entry headers without the marker behind a damaged header, unless a state of version 2 or 3 followed.

**Fix.** It accepts them if the previous intact header has no marker either.

**Still open.** If the first header of the tail is damaged too, nothing distinguishes the tail from a torn one of version 4 with an imitated header, and the references are deleted. Other servers' copies still repair the block.

**Cost.** An imitated header in a torn tail of version 2 or 3 can keep that tail on disk, as in fixtest8-01.

**Tests.** `stateless_tail_keeps_its_references_to_the_payload_store` covers the case that failed without the fix. `stateless_tail_of_version_3_without_its_first_header_keeps_its_references` is expected to fail.
