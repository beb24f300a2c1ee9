# fixtest9-01: the last block of 0.2.0 was not repaired without its state and one entry header

**Found by** an independent test of the fix of fixtest8-02, by a model, on real processes. It is a regression of that fix.
After an upgrade, 4 servers lost the states behind the last old block, one of its entry headers and a different event each. Commits stopped.

**Cause.** The search behind a damaged header took the format version from the next authentic state. That state had version 4, so the search skipped the intact entry headers of version 3.
Without them, events in the payload store are not found.

**Fix.** The search for entries requires the marker only behind a header that has it: the last state of the log, or the previous header of the same scan.
The last state does not count for a detached file, which can be older.

**Cost.** An event body could again imitate a frame if the damaged header is the first of version 4 or the first of a detached file. fixtest13-01 fixed that.

**Test.** `frames_of_version_3_are_salvaged_without_a_later_state_of_version_3` fails without the fix.
