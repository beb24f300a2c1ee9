# K4: a corrupt last group commit was dropped as a torn tail

**Known from** `journal/write-ahead-log.md`. It needs a power loss that destroys the unsynced marker, and corruption of the group.

**Cause.** With one `fdatasync`, a corrupt group and a torn one have the same bytes.

**Fix.** Each group has a trailer with a copy of its header, a checksum of each page, and the XOR of the pages. Any damage to one page is restored, with or without the marker.

| Option | Result, on paper |
|---|---|
| Locate one bit by trying each against the XXH3 checksum | Quadratic: about 100 s for 512 KiB, with a false match in one of 1,000 groups |
| Count every torn group as a loss | A power loss on `f + 1` servers would stop commits |
| Sync the marker before any message leaves | Doubles the `fdatasync` calls, restores nothing (K9), and still fails if the pages of the group and the marker are both lost |
| Parity (chosen) | One `fdatasync`. Fails only if two pages and the marker are lost |

**Still open, and no fix removes it.** Two or more damaged pages of the last group, together with a lost marker. Take the last write that a server completes before it sends a message, in any layout.
A power loss during that write leaves some of its pages, and S1 requires that all servers at once can sign again from such a disk. Damage to the other pages after the message has left gives the
same bytes, so the start must take the same decision. A second `fdatasync` would double the latency of each group commit, and only change which pages the damage must hit.
The evidence is with the peers, which each start asks (R2). `loss_of_two_pages_of_the_last_group_and_of_its_marker_is_reported` is expected to fail.
A second model checked this argument, and that of K9, against the recovery code and found no further fix. A record without an fsync, such as `synced-end`, is lost with the marker.

| On 4 processes, without the marker, one run each | Result |
|---|---|
| One damaged page | Restored. The original case prints `BUG` only because it expects a recovery from peers |
| Two damaged pages | Dropped without a warning. All servers became `current`, and none logged an equivocation |

**Tests.** `flipped_bit_in_the_last_group_is_corrected_without_its_marker`. The case expects a recovery from peers, which is not needed now, and takes trailers for groups. A copy that skips
trailers and also accepts a restored page fails on `3138a72` and holds now.

**Cost.** 8 KiB more for each group commit, and two more passes over its bytes; the time was not measured. Groups without a trailer stay valid, so `data/` keeps version 3.
