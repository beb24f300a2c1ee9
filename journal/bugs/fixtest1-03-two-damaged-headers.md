# fixtest1-03: a lost page with two frame headers hid intact entries from the repair

**Found by** an independent test of the fixes, by a model. One server lost a page with a certificate's header and the next entry header. The other three had one flipped bit in the last entry of that frame.
Commits stopped on all 4 servers, also after a restart.

**Cause.** The salvage inferred one frame between two intact headers, and looked for entries only at its start and through its table of offsets.

**Fix.** No header is inferred. The bytes without one are searched for well-formed entries, whose positions are bounded by the nearest intact headers and by the bytes between them.
The same search serves a corrupt frame whose table is lost, and the payload store. The requester aligns such a copy with the entries that it has, and cuts it at the first invalid signature.

**The same kind.** Found by reading, or by the random test:

- A server asked its own disk only once for each position, and only after a peer had sent a damaged copy. It now asks again when the peers have nothing.
- The size limit of an assembly counted the unused parts of replies, and reaching it ended the repair for good. It now counts kept entries, and ends only the attempt, whose correct frames stay (`block_is_assembled_beside_a_liar_that_exceeds_the_size_limit`).
- The first append deleted a tail without an intact state header, with its entries. Such a tail is now detached.
- An event body that imitated a frame without a payload, behind a damaged header, made the salvage panic (`forged_frame_without_a_payload_supplies_no_entry`).
- Each reply prolonged the exclusion of suspected peers, so one source of useless copies could stop the repair. The exclusion now ends 4 s after the last new entry.
- Zeros can give a damaged event the ID of an earlier one, so the alignment uses only validly signed entries.

**Failed attempt.** With all candidates equally likely, entries far from the requested position spoiled most attempts of a few seeds. A candidate's odds now fall with its distance from an interpolated position.

**Limit.** Only 1 MiB at each end of a range without headers is searched. With `write_payload_once`, an event whose frame in the log is damaged has lost its day and verdict, and is no copy of the entry.

**Tests.** `logs_with_random_zeroed_sectors_are_repaired` overwrites up to 40 sectors and pages on 4 servers, and keeps one copy of each entry and of the last state.
Also `lost_header_of_a_state_and_of_the_next_frame_hides_no_entry`, `first_append_keeps_the_entries_of_a_tail_without_a_state_header` and `detached_file_without_any_header_is_deleted_once_the_log_has_passed_it`.

**Rerun.** The modes `page` and `headers` of the case end with all servers `current` (one run each).

**Cost.** The ledger thread verifies up to 1,024 signatures for each damaged copy. A torn tail with a whole entry is copied to a detached file, which stays until the log has passed it.
A damaged reply of peer protocol 6 may hold entries outside the requested range; its encoding is unchanged.
