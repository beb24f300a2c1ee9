# forward-01: a relay that ended a stall counted as failed

- **Found by:** 100 repetitions of the pause in `paused-relays.toml`, after the fix of [pacing-01](pacing-01-one-long-round-expires-a-batch.md). Some pauses were followed by seconds without a forward, and a queue of 0.5 MB.
- **Cause:** the 0.4 s that a relay gets at least ran during the stall. The relay's first two vertices after it preceded its reading of the forwards, which counted as an omission. Each such failure lengthened the time for which the origin avoided both of its relays.
- **Fix:** no forward times out within 0.4 s of a stall.
- **Cost:** after a stall, the events at a faulty relay that is not avoided come back up to 0.4 s later.
- **Test:** `a_forward_does_not_time_out_at_the_end_of_a_stall`.
