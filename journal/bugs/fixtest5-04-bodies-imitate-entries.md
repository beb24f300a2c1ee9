# fixtest5-04: event bodies that hold encoded entries can keep a repair from completing

**Found by** an independent test of the fixes, by a model. Half of the bodies held validly signed entries, and about 12 ranges were zeroed in each of 4 logs. No repair completed in 120 s (3 of 3), and no wrong entry was served.

**Cause, by reading.** Behind a damaged range, the search of fixtest1-03 cannot tell the rest of a body from entries. Those pass the signature check, and shift the position bounds of the real ones.

**Fix.** One of three searches uses bounds that hold whichever found entries are false. The requester skips the start of a copy if it has seen those entries in a body,
and rejects an entry if another copy had a different successor there. A body can also copy real entries, so one of eight attempts ignores each rule, as does an attempt after 12 rejected copies.

**Tests.** `logs_whose_event_bodies_imitate_entries_are_repaired` has 200 seeds, and 7 of the first 30 fail without the fix. Also `logs_whose_event_bodies_copy_real_entries_are_repaired`.
Both check that no server returns a wrong entry.

**Cost.** The requester scans each received body, and keeps about 262,000 keys of 16 B at most. No format or message changed.
