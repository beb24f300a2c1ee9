# fix-api-03: an idle server refused a burst that it could commit in 2 s

- **Found by:** an independent test of an earlier round's fixes, by a model.
- **How it showed:** of 16 simultaneous bulk requests of 1 MB, 69% of the events got 429. Release 0.2.0 saved all in 2.3 s.
- **Cause:** the fix of history/01 bounded a burst by three admission limits, and an idle server's limit is only half a second of its initial rate.
- **Fix:** consensus publishes the total bytes that it takes: what the server and its relays commit in 4.5 s. The API compares each event with that
  credit, which replaces its own estimate and the count of unprocessed bytes. The requests of one burst may arrive within 0.5 s.
- **Tests:** `a_burst_may_take_between_2_and_5_seconds_of_the_rate_and_further_requests_nothing` and
  `an_idle_server_admits_a_burst_of_two_seconds_but_no_lasting_queue_of_that_size`.
- **Cost:** a burst trusts the configured rates, so on much slower hardware it can take over 5 s. Each origin counts on relays for up to as much as
  its own batches or 1 MiB, so maximal bursts on all servers at once can take 7 s, and longer above about 50 servers (calculated).

Real processes on a shared machine, one run each. The case of history/01 still holds, with 3.6 s and 3.2 s.

| Servers | Simultaneous requests of 1 MB | Before: saved, slowest | After |
|---|---|---|---|
| 4 | 16 to one server | 31%, 0.4 s | 100%, 2.0 s |
| 10 | 8 to one server | 50%, 0.8 s | 100%, 1.2 s |
| 4 | 120 to all | 17%, 1.3 s | 64%, 4.3 s |
| 10 | 120 to all | 20%, 1.9 s | 62%, 5.0 s |
| 4 at 10 Mbit/s | 12 to all | 33%, 5.7 s | 31%, 5.2 s |
