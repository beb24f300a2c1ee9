# fix-122: a throttled chain lengthens the days that need it (open)

- **Found by:** an independent test by a model, of the fix of [day-02](day-02-chain-delays-events.md).
- **How it showed:** one of four servers was down, and another shared its core with 16 busy processes, under high load. Days of 15 s took 41 s instead of 17. There the throttling gained no latency.
- **Cause:** the throttling does not end when the day is overdue, and long rounds alone can start it.
- **Why it stays:** ending it then brings back day-02, in which 30 to 50% of the events were refused. A late day only delays privileges, and real days need over 6.4 hours above 19,000 events a second, or as a follower.
  A test of whether the throttling helps would need a second control loop, and was not tried.
- **Test:** `a_day_that_needs_a_throttled_chain_keeps_its_length` is expected to fail.
