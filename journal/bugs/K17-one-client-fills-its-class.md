# K17: one client fills its class of requests (partly open)

**Found by** the project's own journal.

**Symptom.** Submissions without a body took all connections of writes, and other clients got 429.

**Cause.** A request held its connection for 10 s without sending anything.

**Fix.** A new request replaces the one whose body has stalled longest, after 1 s without a KiB of progress. The nginx site allows each address 1,024
open requests.

**Open.** Complete requests that wait, such as long polls and streams, from many addresses or without the proxy. The server sees the same bytes from
one client as from many, and must keep the requests of many.

**Tests.** `a_new_submission_replaces_a_stalled_upload_but_not_a_progressing_one`. The case now gives 200 in 10 of 10.
`long_polls_of_one_client_leave_a_connection_of_their_class` is expected to fail.

**Cost.** Clients behind one address share 1,024 requests at the proxy, unless its operator exempts them.
