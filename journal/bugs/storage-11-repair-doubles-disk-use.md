# storage/11: a repair doubled the disk use of all later entries

**Found by** an independent test of storage, by a model. With `write_payload_once`, `data/` grew from 156 to 311 MB.

**Cause.** An append recognised stored events only by their address in memory, so it wrote reattached ones inline.

**Fix.** An append takes the offsets from the detached frames of the same positions, after comparing the bytes. That covers blocks that a download supplies first, too.
References were undercounted in a second place: the 64 MiB between snapshots now include the payload store.

**Tests.** `blocks_behind_a_damaged_one_keep_their_references` and `bytes_in_the_payload_store_make_a_snapshot_due`. The case holds: 156.64 MB before, and 156.67 MB after.

**Cost.** Reattached shared frames are read twice; not measured.
