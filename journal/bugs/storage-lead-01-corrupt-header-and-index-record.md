# storage-lead-01: a corrupt frame header with a corrupt index record halts a server (partly open)

- **Found by:** a reading of the storage code, by a model.
- **How it showed:** in a test of the store, a read of the replay window fails with an I/O error after a start that found no damage. The ledger halts at such an error. Two bits of a frame header and one of its record in `frames` were flipped. No data is lost: the next start replays the log, and peers supply the block.
- **Cause:** only the header and the record hold the frame's length and digest, without which no repair can be queued. The start checked only the last records.
- **Fix:** the start checks the records that the replay window and the damaged runs need, and a search for a later position probes no older record. The check ends after 65,536 records, because at a low load the window is the whole log.
- **Still open:** such damage in an older record of the window, or after the start. A fix needs a repair of frames with unknown boundaries inside a running log, which was not implemented.
- **Tests:** `log_corruption::corrupt_header_and_index_record_in_the_replay_window_need_no_second_start` fails without the fix. `header_and_index_record_that_become_corrupt_after_the_start_need_no_restart` is expected to fail.
- **Rerun:** on four processes, with such damage before the start and without `replay-keys-*`, the server halted before the fix, and now becomes `current`.
- **Cost:** up to 65,536 reads of 57 B at each start. Many corrupt records delay the first read (fixtest25-03).
