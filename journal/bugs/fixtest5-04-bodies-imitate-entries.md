# fixtest5-04: event bodies that hold encoded entries can keep a repair from completing

**Found by** an independent test of the fixes, by a model. Half of the bodies held validly signed entries, and about 12 ranges were zeroed in each of 4 logs. No repair completed in 120 s (3 of 3), and no wrong entry was served.

**Cause, by reading.** Behind a damaged range, the search of fixtest1-03 cannot tell the rest of a body from entries. Those pass the signature check, and shift the position bounds of the real ones.

**Open.** No fix was built. The requester could discard entries that occur in the body of one that it has, and the bounds could allow for false entries. A body can also copy real entries of the log, which defeats the first measure.
A complete fix needs a marker with the server's salt before each entry, which changes the format.

**Test.** `logs_whose_event_bodies_imitate_entries_are_repaired` is expected to fail. It also checks that no server returns a wrong entry.
