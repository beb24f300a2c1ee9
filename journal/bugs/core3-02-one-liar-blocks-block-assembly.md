# core3-02: one liar kept the honest servers from assembling a damaged block

**Found by** an independent test of the core, by a model. Three honest servers had 5 damaged frames each in one block, and a member flipped one bit in each repair reply. Commits did not resume in 60 s.

**Cause.** The sources take turns, so every attempt with several frames included the liar, and one wrong frame discarded all.

**Fix.** That of core3-01: frames that match their stored headers are kept. If only frames without a header can be wrong, half of the attempts leave out at least `f` random peers. They keep `n - 1 - f` sources, or that number halved a random number of times.

**Limit.** If frames without a header need many different honest sources beside several liars, that choice seldom leaves out all liars; see core3-01. The liar is not banned, because an honest server can send wrong entries from a damaged file too.

**Tests.** `block_is_assembled_beside_a_liar_that_alters_frames` and `block_whose_damaged_frames_have_no_headers_is_assembled`. Without the fix, a liar stopped both for 600 s.
`frames_without_a_header_are_assembled_beside_five_liars` takes 6 s of simulated time, and over 120 s if exactly `f` peers are left out.

**Rerun.** Commits resume after 4.1 and 3.9 s (two runs).

**Cost.** See core3-01.
