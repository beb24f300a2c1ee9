# fixtest8-01: a torn tail whose event body imitated a frame header stayed as a detached file

**Found by** an independent test of the fixes, by a model, on real processes. Its write-up and script are lost, so the script was not rerun. The test below reproduces the reported symptom.

**Cause.** Behind a damaged header, the search of fixtest1-03 accepted any header with a correct checksum, which a client can compute. One that claimed position 2^40 kept the file until the log had that size.

**Fix.** Behind a header with the server's marker, only headers with that marker count. A detached tail starts with a copy of the log's last state frame, so this holds there too.
Behind a state of version 2 or 3, a header counts only if the bytes before it can hold its position, at 19 entries a byte. An imitation can delay the deletion until the log has that position.

**Failed attempt.** Requiring the marker there too deleted real frames of version 3 (fixtest9-02).

**Tests.** `torn_tail_with_a_forged_header_leaves_no_detached_file`, `torn_tail_with_a_whole_entry_and_a_forged_header_leaves_no_detached_file` and
`torn_tail_of_version_3_with_a_forged_header_leaves_no_detached_file` fail without the fix.
