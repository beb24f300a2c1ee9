# storage-lead-02: frames without a copy kept others out of the repair queue

- **Found by:** a reading of the storage code, by a model.
- **How it showed:** in a test of the store, the 1,025th corrupt frame was never listed for repair while the first 1,024 stayed corrupt.
- **Cause:** a full queue refused new frames, and only a repair removed one.
- **Fix:** a new frame replaces a pseudorandom one, which returns when it is next read. Replacing the oldest would cancel the current repair during each scan of many corrupt frames.
- **Test:** `log_corruption::frames_that_are_never_repaired_keep_no_other_out_of_the_repair_queue`.
- **Cost:** each replacement cancels the current repair with a probability of 1 in 1,024.
