# storage-lead-01: a corrupt frame header with a corrupt index record halts a server (open)

- **Found by:** a reading of the storage code, by a model.
- **How it showed:** in a test of the store, a read of the replay window fails with an I/O error after a start that found no damage. The ledger halts at such an error. Two bits of a frame header and one of its record in `frames` were flipped. No data is lost: the next start replays the log, and peers supply the block.
- **Cause:** only the header and the record hold the frame's length and digest, without which no repair can be queued. The start checks only the last records.
- **Considered:** a check of the replay window's records at the start. A search for a position also probes records outside the window, so only a read of all of `frames` would suffice, and the start would grow with the log. A fix needs a repair of frames with unknown boundaries inside a running log. Neither was implemented.
- **Test:** `log_corruption::corrupt_header_and_index_record_in_the_replay_window_need_no_second_start`, an expected failure.
