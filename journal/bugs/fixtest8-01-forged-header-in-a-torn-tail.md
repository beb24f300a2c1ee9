# fixtest8-01: a torn tail whose event body imitated a frame header stayed as a detached file (partly open)

**Found by** an independent test of the fixes, by a model, on real processes. Its write-up and script are lost, so the script was not rerun. The test below reproduces the reported symptom.

**Cause.** Behind a damaged header, the search of fixtest1-03 accepted any header with a correct checksum, which a client can compute. One that claimed position 2^40 kept the file until the log had that size.

**Fix.** That of fixtest8-02: behind a state with the server's marker, the search that decides whether to keep a tail accepts only headers with that marker.

**Still open.** A tail with a whole entry is detached, and no marker precedes a detached file, so an imitated position keeps it. So does one in a torn tail behind a state of version 2 or 3.
`torn_tail_with_a_whole_entry_and_a_forged_header_leaves_no_detached_file` is expected to fail.

**Failed attempt.** Requiring the marker there too deleted real frames of version 3 (fixtest9-02).

**Test.** `torn_tail_with_a_forged_header_leaves_no_detached_file` fails without the fix.
