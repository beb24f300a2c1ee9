# Log damage

## Problem

At `920c0be` a start that met a damaged block after the snapshot truncated the log there and marked
the write-ahead log as incomplete. Three faults followed from that:

- A flipped bit on `f + 1` servers made all of them stale, and commits stopped permanently.
- The test for "damaged, not torn" searched the tail for any frame header, with a checksum seeded by the
  public offset. An event body could imitate one, so a full disk on `f + 1` servers had the same effect.
- Damage on every server deleted all later, receipted entries.

## Options

| Option | Result |
|---|---|
| Truncate, but do not mark the server stale | Ends the stop on `f + 1` servers. If each server has one different damaged entry, everything after the last of them is still lost |
| Open the whole log with holes, and store each block's Merkle frontier | Not built. It would serve the later entries at once. It needs holes in the tree, both indexes and the day table, does not work on version 2, and fails when a zeroed sector covers a header or a state frame |
| Repair the block in place | Not built. Without its header the frame boundaries are unknown, and a peer's blocks end at other certificates |
| Detach the tail and append it again | Chosen. One mechanism for a bit, a sector, a short or missing segment and a lost payload file. It rewrites the tail once, and serves later entries only after the gap is filled |

The tail moves at the first append, not at the start. If no server has the block, no segment changes, the
audit keeps reporting the damage, and one restored segment heals the federation.

For the salt, seeding every header's checksum would have made the log unreadable without the server's key,
which the audit does not use. A longer header would have needed a migration. Only the search behind a
damaged header meets event bodies, it needs only state headers, and those had 16 unused bytes. The
write-ahead log already had a salt, but no test of it. Both tests now also forge a header with the true
salt, which shows that the forgery is otherwise valid.

## What failed

Removing the stale mark was not enough. On four real servers with one different damaged entry each, all
logs were repaired after one second and then nothing committed. Each log had ended before the pruned
start of its write-ahead log, so the start had discarded every stored vertex for lack of parents. The
stale mark had hidden this. Those vertices now wait until the log has caught up. The 290 seeded runs of
the test suite did not find it, because one intact server usually holds the whole DAG; a script does.

The first test of forged write-ahead log headers passed even with the true salt: its batch was large
enough for the payload store, and never reached the file under test.

## Limits

- If all servers have damage in blocks that overlap, no server can serve the first of them, even if the
  damaged entries differ. The bytes stay on disk.
- A flipped bit in a batch inside the write-ahead log still makes a server stale, because one checksum
  covers the whole group.
