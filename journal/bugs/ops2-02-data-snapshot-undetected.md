# ops2-02: a snapshot of `data/` alone was not detected (partly open)

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three of four servers were rolled back to btrfs snapshots, and issued second receipts. The snapshots were from the last minute before a stop, or the homes had lost `stamp.json`.
- **Cause:** no renewal at a stop, and a missing stamp in the home counted as generation 0.
- **Fix:** a stop renews the stamps, and the stamp in `data/` records that the home has [kept one across a start](fixtest3-01-rebuilt-homes-stop-commits.md). **Open, as part of [K1](K1-old-copies.md):** a snapshot from the last minute before a crash, or beside an older stamp in the home.
- **Tests:** `a_snapshot_of_data_from_before_a_stop_is_a_copy`, `data_beside_a_home_that_has_lost_its_stamp_is_a_copy`.
- **Cost:** two synced files at a stop. A server whose home has lost its stamp needs the replies of all servers, or of a quorum that signs.
