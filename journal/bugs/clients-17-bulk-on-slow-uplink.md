# clients/17: a large bulk submission never completes on a slow uplink (open)

Found by an independent test of the clients, by a model. At 2 Mbit/s, none of 13,000 posts was
saved.

**Cause.** Four requests of 1 MiB share the uplink, each has 10 s, and a retry has the same size.

**Fix.** None. Smaller parts would each get their own `submit_timeout`, and so multiply the time of
a failing call. A submission has to shrink its attempts instead. Until then, pass fewer events to
each call.

**Test.** In `api_cluster/client_faults.rs`: `bulk_request_shrinks_after_a_timeout` is an expected
failure. It tests the mechanism, the size of the retry, in `submit_bulk`. The case that showed the
bug was not rerun.

**Cost.** None.
