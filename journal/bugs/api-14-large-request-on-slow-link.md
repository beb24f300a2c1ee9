# api/14: one large request could exceed 5 s of a slow server's throughput

**Found by** the review of the fix of [history/01](history-01-simultaneous-requests-bypass-admission.md), by a model.

**Symptom.** On four processes configured for 3 Mbit/s, an admitted bulk request of 1 MiB took 19.1 s.

**Cause.** Admission decided once for each request, whatever its size.

**Fix.** Each event is compared with the credit of [fix-api-03](fix-api-03-idle-server-refuses-bursts.md), which includes the relays. In the same case
17 of 63 events are saved in 4.6 s, and the rest are refused at once.

**Tests.** `a_server_on_a_slow_link_admits_only_the_start_of_a_large_request`. The request of
`edge_case_signatures_get_one_verdict_alone_in_a_batch_and_forwarded` was at the new bound of its uplink, and now has half as many bytes.

**Second reading**, by another model. The fix had halved that request's 480 events, and so the signatures that one batch verifies: less strict. All 480 are
restored, with bodies of 42 bytes instead of 200. No verdict depends on a body's length, and the test still asserts that events are forwarded.

**Cost.** Below about 12 Mbit/s, or in congestion, a client must retry the end of a request of 1 MiB.
