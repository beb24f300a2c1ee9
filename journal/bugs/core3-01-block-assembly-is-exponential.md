# core3-01: the assembly of a block took a time that was exponential in its damaged frames

**Found by** an independent test of the core, by a model. With 6 or 8 flipped bits in different entries of one block on each running server, commits did not resume in 420 s.

**Cause.** Only the root of the whole block was checked, and a wrong one discarded the attempt. Every frame without an intact copy had to be guessed right at once.

**Fix.** After a wrong root, each frame is compared with the `leaves_digest` of the server's own header, and the matching ones are kept. The root still decides what enters the log.
If only frames without a header can be wrong, half of the attempts discard each peer's first damaged copy of a range, so that an intact one at another peer is mostly taken.
Since fixtest1-03, a damaged copy also ends at its first invalid event signature.

No signature covers an entry's day and verdict, but both follow from the order of the entries. After a wrong root, the ledger recomputes them and checks the root again.
`block_with_wrong_verdicts_in_every_copy_of_many_frames_without_a_header_is_assembled` fails without that.
A sole server never used its own damaged copy, because it waited for a peer's refusal first. `sole_server_recomputes_the_days_and_verdicts_of_a_frame_without_a_header` fails without either change.

**Tests.** `block_with_damage_in_every_copy_of_many_frames_is_assembled`: 36 frames take 9 s of simulated time, and over 600 s without the fix. Also `block_whose_damaged_frames_have_no_headers_is_assembled` and `block_with_many_frames_without_a_header_or_an_intact_copy_is_assembled`.

**Rerun.** Commits resume after 4.2 s with 6 bits on each of 3 servers, and after 4.3 s with 8 on each of 4 (one run each).

**Cost.** A second copy of the kept frames in memory, at most 128 MiB. One more request to each peer for a range without a header. No message changed.
