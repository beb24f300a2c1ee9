# fixtest4-02: a few flipped bits in one frame on each server stopped commits for minutes

**Found by** an independent test of the fixes, by a model. With 3 flipped bits in different entries of one frame on each of 3 running servers, commits did not resume in 170 s.

**Cause.** The repair joined random prefixes of damaged copies, and verified only whole frames. Its time was exponential in the damaged entries of a frame.

**Fix.** That of fixtest1-03: a damaged copy ends at its first invalid event signature.

No signature covers an entry's day and verdict. The fix of core3-01 recomputes those 5 bytes.

**Test.** `frames_with_three_damaged_entries_in_every_copy_are_assembled`: 36 such frames take 7 s of simulated time.

**Cost.** See fixtest1-03.
