# fixtest5-04: event bodies that hold encoded entries can keep a repair from completing (partly open)

**Found by** an independent test of the fixes, by a model. Half of the bodies held validly signed entries, and about 12 ranges were zeroed in each of 4 logs. No repair completed in 120 s (3 of 3), and no wrong entry was served.

**Cause, by reading.** Behind a damaged range, the search of fixtest1-03 cannot tell the rest of a body from entries. Those pass the signature check, and shift the position bounds of the real ones.

**Fix.** One of three searches uses bounds that hold whichever found entries are false. Half of those also search inside each entry, since an imitated length can cover real ones. The requester skips the start of a copy if it has seen those entries in a body,
and rejects an entry if another copy had a different successor there. A body can also copy real entries, so one of eight attempts ignores each rule, as does an attempt after 12 rejected copies.

**Tests.** `logs_whose_event_bodies_imitate_entries_are_repaired` has 200 seeds, and 7 of the first 30 fail without the fix. Also `logs_whose_event_bodies_copy_real_entries_are_repaired`.
`forged_event_header_hides_no_entry_that_its_length_covers` and `logs_whose_event_bodies_imitate_long_entries_are_repaired` cover the lengths. The random tests check that no server returns a wrong entry.

**Still open.** The rules only make a correct attempt probable. With imitations in a third or all of the bodies, some repairs exceed 300 s of simulated time:

| Bodies hold | Seeds without a repair |
|---|---|
| New entries | 0 of 800 |
| New entries and copies of real ones | 0 of 800 |
| Event headers with long lengths | 1 of 800 |
| Frames, in a log of version 3 | 1 of 120 |
| Copies of the preceding real entries, in reverse order | 2 of 318, before the search inside each entry |

`logs_whose_event_bodies_reorder_real_entries_are_repaired` is expected to fail. A complete fix needs the server's secret and the position before each entry, which changes the format and helps no existing log.

**Failed attempt.** A search at every byte inside each entry returned wrong copies for logs without any imitation, so it starts behind the event's header.

**Cost.** The requester scans each received body, and keeps about 262,000 keys of 16 B at most. No format or message changed.
