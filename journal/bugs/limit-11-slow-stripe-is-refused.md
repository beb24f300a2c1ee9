# limit-11, client-18: a pruned stripe is refused if its transfer takes over 20 s

- **Found by:** independent tests of the limits and of the clients, by models.
- **How it showed:** healthy members on 80 Mbit/s, and a mirror on 5 Mbit/s, answered each read of a large stripe with 503 `history_pruned`. Each retry started from nothing.
- **Cause:** a read had one deadline for a stripe of any size. Each pass asked a peer for its first fragment or entry again, and the end of a read discarded all of them.
- **Fix:** a read ends after 20 request timeouts without new data. A transfer that a peer has completed before is no progress, so repetitions cannot prolong a read.
  Each peer's transfer continues where it stopped. Four unfinished fetches are kept for 120 request timeouts. The API's 60 s limit only the wait for a turn.
  Shard repair and new generations, which had fixed deadlines too, use the same rule.
- **Tests:** `pruning::slow_transfers::` in `ledger`, and `a_reader_waits_for_a_running_fetch_but_not_for_a_turn_beyond_the_timeout`.
- **Cost:** the memory of up to four partial stripes for two minutes.
