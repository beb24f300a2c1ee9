# api/06: cancelled history requests grew the read queue without a bound

**Found by** an independent test of the API, by a model.

**Symptom.** Four HTTP/2 connections took 4 GiB in 33 s.

**Cause.** A job stayed queued after its lease had ended, and skipping it counted toward a batch, after which history pauses.

**Fix.** Each queued job owns its lease, and a cancelled job costs nothing.

**Tests.** `a_cancelled_job_keeps_its_lease_until_it_leaves_the_queue`. The case now reaches 56 MiB after 7.2 million cancelled requests.

**Cost.** Not measured.
