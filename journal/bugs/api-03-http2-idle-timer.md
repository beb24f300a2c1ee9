# api/03: HTTP/2 closed a connection under a waiting request

**Found by** an independent test of the API, by a model.

**Symptom.** A request on a connection that had been idle for 85 s was cut off after 5 s, without GOAWAY.

**Cause.** The timer ran in fixed periods, and only writes restarted it.

**Fix.** It counts from the last byte read or written. After 90 s the server sends GOAWAY, and closes after 75 s more of silence, which exceeds any
`wait_ms`. An incomplete header block of HTTP/2 has only this timeout, not that of 15 s; its connection counts as idle and can be replaced.

**Tests.** `a_request_restarts_the_silence_and_reads_stop_at_the_budget`. The case now gets 200 after 10,013 ms.

**Cost.** Not measured.
