# fixtest15-02: many expired events stayed unknown on a long round trip

**Found by** an independent test of the clients, by a model. Of 4,000 expired events, about 700 were `Unknown` with a round trip of 2 s, and all with 0.6 s and a `submit_timeout` of 4 to 11 s.
A review found that a liar could cause one request for each frame.

**Cause.** The [statements of absence](client-03-one-server-proves-expiry.md) of a full request take eight round trips. They were requested for each frame, and from one witness after another.

**Fix.** An attempt requests its statements at the end of the reply: one for every 64 expired events, whatever the frames. If it needs several, `f + 1` servers are asked concurrently, with [one exception](fixtest20-04-expired-events-cause-copies.md).
More than eight concurrent requests to a server would save round trips, but each has 4 KB, and they would time out together on a slow uplink (calculated).

**Tests.** In `api_cluster/client_faults.rs`: `each_expired_frame_needs_a_statement_that_reaches_its_expiry_position` and `witnesses_of_many_expired_events_are_asked_concurrently`.

**Rerun.** All `Expired`: in 24 s with a round trip of 2 s, and in 6 to 7 s with 0.6 s. With 0.6 s and a `submit_timeout` of 4 s, all are `Refused`.

**Cost.** The expiry of a full request takes about 12 round trips, against 4 without signed statements. With a shorter `submit_timeout`, the events are `Refused` or `Unknown`.
A liar can cause the copies to `f` more servers before the hedge delay.
