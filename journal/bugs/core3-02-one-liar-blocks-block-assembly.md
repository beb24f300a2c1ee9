# core3-02: one liar kept the honest servers from assembling a damaged block (partly open)

**Found by** an independent test of the core, by a model. Three honest servers had 5 damaged frames each in one block, and a member flipped one bit in each repair reply. Commits did not resume in 60 s.

**Cause.** The sources take turns, so every attempt with several frames included the liar, and one wrong frame discarded all.

**Fix.** That of core3-01: frames that match their stored headers are kept. If only frames without a header can be wrong, half of the attempts leave out at least `f` random peers. They keep `n - 1 - f` sources, or that number halved a random number of times.

The liar is not banned, because an honest server can send wrong entries from a damaged file too.

**Reordered entries.** A later test by a model put each frame, without its header, on one honest server. One liar of four that swapped two valid entries then stopped the assembly for over 120 s.
The filter of damaged copies kept the liar's order, and rejected the honest copies even in attempts that left the liar out. It now notes the supplier of each order and nesting, and such attempts ignore those of the peers that they leave out.

| Simulated seconds beside `f` such liars, by servers | 4 | 5 | 6 | 7 | 8 and 9 |
|---|---|---|---|---|---|
| Before | over 120 | 61 | over 120 | over 120 | over 120 |
| After | 19 | 18 | 54 | 35 | over 120 |

**Tests.** `block_is_assembled_beside_a_liar_that_alters_frames` and `block_whose_damaged_frames_have_no_headers_is_assembled`. Without the fix, a liar stopped both for 600 s.
`frames_without_a_header_are_assembled_beside_five_liars` takes 6 s of simulated time, and over 120 s if exactly `f` peers are left out.
`scattered_frames_without_a_header_are_assembled_beside_liars_that_reorder_entries` covers the filter, which was not run on processes.

**Rerun.** Commits resume after 4.1 and 3.9 s (two runs).

**Cost.** See core3-01.

**Still open.** Only the root checks frames without a header, so all must be right in one attempt. No wrong entry is stored. Two tests are expected to fail:

- `frames_that_need_every_honest_server_are_assembled_beside_three_liars`: an attempt must leave out exactly the liars, which is one of 84 choices at ten servers.
- `frame_without_a_header_is_assembled_from_the_only_intact_copies_of_four_coins`: no signature covers the coin of a `day_end`, and it does not follow from the other entries.
  With one intact copy of each, one coin in a block takes 3 to 8 s on 4 to 16 servers. Two took over 120 s in 4 of those 13 sizes.

**Failed attempt.** The filter takes a `day_end` with a damaged coin for another entry. Identifying it by its certificate alone gave no gain: 5 of 13 sizes.
