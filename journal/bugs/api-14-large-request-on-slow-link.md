# api/14: one large request can exceed 5 s of a slow server's throughput (open)

**Found by** the review of the fix of [history/01](history-01-simultaneous-requests-bypass-admission.md), by a model.

**Symptom.** Below about 7 Mbit/s, an admitted bulk request of 1 MiB takes over 5 s to commit. This is calculated, not measured.

**Cause.** Admission decides once for each request, whatever its size.

**Fix.** None. Admitting only a prefix was rejected: the limit of an idle server among 400 is far below 1 MiB, although its relays carry that quickly.

**Tests.** `a_slow_server_admits_at_most_five_seconds_of_its_throughput` is expected to fail. It tests the mechanism, not a slow link.

**Cost.** None.
