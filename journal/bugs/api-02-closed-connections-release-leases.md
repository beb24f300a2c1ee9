# api/02: submissions of closed connections grew a queue without a bound

**Found by** an independent test of the API, by a model.

**Symptom.** Bulk retries whose clients timed out killed a server in 35 s.

**Cause.** Closing a connection released its leases, which were the only bound on the queue of submissions.

**Fix.** Only dropping a lease releases it. A connection that the server closes to make room gives up its part at once, so that the newcomer keeps its
guarantee; no further one is closed while half a share is in that state. The queue of refusals skips requests that have ended. A request that no job
has taken by its `wait_ms`, and at least 5 s, withdraws its submission and gets 429. A `current` server that cannot propose for a moment holds each
submission only until its own `wait_ms`, and no longer blocks later jobs meanwhile.

**Rejected.** Dropping every submission of a closed connection would lose the events of clients that send and leave.

**Tests.** `leases_of_closed_and_evicted_connections_stay_charged`, `no_job_takes_a_withdrawn_submission_or_the_refusal_of_an_ended_request` and
`a_submission_that_no_job_takes_is_withdrawn_and_refused`. The case now peaks at 184 MiB, and at 222 MiB behind nginx.
`each_connection_gets_its_guarantee_whatever_earlier_ones_hold` now drops the leases of a closed connection, as a real one does.

**Cost.** Not measured.
