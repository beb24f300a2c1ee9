# fixtest8-01: a torn tail whose event body imitated a frame header stayed as a detached file

**Found by** an independent test of the fixes, by a model, on real processes. Its write-up and script are lost, so the script was not rerun. The test below reproduces the reported symptom.

**Cause.** Behind a damaged header, the search of fixtest1-03 accepted any header with a correct checksum, which a client can compute. One that claimed position 2^40 kept the file until the log had that size.

**Fix.** That of fixtest8-02: the search that decides whether to keep a tail accepts only headers with the server's marker, unless a header of version 2 or 3 precedes or such a state follows. A torn tail of version 4 has neither; one of an earlier release can still stay.
A tail with a whole entry is still detached, as any other, until the log has passed the positions that its bytes can hold.

**Test.** `torn_tail_with_a_forged_header_leaves_no_detached_file` fails without the fix.
