# fix-api-03: an idle server refuses a burst that it could commit in 2 s (open)

- **Found by:** an independent test of this round's fixes, by a model.
- **How it showed:** of 16 simultaneous bulk requests of 1 MB, about 70% of the events got 429. Release 0.2.0 saved all in 2.3 s.
- **Cause:** the fix of history/01 bounds a burst by three admission limits, and an idle server's limit is only half a second of its initial rate.
- **Fix:** none yet. The fix of history/01 stays, because unbounded bursts took up to 48 s. The next thing to try is a bound of about 4 s of the rate that the server and its relays can reach.
- **Test:** expected to fail, on the mechanism: `an_idle_server_admits_a_burst_of_two_seconds`.
- **Cost:** none.
