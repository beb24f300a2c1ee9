# ops3-03: after the deletion of both stamps, an earlier `data/` passed for the newest

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three of four operators copied `data/`, deleted the stamps as the manual says, and later put the originals back. They issued second receipts for 99 positions.
- **Cause:** the generation restarted at 1, and `data/` may be ahead of the home.
- **Fix:** a home without a stamp starts a series with a random ID, which both stamps and `id.json` hold. A `data/` of another series is a copy. The manual says to delete the original of a moved home.
- **Rejected on paper:** a limit on the lead of `data/`, which a read-only home exceeds.
- **Test:** `data_from_before_the_deletion_of_both_stamps_is_a_copy`, which failed before.
- **Cost:** none.
- **The first case, rerun:** no second receipt.
