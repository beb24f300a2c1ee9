# fixtest3-02: a read-only home hides a snapshot of `data/`

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** all four servers returned to snapshots of `data/` from two starts earlier, and 100 positions got a second receipt.
- **Cause:** the home's generation never rises.
- **Why no fix exists:** the server can write only `data/`, so the snapshot restores all its inputs, as in [K1](K1-old-copies.md). A refusal of such homes would break installations of 0.2.0. The manual lists the case.
- **Test:** `a_snapshot_of_data_beside_a_home_that_keeps_no_stamp_is_a_copy` is expected to fail.
- **Closed in 0.4.0** by [one rule for stamps](../old-disks.md#one-rule-for-stamps). Test: `a_read_only_home_is_unconfirmed_until_it_is_writable`.
