# fix-api-03: an idle server refused a burst that it could commit in 2 s (partly open)

- **Found by:** an independent test of earlier fixes, by a model.
- **How it showed:** of 16 simultaneous bulk requests of 1 MB, 69% of the events got 429. Release 0.2.0 saved all in 2.3 s.
- **Cause:** the fix of history/01 bounded a burst by three admission limits, and an idle server's limit is only half a second of its initial rate.
- **Fix:** consensus publishes the total bytes that it takes: what the server and its relays commit in 4.5 s. The API compares each event with that
  credit, which replaces its own estimate and the count of unprocessed bytes. The requests of one burst may arrive within 0.5 s.
- **Tests:** `a_burst_may_take_between_2_and_5_seconds_of_the_rate_and_further_requests_nothing` and
  `an_idle_server_admits_a_burst_of_two_seconds_but_no_lasting_queue_of_that_size`.
- **Cost:** a burst trusts the configured rates, so on much slower hardware it can take over 5 s.
- **Open:** each origin counts on relays for up to as much as its own batches or 1 MiB, so maximal bursts on all servers at once take over 5 s.
  `maximal_bursts_on_all_servers_commit_in_5_seconds` is expected to fail.

Real processes on a shared machine, one run each. The case of history/01 still holds, with 3.6 s and 3.2 s.

| Servers | Simultaneous requests of 1 MB | Before: saved, slowest | After |
|---|---|---|---|
| 4 | 16 to one server | 31%, 0.4 s | 100%, 2.0 s |
| 10 | 8 to one server | 50%, 0.8 s | 100%, 1.2 s |
| 4 | 120 to all | 17%, 1.3 s | 64%, 4.3 s |
| 10 | 120 to all | 20%, 1.9 s | 62%, 5.0 s |
| 4 at 10 Mbit/s | 12 to all | 33%, 5.7 s | 31%, 5.2 s |

Maximal bursts on all servers in the model (`simulate-wide-area --maximal-bursts --rate 20 --seconds 1`, with rounds of 200 ms from 13 servers on), with the
attempt to count on no relay:

| Servers, Mbit/s | Admitted kB a server, p99 | Without relays |
|---|---|---|
| 4, 200 | 18,300, 4.4 s | 14,800, 3.7 s |
| 10, 200 | 8,500, 5.5 s | 4,900, 3.3 s |
| 13, 6 | 218, 6.3 s | 112, 3.7 s |
| 31, 15 | 378, 10.7 s | 111, 3.7 s |
| 61, 30 | 644, 17.7 s | 111, 3.7 s |

That attempt was not kept. The last three rows have the author rate of 400 servers, so one idle server would refuse nine tenths of one bulk request,
which release 0.2.0 admits. A burst on one server and bursts on all look the same until the peers' batches arrive, and the reply is due at once.

A second attempt counted on relays for only a third of the own batches, without the minimum of 1 MiB. The p99 fell to 4.4 s at 10 servers and 4.7 s at 31, but those admitted 23% and 61% less,
also of a burst on one server. With half, 10 servers had 4.8 s and admitted 7.4 MB each, which brings back refusals of the 8 MB above. Neither was kept.

Not tried: holding the relays' part of a request for two rounds, which needs a `wait_ms` of that length.
