# review/04: one frame that no peer had blocked all other repairs

**Found by** an independent review of the code, by a model. A frame with three intact copies still answered 503 after 40 s.

**Cause.** `Repair` kept the lowest corrupt range until it was complete.

**Fix.** Ranges take turns, the one with the fewest first. A turn ends after a time without progress, which doubles from 3 to 96 s with the turns of
the waiting range. A new range therefore waits 3 s, and a slow link still gets long turns.

**Rejected.** Requesting all ranges at once starves the higher ones, because the tracker prefers low keys and one pass over 399 peers outlasts its back-off.

**Test.** `frames_that_no_peer_has_do_not_block_the_repair_of_another`. The case holds.

**Cost.** None measured. An unrepaired range is a warning in the log, and no cause in the status.
