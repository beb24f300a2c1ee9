# clients/17: a large bulk submission never completed on a slow uplink

Found by an independent test of the clients, by a model. At 2 Mbit/s, none of 13,000 posts was saved.

**Cause.** Four requests of 1 MiB shared the uplink, each had 10 s, and a retry had the same size.

**Fix.** A client has one limit on the size of its requests. A large request that ends unanswered after the reply timeout, also by cancellation, cuts it to an eighth of its size.
An answered one raises it to what its rate carries in that timeout. An attempt sends its events in as many requests as that takes.

**Rejected.** Smaller parts would each get their own `submit_timeout`, and so multiply the time of a failing call.

**Tests.** `client_faults::bulk_request_shrinks_after_a_timeout` and `a_bulk_submission_completes_on_an_uplink_too_slow_for_one_request`.

**Cost.** After a large request to a frozen server, the next submission needs one more request. A call still saves only what the uplink carries within `submit_timeout`.
