# client3-01: `tail` skipped the entries of its first 3 s

Found by an independent test of the clients, by a model, with one frozen server among two. It was a regression from client2-01.

**Cause.** `tail` polled the checkpoints once to detect a wrong URL, and again for its position. The first poll waited 3 s for the frozen server.

**Fix.** One poll does both. Only `unavailable` is retried.

**Test.** `client_faults::position_is_neither_later_than_the_first_poll_nor_older_than_the_live_status`. Without the fix it waits for ever for the skipped entry.

**Rerun.** 13 of 13 entries are printed. **Cost.** None.
